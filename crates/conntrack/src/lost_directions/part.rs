//! Decides about a direction that only a part of a tap has lost: one of its mirrors, or one side of a link.
//!
//! Nothing says which connections that part had. Two kinds tell. The tap's open ones go on without the direction, or with
//! it at another tap. And the new ones at its *partners*, the taps whose traffic had its replies at this one, have fewer
//! replies here than before: those are either at other taps, or at none.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{AddAssign, Range};

use crosstap_packet::TapId;
use crosstap_record::{Direction, Record};
use crosstap_timing::{CaptureTime, Micros};
use serde::{Deserialize, Serialize};

use super::finding::{FEW, Finding, ONSET, SURE, Verdict};

/// The connections that began so long before the loss show what is usual.
pub const BEFORE: Micros = Micros::from_secs(10);
/// A direction that lacks one part in so many of its bytes lacks more than a mirror drops.
const DAMAGED: u64 = 8;
/// No sender that starts from rest sends more without being acknowledged.
const FIRST_FLIGHT_BYTES: u32 = 16 << 10;
/// So many connections show what is usual.
const PLENTY: u64 = 64;
/// Stands for all partners, once they are known.
const PARTNERS: TapId = TapId::MAX;

/// Some connections, and how many of them lack a direction or much of one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Share {
    lacking: u64,
    all: u64,
}

/// Some directions at a tap, and where their replies are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Replies {
    share: Share,
    /// At the tap that has lost a part.
    here: u64,
    /// The number of taps that show each, summed.
    taps: u64,
}

/// The connections that began in some time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Arrivals {
    by_tap: BTreeMap<TapId, Replies>,
    /// That time, summed over the shards, each by the share of its connections that it looked at.
    pub watched: Micros,
    /// The taps that lacked packets in it. The tap's own lost directions do not count.
    pub missing: BTreeSet<TapId>,
}

/// What some shards have counted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartCount {
    /// The tap's connections that have both directions at some tap: those that ended before the loss, and those that
    /// were open when it began.
    ended: Share,
    open: Share,
    /// Its connections whose other direction is at no tap.
    one_way: u64,
    /// Its open connections that have had a packet in the window. Of those, some go on without one direction, some with
    /// one at another tap, and some wait for a packet themselves.
    going_on: u64,
    cut_off: u64,
    moved: u64,
    stalled: u64,
    /// All taps' connections that have had one.
    active: Share,
    pub before: Arrivals,
    pub newer: Arrivals,
}

/// A connection, with what its state shows beyond its record.
pub struct Seen<'a> {
    pub record: &'a Record,
    /// See [`Connection::unanswered_bytes`](crosstap_tcp::Connection::unanswered_bytes).
    pub unanswered: Option<u32>,
    pub is_stalled: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartCase {
    /// `None` until the first count. Empty if that has shown none, and all taps then stand in for them.
    pub partners: Option<BTreeSet<TapId>>,
    /// The partners' new connections before the loss. If those are unknown, or a missing tap is back, later ones.
    usual: Option<Arrivals>,
    /// Those of the counts that have decided nothing since the last that did.
    unsure: Arrivals,
    /// The taps that lacked packets just before the loss.
    missing_before: BTreeSet<TapId>,
    /// The new connections that lacked the direction, if they have shown that it is lost.
    worst: Option<Share>,
    /// So many connections seemed to have moved while it was lost, as sprayed ones do.
    moved_anyway: u64,
    /// The tap's connections had no replies at any tap, so the part's own would now leave no trace.
    is_blind: bool,
}

