//! Refused and dropped slices on their way to the spool's disk.
//!
//! A tap that was given up on has its whole buffer refused at once when it returns, far faster than a disk takes it.
//! So the queue may use the room that those slices left in the buffer, until new packets need it.

use std::collections::BTreeMap;

use crosstap_protocol::spans::Spans;
use crosstap_slice::Slice;
use crosstap_timing::MICROSECOND;

use crate::spool::SpoolPlace;

/// What the queue may hold even beside a full buffer.
const RESERVE_BYTES: u64 = 256 << 20;

/// One write takes no further step past this size, so that memory is freed as the disk goes.
const WRITE_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub struct SpoolQueue {
    slices: BTreeMap<SpoolPlace, Vec<Slice>>,
    bytes: u64,
    /// The packets that were discarded for lack of room.
    overflow: u64,
    /// Whether what was last taken is still on its way to the disk.
    pub is_writing: bool,
    /// The starts of the steps of which the spool lacks packets. Their files in the store must stay.
    pub unspooled: Spans,
}

impl SpoolQueue {
    pub fn is_empty(&self) -> bool {
        self.slices.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.is_empty() && !self.is_writing
    }

    pub fn push(&mut self, place: SpoolPlace, slice: Slice) {
        self.bytes += slice.bytes.len() as u64;
        self.slices.entry(place).or_default().push(slice);
    }

    /// Discards the newest steps until the rest fits in the reserve and the room that the tap's buffer has left.
    pub fn shrink_to_fit(&mut self, buffer_room_bytes: u64) {
        while self.bytes.saturating_sub(RESERVE_BYTES) > buffer_room_bytes
            && let Some((place, slices)) = self.slices.pop_last()
        {
            self.unspooled.insert(place.step_start..place.step_start + MICROSECOND);
            self.bytes -= total_bytes(&slices);
            self.overflow += slices.iter().map(|slice| u64::from(slice.packets)).sum::<u64>();
        }
    }

    /// The oldest slices, as many as make one write.
    pub fn take_write(&mut self) -> Vec<(SpoolPlace, Slice)> {
        let (mut taken, before_bytes) = (Vec::new(), self.bytes);
        while before_bytes - self.bytes < WRITE_BYTES
            && let Some((place, slices)) = self.slices.pop_first()
        {
            self.bytes -= total_bytes(&slices);
            taken.extend(slices.into_iter().map(|slice| (place, slice)));
        }
        self.is_writing = !taken.is_empty();
        taken
    }

    /// The packets that were discarded since the last call.
    pub fn take_overflow(&mut self) -> u64 {
        std::mem::take(&mut self.overflow)
    }
}

fn total_bytes(slices: &[Slice]) -> u64 {
    slices.iter().map(|slice| slice.bytes.len() as u64).sum()
}

#[cfg(test)]
mod tests {
    use crosstap_timing::CaptureTime;

    use super::*;
    use crate::spool::SpoolKind;

    const MIB: u64 = 1 << 20;

    /// 1 GiB in 64 steps, shard after shard, as refusals come. Each slice has 10 packets.
    fn refused_buffer() -> SpoolQueue {
        let slice = Slice { shard: 0, packets: 10, bytes: vec![0; MIB as usize].into() };
        let mut queue = SpoolQueue::default();
        for shard in 0..16 {
            for step_start_us in 0..64 {
                queue.push(
                    SpoolPlace { step_start: CaptureTime::from_micros(step_start_us), kind: SpoolKind::Lost },
                    Slice { shard, ..slice.clone() },
                );
            }
        }
        queue
    }

    fn writes(queue: &mut SpoolQueue) -> Vec<Vec<u64>> {
        let next = || {
            (!queue.is_empty())
                .then(|| queue.take_write().iter().map(|slice| slice.0.step_start.as_micros()).collect())
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn a_whole_buffer_that_is_refused_at_once_is_written_in_parts_oldest_first() {
        let mut queue = refused_buffer();
        queue.shrink_to_fit(1024 * MIB);
        let writes = writes(&mut queue);
        assert_eq!((writes.len(), writes.concat().len(), queue.take_overflow()), (32, 1024, 0));
        assert!(writes.concat().is_sorted());
    }

    #[test]
    fn when_new_packets_fill_the_buffer_the_queue_keeps_its_reserve_and_counts_the_rest() {
        let mut queue = refused_buffer();
        queue.shrink_to_fit(0);
        assert_eq!([queue.take_overflow(), queue.take_overflow()], [7680, 0]);
        let steps_us = writes(&mut queue).concat();
        assert_eq!((steps_us.len(), steps_us.last()), (256, Some(&15)));
    }
}
