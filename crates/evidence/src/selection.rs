//! Which packets are wanted.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::{ControlFlow, Range};

use crosstap_connections::{Survey, Surveyor};
use crosstap_export::Labels;
use crosstap_packet::{FlowKey, Side};
use crosstap_protocol::packets::{Ends, MAX_CONNECTIONS, Question};
use crosstap_record::{Nat, PartialReason, Record};
use crosstap_report::{JoinLimits, JoinedConnection, RecordFilter, RecordStore, find_connections};
use crosstap_sink::Sink;
use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, MICROSECOND};
use ipnet::IpNet;

/// Where one connection's packets are.
#[derive(Clone, Debug)]
pub struct Connection {
    /// The client and the server, as each side of a NAT has them.
    pub legs: Vec<[SocketAddr; 2]>,
    pub time: Range<CaptureTime>,
    /// Those that saw it, or were missing and may have.
    pub taps: Vec<String>,
    /// Those of them that the cluster has found to lack one direction, which a tap cannot tell by itself.
    pub one_way_taps: Vec<String>,
    /// Whether it passes a NAT, and only one side is known.
    pub lacks_leg: bool,
}

impl Connection {
    /// From the beginning of the record's connection to the record's end.
    pub fn of(record: &Record, labels: &Labels) -> Connection {
        let taps = [&record.c2s.taps, &record.s2c.taps, &record.missing_taps].into_iter().flatten();
        let taps = BTreeSet::from_iter(taps.map(|&tap| labels.tap_name(tap).to_owned()));
        let one_way =
            record.missing_taps.iter().filter(|_| record.partial_reasons.contains(PartialReason::Unwatched));
        Connection {
            legs: vec![[record.client, record.server]],
            time: record.resumed_from.unwrap_or(record.first_seen)
                ..record.last_seen.saturating_add(MICROSECOND),
            taps: taps.into_iter().collect(),
            one_way_taps: one_way.map(|&tap| labels.tap_name(tap).to_owned()).collect(),
            lacks_leg: record.nat.is_some(),
        }
    }

    /// With both sides of a NAT, if the record is that of `joined` and has them.
    pub fn with_legs(self, joined: Option<&JoinedConnection>) -> Connection {
        let Some(joined) = joined else { return self };
        let lacks_leg = joined.nat.as_ref().is_some_and(|nat| nat.unpaired.is_some());
        Connection { legs: joined.keys().collect(), lacks_leg, ..self }
    }

    /// Each leg's key, and the client's side in it.
    pub(crate) fn keys(&self) -> impl Iterator<Item = (FlowKey, Side)> {
        self.legs.iter().filter_map(|&[client, server]| FlowKey::of(client, server))
    }
}

/// Where connections are looked up.
pub struct Records<'a> {
    /// For those that are still open.
    pub surveyor: &'a Surveyor,
    pub sink: &'a Sink,
    pub nats: &'a [Nat],
}

/// The packets of some connections, and all that pass a filter.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// Only its addresses, endpoints, port and time count. Every tap is asked for these.
    pub(crate) filter: Option<RecordFilter>,
    times_of_keys: BTreeMap<FlowKey, Spans>,
    times_of_taps: BTreeMap<String, Spans>,
    /// The filter asks these taps only for the time before their retirement.
    pub(crate) retired: BTreeMap<String, CaptureTime>,
    /// By each leg of a connection, its first.
    pub(crate) first_legs: BTreeMap<FlowKey, FlowKey>,
    /// Legs of a NAT whose other leg is unknown.
    pub(crate) lone_legs: BTreeSet<FlowKey>,
    /// Why connections may be lacking.
    pub(crate) doubts: Vec<String>,
}

impl Selection {
    /// Each may have two legs.
    pub const MAX_CONNECTIONS: usize = MAX_CONNECTIONS / 2;

    /// What `filter` means for packets. Addresses, ports and times are in the packets themselves. Any other filter, and a
    /// `limit`, selects whole connections by their records.
    pub async fn of(
        filter: &RecordFilter,
        limit: Option<usize>,
        records: &Records<'_>,
    ) -> anyhow::Result<Selection> {
        filter.check()?;
        let mut selection = Selection::default();
        if limit.is_some() || !filter.is_about_packets() {
            selection.add_found(filter, limit, records, |_| true).await?;
            return Ok(selection);
        }
        let translated = || records.nats.iter().flat_map(|nat| nat.inside.iter().chain(&nat.pool));
        if prefixes(filter).any(|own| translated().any(|other| own.contains(other) || other.contains(&own))) {
            let has_other_leg =
                |found: &Connection| found.legs.iter().any(|&leg| !filter.passes_endpoints(leg));
            let active = RecordFilter { active: true, ..filter.clone() };
            let failure = selection.add_found(&active, None, records, has_other_leg).await.err();
            selection.doubts.extend(failure.map(|error| format!("{error:#}")));
            selection
                .doubts
                .iter_mut()
                .for_each(|doubt| doubt.insert_str(0, "legs on a NAT's other side may be unknown: "));
        }
        Ok(Selection { filter: Some(filter.clone()), ..selection })
    }