impl PartCount {
    /// Counts a connection for a part of `tap` that has been missing `since` some time, and throughout `window`.
    pub fn add(
        &mut self,
        Seen { record, unanswered, is_stalled }: &Seen,
        (tap, since): (TapId, CaptureTime),
        window: Range<CaptureTime>,
        partners: Option<&BTreeSet<TapId>>,
    ) {
        let sides = [&record.c2s, &record.s2c];
        let lacks_much =
            |side: &&Direction| side.gap_bytes.is_some_and(|gap| gap * (DAMAGED - 1) > side.bytes);
        // Before a dead link, a sender repeats itself.
        let sends_on = *unanswered > Some(FIRST_FLIGHT_BYTES)
            && sides.iter().all(|side| side.retransmissions.unwrap_or(0) == 0);
        let is_cut_off = sends_on || (unanswered.is_some() && record.lacks_bytes());
        let is_damaged = sends_on || sides.iter().any(lacks_much);
        let is_one_way = sides.iter().any(|side| side.taps.is_empty());
        let (has_ended, is_active) = (record.last_seen < since, record.last_seen >= window.start);
        if window.contains(&record.first_seen) {
            self.newer.add(record, is_one_way || is_damaged, tap, partners);
        } else if partners.is_none() && (since.saturating_sub(BEFORE)..since).contains(&record.first_seen) {
            self.before.add(record, is_one_way || (is_damaged && has_ended), tap, None);
        }
        if is_active {
            self.active += Share::of(is_one_way || is_cut_off);
        }
        let own = || sides.iter().filter(|side| side.taps.contains(&tap));
        if record.first_seen >= since.saturating_add(ONSET) || own().next().is_none() {
            return;
        }
        // Taps in series all show a packet. If one takes another's place, no packet is at all of them.
        let unseen =
            |side: &Direction| (side.taps.len() as u64 * side.packets).saturating_sub(side.sightings);
        let has_moved = own().any(|side| unseen(side) >= side.packets);
        let has_lost_a_tap = !has_moved && own().any(|side| unseen(side) >= FEW.max(side.packets / DAMAGED));
        match () {
            _ if is_one_way => self.one_way += 1,
            _ if has_ended => self.ended += Share::of(is_damaged || has_lost_a_tap),
            _ => self.open += Share::of(is_damaged || has_lost_a_tap),
        }
        if is_active {
            self.going_on += 1;
            self.cut_off += u64::from(is_cut_off);
            self.moved += u64::from(unanswered.is_none() && has_moved);
            self.stalled += u64::from(*is_stalled);
        }
    }
}

impl PartCase {
    pub fn judge(&mut self, tap: TapId, mut count: PartCount, verdict: Verdict) -> Finding {
        if self.partners.is_none() {
            self.begin(tap, &mut count);
        }
        let mut newer = std::mem::take(&mut count.newer).of(self.partners.as_ref().expect("it has begun"));
        if self.unsure.missing == newer.missing {
            newer += std::mem::take(&mut self.unsure);
        }
        let least = verdict.least_lacking();
        let is_lost = self.usual.as_ref().is_some_and(|usual| newer.lacks_more_than(usual, least))
            || count.cut_off >= FEW.max(count.going_on / 100)
            || (verdict.is_undecided() && count.open.exceeds(count.ended, least));
        let finding = match verdict {
            Verdict::Elsewhere => self.review(tap, is_lost, &newer),
            _ if is_lost => Finding::Lost,
            _ if self.is_found(tap, &count, &newer, verdict) => Finding::Found,
            // Endpoints go on without a mirror, but stall before a dead link.
            Verdict::Overdue if count.stalled >= FEW.max(count.going_on / DAMAGED) => Finding::Unopposed,
            Verdict::Overdue if self.is_unchanged(tap, &count, &newer) => Finding::Unopposed,
            _ => Finding::Unsure,
        };
        if finding == Finding::Lost {
            self.moved_anyway = count.moved;
            let is_its_doing = |usual: &Arrivals| {
                newer.missing == usual.missing && newer.sum().lack_what_has_left(usual.sum())
            };
            if self.usual.as_ref().is_some_and(is_its_doing) {
                self.worst = Some(newer.sum().share);
            }
        }
        let is_plenty =
            newer.sum().share.all >= PLENTY * if verdict == Verdict::Elsewhere { 1 } else { PLENTY };
        self.unsure = if finding == Finding::Unsure && !is_plenty { newer } else { Arrivals::default() };
        finding
    }

    fn begin(&mut self, tap: TapId, count: &mut PartCount) {
        let mut before = std::mem::take(&mut count.before);
        let partners = before.by_tap.iter().filter(|(_, replies)| replies.here > 0);
        let partners = BTreeSet::from_iter(partners.map(|(&partner, _)| partner));
        // The replies that its own gap hid only make the part seem smaller.
        self.missing_before = before.missing.clone();
        before.missing.remove(&tap);
        self.usual = (!partners.is_empty()).then(|| before.of(&partners));
        self.partners = Some(partners);
        self.is_blind = count.ended.all + count.open.all < FEW && count.one_way >= SURE;
    }

