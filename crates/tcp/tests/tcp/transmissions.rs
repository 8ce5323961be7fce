//! Sightings that look like retransmissions and are none: copies of a few packets, and originals that come late.

use crosstap_packet::Marks;
use crosstap_record::{PartialReason, Record};

use crate::routes::{LAYOUTS, losses, route, volume};
use crate::script::*;
use crate::transfer::*;

/// An upload past each layout of taps, with tap C's clock right and a little off.
struct Case {
    upload: Upload,
    layout: usize,
    offset_ms: f64,
}

fn cases(lost: &[u32]) -> impl Iterator<Item = Case> {
    let settings = [(0, 0.0), (1, 0.0), (1, 4.0), (2, 0.0), (2, -3.0), (2, 4.0)];
    let of = move |upload: Upload| {
        settings.map(|(layout, offset_ms)| Case { upload: upload.clone(), layout, offset_ms })
    };
    Upload::all(lost).into_iter().flat_map(of)
}

impl Case {
    fn is_bare(&self) -> bool {
        !self.upload.has_ids && !self.upload.has_timestamps
    }

    /// The sightings of a packet that passes all taps.
    fn along(&self, packet: &Packet) -> Vec<Sighting> {
        packet.along(route(LAYOUTS[self.layout], packet), usize::MAX)
    }

    /// The record if the taps show each packet as `show` says. It is given the segment's index if this is its first try.
    #[track_caller]
    fn record(&self, mut show: impl FnMut(&Packet, Option<u32>) -> Vec<Sighting>) -> Record {
        let show = |packet: &Packet| {
            let index = packet.sighting.segment.seq.wrapping_sub(1_000) / SEGMENT_BYTES;
            let is_first_try =
                packet.sighting.segment.len > 0 && packet.sighting.ms() < self.upload.sent_ms(index) + 1.0;
            show(packet, is_first_try.then_some(index))
        };
        record(&shifted(&Vec::from_iter(self.upload.packets().iter().flat_map(show)), C, self.offset_ms))
    }

    /// The receiver's report that a segment has arrived again at `ms`.
    fn report(&self, index: u32, ms: f64) -> Vec<Sighting> {
        let acks = self.upload.packets().into_iter().filter(|packet| !packet.is_clients());
        let mut ack = acks.take_while(|packet| packet.sighting.ms() <= ms + 10.0).last().unwrap();
        let start = 1_000 + index * SEGMENT_BYTES;
        ack.sighting = ack.sighting.later(0.05).sacking(start, start + SEGMENT_BYTES, Marks::DSACK);
        ack.sighting = ack.sighting.later((ms + 10.0 - ack.sighting.ms()).max(0.0));
        self.along(&ack)
    }

    /// Before, between and after the taps.
    fn losses(&self, before: u32, after: u32) -> [Option<u32>; 3] {
        [Some(before), (self.layout == 2).then_some(0), Some(after)]
    }

    fn name(&self) -> String {
        let Upload { has_ids, has_timestamps, lost, .. } = &self.upload;
        format!(
            "IDs {has_ids}, timestamps {has_timestamps}, lost {lost:?}, layout {}, {} ms",
            self.layout, self.offset_ms
        )
    }
}

/// Collects the cases that come out wrong, so that a failure shows them all.
#[derive(Default)]
struct Faults(Vec<String>);

impl Faults {
    fn check<T: PartialEq + std::fmt::Debug>(
        &mut self,
        found: T,
        expected: T,
        case: &Case,
        more: impl std::fmt::Debug,
    ) {
        if found != expected {
            self.0.push(format!("{}, {more:?}: {found:?}, not {expected:?}", case.name()));
        }
    }

    #[track_caller]
    fn assert_none(self) {
        assert!(self.0.is_empty(), "{} faults:\n{}", self.0.len(), self.0.join("\n"));
    }
}

