//! Changes to the evidence of real runs, each of which one checker must catch.

use std::collections::HashMap;

use crosstap_agent::history::HistoryEvent;
use crosstap_export::layout::minute_of;
use crosstap_export::summary::commit_file;
use crosstap_export::{Exporter, seal};
use crosstap_faults::check::{Check, check};
use crosstap_faults::evidence::{Agent, Evidence, Note, Spooled};
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_record::{
    Booking, Ending, Handshake, Opening, PartialReason, PartialScope, Path, Record, TrackerOutput,
};
use crosstap_slice::{Grid, Slice};
use crosstap_timing::{CaptureTime, Micros, SECOND};
use crosstap_verify::is_behind;

pub type Tampering = (&'static str, Check, fn(&mut Evidence));

/// These need a run in which a tap died.
pub const OF_RECORDS: &[Tampering] = &[
    ("a record is lost", Check::CountedOnce, |evidence| drop(evidence.records.pop())),
    ("a packet moves to another connection", Check::CountedOnce, |evidence| {
        records(evidence, true).next().unwrap().c2s.sightings += 1;
        records(evidence, true).filter(|record| record.c2s.sightings > 0).last().unwrap().c2s.sightings -= 1;
    }),
    ("a refused slice is in records", Check::CountedOnce, |evidence| {
        let mut answers = events(evidence).filter_map(|event| match event {
            HistoryEvent::Ack { status, .. } => Some(status),
            _ => None,
        });
        *answers.next().unwrap() = AckStatus::Refused;
    }),
    ("the counters do not balance", Check::Books, |evidence| {
        for event in events(evidence) {
            if let HistoryEvent::End { counters, .. } = event {
                counters.read += 1;
            }
        }
    }),
    ("the counters claim an overlap that the history lacks", Check::Books, |evidence| {
        for event in events(evidence) {
            if let HistoryEvent::End { counters, .. } = event {
                counters.overlap += 1;
            }
        }
    }),
    ("a slice is left to an agent that never had it", Check::Spool, |evidence| {
        if let Some(HistoryEvent::Ack { status, .. }) =
            events(evidence).find(|event| matches!(event, HistoryEvent::Ack { .. }))
        {
            *status = AckStatus::Overlap;
        }
    }),
    ("a slice is answered twice", Check::Books, |evidence| {
        let events = &mut evidence.agents[0].events;
        events.push(events.iter().find(|event| matches!(event, HistoryEvent::Ack { .. })).unwrap().clone());
    }),
    ("a record is exported twice", Check::OneRecord, |evidence| {
        evidence.records.push(evidence.records[0].clone())
    }),
    ("a file changes", Check::OneRecord, |evidence| evidence.altered_files.push("some.parquet".into())),
    ("a whole record is wrong", Check::WholeIsRight, |evidence| {
        records(evidence, false).next().unwrap().rtt_samples += 1;
    }),
    ("a gap is forgotten", Check::GapIsMarked, |evidence| {
        records(evidence, true).for_each(|record| record.partial_reasons.0 = 0);
    }),
    ("records stay partial", Check::PartialHasCause, |evidence| {
        let marked = records(evidence, true).next().unwrap().clone();
        let last = records(evidence, false).max_by_key(|record| record.first_seen).unwrap();
        (last.partial_reasons, last.missing_taps) = (marked.partial_reasons, marked.missing_taps);
    }),
    ("a record follows a gap that is still to come", Check::PartialHasCause, |evidence| {
        let first = records(evidence, false).min_by_key(|record| record.first_seen).unwrap();
        first.partial_reasons.insert(crosstap_record::PartialReason::AfterGap);
    }),
    ("a record after a gap is wrong", Check::WholeIsRight, |evidence| {
        records(evidence, false).find(|record| !record.partial_reasons.is_empty()).unwrap().rtt_samples += 1;
    }),
    ("a healthy tap is given up on", Check::PartialHasCause, |evidence| {
        evidence.notes.retain(|note| !matches!(note, Note::TapDown { .. }));
    }),
    ("a tap is given up on before max-lag", Check::PartialHasCause, |evidence| {
        for note in &mut evidence.notes {
            if let Note::TapDown { tap, from, until } = note.clone() {
                *note = Note::TapSilent { tap, from, until };
            }
        }
    }),
    ("a healthy tap has a waiver", Check::PartialHasCause, |evidence| {
        let sample = evidence.samples.last_mut().unwrap();
        sample.status.taps[0].waived = Some(sample.wall);
    }),
    ("a record waits with a silent tap", Check::Deadline, |evidence| {
        // The 30 s begin when the batch with the record's last packet is sent, which may be 2 s after that packet.
        let seen = evidence.records[0].0.last_seen;
        let sent = events(evidence).filter_map(|event| match *event {
            HistoryEvent::Pushed { from, wall, .. } if from <= seen => Some(wall.as_capture()),
            _ => None,
        });
        let from = sent.max().unwrap() + 10 * SECOND;
        let tap = evidence.config.taps[0].name.clone();
        evidence.notes.push(Note::TapSilent { tap, from, until: from + 20 * SECOND });
        evidence.records[0].1 = from + 21 * SECOND;
    }),
    ("an eviction is not counted", Check::Evictions, |evidence| {
        evidence.notes.push(Note::MemoryShort);
        let record = records(evidence, true).next().unwrap();
        record.ending = Ending::Evicted;
        record.partial_reasons.insert(PartialReason::Evicted);
    }),
    ("status miscounts", Check::Status, |evidence| {
        evidence.samples.last_mut().unwrap().status.totals.records += 1
    }),
    ("status counts records as late that were not", Check::Status, |evidence| {
        evidence.samples.last_mut().unwrap().status.totals.late_records = evidence.records.len() as u64 / 2
    }),
    ("a tap stays away and is not given up on", Check::GiveUp, |evidence| {
        let (tap, from) = (evidence.config.taps[0].name.clone(), evidence.profile.start() + SECOND);
        evidence.notes.push(Note::TapSilent { tap, from, until: from + 45 * SECOND });
    }),
    ("a record is late", Check::Deadline, |evidence| evidence.records[0].1 += 30 * SECOND),
    ("a record is late, and a tap is taken over afterwards", Check::Deadline, |evidence| {
        evidence.records[0].1 += 30 * SECOND;
        let (from, to) = (CaptureTime::ZERO, evidence.profile.end());
        let first = HistoryEvent::Pushed { from, to, lossy: true, slices: Vec::new(), wall: to.as_wall() };
        evidence.agents.push(Agent { tap: 0, events: vec![first] });
    }),
    ("a failover is slow", Check::Failover, |evidence| {
        let from = evidence.profile.start() + 10 * SECOND;
        evidence.notes.push(Note::Fault { what: "a crash".into(), wall: from, failover: true });
        for event in events(evidence) {
            if let HistoryEvent::Ack { shard: 7, wall, .. } = event
                && wall.as_capture() > from
            {
                *wall += 4 * SECOND;
            }
        }
    }),
];

/// These need a run in which a tap stalled, and nothing was lost.
pub const OF_LATE_TAPS: &[Tampering] = &[
    ("a short stall marks records", Check::PartialHasCause, |evidence| {
        for note in &mut evidence.notes {
            if let Note::TapSilent { from, until, .. } = note {
                *until = *from + 4 * SECOND;
            }
        }
    }),
    ("a record names a tap long before it stalled", Check::PartialHasCause, |evidence| {
        let stalled = records(evidence, true).next().unwrap().clone();
        let first = records(evidence, false).min_by_key(|record| record.last_seen).unwrap();
        (first.missing_taps, first.partial_reasons) = (stalled.missing_taps, stalled.partial_reasons);
        for note in &mut evidence.notes {
            if let Note::TapSilent { from, until, .. } = note {
                (*from, *until) = (*from + 30 * SECOND, *until + 30 * SECOND);
            }
        }
    }),
    ("a record names a healthy tap as behind", Check::PartialHasCause, |evidence| {
        records(evidence, true).next().unwrap().missing_taps.insert(0, 0);
    }),
    ("a late packet begins a second connection", Check::OneRecord, |evidence| {
        let is_long = |(record, _): &&mut (Record, _)| is_behind(record) && record.c2s.sightings > 1;
        let (first, arrival) = evidence.records.iter_mut().find(is_long).unwrap();
        let mut second =
            (Record { first_seen: first.last_seen, resumed_from: None, ..first.clone() }, *arrival);
        first.c2s.sightings -= 1;
        (second.0.c2s.sightings, second.0.s2c.sightings) = (1, 0);
        evidence.records.push(second);
    }),
    ("a record that only closed in a debt is wrong", Check::OneRecord, |evidence| {
        let is_spared = |record: &&mut Record| {
            is_behind(record)
                && record.partial_scope() == Some(PartialScope::OtherTaps)
                && record.rtt_samples > 0
        };
        records(evidence, true).filter(is_spared).for_each(|record| record.rtt_samples += 1);
    }),
    ("more connections than have late packets are counted with another path", Check::Summaries, |evidence| {
        let record = records(evidence, true).next().unwrap().clone();
        let [counted, replaced] =
            [Path::OneWay, Path::Symmetric].map(|path| Some(Opening::untimed(record.handshake, path)));
        let mut exporter = Exporter::new(crosstap_verify::labels(&evidence.traffic).into());
        let is_hurt = |record: &&mut Record| record.partial_scope() == Some(PartialScope::OwnTaps);
        for _ in 0..=2 * records(evidence, true).filter(is_hurt).count() {
            exporter.book(&Booking { counted, replaced, ..Booking::blank(&record) });
        }
        let files = seal("moved", vec![exporter.cut()]);
        evidence
            .summaries
            .extend(files.into_iter().map(|file| (file.path, file.bytes.into(), record.last_seen)));
    }),
    ("a later piece is not linked", Check::OneRecord, |evidence| {
        let two_way = |record: &&mut Record| record.c2s.sightings > 0 && record.s2c.sightings > 0;
        records(evidence, true).filter(two_way).find_map(|record| record.resumed_from.take()).unwrap();
    }),
];

/// These need a run in which packets were refused.
pub const OF_SPOOLS: &[Tampering] = &[
    ("a refused slice is in no spool", Check::Spool, |evidence| drop(evidence.spooled.remove(0))),
    ("a slice is spooled twice", Check::Spool, |evidence| evidence.spooled.push(evidence.spooled[0].clone())),
    ("a spool holds other packets", Check::Spool, |evidence| {
        // Only the contents may differ, so it takes two slices with as many packets.
        let mut by_packets = HashMap::new();
        let mut slices = evidence.spooled.iter_mut().map(|spooled| &mut spooled.slice);
        let pair =
            slices.find_map(|slice| Some((by_packets.insert(slice.packets, slice.bytes.clone())?, slice)));
        let (other_bytes, slice) = pair.unwrap();
        slice.bytes = other_bytes;
    }),
    ("status never shows the tap as given up on", Check::GiveUp, |evidence| {
        let taps = evidence.samples.iter_mut().flat_map(|sample| &mut sample.status.taps);
        taps.for_each(|tap| tap.waived = None);
    }),
];

/// These need a run with nothing missing, in which connections resumed.
pub const OF_WHOLE_RUNS: &[Tampering] = &[
    ("a connection is not known again", Check::WholeIsRight, |evidence| {
        records(evidence, false).find_map(|record| record.resumed_from.take()).unwrap();
    }),
    ("a partial piece is not linked", Check::Resumption, |evidence| {
        let piece = records(evidence, false).find(|record| record.resumed_from.is_some()).unwrap();
        piece.resumed_from = None;
        piece.partial_reasons.insert(PartialReason::TapGap);
    }),
    ("nothing resumes across a fault", Check::Resumption, |evidence| {
        let wall = evidence.profile.start();
        evidence
            .notes
            .extend([Note::ConnectionsResume, Note::Fault { what: "nothing".into(), wall, failover: false }]);
    }),
    ("a gap marks a midstream record after the resume window", Check::PartialHasCause, |evidence| {
        let (tap, from) = (evidence.config.taps[0].name.clone(), evidence.profile.start() + 10 * SECOND);
        evidence.notes.push(Note::TapDown { tap, from, until: from + SECOND });
        // Its window and idle timeout lie after the first change of settings, which holds from 37 s at the latest.
        // An earlier piece in that time would pass its own excuse on.
        let ends: Vec<_> = records(evidence, false).map(|r| (r.client, r.server, r.last_seen)).collect();
        let is_picked_up = |record: &&mut Record| {
            let is_near = |&(client, server, end): &(_, _, CaptureTime)| {
                [(client, server), (server, client)].contains(&(record.client, record.server))
                    && (record.first_seen - 31 * SECOND..record.first_seen).contains(&end)
            };
            (record.handshake, record.resumed_from) == (Handshake::Midstream, None)
                && record.first_seen > from + 53 * SECOND
                && !ends.iter().any(is_near)
        };
        let record =
            records(evidence, false).filter(is_picked_up).min_by_key(|record| record.first_seen).unwrap();
        record.partial_reasons.insert(PartialReason::TapGap);
        record.missing_taps = [0].into_iter().collect();
    }),
    ("a retirement marks nothing", Check::GapIsMarked, |evidence| {
        evidence.notes.push(Note::TapRetired { tap: evidence.config.taps[0].name.clone() });
        let record = &mut evidence.records[0].0;
        record.last_seen = evidence.profile.end() + 10 * SECOND;
    }),
    ("a healthy shard loses a record while others are abandoned", Check::CountedOnce, |evidence| {
        let (from, until) = (evidence.profile.start(), evidence.profile.end());
        evidence.notes.push(Note::StateLost { from, until });
        evidence.records.remove(0);
    }),
    ("a shard refuses a slice before it loses its state", Check::PartialHasCause, |evidence| {
        let (spooled, answered) = refuse_a_slice(evidence, Micros::ZERO);
        lose_state(evidence, spooled, answered);
    }),
    ("an abandoned shard has counted a slice that is spooled as lost", Check::PartialHasCause, |evidence| {
        let (spooled, _) = refuse_a_slice(evidence, 20 * SECOND);
        let from = spooled.step + 4 * SECOND;
        lose_state(evidence, Spooled { is_doubtful: false, ..spooled }, from);
    }),
    ("an added tap is refused for 6 s", Check::PartialHasCause, |evidence| {
        let (tap, added) = (evidence.config.taps[0].name.clone(), evidence.profile.start() + 20 * SECOND);
        evidence.notes.push(Note::TapAdded { tap, from: added, until: added });
        let counted = Grid::new(evidence.step()).floor(added + 6 * SECOND);
        for event in
            evidence.agents.iter_mut().filter(|agent| agent.tap == 0).flat_map(|agent| &mut agent.events)
        {
            if let HistoryEvent::Ack { step, status, .. } = event
                && *step < counted
            {
                *status = AckStatus::Refused;
            }
        }
    }),
    ("a summary is lost", Check::Summaries, |evidence| {
        _ = evidence.summaries.remove(largest_summary(evidence))
    }),
    ("a summary is there twice", Check::Summaries, |evidence| {
        evidence.summaries.push(evidence.summaries[largest_summary(evidence)].clone())
    }),
    ("a summary is in the wrong minute", Check::Summaries, |evidence| {
        let (at, minute) = (largest_summary(evidence), minute_of(evidence.profile.end()) + 1);
        let file = commit_file(minute, "moved", vec![evidence.summaries[at].1.clone()]);
        (evidence.summaries[at].0, evidence.summaries[at].1) = (file.path, file.bytes.into());
    }),
    ("a summary is late", Check::SummaryDeadline, |evidence| {
        let at = largest_summary(evidence);
        evidence.summaries[at].2 += 30 * SECOND;
    }),
];

/// Turns an answer into a refusal that comes `delay` later. Returns the slice as a doubtful one, and the time of the refusal.
fn refuse_a_slice(evidence: &mut Evidence, delay: Micros) -> (Spooled, CaptureTime) {
    let (after, agent) = (evidence.profile.start() + 10 * SECOND, &mut evidence.agents[0]);
    let refuse = |event: &mut HistoryEvent| match event {
        &mut HistoryEvent::Ack { shard, step, packets, ref mut status, ref mut wall } if step > after => {
            (*status, *wall) = (AckStatus::Refused, *wall + delay);
            let slice = Slice { shard, packets, bytes: Default::default() };
            Some((Spooled { tap: agent.tap, step, slice, is_doubtful: true }, wall.as_capture()))
        }
        _ => None,
    };
    agent.events.iter_mut().find_map(refuse).unwrap()
}

/// The shard of a spooled slice loses its state at `from`.
fn lose_state(evidence: &mut Evidence, spooled: Spooled, from: CaptureTime) {
    evidence.samples[0].status.unreadable_shards.push((ShardId(spooled.slice.shard), 0));
    evidence.notes.push(Note::StateLost { from, until: from + 10 * SECOND });
    evidence.spooled.push(spooled);
}

fn largest_summary(evidence: &Evidence) -> usize {
    (0..evidence.summaries.len()).max_by_key(|&at| evidence.summaries[at].1.len()).unwrap()
}

pub fn each_is_caught(tamperings: &[Tampering], honest: &Evidence) {
    let failures =
        |evidence: &Evidence, by| check(evidence).unwrap().failures.get(&by).map_or(0, |(count, _)| *count);
    let before = check(honest).unwrap().failures;
    for (lie, checker, tell) in tamperings {
        let mut evidence = honest.clone();
        tell(&mut evidence);
        let mut honest_failures = before.get(checker).map_or(0, |(count, _)| *count);
        // On a busy machine the honest run is late too, and making it later would add no failure.
        if matches!(checker, Check::Deadline | Check::SummaryDeadline) {
            honest_failures = failures(&late_only_by_tampering(honest.clone(), honest), *checker);
            assert_eq!(honest_failures, 0);
            evidence = late_only_by_tampering(evidence, honest);
        }
        assert!(failures(&evidence, *checker) > honest_failures, "{checker:?} missed that {lie}");
    }
}

/// Whatever arrived when it did in the honest run has now been there from the start.
fn late_only_by_tampering(mut evidence: Evidence, honest: &Evidence) -> Evidence {
    let records =
        evidence.records.iter_mut().zip(&honest.records).map(|(now, before)| (&mut now.1, before.1));
    let summaries =
        evidence.summaries.iter_mut().zip(&honest.summaries).map(|(now, before)| (&mut now.2, before.2));
    let untouched = records.chain(summaries).filter(|(arrival, honest_time)| **arrival == *honest_time);
    untouched.for_each(|(arrival, _)| *arrival = honest.profile.start());
    evidence
}

fn records(evidence: &mut Evidence, partial: bool) -> impl Iterator<Item = &mut Record> {
    let records = evidence.records.iter_mut().map(|(record, _)| record);
    records.filter(move |record| record.missing_taps.is_empty() != partial)
}

fn events(evidence: &mut Evidence) -> impl Iterator<Item = &mut HistoryEvent> {
    evidence.agents.iter_mut().flat_map(|agent| &mut agent.events)
}
