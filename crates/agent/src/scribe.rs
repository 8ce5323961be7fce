//! The thread that does a tap's work on its spool's disk, so that a disk which hangs holds up nothing else.

use std::sync::atomic::{AtomicBool, Ordering};

use crosstap_clocks::Correction;
use crosstap_host::clock::wall_time;
use crosstap_protocol::messages::SpoolState;
use crosstap_protocol::tap_buffer::{Followed, LeftSources, TapBuffer};

use crate::agent::{Options, ROUND};
use crate::bequest::Bequest;
use crate::busy_mark::BusyMark;
use crate::company::{Company, Presence};
use crate::hold_note::{HoldFile, HoldNote};
use crate::mark::Mark;
use crate::shared::{PendingWrites, SharedTap, SharedTapState};
use crate::spool::{Spool, SpoolKind, SpoolPlace};

pub struct Scribe<'a> {
    shared: &'a SharedTap,
    spool: Spool,
    /// Only a live tap with a spool has one.
    presence: Option<Presence>,
    company: Company,
    /// Only a live tap with a spool has one.
    busy_mark: Option<BusyMark>,
    /// Likewise.
    cluster_mark: Option<Mark<Followed>>,
    /// Likewise.
    clock_mark: Option<Mark<Correction>>,
    /// Likewise.
    bequest: Option<Bequest>,
    /// Only a successor with a spool has one, while it holds.
    hold_file: Option<HoldFile>,
}

impl<'a> Scribe<'a> {
    pub fn new(
        shared: &'a SharedTap,
        options: &Options,
        presence: Option<Presence>,
        hold_file: Option<HoldFile>,
    ) -> Scribe<'a> {
        let spool = Spool::new(&options.spool_dir, &shared.name, shared.hello.step, options.spool_bytes);
        let has_mark = shared.hello.live && options.spool_bytes > 0;
        let busy_mark = has_mark.then(|| BusyMark::open(&options.spool_dir, &shared.name));
        if let Some(mark) = &busy_mark {
            shared.state.lock().buffer.expected.recall(mark.stored.clone());
        }
        let cluster_mark = has_mark
            .then(|| Mark::open(&options.spool_dir, &shared.name, "cluster", "which cluster to follow"));
        if let Some(followed) = cluster_mark.as_ref().and_then(|mark| mark.value.as_ref()) {
            shared.state.lock().buffer.recall_followed(followed);
        }
        let clock_mark = has_mark
            .then(|| Mark::open(&options.spool_dir, &shared.name, "clock", "how to correct its clock"));
        if let Some(correction) = clock_mark.as_ref().and_then(|mark| mark.value) {
            shared.state.lock().buffer.recall_correction(correction);
        }
        Scribe {
            shared,
            spool,
            presence,
            company: Company::default(),
            busy_mark,
            cluster_mark,
            clock_mark,
            bequest: has_mark.then(|| Bequest::new(&options.spool_dir, &shared.name, shared.hello)),
            hold_file,
        }
    }

    /// Set `is_over` under the tap's lock, and signal the change.
    pub fn run(&mut self, is_over: &AtomicBool) {
        let shared = self.shared;
        loop {
            let mut state = shared.state.lock();
            if is_over.load(Ordering::Relaxed) {
                return;
            }
            if state.spool_queue.is_empty() {
                shared.changed.wait_for(&mut state, ROUND);
            }
            let pending_writes = state.take_pending_writes();
            drop(state);
            let spool = self.write(pending_writes);
            let mut state = shared.state.lock();
            state.buffer.spool = SpoolState { full: spool.full || state.buffer.is_store_failing(), ..spool };
            self.report_failures(&mut state);
            if std::mem::take(&mut state.spool_queue.is_writing) {
                shared.wake_keeper(&state);
            }
            drop(state);
            self.review_hold_note();
            match &mut self.bequest {
                Some(bequest) => bequest.review(shared),
                None => shared.state.lock().bequest.late_gaps.clear(),
            }
            if let Some(mark) = &mut self.cluster_mark {
                let followed = shared.state.lock().buffer.followed();
                followed.into_iter().for_each(|followed| mark.write(followed));
            }
            if let Some(mark) = &mut self.clock_mark {
                let correction = shared.state.lock().buffer.correction_to_leave();
                correction
                    .filter(|&own| own != mark.value.unwrap_or_default())
                    .into_iter()
                    .for_each(|own| mark.write(own));
            }
            if let Some(mark) = self.busy_mark.as_mut().filter(|mark| mark.is_due()) {
                let left = sources_to_leave(&shared.state.lock().buffer);
                left.into_iter().for_each(|left| mark.write(left));
            }
        }
    }

    fn report_failures(&mut self, state: &mut SharedTapState) {
        self.spool.failed_steps.drain(..).for_each(|step| state.spool_queue.unspooled.insert(step));
    }

    fn review_hold_note(&mut self) {
        let Some(file) = &mut self.hold_file else { return };
        let (shared, state) = (self.shared, self.shared.state.lock());
        let note = HoldNote::of(&shared.name, shared.hello, &state.buffer, &state.answering_nodes);
        let is_holding = state.buffer.is_holding();
        drop(state);
        if is_holding { file.update(note) } else { self.hold_file = None }
    }

    fn write(&mut self, pending_writes: PendingWrites) -> SpoolState {
        if let Some(history) = &self.shared.history {
            history.append(pending_writes.acks);
        }
        if let Some(presence) = &self.presence {
            self.company.handle_look(wall_time().as_capture(), presence.has_company());
        }
        let review = |(place, slice)| Some((self.company.review(place, self.shared.hello.step)?, slice));
        self.spool.keep(pending_writes.lost.into_iter().filter_map(review).collect());
        self.spool.review(pending_writes.overflow)
    }

    /// Writes what is still due. Returns how many refused and dropped packets are in the spool.
    pub fn finish(&mut self, state: &mut SharedTapState) -> u64 {
        self.write(state.take_pending_writes());
        while !state.spool_queue.is_empty() {
            self.write(state.take_pending_writes());
        }
        self.report_failures(state);
        self.bequest.iter_mut().for_each(|bequest| bequest.finish(state));
        // An agent on another host shows only now, and delivers what it has of the time that is not committed.
        let buffer = &state.buffer;
        let from = buffer.replaced_from().or(buffer.rejection().map(|_| buffer.committed()));
        if let Some(from) = from.filter(|_| self.shared.hello.live) {
            self.spool.doubt_from(from);
        }
        if let Some((mark, left)) = self.busy_mark.as_mut().zip(sources_to_leave(buffer)) {
            mark.write(left);
        }
        self.spool.packets
    }

    /// Returns how many packets it has spooled.
    pub fn keep_unanswered(&mut self, buffer: &TapBuffer) -> u64 {
        let (before, unacked) = (self.spool.packets, buffer.unstored().cloned());
        let place = |step_start| SpoolPlace { step_start, kind: SpoolKind::Unanswered };
        self.spool.keep(unacked.map(|(step_start, slice)| (place(step_start), slice)).collect());
        self.spool.packets - before
    }
}

/// `None` while the busy mark is the tap's other agent's to write.
fn sources_to_leave(buffer: &TapBuffer) -> Option<LeftSources> {
    buffer.expected.for_next_agent().filter(|_| !buffer.is_holding() && buffer.replaced_from().is_none())
}
