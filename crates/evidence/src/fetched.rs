//! The taps' answers: their packets, and what they lack.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_packet::{FlowKey, Packet, TapId};
use crosstap_protocol::packets::{Coverage, KeptSlice};
use crosstap_report::text::Value;
use crosstap_timing::CaptureTime;
use crosstap_timing::spans::Spans;

use crate::Selection;

/// A message names so many spans of time at most.
const SPANS_LISTED: usize = 4;

pub struct TapAnswer {
    slices: Vec<KeptSlice>,
    coverage: Coverage,
}

impl TapAnswer {
    pub fn new(slices: Vec<KeptSlice>, coverage: Coverage) -> Result<TapAnswer, String> {
        match slices.iter().find_map(|slice| crosstap_slice::check(&slice.bytes).err()) {
            Some(error) => Err(format!("its answer cannot be read: {error}")),
            None => Ok(TapAnswer { slices, coverage }),
        }
    }
}

/// The packets are held as slices, and decoded one step at a time.
pub struct Fetched {
    selection: Selection,
    /// In name order. A [`TapId`] is a place here.
    taps: Vec<(String, Result<TapAnswer, String>)>,
    /// By tap.
    counts: Vec<u64>,
    connections: usize,
    first_packet: Option<CaptureTime>,
    /// Where a range without an end was ended.
    pub open_end: Option<CaptureTime>,
}

impl Fetched {
    /// Each of `taps` has its answer, or why it gave none.
    pub fn new(
        selection: Selection,
        taps: BTreeMap<String, Result<TapAnswer, String>>,
        open_end: Option<CaptureTime>,
    ) -> Fetched {
        let (mut counts, mut keys, mut first_packet) =
            (vec![0; taps.len()], BTreeSet::<FlowKey>::new(), None);
        let taps = taps.into_iter().collect();
        let fetched = Fetched { selection, taps, counts: Vec::new(), connections: 0, first_packet, open_end };
        for (tap, packet) in fetched.packets(|_| true) {
            counts[usize::from(tap)] += 1;
            keys.insert(*fetched.selection.first_legs.get(&packet.key).unwrap_or(&packet.key));
            first_packet.get_or_insert(packet.segment.time);
        }
        Fetched { counts, connections: keys.len(), first_packet, ..fetched }
    }

    /// The taps that have packets, with how many.
    pub fn taps(&self) -> impl Iterator<Item = (TapId, &str, u64)> {
        let taps = (0..).zip(&self.taps).zip(&self.counts);
        taps.map(|((tap, (name, _)), &count)| (tap, name.as_str(), count)).filter(|&(.., count)| count > 0)
    }

    /// How many connections pass a NAT, and have no known leg on its other side.
    pub fn lone_legs(&self) -> usize {
        self.selection.lone_legs.len()
    }

    /// Whether any tap has searched its packets.
    pub fn has_answers(&self) -> bool {
        self.taps.iter().any(|(_, answer)| answer.is_ok())
    }

    pub(crate) fn tap_name(&self, tap: TapId) -> &str {
        &self.taps[usize::from(tap)].0
    }

    /// The times of which this tap has given every packet.
    pub(crate) fn whole_times(&self, tap: TapId) -> Spans {
        let answer = self.taps[usize::from(tap)].1.as_ref();
        answer.map(|TapAnswer { coverage, .. }| without(&coverage.kept, &coverage.lossy)).unwrap_or_default()
    }

    /// How many pairs of endpoints the packets have. Joined legs count once.
    pub fn connections(&self) -> usize {
        self.connections
    }

    /// The selected packets of the taps that are `wanted`, in time order.
    pub fn packets(&self, wanted: impl Fn(TapId) -> bool) -> impl Iterator<Item = (TapId, Packet)> {
        self.packets_of(wanted, |_| true)
    }

