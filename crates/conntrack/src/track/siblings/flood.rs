//! Decides when a key is flooded, so that its segments are only counted.
//!
//! One thread analyses all of a key's segments, and those that continue no connection plainly cost many times more than
//! ordinary ones. The decision follows from the key's open connections alone, so it is the same after any failover.

use crosstap_record::{Direction, PartialReason, Record};
use crosstap_timing::{CaptureTime, Micros};

/// A connection is reviewed each time that it has had this many more sightings.
const REVIEW_SIGHTINGS: u64 = 4_096;
/// A key whose sightings are further apart than this, on average, is no burden however much each costs.
const FLOOD_SPACING: Micros = Micros::from_micros(10);
/// No path has enough taps, mirrors and loss to show each packet this often.
const MOST_SIGHTINGS_PER_PACKET: u64 = 32;
/// So many sightings of a connection that only repeats are no retries or probes, however long it has lasted.
const STORM_SIGHTINGS: u64 = 16 * REVIEW_SIGHTINGS;
/// To ask more connections than this about each segment is a burden.
const CROWD: usize = 8;
/// A receiver acknowledges at least one packet in this many, even with receive offload.
const MOST_PACKETS_PER_ACK: u64 = 256;
/// A sender that has more than one packet in this many lost or reordered cannot keep up a high rate.
const LEAST_PACKETS_PER_DISORDER: u64 = 8;

/// How many segments a connection with so many `sightings` may take before its next review. Zero if that is due.
#[inline]
pub(crate) fn until_review(sightings: u64) -> usize {
    if sightings == 0 {
        REVIEW_SIGHTINGS as usize
    } else {
        (sightings.wrapping_neg() % REVIEW_SIGHTINGS) as usize
    }
}

/// Whether the key is flooded, given the records so far of its `open` connections, oldest first, and which of them is
/// about to take a segment.
pub(crate) fn is_flooded(open: &[Record], taker: usize, now: CaptureTime) -> bool {
    let sightings = |record: &Record| record.c2s.sightings.saturating_add(record.s2c.sightings);
    let all_sightings = open.iter().map(sightings).fold(0, u64::saturating_add);
    let is_fast = now.saturating_since(open[0].first_seen) / FLOOD_SPACING < all_sightings;

    let record = &open[taker];
    let has = |reason| record.partial_reasons.contains(reason);
    let new_packets =
        |side: &Direction| side.packets.saturating_sub(side.retransmissions.unwrap_or(0).into());
    let only_repeats = new_packets(&record.c2s).saturating_add(new_packets(&record.s2c))
        < sightings(record) / MOST_SIGHTINGS_PER_PACKET;
    // The newest connections are asked first, and the search ends at a certain fit.
    let asked = if has(PartialReason::Ambiguous) { open.len() } else { open.len() - taker };
    // Forged numbers soon pass a bound, but so can one burst of loss in a real transfer.
    let seems_forged = has(PartialReason::Overflow) && !is_orderly_transfer(record);
    // A long and quiet past hides a storm's rate, so that of its last two sightings stands in for it.
    let is_storm = only_repeats
        && sightings(record) >= STORM_SIGHTINGS
        && now.saturating_since(record.last_seen) < FLOOD_SPACING;
    is_storm || (is_fast && (seems_forged || only_repeats || asked > CROWD))
}

/// Whether a connection's packets are answered, and nearly all in order.
fn is_orderly_transfer(Record { c2s, s2c, .. }: &Record) -> bool {
    let counts = |side: &Direction| [side.retransmissions, side.reordered, side.unclassified, side.gaps];
    let disorders: u64 = [c2s, s2c].into_iter().flat_map(counts).flatten().map(u64::from).sum();
    let (fewer, more) = (c2s.packets.min(s2c.packets), c2s.packets.max(s2c.packets));
    fewer > more / MOST_PACKETS_PER_ACK && disorders <= more / LEAST_PACKETS_PER_DISORDER
}
