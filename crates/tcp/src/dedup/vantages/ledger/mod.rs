//! Counts a direction's packets by their headers, while its vantages are no plain series.
//!
//! The series score takes whole vantages for in series or in parallel. That miscounts beside a sampled mirror, in sprayed
//! layers, and while the route or the TTL changes. A *ledger* lists the latest packets, each with the *lanes* that have
//! shown it: the taps, and the TTLs at each. A sighting with the headers of a listed packet is its copy, whatever the order
//! and the clocks.
//!
//! Packets from before the ledger, and those that it has no room for, are *unlisted*. Only their number is known, and their
//! newest headers, the *front*. A lane's older sightings are *recalled* as their copies, up to that number.
//!
//! A ledger corrects the record, and no other rule reads it. It gives up where a device between the taps merges packets or
//! rewrites their headers.

mod by_ttl;
mod census;
mod entry;
mod lane;
mod layer;
mod moved;
mod observe;
mod recount;
mod sampled;
mod verdict;
mod volume;

use bitflags::bitflags;
use crosstap_packet::TapId;
use crosstap_timing::ShortMicros;

pub use self::by_ttl::LayeredCount;
pub(super) use self::census::CensusEntry;
use self::entry::{Entries, Entry, Headers};
use self::lane::{Debt, Lane};
use self::layer::Layer;
pub(super) use self::recount::Recount;
use self::volume::Volume;
use crate::dedup::same_tap::Fingerprint;
use crate::seq::{MAX_WINDOW, ShortTime};
use crate::stored::{StateReader, Stored, stored_struct};

const MAX_ENTRIES: usize = 256;
/// Two layers of two.
pub(super) const LEAST_LAYERED: usize = 4;
const MAX_LANES: usize = u16::BITS as usize;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Ledger {
    since: ShortTime,
    lanes: Vec<Lane>,
    /// A bit for each lane that it began with, or that has matched one of those.
    old_route: u16,
    front: Headers,
    /// The time of the latest unlisted packet.
    front_time: ShortTime,
    /// Of the last packet before it began.
    first_fingerprint: Fingerprint,
    /// What a lane that joins owes.
    unlisted: Debt,
    /// What the vantages have counted beyond its own count, which still includes the next three.
    surplus: Volume,
    /// Matches that are no proof, since equal packets may have taken parallel lanes.
    alike: Volume,
    recalled: Volume,
    /// Recalled packets that may as well be the first duplicate ACKs or retransmissions on a new route.
    recalled_if_unmoved: Volume,
    sightings: u8,
    recalls: u8,
    findings: Findings,
    entries: Entries,
    /// Empty unless taps share a TTL, and no packet is known to have passed two of those.
    layers: Vec<Layer>,
}

stored_struct!(Ledger {
    since,
    lanes,
    old_route,
    front,
    front_time,
    first_fingerprint,
    unlisted,
    surplus,
    alike,
    recalled,
    recalled_if_unmoved,
    sightings,
    recalls,
    findings,
    entries,
    layers
});

bitflags! {
    /// Their values are stored.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    struct Findings: u8 {
        /// So far the lanes are a series that the handshake has proved, which the vantages count rightly.
        const PLAIN = 1;
        /// The lanes show a packet in different ways, so nothing can be matched.
        const VOID = 1 << 1;
        /// Two lanes have shown headers that only one packet can have.
        const SURE_MATCH = 1 << 2;
        /// A packet had neither IP ID nor timestamp.
        const BARE = 1 << 3;
        /// Bytes were resent in another cut, or singly as probes are. Only the vantages know how those count.
        const ODD_REPEATS = 1 << 4;
        /// The vantages have counted a retransmission whose original no lane had shown.
        const FILLS = 1 << 5;
        /// An original has come after its retransmission.
        const LATE_ORIGINAL = 1 << 6;
    }
}

impl Stored for Findings {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(self.bits());
    }

    fn get(input: &mut StateReader) -> Option<Findings> {
        Findings::from_bits(u8::get(input)?)
    }
}

/// A sighting that is no copy at its own vantage.
struct Showing {
    headers: Headers,
    fingerprint: Fingerprint,
    time: ShortTime,
    /// What it counts for if it is no copy.
    volume: Volume,
    /// What the vantages have counted for it.
    guess: Volume,
    /// Some lane has shown its bytes. True if it has none.
    is_repeat: bool,
    /// No data precedes it.
    is_at_start: bool,
    /// Its vantage had skipped its bytes.
    fills_own_hole: bool,
    /// A retransmission of its bytes has been counted.
    was_resent: bool,
    is_asked_for: bool,
    /// A tap may have shown its bytes in a merged frame, which has an older IP ID.
    may_be_part: bool,
    /// Other ACKs of a recovery have its numbers, and other blocks.
    has_sack: bool,
    ids_count: bool,
}

/// What the listed packets say of a sighting.
#[derive(PartialEq)]
enum Likeness {
    /// It is the copy of this entry.
    Same(usize),
    /// Its own lane has shown these very headers.
    ShownHere,
    /// Another lane has shown its bytes in another cut.
    Recut,
    /// Another lane has shown its numbers with other headers.
    SameNumbers,
    Unlike,
}