    pub(crate) fn packets_of(
        &self,
        wanted: impl Fn(TapId) -> bool,
        has_key: impl Fn(&FlowKey) -> bool,
    ) -> impl Iterator<Item = (TapId, Packet)> {
        let mut steps = BTreeMap::<_, Vec<_>>::new();
        for (tap, (_, answer)) in (0..).zip(&self.taps).filter(|&(tap, _)| wanted(tap)) {
            for slice in answer.iter().flat_map(|answer| &answer.slices) {
                steps.entry(slice.step.start).or_default().push((tap, slice));
            }
        }
        steps.into_values().flat_map(move |slices| {
            let mut packets = Vec::new();
            for (tap, slice) in slices {
                for run in
                    crosstap_slice::runs(&slice.bytes, slice.step.clone()).filter(|run| has_key(&run.key))
                {
                    let (key, times) = (run.key, self.selection.times_of(&run.key));
                    let segments = run.segments().filter(|segment| times.contains(segment.time));
                    packets.extend(segments.map(|segment| (tap, Packet { key, segment })));
                }
            }
            packets.sort_by_key(|(_, packet)| packet.segment.time);
            packets
        })
    }

    /// Why selected packets may be lacking: which taps, and which of their times.
    pub fn missing(&self) -> Vec<String> {
        let wanted = |name: &str, coverage: Option<&Coverage>| {
            let mut times = self.selection.times_of_taps().get(name).cloned().unwrap_or_default();
            let until = self.selection.retired.get(name).copied().unwrap_or(CaptureTime::MAX);
            if let Some(window) = self.window_at(coverage) {
                times.insert(window.start..window.end.min(until).max(window.start));
            }
            times
        };
        [self.selection.doubts.clone(), self.missing_of(wanted)].concat()
    }

    /// The same for some times of each tap. Taps that lack the same are named together.
    pub(crate) fn missing_of(&self, wanted: impl Fn(&str, Option<&Coverage>) -> Spans) -> Vec<String> {
        let mut taps_by_lack = BTreeMap::<String, Vec<&str>>::new();
        for (name, answer) in &self.taps {
            let answer = answer.as_ref().map(|answer| &answer.coverage);
            let times = wanted(name, answer.ok());
            let lacks = match answer {
                Ok(coverage) => lacks(coverage, &times),
                Err(why) => Vec::from_iter(times.iter().next().map(|_| format!("no packets: {why}"))),
            };
            lacks.into_iter().for_each(|lack| taps_by_lack.entry(lack).or_default().push(name));
        }
        let line = |(lack, taps): (String, Vec<&str>)| {
            format!("tap{} {}: {lack}", if taps.len() == 1 { "" } else { "s" }, taps.join(", "))
        };
        taps_by_lack.into_iter().map(line).collect()
    }

    /// A range without a start begins at each tap with what it keeps, or with the first packet that any tap has. At
    /// one that keeps nothing, it begins with what any other keeps.
    fn window_at(&self, coverage: Option<&Coverage>) -> Option<Range<CaptureTime>> {
        let (window, is_open) =
            (self.selection.window()?, self.selection.filter.as_ref()?.time.from.is_none());
        let starts = coverage.and_then(whole_from).or_else(|| self.whole_starts().min()).filter(|_| is_open);
        Some(starts.map_or(window.start, |start| start.min(self.first_packet.unwrap_or(start)))..window.end)
    }

    /// If the range has no start: from when on all taps that answered keep their packets.
    pub fn open_start(&self) -> Option<CaptureTime> {
        self.selection.filter.as_ref().filter(|filter| filter.time.from.is_none())?;
        self.whole_starts().max()
    }

    fn whole_starts(&self) -> impl Iterator<Item = CaptureTime> {
        self.taps.iter().filter_map(|(_, answer)| whole_from(&answer.as_ref().ok()?.coverage))
    }
}

/// The first time that is kept, and of which the capture has missed nothing.
fn whole_from(coverage: &Coverage) -> Option<CaptureTime> {
    without(&coverage.kept, &coverage.lossy).iter().next().map(|span| span.start)
}

fn lacks(Coverage { kept, lossy, stopped_at }: &Coverage, wanted: &Spans) -> Vec<String> {
    let searched = wanted.clipped(CaptureTime::ZERO..stopped_at.unwrap_or(CaptureTime::MAX));
    let stop = stopped_at.filter(|&time| time < wanted.end()).map(|time| {
        let time = Value::Time(time).for_table();
        format!("the search stopped at {time}, at its limit of packets or of time. Narrow it, or go on --from there")
    });
    [
        spans_text(&without(&searched, kept)).map(|times| format!("packets are not kept {times}")),
        spans_text(&without(&searched, &without(&searched, lossy)))
            .map(|times| format!("the capture may have missed packets {times}")),
        stop,
    ]
    .into_iter()
    .flatten()
    .collect()
}

