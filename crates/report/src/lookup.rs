//! Finds records by address, port, tap and time.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use clap::ArgAction;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use crosstap_export::late_gaps::LateGaps;
use crosstap_export::layout::{RECORDS, RecordPath, SUMMARIES, minutes_text};
use crosstap_export::{Candidate, CellTest, Condition, FormatError, Labels, NumberSet, Problem, RecordFile};
use crosstap_record::{Direction, Handshake, Inferred, Leg, PartialScope, Path, Record, Taps};
use crosstap_sink::{
    Expired, FileKind, RecordWalk, Sink, SinkError, WalkOrder, audit, off_thread, read_late_gaps,
};
use crosstap_timing::{CaptureTime, Micros};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::joined::Sieve;
use crate::{ReportError, TimeRange, query, typed};

/// How many files are opened at once. Only their footers are held.
const FILES_AT_ONCE: usize = 8;
/// How many row groups are searched at once. Each may hold 25 MB of records.
const ROW_GROUPS_AT_ONCE: usize = 8;

/// A record must pass every filter that is set.
#[derive(Clone, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct RecordFilter {
    /// An address or prefix that holds either endpoint; give two to find the connections between them
    #[arg(long = "address", visible_aliases = ["prefix", "ip"], value_name = "PREFIX", value_parser = typed::parse_address)]
    #[serde(with = "crate::prefix_list")]
    pub addresses: Vec<IpNet>,
    /// Either endpoint's address and port, such as 192.0.2.1:443 or [2001:db8::1]:443; may be given twice
    #[arg(long = "endpoint", value_name = "ADDRESS:PORT", value_parser = typed::parse_endpoint)]
    pub endpoints: Vec<SocketAddr>,
    /// Either endpoint's port
    #[arg(long, value_parser = typed::parse_port)]
    pub port: Option<u16>,
    /// A tap that saw either direction
    #[arg(long, value_name = "NAME")]
    pub tap: Option<String>,
    /// A tap that saw the client's packets
    #[arg(long, value_name = "NAME")]
    pub c2s_tap: Option<String>,
    /// A tap that saw the server's packets
    #[arg(long, value_name = "NAME")]
    pub s2c_tap: Option<String>,
    #[command(flatten)]
    pub time: TimeRange,
    // Finds the connections that a report counted in a minute. Off, since it must also read later files. Turn
    // it on to follow up a spike in a report. The gain was not measured. See journal/console-search.md.
    /// Take every record that overlaps the time range, not only those last seen in it
    #[arg(long)]
    pub active: bool,
    /// How the handshake went
    #[arg(long, value_parser = one_of(Handshake::ALL, Handshake::as_str))]
    pub handshake: Option<Handshake>,
    // Leaves out failed handshakes, as the loss report does. Off, since a look-up hides nothing unasked. Turn
    // it on to follow up that report. The gain was not measured. See journal/console-search.md.
    /// Only connections whose handshake neither failed nor was refused
    #[arg(long)]
    pub established: bool,
    /// How the two directions were routed
    #[arg(long, value_parser = one_of(Path::ALL, Path::as_str))]
    pub path: Option<Path>,
    /// Only connections that lost segments between two taps, as the loss report names them
    #[arg(long, value_name = "UPSTREAM>DOWNSTREAM", value_parser = query::parse_link)]
    pub link: Option<String>,
    // Narrows a look-up to connections in trouble. Off, since a look-up hides nothing unasked. Turn it on to
    // trace loss. The gain was not measured. With `--joined`: journal/one-row-for-a-connection.md.
    /// Only connections with a retransmission
    #[arg(long)]
    pub retransmitted: bool,
    // Shows what a gap or an eviction touched. Off, since a look-up hides nothing unasked. Turn it on after
    // an outage. The gain was not measured. See journal/partial-records.md.
    /// Only partial records
    #[arg(long)]
    pub partial: bool,
    /// Only partial records of this scope. Reports leave out those of own_taps
    #[arg(long, value_name = "SCOPE", value_parser = one_of(PartialScope::ALL, PartialScope::as_str))]
    pub partial_scope: Option<PartialScope>,
    /// Unless it is empty, the client's ISN is one of these, which are in ascending order.
    #[arg(long = "isn", value_name = "NUMBER", action = ArgAction::Set)]
    #[arg(help = "The client's initial sequence number, as the column client_isn has it")]
    pub client_isns: Vec<u32>,
    /// Only the pieces of connections that began before then.
    #[arg(skip)]
    pub began_before: Option<CaptureTime>,
    /// Only records that are a leg of a NAT.
    #[arg(skip)]
    pub only_legs: bool,
}

