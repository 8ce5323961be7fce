//! What a node makes of its taps' lags while it waits for one, and afterwards.

use crosstap_protocol::ids::ShardId;

use super::*;
use crate::lateness::{Moment, Waits};
use crate::worker::{WaitReport, WorkerProgress};

impl Listener {
    fn review(&self, waits: &mut Waits, analysed: CaptureTime, batch_percent: u64) -> WaitReport {
        let (cluster, lags, wall) = (&self.cluster, &self.lags, Some(self.present().as_wall()));
        let mut progress = WorkerProgress { is_waiting: true, ..WorkerProgress::default() };
        progress.awaited.add((analysed, ShardId(0)));
        waits.review(Moment { cluster, lags, now: self.now, wall, batch_percent }, &progress).unwrap()
    }

    /// Returns where the shards have come to a stand.
    fn cut_off(&mut self, seconds: u64) -> CaptureTime {
        self.listen(30, Some(0));
        let position = self.present();
        self.is_cut = true;
        self.listen(seconds, None);
        position
    }
}

#[test]
fn records_go_ahead_of_time_only_if_the_workers_cannot_close_them_before_they_are_due() {
    let ahead_s = |cut_s, batch_percent| {
        let mut listener = Listener::new();
        let position = listener.cut_off(cut_s);
        let report = listener.review(&mut Waits::default(), position, batch_percent);
        report.foreseen_before.saturating_since(report.due.records_before) / SECOND
    };
    assert_eq!([ahead_s(20, 5), ahead_s(20, 15), ahead_s(20, 40)], [0, 2, 4]);
    assert_eq!(ahead_s(6, 90), 0, "after a short wait, the oldest records are all but closed");
}