    async fn add_found(
        &mut self,
        filter: &RecordFilter,
        limit: Option<usize>,
        &Records { surveyor, sink, .. }: &Records<'_>,
        is_wanted: impl Fn(&Connection) -> bool,
    ) -> anyhow::Result<()> {
        let (mut count, mut has_more) = (0, false);
        let most = limit.unwrap_or(usize::MAX).min(Selection::MAX_CONNECTIONS);
        let mut add = |found: JoinedConnection| {
            let connection = Connection::of(&found.record, found.labels).with_legs(Some(&found));
            let (is_known, is_wanted) = (self.has_part_of(&connection), is_wanted(&connection));
            if is_wanted && !is_known && count == most {
                has_more = true;
                return ControlFlow::Break(());
            }
            if is_wanted {
                count += usize::from(!is_known);
                self.add(&connection);
            }
            self.lone_legs.extend(connection.keys().filter(|_| connection.lacks_leg).map(|(key, _)| key));
            connection
                .keys()
                .filter(|_| !connection.lacks_leg)
                .for_each(|(key, _)| _ = self.lone_legs.remove(&key));
            ControlFlow::Continue(())
        };
        // The nodes come first, so that a connection which ends meanwhile is in the sink.
        let Survey { pieces, has_more: has_more_open, mut doubts, .. } =
            surveyor.ask(filter, 2 * most + 1).await?;
        doubts.extend(pieces.join(sink, filter, &mut add).await);
        let unwhole = sink.verdict(filter.clone(), true).await?.problem;
        let problems = find_connections(sink, filter.clone(), JoinLimits::default(), &mut add).await?;
        doubts.extend(problems.iter().chain(&unwhole).map(ToString::to_string));
        if (has_more || has_more_open) && limit != Some(count) {
            doubts.push(format!(
                "over {most} connections match, and the others are left out. Narrow the search"
            ));
        }
        self.doubts.extend(doubts);
        Ok(())
    }

    /// Gives a filter's range an end if it has none, and returns that. The other legs end with the range.
    pub(crate) fn close(&mut self, end: CaptureTime) -> Option<CaptureTime> {
        let time = &mut self.filter.as_mut()?.time;
        let open_end = time.to.is_none().then_some(end);
        time.to = time.to.or(open_end);
        let window = self.window()?;
        for times in self.times_of_keys.values_mut().chain(self.times_of_taps.values_mut()) {
            *times = times.clipped(window.clone());
        }
        open_end
    }

    pub fn add(&mut self, connection: &Connection) {
        let mut first = None;
        for (key, _) in connection.keys() {
            self.first_legs.insert(key, *first.get_or_insert(key));
            self.times_of_keys.entry(key).or_default().insert(connection.time.clone());
        }
        for tap in &connection.taps {
            self.times_of_taps.entry(tap.clone()).or_default().insert(connection.time.clone());
        }
    }

    /// The nodes and the sink can both have one connection.
    fn has_part_of(&self, connection: &Connection) -> bool {
        let mut known = connection.keys().filter_map(|(key, _)| self.times_of_keys.get(&key));
        known.any(|times| times.within(connection.time.clone()).next().is_some())
    }

    /// The times for which the filter asks.
    pub(crate) fn window(&self) -> Option<Range<CaptureTime>> {
        let time = self.filter.as_ref()?.time;
        Some(time.from.unwrap_or(CaptureTime::ZERO)..time.to.unwrap_or(CaptureTime::MAX))
    }

    /// When each tap saw the connections.
    pub(crate) fn times_of_taps(&self) -> &BTreeMap<String, Spans> {
        &self.times_of_taps
    }

    /// When this key's packets are wanted.
    pub(crate) fn times_of(&self, key: &FlowKey) -> Spans {
        let mut times = self.times_of_keys.get(key).cloned().unwrap_or_default();
        let passes = self.filter.as_ref().is_some_and(|filter| filter.passes_endpoints(endpoints(key)));
        self.window().filter(|_| passes).into_iter().for_each(|window| times.insert(window));
        times
    }

    /// It may select some more.
    pub(crate) fn question(&self, user: Option<String>, most_packets: u64) -> Question {
        let times = self.times_of_keys.values().flat_map(Spans::iter).chain(self.window());
        let ends = self.filter.as_ref().map(|filter| Ends {
            prefixes: prefixes(filter).map(|prefix| (prefix.network(), prefix.prefix_len())).collect(),
            ports: filter.endpoints.iter().map(SocketAddr::port).chain(filter.port).collect(),
        });
        Question {
            user,
            time: times.reduce(|all, one| all.start.min(one.start)..all.end.max(one.end)).unwrap_or_default(),
            connections: self
                .times_of_keys
                .iter()
                .flat_map(|(key, times)| times.iter().map(|time| (endpoints(key), time)))
                .collect(),
            ends,
            most_packets,
        }
    }
}

fn endpoints(key: &FlowKey) -> [SocketAddr; 2] {
    [Side::Low, Side::High].map(|side| key.endpoint(side))
}

fn prefixes(filter: &RecordFilter) -> impl Iterator<Item = IpNet> {
    let hosts = filter.endpoints.iter().map(|end| end.ip().to_canonical().into());
    filter.addresses.iter().copied().chain(hosts)
}