fn without(spans: &Spans, others: &Spans) -> Spans {
    let mut rest = spans.clone();
    others.iter().for_each(|span| rest.remove(span));
    rest
}

fn spans_text(spans: &Spans) -> Option<String> {
    let text =
        |span: Range<CaptureTime>| match [span.start, span.end].map(|time| Value::Time(time).for_table()) {
            [_, end] if span.start == CaptureTime::ZERO => format!("before {end}"),
            [start, end] => format!("from {start} to {end}"),
        };
    let mut listed = Vec::from_iter(spans.iter().take(SPANS_LISTED).map(text));
    let more = spans.iter().count() - listed.len();
    listed.extend((more > 0).then(|| format!("and at {more} more times")));
    (!listed.is_empty()).then(|| listed.join(", "))
}

#[cfg(test)]
mod tests {
    use crosstap_packet::{Flags, Segment};
    use crosstap_report::{RecordFilter, TimeRange};
    use crosstap_slice::Encoder;

    use super::*;
    use crate::{Account, Connection};

    fn at(second: u64) -> CaptureTime {
        CaptureTime::from_secs(second)
    }

    fn spans(seconds: &[(u64, u64)]) -> Spans {
        let mut spans = Spans::default();
        seconds.iter().for_each(|&(from, to)| spans.insert(at(from)..at(to)));
        spans
    }

    fn connection(from: u64, to: u64, taps: &[&str]) -> Connection {
        let [client, server] = ["10.0.0.1:5000", "10.0.1.1:80"].map(|text| text.parse().unwrap());
        Connection {
            legs: vec![[client, server]],
            time: at(from)..at(to),
            taps: taps.iter().map(|&tap| tap.into()).collect(),
            one_way_taps: Vec::new(),
            lacks_leg: false,
        }
    }

    /// With one packet at each of the `seconds`.
    fn answer(seconds: &[u64], kept: &[(u64, u64)], lossy: &[(u64, u64)]) -> Result<TapAnswer, String> {
        let slice = |&second: &u64| {
            let segment = Segment { time: at(second), ..Segment::default() };
            let packet = Packet { key: connection(0, 0, &[]).keys().next().unwrap().0, segment };
            KeptSlice {
                step: at(second)..at(second + 1),
                bytes: Encoder::default().encode(&[packet], at(second)).into(),
            }
        };
        TapAnswer::new(
            seconds.iter().map(slice).collect(),
            Coverage { kept: spans(kept), lossy: spans(lossy), stopped_at: None },
        )
    }

    fn fetched(selection: Selection, answers: [Result<TapAnswer, String>; 2]) -> Fetched {
        Fetched::new(selection, ["a", "b"].map(String::from).into_iter().zip(answers).collect(), None)
    }

    fn between(from: Option<u64>, to: u64) -> Selection {
        let mut selection = Selection::default();
        let time = TimeRange { from: from.map(at), to: Some(at(to)) };
        selection.filter = Some(RecordFilter { time, ..RecordFilter::default() });
        selection
    }

    #[test]
    fn holes_and_lossy_times_are_named_only_where_they_were_asked_for() {
        let missing = |selection| {
            fetched(
                selection,
                [answer(&[], &[(10, 20), (30, 50)], &[(40, 42)]), answer(&[], &[(0, 50)], &[])],
            )
            .missing()
        };
        assert!(missing(between(Some(10), 20)).is_empty());
        assert_eq!(
            missing(between(Some(25), 41)),
            [
                "tap a: packets are not kept from 1970-01-01T00:00:25Z to 1970-01-01T00:00:30Z",
                "tap a: the capture may have missed packets from 1970-01-01T00:00:40Z to 1970-01-01T00:00:41Z",
            ]
        );
        let mut some = Selection::default();
        [connection(11, 12, &["a", "b"]), connection(21, 22, &["b"])].iter().for_each(|own| some.add(own));
        assert!(missing(some).is_empty());
    }

