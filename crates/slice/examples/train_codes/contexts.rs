//! Sorts the situations that can precede a symbol into a few contexts, so that a reader's tables stay in the cache.
//!
//! It is k-means, in which the distance is the bits that a situation's symbols would take in a context.

use std::collections::BTreeMap;

use crosstap_slice::training::NUMBERS;

/// The weight of each symbol's number in one situation.
type Followers = BTreeMap<usize, f64>;

const ROUNDS: usize = 8;
/// About what a symbol takes that has no word.
const MOST_BITS: f64 = 16.0;

/// Each situation's context, and the weight of each number in each context.
pub fn cluster(situations: &[Followers], contexts: usize) -> (Vec<usize>, Vec<Vec<f64>>) {
    let mut chosen = vec![0; situations.len()];
    let alone = Vec::from_iter(situations.iter().map(|own| cost(own, &bits(&weights([own].into_iter())))));
    let members = |chosen: &[usize], context| {
        weights(
            situations.iter().zip(chosen).filter(|&(_, &own)| own == context).map(|(situation, _)| situation),
        )
    };
    let all_bits =
        |chosen: &[usize], count| Vec::from_iter((0..count).map(|context| bits(&members(chosen, context))));
    for new in 1..contexts {
        // The situation that loses most by sharing its context founds the next.
        let bits = all_bits(&chosen, new);
        let loss = |&at: &usize| cost(&situations[at], &bits[chosen[at]]) - alone[at];
        let founder =
            (0..situations.len()).max_by(|a, b| loss(a).total_cmp(&loss(b))).expect("there are some");
        chosen[founder] = new;
        for _ in 0..ROUNDS {
            let bits = all_bits(&chosen, new + 1);
            for (own, context) in situations.iter().zip(&mut chosen) {
                let costs = bits.iter().map(|bits| cost(own, bits)).enumerate();
                *context = costs.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there are some").0;
            }
        }
    }
    let weights = Vec::from_iter((0..contexts).map(|context| members(&chosen, context)));
    (chosen, weights)
}

fn weights<'a>(situations: impl Iterator<Item = &'a Followers>) -> Vec<f64> {
    let mut weights = vec![0.0; NUMBERS];
    situations.flatten().for_each(|(&number, weight)| weights[number] += weight);
    weights
}

fn bits(weights: &[f64]) -> Vec<f64> {
    let total: f64 = weights.iter().sum();
    weights.iter().map(|weight| (total / weight).log2().min(MOST_BITS)).collect()
}

fn cost(situation: &Followers, bits: &[f64]) -> f64 {
    situation.iter().map(|(&number, weight)| weight * bits[number]).sum()
}