fn one_of<T: Copy + Send + Sync>(
    all: &'static [T],
    name: fn(T) -> &'static str,
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(all.iter().map(move |&value| name(value)))
        .map(move |text| *all.iter().find(|&&value| name(value) == text).expect("one of the possible values"))
}

impl RecordFilter {
    /// Refuses a filter that makes no sense.
    pub fn check(&self) -> Result<(), ReportError> {
        if self.time.is_backwards() {
            Err(ReportError::Question(query::BACKWARDS))
        } else if self.addresses.len() + self.endpoints.len() > 2 {
            Err(ReportError::Question("a connection has two endpoints, so give at most two addresses"))
        } else {
            Ok(())
        }
    }

    /// Whether it has only addresses, ports and times, by which a packet can be judged without its record.
    pub fn is_about_packets(&self) -> bool {
        let RecordFilter { addresses, endpoints, port, time, .. } = self.clone();
        *self == RecordFilter { addresses, endpoints, port, time, ..RecordFilter::default() }
    }

    /// What to tell the user if some of the time range has expired. Ask it after the search, during which more may.
    pub async fn expiry_note(&self, sink: &Sink) -> Result<Option<String>, SinkError> {
        let expired = Expired::read(sink).await?;
        if expired.before(FileKind::Records).is_none() && is_bare_mount_point(sink).await? {
            let folder = sink.location(RECORDS);
            return Ok(Some(format!(
                "The answer may not be whole: {folder} is empty, although the sink has summaries. \
                 It is unmounted, or its files were deleted."
            )));
        }
        crosstap_sink::removal_note(sink, FileKind::Records, &self.time.minutes()).await
    }

    /// When the records that pass were last seen, if none stayed open for more than `margin` after the range.
    pub fn last_seen(&self, margin: Micros) -> TimeRange {
        let margin = if self.active { margin } else { Micros::ZERO };
        TimeRange { to: self.time.to.and_then(|to| to.checked_add(margin)), ..self.time }
    }

    /// Judges by the addresses and the port alone. The order of the endpoints does not matter.
    #[inline]
    pub fn passes_endpoints(&self, endpoints: [SocketAddr; 2]) -> bool {
        let plain = |end: &SocketAddr| (end.ip().to_canonical(), end.port());
        let [one, other] = endpoints.each_ref().map(plain);
        let holds = |index: usize, end: (IpAddr, u16)| match self.addresses.get(index) {
            Some(prefix) => prefix.contains(&end.0),
            None => self.endpoints.get(index - self.addresses.len()).is_none_or(|own| plain(own) == end),
        };
        (holds(0, one) && holds(1, other) || holds(0, other) && holds(1, one))
            && self.port.is_none_or(|port| endpoints.iter().any(|endpoint| endpoint.port() == port))
    }

