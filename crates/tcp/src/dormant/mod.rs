//! What is remembered of a silent connection, and how a later piece of it starts from there.
//!
//! A *dormant* connection is a few dozen bytes: who its client is, when it began, and where its numbers stand at
//! each tap. It has no counts, so the *piece* that resumes it counts from zero, and yet judges its segments
//! against what came before.

mod count;
mod evidence;
mod half;
mod late;
mod origin;
mod outlook;
mod pieces;
mod record;

use crosstap_packet::{FlowKey, Segment, Side, TapId};
use crosstap_record::{PartialReasons, Record, Standing};
use crosstap_timing::{CaptureTime, ShortMicros};

use self::half::Detail;
use self::origin::{ConnectionOrigin, get_side_rtts, put_side_rtts};
use crate::connection::{FullState, SeenFlags};
use crate::rtt::RttEstimate;
use crate::stored::{StateReader, Stored};
use crate::{Connection, Rules};

pub use self::count::EarlierCount;
pub use self::half::{Revival, StreamStanding};
pub use self::origin::Resumed;
pub use self::outlook::{
    MAX_BACK_OFF, MAX_HANDSHAKE, MAX_RETRY_SILENCE, is_retry_due, may_be_established, may_retry_late,
};
pub use self::pieces::Pieces;

/// What [`Connection::encode_dormant`] wrote in `version`, of a connection whose last packet was at `last_seen`.
#[derive(Clone, Copy)]
pub struct DormantState<'a> {
    pub bytes: &'a [u8],
    pub version: u8,
    pub last_seen: CaptureTime,
}

impl DormantState<'_> {
    /// The piece that begins with `segment`, if that proves to be this connection's. Only then is all of it read.
    ///
    /// The connection's next piece, if the segment resumes it.
    ///
    /// Sets `is_in_doubt` if the connection may have got as far as the segment unseen. A record that the segment
    /// begins without resuming any is then [in doubt](Connection::open_in_doubt).
    pub fn resume(
        self,
        tap: TapId,
        segment: &Segment,
        rules: &Rules,
        is_in_doubt: &mut bool,
    ) -> Option<Connection> {
        self.check(tap, segment, rules, is_in_doubt)?;
        let mut piece = self.wake(segment.time, Detail::All)?;
        piece.observe_by_general_path(tap, segment, rules);
        Some(piece)
    }

    /// Whether [`resume`](Self::resume) would give a piece.
    pub fn is_resumed_by(self, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
        self.check(tap, segment, rules, &mut false).is_some()
    }

    fn check(self, tap: TapId, segment: &Segment, rules: &Rules, is_in_doubt: &mut bool) -> Option<()> {
        let numbers = self.wake(segment.time, Detail::Numbers)?;
        let full = numbers.full().ok()?;
        let translated = numbers.translate(tap, &full.without_void_ack(segment));
        *is_in_doubt |= full.may_have_reached(&translated) || full.began_with(tap, segment);
        full.is_resumed_by(tap, &translated, rules).then_some(())
    }

    /// Why its last piece was partial, apart from outages.
    pub fn reasons(self) -> PartialReasons {
        let origin = ConnectionOrigin::get_before(
            self.last_seen,
            &mut StateReader { bytes: self.bytes, version: self.version },
        );
        origin.map_or_else(PartialReasons::default, |origin| origin.reasons)
    }

    /// As [`Connection::may_retry_handshake`]. True if the state cannot be read.
    pub fn may_retry_handshake(self) -> bool {
        self.wake(self.last_seen, Detail::Numbers).is_none_or(|woken| woken.may_retry_handshake())
    }

    /// The state of its next piece, before that one's first segment at `now`.
    fn wake(self, now: CaptureTime, detail: Detail) -> Option<Connection> {
        let input = &mut StateReader { bytes: self.bytes, version: self.version };
        let origin = ConnectionOrigin::get_before(self.last_seen, input)?;
        let mut full = FullState::starting_at(now);
        if let Some(round_trip) = u32::get(input)?.checked_sub(1).map(ShortMicros::from_micros) {
            // The route may have changed, so it is not a sample.
            full.rtt.note_handshake(round_trip, false);
        }
        let silence = now.saturating_since(self.last_seen);
        full.get_dormant_halves(silence, detail, input)?;
        let positions = [Side::Low, Side::High].map(|side| full.position(side));
        let (mut earlier_taps, count): (Vec<TapId>, Option<Box<EarlierCount>>) = Stored::get(input)?;
        earlier_taps.extend(count.iter().flat_map(|count| count.outcome.taps.iter().flatten()));
        full.resumed = Some(Box::new(Resumed {
            origin,
            silence,
            overlap: self.last_seen.saturating_since(now),
            positions,
            carries_half: [false; 2],
            side_rtts: get_side_rtts(input)?,
            earlier_taps: distinct(earlier_taps),
            count,
        }));
        Connection::with_shifts(full, input)
    }
}