#[test]
fn what_the_network_duplicates_before_the_taps_is_no_retransmission() {
    let mut faults = Faults::default();
    for (case, is_lost_before) in
        cases(&[]).chain(cases(&[2])).map(|case| (case, false)).chain(cases(&[2]).map(|case| (case, true)))
    {
        for (twice, late_ms) in [&[41, 42][..], &[36], &[47]]
            .into_iter()
            .flat_map(|twice| [0.05, 0.5, 3.0, 15.0].map(|ms| (twice, ms)))
        {
            let c2s = (case.record(|packet, index| {
                let mut sightings =
                    if packet.is_lost && is_lost_before { Vec::new() } else { case.along(packet) };
                if let Some(index) = index.filter(|index| twice.contains(index)) {
                    sightings.extend(case.along(packet).iter().map(|own| own.later(late_ms)));
                    sightings.extend(case.report(index, packet.sighting.ms() + late_ms));
                }
                sightings
            }))
            .c2s;
            let lost = case.upload.lost.len() as u32;
            let expected = if is_lost_before { case.losses(lost, 0) } else { case.losses(0, lost) };
            faults.check(losses(&c2s), expected, &case, (twice, late_ms, is_lost_before));
            // With bare headers, a retransmission of the first or the newest segment may have queued behind it.
            if !case.is_bare() || (twice.len() > 1 && late_ms == 0.5) {
                faults.check(c2s.retransmissions, Some(lost), &case, (twice, late_ms, is_lost_before));
            }
        }
    }
    faults.assert_none();
}

#[test]
fn a_dsack_of_what_the_network_duplicated_behind_the_taps_cancels_no_loss() {
    let mut faults = Faults::default();
    for case in cases(&[26, 50]) {
        let c2s = (case.record(|packet, index| {
            let report = index
                .filter(|index| [3, 4, 60].contains(index))
                .map(|index| case.report(index, packet.sighting.ms() + 0.1));
            [case.along(packet), report.unwrap_or_default()].concat()
        }))
        .c2s;
        faults.check((losses(&c2s), c2s.spurious_retransmissions), (case.losses(0, 2), Some(0)), &case, ());
    }
    faults.assert_none();
}

/// Segments circle over tap A's link. In a loop of routers their TTL falls, and in one of labels it does not.
#[test]
fn segments_that_circle_past_a_tap_count_once() {
    let mut faults = Faults::default();
    let settings = [&[38, 39, 40, 41][..], &[36], &[47]]
        .map(|circling| cases(&[]).chain(cases(circling)).map(move |case| (case, circling)));
    for (case, circling) in settings.into_iter().flatten() {
        for (hops, laps, lap_ms) in [0, 1, 2]
            .into_iter()
            .flat_map(|hops| [(hops, 2, 0.3), (hops, 4, 0.2), (hops, 25, 0.7), (hops, 8, 3.0)])
        {
            // With bare headers, a slow lap looks like a retransmission, and so does one that no other segment precedes.
            if case.is_bare() && hops == 0 && !(circling.len() > 1 && (0.25..1.0).contains(&lap_ms)) {
                continue;
            }
            let record = case.record(|packet, index| {
                let mut sightings = case.along(packet);
                if index.is_some_and(|index| circling.contains(&index)) {
                    let lap = |lap: u8| {
                        sightings[0].later(f64::from(lap) * lap_ms).with(|own| own.ttl -= lap * hops)
                    };
                    sightings.extend(Vec::from_iter((1..=laps).map(lap)));
                }
                sightings
            });
            let expected = (case.upload.volume(), case.losses(0, case.upload.lost.len() as u32), true);
            let found = (volume(&record.c2s), losses(&record.c2s), record.partial_reasons.is_empty());
            faults.check(found, expected, &case, (circling, hops, laps, lap_ms));
        }
    }
    faults.assert_none();
}

/// Tap A shows the client's packets again once they have left a shaper, which drops the lost ones.
#[test]
fn a_mirror_of_both_sides_of_a_shaper_may_trail_by_as_long_as_its_queue() {
    let mut faults = Faults::default();
    for case in cases(&[]).chain(cases(&[26, 50])) {
        // With bare headers, a second tap without copies ends the wait for them, unless many are due.
        for each_ms in [4.0, 6.0, 20.0].into_iter().skip((case.is_bare() && case.layout == 2).into()) {
            let mut free_ms = 0.0f64;
            let c2s = (case.record(|packet, _| {
                let mut sightings = case.along(packet);
                if packet.is_clients() && !packet.is_lost {
                    free_ms = free_ms.max(packet.sighting.ms())
                        + if packet.sighting.segment.len > 0 { each_ms } else { 2.0 };
                    sightings.push(sightings[0].later(free_ms - packet.sighting.ms()));
                }
                sightings
            }))
            .c2s;
            let (packets, bytes, retransmissions) = case.upload.volume();
            faults.check((c2s.bytes, c2s.retransmissions), (bytes, retransmissions), &case, each_ms);
            // With bare headers, a retransmission passes for the copy of what was dropped, and its own copy for it.
            let slack = if case.is_bare() { case.upload.lost.len() as u64 } else { 0 };
            faults.check(c2s.packets.abs_diff(packets) <= slack, true, &case, each_ms);
        }
    }
    faults.assert_none();
}

