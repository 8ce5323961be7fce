//! Cuts a large pack file into stripes that travel on several links at once, and joins them again.
//!
//! One TCP stream carries only a few megabytes a round trip. On a full link it also gets no more than each tap's
//! stream does, although a third of the bytes are copies. Over a tight link the stripes are small, and each waits for its turn.

use std::collections::BTreeMap;

use bytes::Bytes;
use crosstap_cluster::budget::MAX_COMMITS_IN_FLIGHT;
use crosstap_timing::{Micros, SteadyTime};
use serde::{Deserialize, Serialize};

const MOST_LANES: usize = 4;
const LEAST_LANE_BYTES: usize = 512 << 10;

/// Each commit in flight has two pack files for a peer, and those of the commit before may still be on their way.
const UNFINISHED_PER_PEER: usize = 2 * (MAX_COMMITS_IN_FLIGHT + 1);
/// By then a stripe's fellows have been lost with their links.
const PATIENCE: Micros = Micros::from_secs(120);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stripe {
    /// Drawn at random for each sending of a pack file.
    sending: u64,
    index: u8,
    count: u8,
}

/// On how many links a pack file of `len` bytes travels.
pub fn lanes(len: usize) -> usize {
    (len / LEAST_LANE_BYTES).clamp(1, MOST_LANES)
}

/// Gives a stripe for each lane, or else stripes of about `stripe_bytes` and an empty one. That can go last, and wait for the disk
/// without taking up room on the link.
pub fn cut(sending: u64, parts: Vec<Bytes>, stripe_bytes: Option<u64>) -> Vec<(Stripe, Vec<Bytes>)> {
    let len: usize = parts.iter().map(Bytes::len).sum();
    let filled =
        stripe_bytes.map_or(lanes(len), |bytes| len.div_ceil(bytes as usize).min(u8::MAX as usize - 1));
    let count = filled as u8 + u8::from(stripe_bytes.is_some());
    let mut stripes: Vec<_> =
        (0..count).map(|index| (Stripe { sending, index, count }, Vec::new())).collect();
    let (stripe_len, mut offset) = (len.div_ceil(filled), 0);
    for mut part in parts {
        while !part.is_empty() {
            let piece = part.split_to(part.len().min(stripe_len - offset % stripe_len));
            let index = offset / stripe_len;
            offset += piece.len();
            stripes[index].1.push(piece);
        }
    }
    stripes
}

/// The pack files of which some stripes have arrived, the oldest first.
#[derive(Default)]
pub struct Joiner(Vec<Unfinished>);

struct Unfinished {
    peer: String,
    sending: u64,
    since: SteadyTime,
    stripes: BTreeMap<u8, Bytes>,
}

impl Joiner {
    /// Returns all stripes in order, if this was the last to arrive.
    pub fn add(&mut self, peer: &str, stripe: Stripe, bytes: Bytes, now: SteadyTime) -> Option<Vec<Bytes>> {
        self.0.retain(|pack| now - pack.since < PATIENCE);
        let known = self.0.iter().position(|pack| pack.peer == peer && pack.sending == stripe.sending);
        let at = known.unwrap_or_else(|| {
            let own: Vec<_> = (0..self.0.len()).filter(|&at| self.0[at].peer == peer).collect();
            if own.len() >= UNFINISHED_PER_PEER {
                self.0.remove(own[0]);
            }
            let (peer, sending) = (peer.to_owned(), stripe.sending);
            self.0.push(Unfinished { peer, sending, since: now, stripes: BTreeMap::new() });
            self.0.len() - 1
        });
        self.0[at].stripes.insert(stripe.index, bytes);
        let is_whole = self.0[at].stripes.len() >= stripe.count.into();
        is_whole.then(|| self.0.remove(at).stripes.into_values().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: SteadyTime = SteadyTime::ZERO;

    #[test]
    fn stripes_are_even_and_join_in_any_order() {
        for (lens, count) in [(&[20, 0, 7][..], 1), (&[20, 5 << 18], 2), (&[20, 3 << 20, 0, 9 << 20, 1], 4)] {
            let parts: Vec<Bytes> =
                lens.iter().map(|&len| (0..len).map(|at| (at % 251) as u8).collect()).collect();
            let (stripes, mut joiner) = (cut(7, parts.clone(), None), Joiner::default());
            assert_eq!(stripes.len(), count);
            let mut joined = None;
            for (stripe, pieces) in stripes.into_iter().rev() {
                assert!(
                    joined.is_none() && pieces.concat().len().abs_diff(parts.concat().len() / count) < count
                );
                joined = joiner.add("a", stripe, pieces.concat().into(), NOW);
            }
            assert!(joined.unwrap().concat() == parts.concat() && joiner.0.is_empty());
        }
    }

    #[test]
    fn stripes_whose_fellows_are_lost_join_no_others_and_do_not_pile_up() {
        let mut joiner = Joiner::default();
        let mut add = |peer, sending, index, now| {
            joiner.add(peer, Stripe { sending, index, count: 2 }, Bytes::new(), now).is_some()
        };
        assert!(!add("b", 0, 1, NOW));
        assert!((0..=UNFINISHED_PER_PEER as u64).all(|sending| !add("a", sending, 0, NOW)));
        assert_eq!([add("a", 1, 1, NOW), add("a", 0, 1, NOW), add("b", 0, 0, NOW)], [true, false, true]);
        assert!(!add("a", 4, 1, NOW + PATIENCE));
        assert_eq!(joiner.0.len(), 1);
    }
}
