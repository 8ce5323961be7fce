//! Gathers the records that close during one call into batches.

use crosstap_packet::TapId;
use crosstap_record::{Bare, Record, RecordBatch, TrackerOutput};

pub(crate) type Emit<'a, 'b> = &'a mut RecordOutlet<'b>;

pub(crate) struct RecordOutlet<'a> {
    batch: RecordBatch,
    output: &'a mut dyn TrackerOutput,
}

impl RecordOutlet<'_> {
    /// Runs `work`, and returns once `output` has all its records.
    #[inline]
    pub fn with<T>(output: &mut dyn TrackerOutput, work: impl FnOnce(Emit) -> T) -> T {
        let mut outlet = RecordOutlet { batch: RecordBatch::default(), output };
        let result = work(&mut outlet);
        if !outlet.batch.is_empty() {
            outlet.flush();
        }
        result
    }

    #[inline]
    pub fn push(&mut self, record: Record) {
        self.batch.push(record);
        if self.batch.is_full() {
            self.flush();
        }
    }

    #[inline(always)]
    pub fn push_narrow(&mut self, row: Bare, missing_taps: &[TapId]) {
        self.batch.push_narrow(row, missing_taps);
        if self.batch.is_full() {
            self.flush();
        }
    }

    /// The output itself, for bookings, which need not wait for a batch.
    #[inline]
    pub fn output(&mut self) -> &mut dyn TrackerOutput {
        self.output
    }

    #[inline(never)]
    fn flush(&mut self) {
        self.output.write(&self.batch);
        self.batch.clear();
    }
}
