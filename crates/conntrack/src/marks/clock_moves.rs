//! The times in which taps' clocks moved against each other.
//!
//! A round trip across two taps adds times that were taken at different moments, so it is wrong by as much as the clocks
//! have moved in between. It is then null. While a clock stamps effects before their causes, loss may be put on the wrong one
//! of its tap's links, so those are not named. The record stays whole.

use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_record::Record;
use crosstap_timing::{CaptureTime, ClockMove, MICROSECOND, Micros};

use crate::bytes::{put, put_times, take, take_times};
use crate::schedule::timeline::Timeline;

/// Each move is by more than is harmless, so a connection that has outlived these needs no older one.
const MOST_PAST_MOVES: usize = 2;

#[derive(Default)]
pub(crate) struct ClockMoves(Vec<Known>);

#[derive(Clone, PartialEq)]
struct Known {
    tap: TapId,
    /// It counts for what closes after this time, however much sooner the tracker has heard of it.
    from: CaptureTime,
    clock_move: ClockMove,
}

impl ClockMoves {
    pub fn declare(&mut self, tap: TapId, clock_move: ClockMove, from: CaptureTime, time: &Timeline) {
        let (kind, known) = ((tap, clock_move.is_disorder()), Known { tap, from, clock_move });
        if !self.0.contains(&known) {
            self.0.push(known);
            self.0.sort_by_key(|own| own.clock_move.span.end);
            self.forget(kind, time);
        }
    }

    /// Every open connection that has met a past move has met all that ended later.
    fn forget(&mut self, kind: (TapId, bool), time: &Timeline) {
        let past = time.silent_before(time.horizon());
        let is_past = |own: &Known| {
            (own.tap, own.clock_move.is_disorder()) == kind && own.from.max(own.clock_move.span.end) < past
        };
        let mut excess = self.0.iter().filter(|own| is_past(own)).count().saturating_sub(MOST_PAST_MOVES);
        self.0.retain(|own| {
            let goes = excess > 0 && is_past(own);
            excess -= usize::from(goes);
            !goes
        });
    }

    /// How far the clocks of a record's taps moved under it, as far as that is known at `now`. `None` if they stood still.
    #[inline]
    fn under(&self, record: &Record, now: CaptureTime) -> Option<Micros> {
        let taps = || record.c2s.taps.iter().chain(&record.s2c.taps);
        let life = record.first_seen..record.last_seen + MICROSECOND;
        let is_own = |own: &&Known| {
            own.from < now && taps().any(|&tap| tap == own.tap) && taps().any(|&tap| tap != own.tap)
        };
        self.0.iter().filter(is_own).filter_map(|own| own.clock_move.within(&life)).reduce(|a, b| a + b)
    }

    #[inline]
    pub fn spoil_round_trips(&self, record: &Record, now: CaptureTime) -> bool {
        self.under(record, now) >= Some(ClockMove::HARMLESS)
    }

    /// Whether the clock at either end of a link was out of order in this `time`, as far as that is known at `now`.
    #[inline]
    pub fn disorder(&self, (up, down): (TapId, TapId), time: &Range<CaptureTime>, now: CaptureTime) -> bool {
        self.0.iter().any(|Known { tap, from, clock_move }| {
            (clock_move.is_disorder() || clock_move.is_quick())
                && *from < now
                && [up, down].contains(tap)
                && clock_move.within(time).is_some()
        })
    }

    /// The taps whose clocks stepped or slewed under a record. Each may have been put in another's place, so that a link skips it.
    #[inline]
    pub fn displaced(&self, record: &Record, now: CaptureTime) -> impl Iterator<Item = TapId> {
        let life = record.first_seen..record.last_seen;
        let is_under = move |own: &&Known| {
            own.from < now && own.clock_move.is_quick() && own.clock_move.within(&life).is_some()
        };
        self.0.iter().filter(is_under).map(|own| own.tap)
    }

    /// Makes null what the moves have spoiled. A side holds the clocks' whole offset, so it goes with any move.
    #[inline]
    pub fn clear_spoiled(&self, record: &mut Record, now: CaptureTime) {
        let Some(moved) = self.under(record, now) else { return };
        let (life, displaced) =
            (record.first_seen..record.last_seen, Vec::from_iter(self.displaced(record, now)));
        for own in [&mut record.c2s, &mut record.s2c] {
            let may_skip_tap = displaced.iter().any(|tap| own.taps.contains(tap));
            own.lost_between.take_if(|link| may_skip_tap || self.disorder(*link, &life, now));
        }
        (record.client_rtt_us, record.server_rtt_us) = (None, None);
        (record.rtt_taps, record.rtt_mixes_clocks) = (None, None);
        if moved >= ClockMove::HARMLESS {
            (record.rtt_min_us, record.rtt_mean_us, record.rtt_max_us) = (None, None, None);
            record.rtt_samples = 0;
        }
    }

    pub fn stored_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        put(out, [self.0.len() as u64]);
        for Known { tap, from, clock_move: ClockMove { span, grace } } in &self.0 {
            put(out, [u64::from(*tap), grace.as_micros()]);
            put_times(out, [*from, span.start, span.end]);
        }
    }

    pub fn take(input: &mut &[u8]) -> Option<ClockMoves> {
        let [count] = take(input)?;
        let known = |_| {
            let ([tap, grace], [from, start, end]) = (take(input)?, take_times(input)?);
            let clock_move = ClockMove { span: start..end, grace: Micros::from_micros(grace) };
            Some(Known { tap: tap.try_into().ok()?, from, clock_move })
        };
        (0..count).map(known).collect::<Option<_>>().map(ClockMoves)
    }
}
