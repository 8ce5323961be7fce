//! Compares the clocks of files from a NAT's two sides. They share no endpoints, but a handshake keeps its sequence numbers.

use std::cmp::Ordering;

use crosstap_packet::TapId;
use crosstap_timing::SignedMicros;
use foldhash::HashMap;

use crate::evidence::{Precedence, Proof};
use crate::far::{Comparison, Comparisons, PairDelays, compare_pair};
use crate::flows::{FlowTrace, Flows};
use crate::matching::TapSample;

/// What the taps on the two sides of NATs show of each other's clocks.
#[derive(Default)]
pub struct Translations {
    pub comparisons: Comparisons,
    pub precedences: Vec<Precedence>,
}

impl Translations {
    /// Each of the `pairs` has a tap from each side of one NAT.
    pub fn of(
        samples: &[impl AsRef<TapSample>],
        pairs: &[[usize; 2]],
        tolerance: SignedMicros,
    ) -> Translations {
        let mut all = Translations::default();
        for pair in pairs {
            let taps @ [a, b] = [pair[0].min(pair[1]), pair[0].max(pair[1])];
            let [at_a, at_b] = taps.map(|tap| by_first_number(&samples[tap].as_ref().flows));
            let mut delays = <[PairDelays; 2]>::default();
            for (one, other) in at_a.iter().filter_map(|(seq, own)| own.zip(*at_b.get(seq)?)) {
                let Some(seen) = one.opening.zip(other.opening).map(<[_; 2]>::from) else { continue };
                let order = seen[0].1.cmp(&seen[1].1);
                let first = usize::from(order == Ordering::Less);
                let (time, delay) = (seen[first].0, seen[1 - first].0.signed_since(seen[first].0));
                // A NAT takes far less time than is tolerated, so each delay bounds the clocks both ways.
                delays[first].all.push(delay);
                delays[1 - first].all.push(-delay);
                let [from, to] = [taps[first], taps[1 - first]].map(|tap| tap as TapId);
                let witness = (one.name.key_hash >> 32) as u32;
                all.precedences.extend(order.is_ne().then_some(Precedence {
                    from,
                    to,
                    proof: Proof::Ttl,
                    witness,
                    connection: witness,
                    time,
                    delay,
                }));
            }
            // Numbers that agree by chance have no one offset, and two delays cannot show that.
            let found =
                Some(delays).filter(|own| own[0].all.len() > 2).and_then(|own| compare_pair(own, tolerance));
            all.comparisons.extend(found.filter(|&own| own != Comparison::Conflict).map(|own| ((a, b), own)));
        }
        all
    }
}

/// The directions that have shown their start. A number that several share stands for none.
fn by_first_number(flows: &Flows) -> HashMap<u32, Option<&FlowTrace>> {
    let mut all = HashMap::default();
    for own in flows.directions.values().filter(|own| own.opening.is_some()) {
        all.entry(own.lowest_seq).and_modify(|known| *known = None).or_insert(Some(own));
    }
    all
}
