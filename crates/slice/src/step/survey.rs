//! What a group's rows say about its packets, found out for eight at a time.

use crosstap_packet::Row;
use crosstap_timing::CaptureTime;
use fearless_simd::prelude::*;

use super::group::{Each, Group, places};
use crate::activity::Activity;
use crate::codec::vectors::{WIDTH, four_columns};
use crate::unrolled::for_each_place;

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
    pub fn take<S: Simd>(&mut self, simd: S, group: &Group, origin: CaptureTime) {
        let (mut with_extras, mut v6) = ([0; 8], [0; 8]);
        for (vector, packets) in group.packets.as_chunks::<WIDTH>().0.iter().enumerate() {
            let rows = packets.each_ref().map(|packet| &packet.row.0);
            let [sizes, control, clock, _] = four_columns(simd, rows, Row::SIZES);
            let [kinds, closes] = Activity::kinds(sizes, control);
            kinds.store_slice(&mut self.kinds[WIDTH * vector..][..WIDTH]);
            let (early, late) = ((clock & Row::TIME) << 1 | closes).widen();
            (early.combine(late) + (origin.as_micros() << 1))
                .store_slice(&mut self.notes[WIDTH * vector..][..WIDTH]);
            let having =
                |bit: u32| (clock << bit.leading_zeros()).cast_signed().simd_lt(0).to_bitmask() as u8;
            (with_extras[vector], v6[vector]) = (having(Row::EXTRA), having(Row::V6));
        }
        self.with_extras = u64::from_le_bytes(with_extras) & !u64::MAX.unbounded_shl(group.len as u32);
        self.v6 = u64::from_le_bytes(v6);
    }

    /// Notes the group's packets, which have their routes now. The rows of the `huge` ones had only part of their lengths.
    #[inline(always)]
    pub fn note(&mut self, group: &Group, huge: u64, activity: &mut Activity) {
        for at in places(huge) {
            self.kinds[at] = Activity::kind(&group.packets[at])[0].into();
        }
        for_each_place(
            group.len,
            #[inline(always)]
            |at| activity.note(group.routes[at].connection as u8, self.kinds[at], self.notes[at]),
        );
    }
}

#[cfg(test)]
mod tests {
    use crosstap_packet::{Flags, FlowKey, Packet, Parsed, Segment, vector_levels};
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
