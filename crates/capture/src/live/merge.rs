//! Puts the frames of all rings in time order.

use std::collections::VecDeque;

use super::round::Waiting;

/// Frames with equal times stay in the order in which they were added.
#[derive(Default)]
pub(super) struct Merge {
    sorted: VecDeque<Waiting>,
    added: Vec<Waiting>,
}

impl Merge {
    #[inline]
    pub fn add(&mut self, frame: Waiting) {
        self.added.push(frame);
    }

    /// Sorts the added frames in. Returns the time of the last frame that waits.
    pub fn sort(&mut self) -> Option<u64> {
        if let Some(earliest_ns) = self.added.iter().map(|frame| frame.time_ns).min() {
            // Frames wait for several rounds, and only the last of them are overtaken.
            let overtaken = self.sorted.partition_point(|frame| frame.time_ns <= earliest_ns);
            self.added.splice(..0, self.sorted.drain(overtaken..));
            // This sort merges the runs that it finds, and each ring is nearly one run.
            self.added.sort_by_key(|frame| frame.time_ns);
            self.sorted.extend(&self.added);
            self.added.clear();
        }
        self.sorted.back().map(|frame| frame.time_ns)
    }

    /// Moves the sorted frames from before this time to `due`.
    pub fn take_before(&mut self, time_ns: u64, due: &mut Vec<Waiting>) {
        due.extend(self.sorted.drain(..self.sorted.partition_point(|frame| frame.time_ns < time_ns)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_frames_go_among_those_that_wait_and_behind_their_equals() {
        let (mut merge, mut due, mut numbers) = (Merge::default(), Vec::new(), 0..);
        for (times_ns, due_ns) in [(&[10, 40, 20, 30][..], 20), (&[50, 30, 25], 30), (&[], 50)] {
            for (&time_ns, offset) in times_ns.iter().zip(&mut numbers) {
                merge.add(Waiting {
                    time_ns,
                    offset,
                    wire_len: 0,
                    len: 0,
                    segment_len: None,
                    ring: 0,
                    restamped: false,
                });
            }
            merge.sort();
            merge.take_before(due_ns, &mut due);
        }
        assert_eq!(Vec::from_iter(due.iter().map(|frame| frame.offset)), [0, 2, 6, 3, 5, 1]);
        assert_eq!(merge.sort(), Some(50));
    }
}
