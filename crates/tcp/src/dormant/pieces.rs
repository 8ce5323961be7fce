//! A simple model that keeps one key's connections through silences. Tests compare the tracker's records with its own.

use crosstap_packet::{FlowKey, Segment, TapId};
use crosstap_record::Record;
use crosstap_timing::{CaptureTime, MICROSECOND};

use super::{DormantState, is_retry_due, may_be_established};
use crate::{Connection, Rules, STATE_VERSION, Siblings};

/// Every piece that there has been on one key, oldest first.
pub struct Pieces {
    key: FlowKey,
    /// Each with whether a later piece has resumed it.
    all: Vec<(Connection, bool)>,
}

impl Pieces {
    pub fn new(key: FlowKey) -> Pieces {
        Pieces { key, all: Vec::new() }
    }

    pub fn records(&self, rules: &Rules) -> impl Iterator<Item = Record> {
        self.all.iter().map(|(piece, _)| piece.record(&self.key, rules))
    }

    /// A piece's dormant form, if it is dormant at `now`.
    fn dormant(&self, member: usize, now: CaptureTime, rules: &Rules) -> Option<Vec<u8>> {
        let (piece, is_resumed) = &self.all[member];
        let closed_for = now.checked_since(piece.last_seen().saturating_add(rules.idle_timeout))?;
        let record = piece.record(&self.key, rules);
        let remembered = rules.idle_timeout.saturating_add(rules.resume_window);
        let known_since = record.last_seen.saturating_add(MICROSECOND).saturating_sub(remembered);
        let can_resume = piece.may_go_on()
            && (!piece.is_half_open()
                || is_retry_due(&record, known_since, rules)
                || may_be_established(&record));
        (can_resume && !is_resumed && closed_for < rules.resume_window).then(|| {
            let mut bytes = Vec::new();
            piece.encode_dormant(&self.key, &record, Some(Default::default()), rules, &mut bytes);
            bytes
        })
    }
}

impl Siblings for Pieces {
    fn count(&self) -> usize {
        self.all.len()
    }

    fn last_seen(&self, member: usize) -> CaptureTime {
        self.all[member].0.last_seen()
    }

    fn read<T>(&self, member: usize, read: impl FnOnce(&Connection) -> T) -> T {
        read(&self.all[member].0)
    }

    fn edit(&mut self, member: usize, edit: impl FnOnce(&mut Connection)) {
        edit(&mut self.all[member].0);
    }

    fn remove(&mut self, member: usize, _target: usize, _now: CaptureTime) -> Connection {
        self.all.remove(member).0
    }

    fn would_resume(&mut self, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
        (0..self.all.len()).any(|member| {
            self.dormant(member, segment.time, rules).is_some_and(|bytes| {
                DormantState { bytes: &bytes, version: STATE_VERSION, last_seen: self.last_seen(member) }
                    .is_resumed_by(tap, segment, rules)
            })
        })
    }

    fn open(&mut self, tap: TapId, segment: &Segment, rules: &Rules) -> usize {
        let dormant =
            |member| Some((self.last_seen(member), self.dormant(member, segment.time, rules)?, member));
        let mut dormant: Vec<_> = (0..self.all.len()).filter_map(dormant).collect();
        dormant.sort();
        let mut is_in_doubt = false;
        let resumed = dormant.into_iter().rev().find_map(|(last_seen, bytes, member)| {
            let state = DormantState { bytes: &bytes, version: STATE_VERSION, last_seen };
            let piece = state.resume(tap, segment, rules, &mut is_in_doubt)?;
            self.all[member].1 = true;
            Some(piece)
        });
        let open = if is_in_doubt { Connection::open_in_doubt } else { Connection::open };
        self.all.push((resumed.unwrap_or_else(|| open(tap, segment, rules)), false));
        self.all.len() - 1
    }
}
