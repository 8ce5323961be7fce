//! What one connection's packets show: a ladder and a verdict.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_packet::TapId;
use crosstap_report::Explanation;
use crosstap_report::text::Value;
use crosstap_timing::spans::Spans;
use crosstap_verdict::{Ladder, Sighting};

use crate::{Connection, Fetched};

pub struct Account {
    pub ladder: Ladder,
    /// The names of the ladder's columns.
    pub columns: Vec<String>,
    /// A sentence for each thing that the packets show to be wrong, the worst first.
    pub verdict: Vec<String>,
    /// What the ladder and the verdict have had to do without.
    pub missing: Vec<String>,
}

impl Account {
    /// A tap with a hole would seem to have lost segments, so only the taps count that have all of the connection. If none
    /// has, those count that have its end, from when all of them do.
    pub fn of(connection: &Connection, fetched: &Fetched) -> Account {
        let time = &connection.time;
        let clients = BTreeMap::from_iter(connection.keys());
        let packets = fetched.packets_of(|_| true, |key| clients.contains_key(key));
        let packets = Vec::from_iter(packets.filter(|(_, packet)| time.contains(&packet.segment.time)));
        let whole_from = |tap: TapId| {
            let last = fetched.whole_times(tap).within(time.clone()).last()?;
            (last.end == time.end).then_some((tap, last.start))
        };
        let seen = BTreeSet::from_iter(packets.iter().map(|&(tap, _)| tap));
        let is_one_way =
            |tap: &TapId| connection.one_way_taps.iter().any(|name| name == fetched.tap_name(*tap));
        let (one_way, seen): (Vec<_>, Vec<_>) = seen.into_iter().partition(is_one_way);
        let mut taps = BTreeMap::from_iter(seen.into_iter().filter_map(whole_from));
        if taps.values().any(|&start| start == time.start) {
            taps.retain(|_, start| *start == time.start);
        }
        let start = taps.values().copied().max();
        let packets = packets
            .into_iter()
            .filter(|(tap, packet)| taps.contains_key(tap) && Some(packet.segment.time) >= start);
        let ladder = Ladder::of(packets.map(|(tap, packet)| Sighting {
            tap,
            is_from_client: packet.segment.sender == clients[&packet.key],
            segment: packet.segment,
        }));
        let mut missing = fetched.missing_of(|name, _| {
            let mut times = Spans::default();
            connection.taps.iter().filter(|own| *own == name).for_each(|_| times.insert(time.clone()));
            times
        });
        missing.extend(
            one_way
                .iter()
                .map(|&tap| format!("tap {}: it may have lacked one direction", fetched.tap_name(tap))),
        );
        if ladder.rungs.is_empty() {
            missing.extend(missing.is_empty().then(|| "no tap has a packet of it".into()));
        } else if let Some(start) = start.filter(|&start| start > time.start) {
            missing.push(format!("only the packets from {} on are judged", Value::Time(start).for_table()));
        }
        missing.extend(connection.lacks_leg.then(|| "the taps on the NAT's other side are left out".into()));
        let name = |tap: TapId| fetched.tap_name(tap);
        let unseen = ladder.rungs.first().map(|first| first.segment.time.saturating_since(time.start));
        let findings = ladder.findings().into_iter().map(|own| own.begun_earlier(unseen.unwrap_or_default()));
        Account {
            columns: ladder.taps.iter().map(|&tap| name(tap).into()).collect(),
            verdict: findings.map(|finding| finding.describe(name)).collect(),
            ladder,
            missing,
        }
    }

    /// Puts the verdict first, and what it lacks last.
    pub fn add_to(self, explanation: &mut Explanation) {
        let topics = &mut explanation.topics;
        topics.insert(0, ("Verdict", self.verdict));
        topics.push(("Not judged", self.missing));
        topics.retain(|(_, sentences)| !sentences.is_empty());
    }
}