    pub fn passes(&self, record: &Record, labels: &Labels) -> bool {
        let saw = |filter: &Option<String>, taps: &Taps| {
            filter.as_ref().is_none_or(|name| taps.iter().any(|&tap| labels.tap_name(tap) == name))
        };
        let lost_on_link = |direction| self.lost_on_link(direction, labels);
        self.passes_endpoints([record.client, record.server])
            && self.passes_isn(record)
            && self.began_before.is_none_or(|end| {
                record.first_seen < end || record.resumed_from.is_some_and(|began| began < end)
            })
            && (!self.only_legs || record.nat.is_some())
            && (saw(&self.tap, &record.c2s.taps) || saw(&self.tap, &record.s2c.taps))
            && saw(&self.c2s_tap, &record.c2s.taps)
            && saw(&self.s2c_tap, &record.s2c.taps)
            && (self.link.is_none() || lost_on_link(&record.c2s) || lost_on_link(&record.s2c))
            && self
                .time
                .overlaps(if self.active { record.first_seen } else { record.last_seen }..=record.last_seen)
            && self.passes_handshake(record.handshake)
            && !(self.established && record.is_attempt())
            && self.path.is_none_or(|path| path == record.path)
            && (!self.retransmitted || record.c2s.retransmissions.max(record.s2c.retransmissions) > Some(0))
            && self.passes_marks(record)
    }

    pub(crate) fn passes_isn(&self, record: &Record) -> bool {
        self.client_isns.is_empty()
            || record.client_isn.is_some_and(|isn| self.client_isns.binary_search(&isn).is_ok())
    }

    /// Judges only by whether and how the record is partial.
    pub fn passes_marks(&self, record: &Record) -> bool {
        (!self.partial || !record.partial_reasons.is_empty())
            && (self.partial_scope.is_none() || self.partial_scope == record.partial_scope())
    }

    fn passes_handshake(&self, handshake: Handshake) -> bool {
        !(self.established && (handshake.is_pending() || handshake == Handshake::Refused))
            && self.handshake.is_none_or(|wanted| wanted == handshake)
    }

    /// Whether the filter's link is the one on which the direction lost the most, or whose loss it takes back.
    pub(crate) fn lost_on_link(&self, direction: &Direction, labels: &Labels) -> bool {
        // Version 1 names the taps also where nothing was lost.
        direction
            .lost_between
            .filter(|_| direction.signed(Inferred::LostBetweenTaps).unwrap_or(0) != 0)
            .is_some_and(|(up, down)| {
                self.link == Some(format!("{}>{}", labels.tap_name(up), labels.tap_name(down)))
            })
    }

    /// What the columns of every record that passes must hold. They spare decoding, and [`RecordFilter::passes`] decides.
    /// Those that are cheap to test come first. The columns lack the marks of `late` gaps.
    pub(crate) fn conditions(&self, late: &LateGaps, isns: &NumberSet) -> Vec<Condition> {
        let mut all = Vec::new();
        let mut require = |columns: &[&str], test| all.push(Condition::new(columns, test));
        let word = |word: &str| CellTest::Among(vec![word.to_owned()]);
        let positive = || CellTest::Between(1..=i64::MAX);
        let signed = |time: CaptureTime| i64::try_from(time.as_micros()).unwrap_or(i64::MAX);
        if (self.partial || self.partial_scope.is_some()) && late.0.is_empty() {
            require(&["partial"], positive());
        }
        if self.established || self.handshake.is_some() {
            let wanted = Handshake::ALL.iter().filter(|&&handshake| self.passes_handshake(handshake));
            require(
                &["handshake"],
                CellTest::Among(wanted.map(|handshake| handshake.as_str().into()).collect()),
            );
        }
        if self.only_legs {
            require(&["leg"], CellTest::Among(Leg::ALL.iter().map(|leg| leg.as_str().into()).collect()));
        }
        if let Some(path) = self.path {
            require(&["path"], word(path.as_str()));
        }
        if let Some(link) = &self.link {
            // A tap's name may hold the arrow too.
            let ends = link.match_indices('>').map(|(at, _)| (link[..at].into(), link[at + 1..].into()));
            let (ups, downs) = ends.unzip();
            for names in [ups, downs] {
                require(&["c2s_lost_between", "s2c_lost_between"], CellTest::Among(names));
            }
        }
        if self.retransmitted {
            require(&["c2s_retransmissions", "s2c_retransmissions"], positive());
        }
        if let Some(from) = self.time.from {
            require(&["last_seen"], CellTest::Between(signed(from)..=i64::MAX));
        }
        if let Some(to) = self.time.to {
            let column = if self.active { "first_seen" } else { "last_seen" };
            require(&[column], CellTest::Between(0..=signed(to)));
        }
        if let Some(end) = self.began_before {
            require(&["first_seen", "resumed_from"], CellTest::Between(0..=signed(end)));
        }
        if !self.client_isns.is_empty() {
            require(&["client_isn"], CellTest::OneOf(isns.clone()));
        }
        for port in self.endpoints.iter().map(SocketAddr::port).chain(self.port).map(i64::from) {
            require(&["client_port", "server_port"], CellTest::Between(port..=port));
        }
        let taps = ["c2s_taps", "s2c_taps"];
        for (name, columns) in
            [(&self.c2s_tap, &taps[..1]), (&self.s2c_tap, &taps[1..]), (&self.tap, &taps[..])]
        {
            name.iter().for_each(|name| require(columns, word(name)));
        }
        let hosts = self.endpoints.iter().map(|endpoint| IpNet::from(endpoint.ip().to_canonical()));
        for prefix in hosts.chain(self.addresses.iter().copied()) {
            require(&["client_ip", "server_ip"], CellTest::Within(prefix));
        }
        all
    }

