//! Notices that a source which showed its connections both ways now shows them one way only.
//!
//! Its mirror may have lost a direction, or that direction may have taken another route. Only the other taps can tell,
//! so this is no gap yet.
//!
//! In each second, each place of the [`Activity`](crate::activity::Activity) follows the first direction that comes to
//! it. A reply shows both ways. A direction that moves on without one has replies that pass elsewhere. One that only
//! sends a burst and repeats it, as before a dead link, shows nothing, and neither does a flood of single packets.

use std::ops::Range;

use crosstap_packet::{Flow, Segment};
use crosstap_timing::{CaptureTime, Micros, SECOND};
use serde::{Deserialize, Serialize};

use crate::activity::CONNECTIONS;
use crate::step::flow_hash;

/// A second counts if so many connections show something in it.
const FEW: u32 = 5;
/// Both ways are there once they have shown in so many seconds in a row.
const STAYS: u32 = 3;
/// A direction is lost once so many replies that were to be expected have not come.
const MISSED: u32 = 16;
/// A second lacks a direction if its share of replies is under this part of the usual one. Both ways are there from
/// the second part on.
const LACKING: (u32, u32) = (1, 8);
const THERE: (u32, u32) = (2, 3);
/// A sender that hears nothing may still send a probe with new data. New data twice more, each this much later, shows
/// that it is being acknowledged.
const BURST: Micros = Micros::from_millis(250);
const BURSTS: u8 = 2;
/// No direction has this hash, or hardly any.
const DONE: u32 = 1;

/// A time in which a tap, or a part of it, lacked a direction that it had shown before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostDirection {
    pub span: Range<CaptureTime>,
    /// Of its connections, before that time. `None` if it is about a part: one mirror, or one side of a link.
    pub both_ways_percent: Option<u8>,
}

impl LostDirection {
    /// A tap tells of a lost side so soon after its span's start.
    pub const TOLD_WITHIN: Micros = Micros::from_secs(4);
}

#[derive(Clone)]
pub struct BothWays {
    /// For each place, the hashes of the direction that it follows and of the reply. Zeros while it follows none.
    awaited: [[u32; 2]; CONNECTIONS],
    positions: [Position; CONNECTIONS],
    second: Range<CaptureTime>,
    answered: u32,
    unanswered: u32,
    /// The seconds in a row in which both ways were there, and those with at least `FEW` replies and none missed.
    streaks: [u32; 2],
    usual: Option<Usual>,
    /// The start of the last second after which no reply was missed.
    last_answered: CaptureTime,
    missed: u32,
}

/// A direction in this second: when its last burst began, its first acknowledgement, and the end of its data so far.
#[derive(Clone, Copy, Default)]
struct Position {
    time: CaptureTime,
    ack: u32,
    end: u32,
    later_bursts: u8,
}

#[derive(Clone, Copy)]
struct Usual {
    answered: u32,
    percent: u32,
}

#[inline(never)]
fn reply_hash(flow: &Flow) -> u32 {
    flow_hash(&flow.reversed())
}

impl Default for BothWays {
    fn default() -> BothWays {
        BothWays {
            awaited: [[0; 2]; _],
            positions: [Position::default(); _],
            second: Range::default(),
            answered: 0,
            unanswered: 0,
            streaks: [0; 2],
            usual: None,
            last_answered: CaptureTime::ZERO,
            missed: 0,
        }
    }
}

impl BothWays {
    /// Call it before the packets of this time.
    #[inline(always)]
    pub fn advance(&mut self, time: CaptureTime) {
        if time >= self.second.end {
            self.begin_second(time);
        }
    }