    #[test]
    fn a_range_without_a_start_lacks_only_what_another_tap_shows_to_have_been_there() {
        let missing = |second| {
            let answers = [answer(&[second], &[(0, 50)], &[(0, 10)]), answer(&[], &[(20, 50)], &[])];
            fetched(between(None, 50), answers).missing()
        };
        assert!(missing(25).is_empty());
        assert_eq!(
            missing(15),
            ["tap b: packets are not kept from 1970-01-01T00:00:15Z to 1970-01-01T00:00:20Z"]
        );
    }

    #[test]
    fn a_tap_with_a_hole_is_left_out_of_the_ladder_unless_all_have_one() {
        let account = |kept: &[(u64, u64)], lossy: &[(u64, u64)]| {
            let (mut selection, wanted) = (Selection::default(), connection(10, 20, &["a", "b"]));
            selection.add(&wanted);
            let answers = [answer(&[11, 18], kept, &[]), answer(&[11, 13, 18], &[(0, 50)], lossy)];
            let Account { ladder, mut columns, missing, .. } =
                Account::of(&wanted, &fetched(selection, answers));
            columns.sort();
            (
                columns.concat(),
                ladder.rungs.iter().map(|rung| rung.passes.len()).sum::<usize>(),
                missing.len(),
            )
        };
        assert_eq!(account(&[(0, 50)], &[]), ("ab".into(), 5, 0));
        assert_eq!(account(&[(0, 12), (14, 50)], &[]), ("b".into(), 3, 1));
        assert_eq!(account(&[(0, 12), (14, 50)], &[(10, 11)]), ("ab".into(), 2, 3));
        assert_eq!(account(&[(0, 19)], &[(19, 20)]), ("".into(), 0, 2));
    }

    #[test]
    fn a_tap_that_lacked_one_direction_is_left_out_of_the_ladder() {
        let wanted = Connection { one_way_taps: vec!["a".into()], ..connection(10, 20, &["a", "b"]) };
        let mut selection = Selection::default();
        selection.add(&wanted);
        let account =
            Account::of(&wanted, &fetched(selection, [(); 2].map(|()| answer(&[11], &[(0, 50)], &[]))));
        assert_eq!([account.columns, account.missing], [["b"], ["tap a: it may have lacked one direction"]]);
    }

    #[test]
    fn a_stall_is_timed_from_the_connections_start_although_only_its_end_is_kept() {
        let wanted = connection(10, 40, &["a"]);
        let (key, client) = wanted.keys().next().unwrap();
        let packet = |(second, sender, seq, ack, len)| {
            let (time, flags, ip_id) = (at(second), Flags::ACK, second as u16);
            Packet {
                key,
                segment: Segment {
                    time,
                    sender,
                    seq,
                    ack,
                    len,
                    flags,
                    ip_id,
                    window: 9,
                    ..Segment::default()
                },
            }
        };
        let tries = [33, 34, 36].map(|second| (second, client.other(), 500, 1, 100));
        let packets = Vec::from_iter([(30, client, 1, 500, 0)].into_iter().chain(tries).map(packet));
        let slice =
            KeptSlice { step: at(30)..at(40), bytes: Encoder::default().encode(&packets, at(30)).into() };
        let kept = TapAnswer::new(vec![slice], Coverage { kept: spans(&[(25, 50)]), ..Coverage::default() });
        let mut selection = Selection::default();
        selection.add(&wanted);
        let verdict = Account::of(&wanted, &fetched(selection, [kept, Err(String::new())])).verdict.concat();
        assert!(verdict.starts_with("Stalled since 23.0 s after its start"), "{verdict}");
    }

    #[test]
    fn another_connection_on_the_same_ports_is_left_out() {
        let mut selection = Selection::default();
        selection.add(&connection(12, 15, &["a", "b"]));
        let fetched =
            fetched(selection, [answer(&[11, 13, 15], &[(0, 50)], &[]), answer(&[12, 14], &[(0, 50)], &[])]);
        let packets =
            Vec::from_iter(fetched.packets(|_| true).map(|(tap, packet)| (tap, packet.segment.time)));
        assert_eq!(packets, [(1, at(12)), (0, at(13)), (1, at(14))]);
    }
}