#[test]
fn a_segment_that_is_held_up_for_most_of_a_round_trip_is_reordered() {
    let mut faults = Faults::default();
    for case in cases(&[38]).filter(|case| !case.is_bare()) {
        // The first try arrives just before the retransmission would have.
        let c2s = (case.record(|packet, index| match (index, packet.sighting.segment.seq) {
            (Some(38), _) => case.along(packet).iter().map(|own| own.later(36.0)).collect(),
            (None, 39_000) if packet.is_clients() => Vec::new(),
            _ => case.along(packet),
        }))
        .c2s;
        faults.check(
            (c2s.retransmissions, c2s.reordered, losses(&c2s)),
            (Some(0), Some(1), case.losses(0, 0)),
            &case,
            (),
        );
    }
    faults.assert_none();
}

#[test]
fn an_original_that_follows_its_retransmission_was_not_lost() {
    let mut faults = Faults::default();
    for (index, late_ms) in [38, 92].into_iter().flat_map(|index| [45.0, 60.0, 300.0].map(|ms| (index, ms))) {
        // With bare headers, the first try may have been lost and the third needless.
        for case in cases(&[index]).filter(|case| !case.is_bare()) {
            let c2s = (case.record(|packet, _| match packet.is_lost {
                true => {
                    let late = case.along(packet).into_iter().map(|own| own.later(late_ms));
                    late.chain(case.report(index, packet.sighting.ms() + late_ms)).collect()
                }
                false => case.along(packet),
            }))
            .c2s;
            let found = (volume(&c2s), losses(&c2s), c2s.reordered, c2s.spurious_retransmissions);
            faults.check(
                found,
                (case.upload.volume(), case.losses(0, 0), Some(1), Some(1)),
                &case,
                (index, late_ms),
            );
        }
    }
    faults.assert_none();
}

/// As on a capturing host that is short of CPU.
#[test]
fn segments_that_are_stamped_after_their_acknowledgement_were_not_resent() {
    let mut faults = Faults::default();
    for (mut case, late_ms) in
        [60.0, 300.0, 1_000.0, 5_000.0].into_iter().flat_map(|ms| cases(&[]).map(move |case| (case, ms)))
    {
        case.upload.bursts = 70;
        let record = case.record(|packet, index| {
            let late_ms = if index.is_some_and(|index| (26..32).contains(&index)) { late_ms } else { 0.0 };
            case.along(packet).iter().map(|own| own.later(late_ms)).collect()
        });
        let c2s = &record.c2s;
        if late_ms < 600.0 || !record.partial_reasons.contains(PartialReason::Overflow) {
            faults.check(
                (volume(c2s), losses(c2s), c2s.gaps),
                (case.upload.volume(), case.losses(0, 0), Some(0)),
                &case,
                late_ms,
            );
        }
    }
    faults.assert_none();
}

#[test]
fn data_that_its_senders_acks_overtake_is_no_retransmission() {
    for (headers, layout) in
        ALL_HEADERS.into_iter().flat_map(|headers| LAYOUTS.map(|layout| (headers, layout)))
    {
        let reply = (0..4).map(|at| server(45.0 + f64::from(at), "A", 5_000 + 100 * at, 1_000, 100));
        let request = (0..4).map(|at| data(74.0 + f64::from(at) / 100.0, at));
        let acks = (0..4).map(|at| client(75.0 + f64::from(at), "A", 1_400, 5_100 + 100 * at, 0));
        let end = server(130.0, "A", 5_400, 1_400, 0);
        let sent = dressed(after_handshake(reply.chain(request).chain(acks).chain([end])), headers);
        let show = |sighting: Sighting| {
            let is_queued = sighting.tap == A && sighting.segment.len > 0;
            let packet =
                Packet { sighting: sighting.later(if is_queued { 38.0 } else { 0.0 }), is_lost: false };
            packet.along(route(layout, &packet), 0)
        };
        let c2s = record(&Vec::from_iter(sent.into_iter().flat_map(show))).c2s;
        assert_eq!(
            (c2s.retransmissions, c2s.reordered, c2s.lost_before_tap),
            (Some(0), Some(4), Some(0)),
            "{headers:?} {layout:?}"
        );
    }
}