    /// Whether a direction that was found still is.
    fn review(&mut self, tap: TapId, is_lost: bool, newer: &Arrivals) -> Finding {
        let share = newer.sum().share;
        let has_new_gap = self.usual.as_ref().is_some_and(|usual| !newer.missing.is_subset(&usual.missing));
        if has_new_gap || newer.missing.contains(&tap) {
            return Finding::Unsure;
        }
        if is_lost {
            self.worst = Some(share);
            return Finding::Lost;
        }
        // A slow rise must not become usual.
        if share.all >= PLENTY && self.usual.as_ref().is_none_or(|usual| usual.missing != newer.missing) {
            self.usual = Some(newer.clone());
        }
        if share.all >= PLENTY || share.lacking == 0 { Finding::Found } else { Finding::Unsure }
    }

    /// Whether the tap still shows all that it did, as when the direction has moved to another of its sides.
    fn is_unchanged(&self, tap: TapId, count: &PartCount, newer: &Arrivals) -> bool {
        let is_comparable = self.missing_before == newer.missing && !newer.missing.contains(&tap);
        let (newer, has_open) = (newer.sum(), count.going_on >= SURE);
        is_comparable
            && match &self.usual {
                Some(usual) => newer.left(usual.sum()).is_none() && (has_open || newer.share.all >= PLENTY),
                None => has_open && count.active.lacking == 0,
            }
    }

    /// Whether connections that would lack the direction are seen to have it.
    fn is_found(&mut self, tap: TapId, count: &PartCount, newer: &Arrivals, verdict: Verdict) -> bool {
        if count.moved >= 2 * self.moved_anyway + FEW {
            return true;
        }
        // A tap that is back could make up for those that lack it.
        match self.usual.as_ref().filter(|usual| usual.missing.is_subset(&newer.missing)) {
            Some(usual) => {
                let [newer, usual] = [newer, usual].map(Arrivals::sum);
                let recovered = self
                    .worst
                    .map(|worst| newer.share.all as f64 * (worst.fraction() - usual.share.fraction()));
                let is_gone =
                    |at_stake| verdict != Verdict::Lost || newer.surely_lack_few_of(at_stake, usual);
                [newer.moved(usual), recovered]
                    .into_iter()
                    .flatten()
                    .any(|at_stake| newer.do_not_lack(at_stake, usual) && is_gone(at_stake))
            }
            None => {
                let is_whole = count.active.all >= PLENTY && count.active.lacking == 0;
                let is_found = is_whole && !self.is_blind && !newer.missing.contains(&tap);
                if is_found {
                    self.usual = Some(newer.clone());
                }
                is_found
            }
        }
    }
}

impl Arrivals {
    fn add(&mut self, record: &Record, is_lacking: bool, tap: TapId, partners: Option<&BTreeSet<TapId>>) {
        for (side, reply) in [(&record.c2s, &record.s2c), (&record.s2c, &record.c2s)] {
            let (here, taps) = (reply.taps.contains(&tap).into(), reply.taps.len() as u64);
            for &at in side.taps.iter().filter(|at| partners.is_none_or(|all| is_partner(all, at))) {
                *self.by_tap.entry(partners.map_or(at, |_| PARTNERS)).or_default() +=
                    Replies { share: Share::of(is_lacking), here, taps };
            }
        }
    }

    /// Only those at these partners.
    fn of(mut self, partners: &BTreeSet<TapId>) -> Arrivals {
        self.by_tap.retain(|at, _| *at == PARTNERS || is_partner(partners, at));
        Arrivals { by_tap: [(PARTNERS, self.sum())].into(), ..self }
    }

    fn sum(&self) -> Replies {
        let mut sum = Replies::default();
        self.by_tap.values().for_each(|&replies| sum += replies);
        sum
    }

    /// The share alone also rises if other traffic merely ends.
    fn lacks_more_than(&self, usual: &Arrivals, least: u64) -> bool {
        let [own, earlier] = [self, usual].map(|arrivals| arrivals.sum().share);
        let comes_faster = own.lacking as f64 * usual.watched.as_secs_f64()
            > 1.25 * earlier.lacking as f64 * self.watched.as_secs_f64();
        comes_faster && own.exceeds(earlier, least)
    }
}