impl Connection {
    /// Appends its dormant form, in the format of [`crate::STATE_VERSION`]. `record` is its own, and was
    /// counted with `standing`, or else for good.
    pub fn encode_dormant(
        &self,
        key: &FlowKey,
        record: &Record,
        standing: Option<Standing>,
        rules: &Rules,
        out: &mut Vec<u8>,
    ) {
        let side_rtts = self.read(rules, |full| {
            ConnectionOrigin::of(key, record, self.began()).put_before(self.latest(), out);
            match full.rtt.estimate() {
                RttEstimate::About(round_trip) | RttEstimate::AtMost(round_trip) => {
                    round_trip.as_micros().saturating_add(1).put(out)
                }
                RttEstimate::Unknown => 0u32.put(out),
            }
            let is_assumed = match record.resumed_from {
                None => may_be_established(record) && !is_retry_due(record, record.first_seen, rules),
                // Only pieces of late packets can be so close together.
                Some(_) => self.may_have_succeeded() && !self.may_back_off(rules),
            };
            full.put_dormant_halves(SeenFlags::PLAIN_ACK.only_if(is_assumed), out);
            [Side::Low, Side::High].map(|side| full.known_side_rtt(side))
        });
        let count = EarlierCount::after(record, self.count(), standing);
        // A count names the taps already.
        let mut taps = Vec::new();
        if count.is_none() {
            taps.extend(self.earlier_taps().iter().chain(&record.c2s.taps).chain(&record.s2c.taps));
        }
        distinct(taps).put(out);
        count.put(out);
        put_side_rtts(side_rtts, out);
        self.put_shifts(out);
    }

    /// Opens a connection whose record is ambiguous, because it may be a later piece of a dormant one.
    pub fn open_in_doubt(tap: TapId, segment: &Segment, rules: &Rules) -> Connection {
        let mut connection = Connection::open(tap, segment, rules);
        connection.edit(rules, FullState::mark_ambiguous);
        connection
    }

    /// Why the pieces before this one were partial, apart from outages.
    pub fn inherited_reasons(&self) -> PartialReasons {
        self.resumed().map_or_else(PartialReasons::default, |resumed| resumed.origin.reasons)
    }

    /// The last packet of the piece before this one.
    #[inline]
    pub fn silent_since(&self) -> Option<CaptureTime> {
        Some(self.first_seen().saturating_sub(self.resumed()?.silence))
    }

    /// The taps that saw the pieces before this one.
    pub fn earlier_taps(&self) -> &[TapId] {
        self.resumed().map_or(&[], |resumed| &resumed.earlier_taps)
    }

    /// Present in a later piece, if those before it left the handshake pending.
    #[inline]
    pub fn attempt(&self) -> Option<&EarlierCount> {
        self.count().filter(|count| count.outcome.handshake.is_pending())
    }

    /// Present in a later piece, unless the count that those before it left is final.
    #[inline]
    pub fn count(&self) -> Option<&EarlierCount> {
        self.resumed()?.count.as_deref()
    }

    #[inline]
    fn resumed(&self) -> Option<&Resumed> {
        self.full().ok()?.resumed.as_deref()
    }
}

fn distinct(mut taps: Vec<TapId>) -> Vec<TapId> {
    taps.sort_unstable();
    taps.dedup();
    taps
}