    fn search(
        &self,
        file: &RecordFile,
        candidate: &Candidate,
        late: &LateGaps,
    ) -> Result<FoundRecords, FormatError> {
        let mut found =
            FoundRecords { is_version_1: file.footer().is_version_1(), ..FoundRecords::default() };
        found.records.reserve_exact(file.certain_rows(candidate));
        let late = late.numbered(&mut found.labels)?;
        file.search(candidate, &mut found.labels, |mut record, labels| {
            record.mark_late(&late);
            if self.passes(&record, labels) {
                found.records.push(record);
            }
        })?;
        Ok(found)
    }
}

/// Writers make the folder of records only with its first file.
async fn is_bare_mount_point(sink: &Sink) -> Result<bool, SinkError> {
    Ok(sink.is_directory()
        && sink.folders(RECORDS).await?.is_empty()
        && sink.top().await?.folders.iter().any(|folder| folder == RECORDS)
        && !sink.folders(SUMMARIES).await?.is_empty())
}

/// Some of the records found, with the names of their taps.
#[derive(Default)]
pub struct FoundRecords {
    pub records: Vec<Record>,
    pub labels: Labels,
    /// Whether their file is of version 1, where no record has `resumed_from`.
    pub is_version_1: bool,
    /// Why the answer may not be whole.
    pub problems: Vec<Problem>,
}

/// A row group to search, or why a file has none.
type RowGroupToSearch = Result<(Arc<RecordFile>, Candidate), FormatError>;

/// Searches file by file, roughly in the order of `last_seen`, and only as far as the stream is read.
/// Unreadable files are passed over as problems. The last item has the problems of missing files.
pub fn find_records(
    sink: &Sink,
    filter: RecordFilter,
    order: WalkOrder,
) -> Result<impl Stream<Item = Result<FoundRecords, SinkError>>, ReportError> {
    filter.check()?;
    let minutes = filter.last_seen(Micros::MAX).minutes();
    let missing = async move {
        Ok(FoundRecords {
            problems: audit(sink, minutes, FileKind::Records).await?,
            ..FoundRecords::default()
        })
    };
    Ok(search_files(sink, filter, None, order).chain(stream::once(missing)))
}

