//! The pieces that late segments make. Their times can overlap, and need not ascend.

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_timing::CaptureTime;

use super::half::Detail;
use super::{DormantState, may_retry_late};
use crate::connection::{FullState, SeenFlags};
use crate::{Connection, Rules};

impl DormantState<'_> {
    /// The piece that a late segment at `time` would begin.
    pub fn late_piece(self, time: CaptureTime) -> Option<Connection> {
        let mut piece = self.wake(time, Detail::All)?;
        if piece.attempt().is_some() {
            // Its record may have closed before retries that were still to come, and so have assumed a success.
            piece.full_mut()?.halves.iter_mut().for_each(|sender| sender.seen.remove(SeenFlags::PLAIN_ACK));
        }
        Some(piece)
    }

    /// Whether a segment from its silence does not resume it, although its numbers are near. An earlier piece of late segments
    /// leaves them ahead of the rest.
    pub fn is_only_near(self, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
        let mut is_near = false;
        self.check(tap, segment, rules, &mut is_near).is_none() && is_near && !segment.flags.any(Flags::SYN)
    }
}

impl Connection {
    /// The first packet of all its pieces.
    pub fn began(&self) -> CaptureTime {
        self.resumed().map_or(self.first_seen(), |resumed| resumed.origin.earliest)
    }

    /// The last packet of all its pieces.
    #[inline]
    pub fn latest(&self) -> CaptureTime {
        self.full().map_or(self.last_seen(), FullState::latest)
    }

    /// Whether its tries may go on after a silence. Only their times are asked, since late packets spoil their count.
    pub fn may_back_off(&self, rules: &Rules) -> bool {
        self.may_retry_handshake() && may_retry_late(self.latest().saturating_since(self.began()), rules)
    }

    /// As [`may_be_established`](super::may_be_established), over all its pieces.
    pub fn may_have_succeeded(&self) -> bool {
        self.skim(|full| full.is_half_open() && full.shows_only_answers())
    }

    /// Makes a first piece the next one of `closed`, a [late piece](DormantState::late_piece) without any packet.
    pub fn follow(&mut self, closed: &Connection, rules: &Rules) {
        let Some(resumed) = closed.resumed() else { return };
        self.edit(rules, |full| {
            let mut resumed = Box::new(resumed.clone());
            (resumed.positions, resumed.side_rtts) = Default::default();
            resumed.begin_at(full.first, closed.latest());
            full.resumed = Some(resumed);
        });
    }
}

impl FullState {
    #[inline]
    pub(super) fn latest(&self) -> CaptureTime {
        let earlier = self.resumed.as_ref().map_or(CaptureTime::ZERO, |own| own.earlier_last(self.first));
        if self.is_empty() { earlier } else { earlier.max(self.last) }
    }

    /// Whether it is a later piece that has yet to take its first segment.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.halves.iter().all(|sender| sender.sightings == 0)
    }

    /// Has it begin no later than `time`.
    pub fn backdate(&mut self, time: CaptureTime) {
        let first = self.first.min(time);
        if let Some(resumed) = &mut self.resumed {
            resumed.begin_at(first, resumed.earlier_last(self.first));
        }
        self.first = first;
    }
}
