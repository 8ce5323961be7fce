//! Decides about a direction that only a part of a tap has lost: one of its mirrors, or one side of a link.
//!
//! Nothing says which connections that part had. So the shards compare the connections since the loss with those
//! before it. If the direction has only taken another route, no more of them lack it.

use std::ops::{AddAssign, Range};

use crosstap_packet::TapId;
use crosstap_record::{Direction, Record};
use crosstap_timing::{CaptureTime, Micros};

/// The connections that began so long before the loss give the rate at which incomplete ones come.
const RECENT: Micros = Micros::from_secs(5);
/// A direction that lacks one part in so many of its bytes lacks more than a mirror drops.
const DAMAGED: u64 = 8;
/// No sender that starts from rest sends more without being acknowledged.
const FIRST_FLIGHT_BYTES: u32 = 16 << 10;
/// A few connections can show something.
const FEW: u32 = 3;

/// Some connections, and how many of them lack a direction or much of one.
#[derive(Clone, Copy, Debug, Default)]
struct Share {
    lacking: u32,
    all: u32,
}

/// What some shards have counted.
#[derive(Clone, Copy, Debug, Default)]
pub struct PartCount {
    /// The tap's connections that have both directions at some tap: those that ended before the loss, and those that
    /// were open when it began.
    ended: Share,
    open: Share,
    /// The tap's connections whose other direction is at no tap.
    one_way: u32,
    /// All taps' connections, since a side's new ones do not pass its tap.
    older: Share,
    newer: Share,
    recent_lacking: u32,
    /// The tap's open connections that go on: without one direction, or with one at another tap.
    cut_off: u32,
    moved: u32,
    /// The shards in which the loss began in a gap of the tap, and those in which that or this loss's own is long.
    pub began_in_gap: u32,
    pub had_gap: u32,
}

/// The first count, which had the connections from before the loss, and the worst since.
#[derive(Default)]
pub struct PartHistory {
    first: Option<PartCount>,
    worst: Share,
    /// In a large network a loss that goes on may soon show in no count. So one that has shown must be seen to end.
    needs_proof: bool,
}

impl PartCount {
    /// Whether the next count can begin anew.
    pub fn is_plenty(&self, connections: u32) -> bool {
        self.newer.all >= connections || self.has_cut_off()
    }

    fn has_cut_off(&self) -> bool {
        self.cut_off >= FEW.max(self.open.all / 100)
    }

    /// The loss began in `onset`, and the connections that began in `newer` show how it stands. See
    /// [`Connection::unanswered_bytes`](crosstap_tcp::Connection::unanswered_bytes) for `unanswered`.
    pub fn add(
        &mut self,
        record: &Record,
        unanswered: Option<u32>,
        tap: TapId,
        [onset, newer]: [Range<CaptureTime>; 2],
    ) {
        let sides = [&record.c2s, &record.s2c];
        let lacks_much =
            |side: &&Direction| side.gap_bytes.is_some_and(|gap| gap * (DAMAGED - 1) > side.bytes);
        // Before a dead link, a sender repeats itself.
        let sends_on = unanswered > Some(FIRST_FLIGHT_BYTES)
            && sides.iter().all(|side| side.retransmissions.unwrap_or(0) == 0);
        let is_damaged = sends_on || sides.iter().any(lacks_much);
        let is_one_way = sides.iter().any(|side| side.taps.is_empty());
        let has_ended = record.last_seen < onset.start;
        if newer.contains(&record.first_seen) {
            self.newer += Share::of(is_one_way || is_damaged);
        } else if record.first_seen < onset.start {
            let is_lacking = is_one_way || (is_damaged && has_ended);
            self.older += Share::of(is_lacking);
            self.recent_lacking += u32::from(is_lacking && onset.start - record.first_seen <= RECENT);
        }
        if record.first_seen >= onset.end || !sides.iter().any(|side| side.taps.contains(&tap)) {
            return;
        }
        match () {
            _ if is_one_way => self.one_way += 1,
            _ if has_ended => self.ended += Share::of(is_damaged),
            _ => self.open += Share::of(is_damaged),
        }
        if record.last_seen >= newer.start {
            // Taps in series both show most packets.
            let has_moved = |side: &&Direction| {
                side.taps.contains(&tap) && side.taps.len() > 1 && 2 * side.sightings < 3 * side.packets
            };
            self.cut_off += u32::from(sends_on || (unanswered.is_some() && record.lacks_bytes()));
            self.moved += u32::from(unanswered.is_none() && sides.iter().any(has_moved));
        }
    }
}

impl PartHistory {
    pub fn is_new(&self) -> bool {
        self.first.is_none()
    }

    /// Whether the direction is at no tap, by at least `sure` connections. The newer ones began within `span`.
    pub fn is_lost(&mut self, count: &PartCount, span: Micros, sure: u32) -> bool {
        let first = *self.first.get_or_insert(*count);
        // The share also rises if other traffic merely ends.
        let comes_faster =
            4 * u64::from(count.newer.lacking) * RECENT > 5 * u64::from(first.recent_lacking) * span;
        let has_risen = comes_faster && count.newer.exceeds(first.older, sure);
        if has_risen && count.newer.fraction() > self.worst.fraction() {
            self.worst = count.newer;
        }
        // Such connections would look the same wherever their one direction had gone.
        let cannot_tell =
            first.ended.all + count.open.all < FEW && count.one_way >= sure && count.moved < FEW;
        self.needs_proof |= has_risen || count.has_cut_off() || cannot_tell || count.had_gap > 0;
        let has_gap = count.had_gap + count.began_in_gap > 0;
        has_risen || count.open.exceeds(first.ended, sure) || cannot_tell || has_gap
    }

    /// Whether a direction that seemed lost is at some tap.
    pub fn is_found(&self, count: &PartCount, sure: u32) -> bool {
        let (usual, worst) = (self.first.unwrap_or(*count).older, self.worst.fraction());
        let rise = worst - usual.fraction();
        let has_fallen = f64::from(count.newer.all) * rise >= f64::from(2 * sure)
            && count.newer.fraction() < worst - rise * 0.75;
        !count.has_cut_off()
            && !count.newer.exceeds(usual, FEW)
            && (count.moved >= FEW || has_fallen || !self.needs_proof)
    }
}

impl Share {
    fn of(is_lacking: bool) -> Share {
        Share { lacking: is_lacking.into(), all: 1 }
    }

    fn fraction(self) -> f64 {
        f64::from(self.lacking) / f64::from(self.all.max(1))
    }

    /// Whether so many more lack something than is `usual`: by half, by three standard deviations, and by a hundredth
    /// of all.
    fn exceeds(self, usual: Share, least: u32) -> bool {
        let all = f64::from(self.all);
        let expected = all * usual.fraction();
        let deviation = (expected * (1.0 + all / f64::from(usual.all.max(1)))).sqrt();
        let margin = (expected / 2.0).max(3.0 * deviation).max(all / 100.0);
        f64::from(self.lacking) >= expected + margin + f64::from(least)
    }
}

impl AddAssign for Share {
    fn add_assign(&mut self, other: Share) {
        (self.lacking, self.all) = (self.lacking + other.lacking, self.all + other.all);
    }
}

impl AddAssign for PartCount {
    fn add_assign(&mut self, other: PartCount) {
        self.ended += other.ended;
        self.open += other.open;
        self.one_way += other.one_way;
        self.older += other.older;
        self.newer += other.newer;
        self.recent_lacking += other.recent_lacking;
        self.cut_off += other.cut_off;
        self.moved += other.moved;
        self.began_in_gap += other.began_in_gap;
        self.had_gap += other.had_gap;
    }
}
