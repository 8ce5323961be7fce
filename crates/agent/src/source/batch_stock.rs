//! Batches of a paced source that were sealed before their time, so that a stall of the source delays none.

use std::collections::VecDeque;

use crosstap_slice::Batch;
use crosstap_timing::{CaptureTime, Micros};

/// The stock is full when it covers this much time or holds this many bytes. A full-size tap reaches both at once.
const MOST_AHEAD: Micros = Micros::from_secs(20);
const MOST_BYTES: usize = 512 << 20;

#[derive(Default)]
pub struct BatchStock {
    batches: VecDeque<Batch>,
    bytes: usize,
}

impl BatchStock {
    pub fn push(&mut self, batch: Batch) {
        self.bytes += bytes_of(&batch);
        self.batches.push_back(batch);
    }

    /// What is due by the grid line `due`. A full stock also gives up a later batch, which the caller waits for.
    pub fn poll(&mut self, due: CaptureTime) -> Option<Batch> {
        let is_full = self.bytes > MOST_BYTES || self.batches.back()?.to > self.batches[0].to + MOST_AHEAD;
        let first = &mut self.batches[0];
        if first.to > due && !is_full {
            return (first.from < due).then(|| first.split_off_quiet(due));
        }
        self.bytes -= bytes_of(first);
        self.batches.pop_front()
    }

    pub fn into_batches(self) -> VecDeque<Batch> {
        self.batches
    }
}

fn bytes_of(batch: &Batch) -> usize {
    batch.slices.iter().map(|slice| slice.bytes.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> CaptureTime {
        CaptureTime::ZERO + Micros::from_secs(second)
    }

    fn batch(from: u64, to: u64) -> Batch {
        Batch { from: at(from), to: at(to), ..Batch::default() }
    }

    fn due_by(stock: &mut BatchStock, second: u64) -> Vec<(CaptureTime, CaptureTime)> {
        std::iter::from_fn(|| stock.poll(at(second))).map(|batch| (batch.from, batch.to)).collect()
    }

    #[test]
    fn batches_and_the_quiet_before_them_leave_at_their_time() {
        let mut stock = BatchStock::default();
        [batch(0, 100), batch(100, 101), batch(101, 102)].into_iter().for_each(|batch| stock.push(batch));
        assert_eq!(due_by(&mut stock, 50), [(at(0), at(50))]);
        assert_eq!(due_by(&mut stock, 101), [(at(50), at(100)), (at(100), at(101))]);
    }

    #[test]
    fn a_full_stock_gives_up_only_its_first_batch() {
        let mut stock = BatchStock::default();
        (0..=MOST_AHEAD.as_secs() + 1).for_each(|second| stock.push(batch(second, second + 1)));
        assert_eq!(due_by(&mut stock, 0), [(at(0), at(1))]);
    }
}