impl Ledger {
    fn has(&self, any_of: Findings) -> bool {
        self.findings.intersects(any_of)
    }

    fn note(&mut self, finding: Findings, is_found: bool) {
        self.findings |= if is_found { finding } else { Findings::empty() };
    }

    /// The index of a lane, which is added if need be. `None` if there is no room for it.
    fn lane(&mut self, tap: TapId, ttl: u8) -> Option<usize> {
        let known = self.lanes.iter().position(|own| own.tap == tap && [ttl, 0].contains(&own.ttl));
        let at = Some(known.unwrap_or(self.lanes.len())).filter(|&at| at < MAX_LANES)?;
        if known.is_none() {
            self.lanes.reserve_exact(1);
            self.lanes.push(Lane { tap, owed: self.unlisted, ..Lane::default() });
            self.findings.set(Findings::PLAIN, self.has(Findings::PLAIN) && self.lanes.len() == 2);
        }
        self.lanes[at].ttl = ttl;
        Some(at)
    }

    /// A bit for each such lane.
    fn lanes_where(&self, is_wanted: impl Fn(&Lane) -> bool) -> u16 {
        self.lanes.iter().rev().fold(0, |set, lane| set << 1 | u16::from(is_wanted(lane)))
    }

    fn lanes_in(&self, set: u16) -> impl Iterator<Item = &Lane> {
        (0..MAX_LANES).zip(&self.lanes).filter(move |(at, _)| set >> at & 1 != 0).map(|(_, lane)| lane)
    }

    fn edit_lanes(&mut self, set: u16, edit: impl Fn(&mut Lane)) {
        (0..MAX_LANES)
            .zip(&mut self.lanes)
            .filter(|(at, _)| set >> at & 1 != 0)
            .for_each(|(_, lane)| edit(lane));
    }

    /// The lanes that have the TTL of one in `set`.
    fn layers_of(&self, set: u16) -> u16 {
        self.lanes_where(|own| self.lanes_in(set).any(|other| other.ttl == own.ttl))
    }

    /// Unlists the packets whose copies are overdue, and makes room for one more.
    fn forget(&mut self, now: ShortTime, lag: ShortMicros) {
        while let Some(&Entry { headers, time, shown_by, spared }) = self.entries.0.front()
            && (now - time > lag || self.entries.0.len() >= MAX_ENTRIES)
        {
            self.entries.0.pop_front();
            (self.front, self.front_time) = (self.front.later(&headers), time);
            self.unlisted.add(&headers);
            let passed = if self.lanes.len() >= LEAST_LAYERED { self.layers_of(shown_by) } else { shown_by };
            self.edit_lanes(!(passed | spared), |lane| lane.owed.add(&headers));
        }
        if now - self.front_time > lag {
            self.unlisted = Debt::default();
            self.edit_lanes(u16::MAX, |lane| lane.owed = Debt::default());
        }
    }

    /// Takes in a sighting in lane `at`, and returns what it counts for.
    fn take(&mut self, at: usize, showing: &Showing, lag: ShortMicros) -> Volume {
        let Showing { headers, time, volume, is_repeat, .. } = *showing;
        let is_old = is_repeat && !headers.is_after(&self.front, showing.ids_count);
        let (likeness, lane) = (self.find(at, &headers), &mut self.lanes[at]);
        let advances = lane.advance(&headers, showing.is_at_start);
        // Bare duplicate ACKs and retransmissions are alike in any lanes.
        let is_telling = advances || !headers.is_bare();
        lane.fresh = lane.fresh.saturating_add((is_telling && !is_old).into());
        self.sightings = self.sightings.saturating_add(1);
        self.note(Findings::BARE, headers.is_bare());
        self.note(
            Findings::VOID,
            likeness == Likeness::Recut || self.front.end.distance_to(headers.end) > MAX_WINDOW,
        );
        if let Likeness::Same(index) = likeness {
            if advances
                && !self.layers.is_empty()
                && self.layers_of(1 << at) & self.entries.0[index].shown_by != 0
            {
                self.note_twin(self.lanes[at].ttl, headers.ip_id != 0);
            }
            return self.take_match(at, index, volume, is_telling);
        }
        if likeness == Likeness::ShownHere && headers.ip_id != 0 {
            return Volume { packets: 0, bytes: 0, ..showing.guess };
        }
        let is_its_resend =
            |own: &Entry| own.headers.end == headers.end && own.headers.is_after(&headers, showing.ids_count);
        self.note(
            Findings::LATE_ORIGINAL,
            is_repeat && headers.len > 0 && self.entries.0.iter().any(is_its_resend),
        );
        self.entries.0.push_back(Entry { headers, time, shown_by: 1 << at, spared: 0 });
        // The network may have duplicated it, which only the vantage's own rules tell from a retransmission.
        let is_resent_here = headers.len > 0
            && (likeness == Likeness::ShownHere
                || (is_old
                    && !advances
                    && self.lanes[at].is_gapless()
                    && self.lanes[at].owed.volume.packets == 0));
        if is_old && (is_resent_here || time - self.front_time > lag) {
            return showing.guess;
        }
        if is_old {
            return volume - self.recall(at, showing, advances);
        }
        if advances
            && ((likeness == Likeness::SameNumbers && !showing.has_sack) || (is_repeat && headers.len > 0))
        {
            self.lanes[at].misfits = self.lanes[at].misfits.saturating_add(1);
            // No lane lacks the original, so this is no retransmission of it.
            let is_no_resend = showing.may_be_part || self.lanes.iter().all(Lane::is_gapless);
            self.note(Findings::VOID, headers.len > 0 && is_no_resend);
        }
        if is_resent_here { showing.guess } else { volume }
    }