/// Searches the files that are there. The records have the marks of the gaps that were found late. Those that do not pass
/// the `sieve` may be left out.
pub(crate) fn search_files(
    sink: &Sink,
    filter: RecordFilter,
    sieve: Option<Sieve>,
    order: WalkOrder,
) -> impl Stream<Item = Result<FoundRecords, SinkError>> {
    let search = async move {
        let (late, problems) = read_late_gaps(sink, filter.last_seen(Micros::MAX).minutes()).await?;
        let unread = (!problems.is_empty()).then(|| Ok(FoundRecords { problems, ..FoundRecords::default() }));
        Ok(stream::iter(unread).chain(search_with(sink, filter, sieve, order, late)))
    };
    search.try_flatten_stream()
}

fn search_with(
    sink: &Sink,
    filter: RecordFilter,
    sieve: Option<Sieve>,
    order: WalkOrder,
    late: LateGaps,
) -> impl Stream<Item = Result<FoundRecords, SinkError>> {
    let walk = RecordWalk::new(sink, filter.last_seen(Micros::MAX).minutes(), order);
    let isns = NumberSet::new(filter.client_isns.iter().map(|&isn| isn.into()).collect());
    let filter = Arc::new(filter);
    let of_files = filter.clone();
    let open = move |file: RecordPath| {
        let late = late.within(&file.minutes);
        let (source, path, conditions) = (sink.clone(), file.path.clone(), of_files.conditions(&late, &isns));
        let alternatives = sieve.as_ref().map(|sieve| sieve.alternatives(&late));
        let parts = off_thread(move || {
            let records = Arc::new(source.record_file_in_parts(&path)?);
            let candidates = records.candidates(&conditions)?.into_iter();
            // No column of version 1 tells its pieces apart.
            let candidates = candidates.filter_map(|candidate| match &alternatives {
                Some(alternatives) if !records.footer().is_version_1() => {
                    records.narrow(candidate, alternatives)
                }
                _ => Some(candidate),
            });
            Ok(Vec::from_iter(candidates.map(|candidate| Ok((records.clone(), candidate)))))
        });
        async move {
            let parts: Vec<RowGroupToSearch> = parts.await.unwrap_or_else(|cause| vec![Err(cause)]);
            let file = Arc::new((file, late));
            Ok(stream::iter(parts).map(move |part| Ok((file.clone(), part))))
        }
    };
    let search = move |(file, part): (Arc<(RecordPath, LateGaps)>, RowGroupToSearch)| {
        let (filter, searched) = (filter.clone(), file.clone());
        let found = off_thread(move || {
            part.and_then(|(records, candidate)| filter.search(&records, &candidate, &searched.1))
        });
        async move {
            let (file, _) = &*file;
            match found.await.map_err(|cause| sink.unreadable(&file.path, cause)) {
                Err(SinkError::Unreadable { cause, .. }) => {
                    let minutes = minutes_text(file.minutes.clone());
                    let text = format!("{cause}. Its records of {minutes} are left out");
                    Ok(FoundRecords {
                        problems: vec![sink.problem(&file.path, text)],
                        ..FoundRecords::default()
                    })
                }
                // It has gone since it was listed. The audit at the end tells whether it has expired or is missing.
                Err(error) if error.is_not_found() => Ok(FoundRecords::default()),
                outcome => outcome,
            }
        }
    };
    let files = stream::try_unfold(walk, |mut walk| {
        unattended(async { Ok(walk.next().await?.map(|file| (file, walk))) })
    });
    let parts =
        files.map_ok(open).try_buffered(FILES_AT_ONCE).map_err(|error: SinkError| error).try_flatten();
    parts.map_ok(search).try_buffered(ROW_GROUPS_AT_ONCE)
}

/// Lets a request finish while nobody reads the stream. Left to a slow reader, it would time out.
async fn unattended<T: Send + 'static>(request: impl Future<Output = T> + Send + 'static) -> T {
    tokio::spawn(request).await.expect("a request neither panics nor is aborted")
}