fn is_partner(partners: &BTreeSet<TapId>, tap: &TapId) -> bool {
    partners.is_empty() || partners.contains(tap)
}

impl Replies {
    /// What one of the `usual` counts comes to among as many as these.
    fn expected(self, usual: Replies, count: u64) -> f64 {
        self.share.all as f64 * count as f64 / usual.share.all.max(1) as f64
    }

    /// How many more lack than usual.
    fn excess(self, usual: Replies) -> f64 {
        self.share.lacking as f64 - self.expected(usual, usual.share.lacking)
    }

    /// How many have left the tap, unless that may be chance.
    fn left(self, usual: Replies) -> Option<f64> {
        let left = self.expected(usual, usual.here) - self.here as f64;
        let deviation = Share { lacking: usual.here, ..usual.share }.deviation_among(self.share.all as f64);
        (left >= 3.0 * deviation + FEW as f64).then_some(left)
    }

    fn lack_what_has_left(self, usual: Replies) -> bool {
        self.left(usual).is_some_and(|left| (left / 2.0..left * 2.0).contains(&self.excess(usual)))
    }

    /// How many have left the tap, unless they are at fewer taps for it, as behind a tap in series.
    fn moved(self, usual: Replies) -> Option<f64> {
        let taps_fewer = self.expected(usual, usual.taps) - self.taps as f64;
        self.left(usual).filter(|left| taps_fewer < left / 2.0)
    }

    /// A lull in the traffic that needs the direction leaves few that lack it, and must not pass for its move.
    fn surely_lack_few_of(self, at_stake: f64, usual: Replies) -> bool {
        self.excess(usual) + 3.0 * usual.share.deviation_among(self.share.all as f64) < at_stake / 8.0
    }

    /// Whether the lack of so many would show, and does not.
    fn do_not_lack(self, at_stake: f64, usual: Replies) -> bool {
        let lacking = (self.expected(usual, usual.share.lacking) + at_stake / 2.0) as u64;
        Share { lacking, ..self.share }.exceeds(usual.share, SURE) && self.excess(usual) < at_stake / 4.0
    }
}

impl Share {
    fn of(is_lacking: bool) -> Share {
        Share { lacking: is_lacking.into(), all: 1 }
    }

    fn fraction(self) -> f64 {
        self.lacking as f64 / self.all.max(1) as f64
    }

    /// The standard deviation of the number that lack something among `others` of the same kind.
    fn deviation_among(self, others: f64) -> f64 {
        let variance = others * self.fraction() * (1.0 - self.fraction());
        (variance * (1.0 + others / self.all.max(1) as f64)).sqrt()
    }

    /// Whether so many more lack something than is `usual`: by half, by three standard deviations, and by a hundredth
    /// of all.
    fn exceeds(self, usual: Share, least: u64) -> bool {
        let all = self.all as f64;
        let expected = all * usual.fraction();
        let margin = (expected / 2.0).max(3.0 * usual.deviation_among(all)).max(all / 100.0);
        self.lacking as f64 >= expected + margin + least as f64
    }
}

impl AddAssign for Share {
    fn add_assign(&mut self, other: Share) {
        (self.lacking, self.all) = (self.lacking + other.lacking, self.all + other.all);
    }
}

impl AddAssign for Replies {
    fn add_assign(&mut self, other: Replies) {
        self.share += other.share;
        (self.here, self.taps) = (self.here + other.here, self.taps + other.taps);
    }
}

impl AddAssign for Arrivals {
    fn add_assign(&mut self, other: Arrivals) {
        other.by_tap.into_iter().for_each(|(at, replies)| *self.by_tap.entry(at).or_default() += replies);
        self.watched = self.watched.saturating_add(other.watched);
        self.missing.extend(other.missing);
    }
}

impl AddAssign for PartCount {
    fn add_assign(&mut self, other: PartCount) {
        self.ended += other.ended;
        self.open += other.open;
        self.one_way += other.one_way;
        self.going_on += other.going_on;
        self.cut_off += other.cut_off;
        self.moved += other.moved;
        self.stalled += other.stalled;
        self.active += other.active;
        self.before += other.before;
        self.newer += other.newer;
    }
}
