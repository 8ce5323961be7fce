//! What a group's rows say about its packets, found out for eight at a time.

use crosstap_packet::{Parsed, Row};
use crosstap_timing::CaptureTime;
use fearless_simd::prelude::*;
use fearless_simd::u32x8;

use super::group::{Each, GROUP_PACKETS, PacketGroup, places};
use super::packets::{GroupPackets, GroupSource};
use crate::activity::Activity;
use crate::codec::vectors::{WIDTH, four_columns};
use crate::unrolled::for_each_place;

/// A packet's *summary* is its row's [`Row::CLOCK`], with what [`Activity::kinds`] says in place of the marks.
const KIND_SHIFT: u32 = Row::TIME.count_ones();
const CLOSES_SHIFT: u32 = KIND_SHIFT + 2;

#[repr(C, align(64))]
pub struct GroupSurvey {
    /// For [`Activity::note`].
    notes: Each<u64>,
    kinds: Each<u32>,
    pub with_extras: u64,
    pub v6: u64,
}

impl Default for GroupSurvey {
    fn default() -> GroupSurvey {
        GroupSurvey { notes: [0; _], kinds: [0; _], with_extras: 0, v6: 0 }
    }
}

impl GroupSurvey {
    /// Looks at a group, whose times count from `origin`.
    #[inline(always)]
    pub fn take<S: Simd>(&mut self, simd: S, packets: GroupSource, group: &PacketGroup, origin: CaptureTime) {
        let (mut with_extras, mut v6) = ([0; 8], [0; 8]);
        for vector in 0..GROUP_PACKETS / WIDTH {
            let [clock, kinds, closes] = match packets {
                GroupSource::Parsed(packets) => examine(simd, packets, vector),
                GroupSource::Lent(lent) => {
                    let summaries = u32x8::from_slice(simd, &lent.summaries[WIDTH * vector..][..WIDTH]);
                    [summaries, summaries >> KIND_SHIFT & 3, summaries >> CLOSES_SHIFT & 1]
                }
            };
            kinds.store_slice(&mut self.kinds[WIDTH * vector..][..WIDTH]);
            let (early, late) = ((clock & Row::TIME) << 1 | closes).widen();
            (early.combine(late) + (origin.as_micros() << 1))
                .store_slice(&mut self.notes[WIDTH * vector..][..WIDTH]);
            (with_extras[vector], v6[vector]) = (having(clock, Row::EXTRA), having(clock, Row::V6));
        }
        self.with_extras = first_of(with_extras, group.len);
        self.v6 = u64::from_le_bytes(v6);
    }

    /// Notes the group's packets, which have their routes now. The rows of the `huge` ones had only part of their lengths.
    /// No parcel has such a packet.
    #[inline(always)]
    pub fn note(
        &mut self,
        packets: &impl GroupPackets,
        group: &PacketGroup,
        huge: u64,
        activity: &mut Activity,
    ) {
        let time = |notes: &Each<u64>, at: usize| CaptureTime::from_micros(notes[at] >> 1);
        if group.len > 0 {
            // No group reaches across a window's end, so none holds a pause.
            let span = time(&self.notes, 0)..=time(&self.notes, group.len - 1);
            activity.both_ways.advance(*span.start());
            if activity.resumption.advance(span) {
                (0..group.len).for_each(|at| activity.resumption.note(group.hashes[at], &packets.packet(at)));
            }
        }
        if let GroupSource::Parsed(packets) = packets.form() {
            for at in places(huge) {
                self.kinds[at] = Activity::kind(&packets[at])[0].into();
            }
        }
        for_each_place(
            group.len,
            #[inline(always)]
            |at| {
                let place = group.routes[at].connection as u8;
                activity.note(place, self.kinds[at], self.notes[at]);
                activity.both_ways.note(
                    place,
                    group.hashes[at],
                    #[inline(always)]
                    || (packets.flow(at), packets.segment(at, time(&self.notes, at))),
                );
            },
        );
    }
}

/// The part of a survey that any thread can do. It also returns those of the first `count` packets that have extras.
#[inline(always)]
pub fn summaries<S: Simd>(simd: S, packets: &Each<Parsed>, count: usize) -> (Each<u32>, u64) {
    let (mut summaries, mut with_extras) = ([0; _], [0; 8]);
    for vector in 0..GROUP_PACKETS / WIDTH {
        let [clock, kinds, closes] = examine(simd, packets, vector);
        (clock & (Row::TIME | Row::V6 | Row::EXTRA) | kinds << KIND_SHIFT | closes << CLOSES_SHIFT)
            .store_slice(&mut summaries[WIDTH * vector..][..WIDTH]);
        with_extras[vector] = having(clock, Row::EXTRA);
    }
    (summaries, first_of(with_extras, count))
}

/// The set of the clocks that have this bit.
#[inline(always)]
fn having<S: Simd>(clocks: u32x8<S>, bit: u32) -> u8 {
    (clocks << bit.leading_zeros()).cast_signed().simd_lt(0).to_bitmask() as u8
}

/// Joins each vector's set, as far as the first `count` packets.
#[inline(always)]
fn first_of(sets: [u8; 8], count: usize) -> u64 {
    u64::from_le_bytes(sets) & !u64::MAX.unbounded_shl(count as u32)
}

/// The clocks of one vector of the packets, and their [`Activity::kinds`].
#[inline(always)]
fn examine<S: Simd>(simd: S, packets: &Each<Parsed>, vector: usize) -> [u32x8<S>; 3] {
    let rows = packets.as_chunks::<WIDTH>().0[vector].each_ref().map(|packet| &packet.row.0);
    let [sizes, control, clock, _] = four_columns(simd, rows, Row::SIZES);
    let [kinds, closes] = Activity::kinds(sizes, control);
    [clock, kinds, closes]
}

#[cfg(test)]
mod tests {
    use crosstap_packet::{Flags, FlowKey, Packet, Segment, vector_levels};
    use crosstap_timing::MICROSECOND;
    use rand::prelude::*;

    use super::*;
    use crate::{Sharding, StepSorter};

    #[test]
    fn groups_leave_the_notes_of_single_packets() {
        const ORIGIN: CaptureTime = CaptureTime::from_micros(1 << 50);
        for level in vector_levels() {
            let (rng, mut expected) = (&mut StdRng::seed_from_u64(1), Activity::default());
            let mut sorter = StepSorter::new(Sharding::new([1; 16], 300));
            sorter.level = level;
            sorter.begin(ORIGIN);
            for time in (0..5000).map(|at| ORIGIN + at * MICROSECOND) {
                let flags = *[Flags::ACK, Flags::ACK, Flags::SYN, Flags::FIN].choose(rng).unwrap();
                let segment =
                    Segment { flags, len: *[0, 9, 1 << 16].choose(rng).unwrap(), ..Segment::default() };
                let packet =
                    Parsed::from(&Packet { key: FlowKey::V4([rng.random_range(0..40); _]), segment });
                expected.handle_packet(&packet, time);
                *sorter.next_place() = packet;
                sorter.accept(time);
                if rng.random_ratio(1, 200) {
                    assert!(sorter.activity().connections().eq(expected.connections()), "{level:?}");
                    assert!(sorter.activity().starts().eq(expected.starts()), "{level:?}");
                }
            }
        }
    }
}