    fn find(&self, at: usize, headers: &Headers) -> Likeness {
        let layer = if headers.is_bare() { self.layers_of(1 << at) } else { 0 };
        let (mut is_shown_here, mut has_same_numbers, mut is_recut) = (false, false, false);
        for (index, entry) in self.entries.like(headers) {
            if entry.shown_by >> at & 1 != 0 {
                is_shown_here |= entry.headers == *headers;
            } else if entry.headers.has_numbers_of(headers) {
                // A packet passes only one lane of a sprayed layer.
                let is_resent = entry.shown_by & layer != 0 && entry.shown_by & !layer != 0;
                if entry.headers.is_same_packet(headers) && !is_resent {
                    return Likeness::Same(index);
                }
                has_same_numbers = true;
            } else {
                is_recut |= entry.headers.is_cut_otherwise(headers);
            }
        }
        match () {
            _ if is_shown_here => Likeness::ShownHere,
            _ if is_recut => Likeness::Recut,
            _ if has_same_numbers => Likeness::SameNumbers,
            _ => Likeness::Unlike,
        }
    }

    /// Takes in a sighting of an entry, and returns what it counts for.
    fn take_match(&mut self, at: usize, index: usize, volume: Volume, is_telling: bool) -> Volume {
        let entry = &mut self.entries.0[index];
        let Entry { headers, shown_by, spared, .. } = *entry;
        // This lane owed nothing, so the entry was recalled wrongly.
        let is_new = spared >> at & 1 != 0 && headers.ip_id == 0;
        (entry.shown_by, entry.spared) = (shown_by | 1 << at, if is_new { 0 } else { spared });
        if is_telling {
            let lanes = shown_by | 1 << at;
            self.old_route |= if lanes & self.old_route != 0 { lanes } else { 0 };
            let unmatched = if shown_by.is_power_of_two() { lanes } else { 1 << at };
            self.edit_lanes(unmatched, |lane| lane.matched = lane.matched.saturating_add(1));
        }
        let is_sure = !is_new && headers.is_unique();
        self.note(Findings::SURE_MATCH, is_sure);
        self.alike = self.alike + if is_sure || is_new { Volume::NONE } else { volume };
        if is_sure { Volume::NONE } else { volume }
    }

    /// Takes the latest entry for a copy of an unlisted packet, if its lane owes one. Returns what of it is surely a copy.
    fn recall(&mut self, at: usize, showing: &Showing, advances: bool) -> Volume {
        let (headers, Lane { owed, is_proven, is_late, .. }) = (&showing.headers, self.lanes[at]);
        let is_surely_old = (headers.ip_id != 0 && self.front.ip_id != 0 && showing.ids_count)
            || (headers.ts_val.0 != 0 && self.front.ts_val.is_after(headers.ts_val))
            || showing.fingerprint == self.first_fingerprint;
        let may_be_resent = !is_surely_old && headers.len > 0 && !showing.was_resent;
        if !owed.may_hold(headers) || (may_be_resent && !advances && !showing.fills_own_hole) {
            return Volume::NONE;
        }
        let paid = showing.volume.at_most(owed.volume);
        if paid.packets > 0 {
            let spared = self.lanes_where(|lane| lane.owed.volume.packets == 0);
            self.entries.0.back_mut().into_iter().for_each(|entry| entry.spared = spared);
            self.recalls = self.recalls.saturating_add(1);
        }
        // The other lanes will find it listed. But a proven one knows what it owes.
        self.edit_lanes(self.lanes_where(|lane| is_proven || !lane.is_proven), |lane| lane.owed.pay(paid));
        self.unlisted.pay(paid);
        let is_paid = if showing.volume.bytes > 0 { paid.bytes > 0 } else { paid.packets > 0 };
        let paid = Volume { repeats: if is_paid { showing.volume.repeats } else { 0 }, ..paid };
        let may_be_moved =
            (!is_surely_old && headers.is_bare()) || (may_be_resent && showing.is_asked_for && is_late);
        match () {
            _ if is_proven => return paid,
            _ if may_be_moved => self.recalled_if_unmoved = self.recalled_if_unmoved + paid,
            _ => self.recalled = self.recalled + paid,
        }
        Volume::NONE
    }
}