    /// Takes a packet by its connection's place and its direction's hash. Few need more than that.
    #[inline(always)]
    pub fn note<'a>(&mut self, place: u8, hash: u32, packet: impl FnOnce() -> (&'a Flow, Segment)) {
        let [own, reply] = self.awaited[usize::from(place)];
        if (hash == own) | (hash == reply) | (reply == 0) {
            std::hint::cold_path();
            if hash != 0 {
                let (flow, Segment { time, ack, seq, len, .. }) = packet();
                let position = Position { time, ack, end: seq.wrapping_add(len), later_bursts: 0 };
                self.follow(place.into(), hash, flow, position);
            }
        }
    }

    #[inline(always)]
    fn follow(&mut self, place: usize, hash: u32, flow: &Flow, position @ Position { time, .. }: Position) {
        match self.awaited[place] {
            [_, 0] => {
                (self.awaited[place], self.positions[place]) = ([hash, reply_hash(flow)], position);
            }
            [own, reply] if hash == reply && reply != DONE => {
                self.answered += 1;
                self.unanswered -= u32::from(own == DONE);
                self.awaited[place] = [DONE; 2];
            }
            [_, reply] if hash != DONE => {
                let known = &mut self.positions[place];
                if position.end.wrapping_sub(known.end).cast_signed() > 0 {
                    known.end = position.end;
                    if time.saturating_since(known.time) >= BURST {
                        (known.time, known.later_bursts) = (time, known.later_bursts + 1);
                    }
                }
                if position.ack != known.ack || known.later_bursts >= BURSTS {
                    self.unanswered += 1;
                    self.awaited[place] = [DONE, reply];
                }
            }
            _ => {}
        }
    }

    #[cold]
    fn begin_second(&mut self, time: CaptureTime) {
        let (answered, unanswered) =
            (std::mem::take(&mut self.answered), std::mem::take(&mut self.unanswered));
        let start = time.floor(SECOND);
        let last = std::mem::replace(&mut self.second, start..start.saturating_add(SECOND));
        let usual = self.usual.unwrap_or(Usual { answered: 0, percent: 0 });
        let is_under =
            |(part, whole)| 100 * answered * whole < (answered + unanswered) * usual.percent * part;
        let is_lacking = unanswered >= FEW && (answered == 0 || is_under(LACKING));
        if is_lacking {
            let expected = if self.usual.is_some() { usual.answered.max(FEW).min(unanswered) } else { 0 };
            self.missed = self.missed.saturating_add(expected.min(MISSED / 2));
            self.streaks[0] = 0;
        } else if answered > 0 {
            self.streaks[0] = if is_under(THERE) { 0 } else { self.streaks[0] + 1 };
            self.missed = match self.streaks[0] {
                STAYS.. => 0,
                _ if self.missed >= MISSED => self.missed,
                _ => self.missed.saturating_sub(1),
            };
            self.last_answered = if self.missed == 0 { last.start } else { self.last_answered };
        }
        self.streaks[1] = if answered >= FEW && self.missed == 0 { self.streaks[1] + 1 } else { 0 };
        if self.streaks[1] >= STAYS {
            let percent = 100 * answered / (answered + unanswered);
            let earlier = self.usual.map_or(percent, |usual| usual.percent);
            // The cluster notes the share, so it follows only a clear change, and slowly.
            let is_clear = earlier.abs_diff(percent) > earlier / 4;
            let percent = if is_clear { (3 * earlier + percent).div_ceil(4) } else { earlier };
            self.usual = Some(Usual { answered, percent });
        }
        self.awaited = [[0; 2]; _];
    }

    /// The loss that goes on at this time.
    #[inline]
    pub fn lost_until(&self, until: CaptureTime) -> Option<LostDirection> {
        let percent = self.percent().filter(|_| self.missed >= MISSED)?;
        Some(LostDirection { span: self.last_answered..until, both_ways_percent: Some(percent) })
    }

    /// The usual share of connections that show both ways, if there has been one.
    pub fn percent(&self) -> Option<u8> {
        self.usual.map(|usual| usual.percent as u8)
    }

    /// Takes the [`percent`](Self::percent) of the feed before this one, which `began` at this time.
    pub fn inherit(&mut self, percent: u8, began: CaptureTime) {
        self.usual.get_or_insert(Usual { answered: MISSED, percent: percent.into() });
        self.last_answered = self.last_answered.max(began);
    }

    /// Takes the source for one that never showed both ways, unless it does so now.
    pub fn forgive(&mut self) {
        if self.missed > 0 || self.streaks[0] < STAYS {
            (self.usual, self.missed) = (None, 0);
        }
    }
}
