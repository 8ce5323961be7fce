//! Takes the slices of steps that the tracker has passed without their tap.

use std::ops::Range;

use crosstap_packet::{FlowKey, TapId};
use crosstap_record::TrackerOutput;
use crosstap_slice::for_each_key;
use crosstap_timing::CaptureTime;
use foldhash::HashSet;

use super::batch::TrackerScratch;
use super::outlet::RecordOutlet;
use super::siblings::SiblingSet;
use super::state::TrackerState;
use super::tracker::Tracker;
use crate::marks::owed::OwedTime;
use crate::table::{LookUp, SlotHint};

impl Tracker {
    /// Says which taps have yet to give their packets from some time on, in place of those that it last said. Every record
    /// that closes later than that names them, with the reason `tap_behind`. Call it before the tracker passes that time, and
    /// again once late slices or a gap have shortened a debt.
    pub fn set_owed(&mut self, debts: &[(TapId, CaptureTime)]) {
        self.state.marks.owed = OwedTime::of(debts.to_vec());
    }

    /// As [`analyse`](Self::analyse), for a step that these taps owe. Each tap's steps ascend. The connections on their keys
    /// become partial, and may be overdue, so call [`advance`](Self::advance) or [`finish`](Self::finish) before the next delta.
    pub fn analyse_late(
        &mut self,
        scratch: &mut TrackerScratch,
        step: Range<CaptureTime>,
        slices: &[(TapId, &[u8])],
        out: &mut impl TrackerOutput,
    ) {
        let mut hashes = HashSet::default();
        for &(tap, bytes) in slices {
            for_each_key(bytes, |key| {
                let hash = self.hash(&key);
                self.state.marks.late_keys.insert(hash, tap, self.state.time.clock());
                hashes.extend((!self.state.provisional.is_empty()).then_some(hash));
            });
        }
        let mut provisional = std::mem::take(&mut self.state.provisional);
        provisional.take_back(step.start, |key| hashes.contains(&self.hash(key)), out);
        self.state.provisional = provisional;
        self.state.time.use_rules_of(Some(step.start));
        let (TrackerScratch { reader, batch, .. }, slots) = (scratch, &mut Vec::new());
        RecordOutlet::with(out, |out| {
            reader.read(step, slices, batch, |batch| {
                for at in 0..batch.keys().len() {
                    let (key, packets) = batch.packets(at);
                    let (look_up, state) =
                        (LookUp { hash: self.hash(key), hint: SlotHint::Several }, &mut self.state);
                    match key {
                        FlowKey::V4(key) => {
                            SiblingSet::look_up(&mut self.v4, state, out, key, look_up, slots)
                                .absorb_late_packets(packets)
                        }
                        FlowKey::V6(key) => {
                            SiblingSet::look_up(&mut self.v6, state, out, key, look_up, slots)
                                .absorb_late_packets(packets)
                        }
                    }
                    self.enforce_budget(out);
                }
            });
        });
        self.state.time.use_rules_of(None);
        self.has_overdue = true;
    }

    /// Called for each `outage` of a tap, or of all. What was booked without the owed time in it stays in doubt.
    pub(super) fn give_up(&mut self, tap: Option<TapId>, outage: &Range<CaptureTime>) {
        let TrackerState { marks, doubts, time, .. } = &mut self.state;
        for (own, from) in marks.owed.before(outage.end).filter(|&(own, _)| tap.is_none_or(|tap| tap == own))
        {
            doubts.give_up(own, from.max(outage.start)..outage.end.min(time.horizon()));
        }
    }

    /// A key is needed for as long as a new connection's marks can reach back to its late packets, and then while it has any
    /// connection.
    pub(super) fn forget_late_keys(&mut self) {
        let Tracker { v4, v6, state, .. } = self;
        let time = &state.time;
        let began = time.silent_before(time.horizon());
        let before = time.silent_before(time.forgotten_before(began).min(time.tried_since(began)));
        let is_open =
            |hash| [v4.hint(hash), v6.hint(hash)].iter().any(|hint| !matches!(hint, SlotHint::Absent));
        state.marks.late_keys.forget(before, |hash| is_open(hash) || state.dormant.may_hold(hash));
    }
}
