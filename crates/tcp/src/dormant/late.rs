//! The pieces that late segments make. Their times can overlap, and need not ascend.

use crosstap_packet::{Flags, Segment, Side, TapId};
use crosstap_record::Path;
use crosstap_timing::CaptureTime;

use super::half::Detail;
use super::{DormantState, EarlierCount, Resumed, distinct, may_retry_late};
use crate::connection::{FullState, SeenFlags};
use crate::seq::SeqNumber;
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
            full.adopt_unseen(closed);
        });
    }

    /// In a later piece, when the first piece began.
    pub fn resumed_from(&self) -> Option<CaptureTime> {
        self.resumed().map(|resumed| resumed.origin.first)
    }

    /// Whether it can begin where the `younger` piece does, which may be itself, and that is where a record of one direction
    /// ended. It has one first number for each direction, and so can show readers only one such half.
    pub fn can_carry_half(&self, younger: &Connection) -> bool {
        let half = younger.resumed().and_then(Resumed::end_of_half);
        half.zip(self.resumed()).is_some_and(|((side, _), own)| !own.carries_half[side as usize])
    }

    /// Makes a later piece the next one of `closed` too, with one `count` for both. Their first pieces have left, so this one
    /// must show readers that they belong together. It names the older, and carries on from the younger, which is a
    /// [half](Self::can_carry_half): it begins at that one's last number, and ends no sooner.
    pub fn unite(&mut self, closed: &Connection, count: EarlierCount, rules: &Rules) {
        let Some(other) = closed.resumed() else { return };
        self.edit(rules, |full| {
            let Some(own) = full.resumed.take() else { return };
            let mut both = [(&*own, own.earlier_last(full.first)), (other, closed.latest())];
            both.sort_by_key(|(resumed, _)| resumed.origin.first);
            let [(older, older_last), (younger, younger_last)] = both;
            let mut united = Resumed {
                positions: own.positions,
                carries_half: own.carries_half,
                side_rtts: Default::default(),
                earlier_taps: distinct([&older.earlier_taps[..], &younger.earlier_taps].concat()),
                count: Some(Box::new(count)),
                ..older.clone()
            };
            if let Some((side, end)) = younger.end_of_half() {
                united.positions[side as usize] = Some(end);
                united.carries_half[side as usize] = true;
            }
            united.origin.reasons.0 |= younger.origin.reasons.0;
            united.origin.earliest = older.origin.earliest.min(younger.origin.earliest);
            united.begin_at(full.first, older_last.max(younger_last));
            full.advance_to(younger_last);
            full.resumed = Some(Box::new(united));
            full.adopt_unseen(closed);
        });
    }
}

impl Resumed {
    /// If the pieces before it were `one_way`, the side that they saw, and where its stream stood.
    fn end_of_half(&self) -> Option<(Side, SeqNumber)> {
        let outcome =
            self.count.as_ref().map(|count| &count.outcome).filter(|own| own.path == Path::OneWay)?;
        let side = if outcome.taps[0].is_empty() { self.origin.client.other() } else { self.origin.client };
        Some((side, self.positions[side as usize]?))
    }
}

impl FullState {
    #[inline]
    pub(super) fn latest(&self) -> CaptureTime {
        let earlier = self.resumed.as_ref().map_or(CaptureTime::ZERO, |own| own.earlier_last(self.first));
        if self.is_empty() { earlier } else { earlier.max(self.last) }
    }

    /// Takes from the `closed` piece that it has come to follow the direction that only that one has seen. Otherwise that
    /// direction's next segment might begin a new connection.
    fn adopt_unseen(&mut self, closed: &Connection) {
        let Some(other) = closed.full().ok().filter(|other| !other.has_syn() && !self.has_syn()) else {
            return;
        };
        for side in [Side::Low, Side::High].into_iter().filter(|&side| !other.is_unseen(side)) {
            if self.is_unseen(side)
                && let Some(resumed) = &mut self.resumed
            {
                self.halves[side as usize] = other.pair(side).0.clone();
                resumed.positions[side as usize] = other.position(side);
            }
        }
    }

    /// Whether none of its pieces has seen a side.
    pub fn is_unseen(&self, side: Side) -> bool {
        let (sender, _) = self.pair(side);
        sender.sightings == 0 && !sender.has(SeenFlags::POSITION)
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
