//! Finds the commits that others name as the one before them, and of which no file has been seen.

use std::collections::BTreeMap;

use crosstap_export::{CommitName, EarlierCommit};

/// For each series, the unbroken chains of commits by their first sequence number. A whole sink has one for each.
#[derive(Default)]
pub struct CommitChains(BTreeMap<String, BTreeMap<u64, Chain>>);

struct Chain {
    last: u64,
    /// What its first commit names, and the path of a file of that first commit.
    earlier: Option<(EarlierCommit, String)>,
}

impl CommitChains {
    /// Takes in the `name` of a commit with records, which the file at `path` shows. Any order will do.
    pub fn add(&mut self, name: &str, path: &str) {
        let Some(CommitName { series, sequence, earlier }) = CommitName::parse(name) else { return };
        if self.has(name) {
            return;
        }
        let chains = self.0.entry(series.into()).or_default();
        let follows =
            |chain: &Chain| chain.earlier.as_ref().is_none_or(|(named, _)| named.sequence == sequence);
        let next =
            chains.range(sequence..).next().filter(|(_, chain)| follows(chain)).map(|(&first, _)| first);
        let last = next.and_then(|first| chains.remove(&first)).map_or(sequence, |chain| chain.last);
        match chains.range_mut(..sequence).next_back() {
            Some((_, chain)) if earlier.is_none_or(|named| named.sequence == chain.last) => chain.last = last,
            _ => {
                _ = chains
                    .insert(sequence, Chain { last, earlier: earlier.map(|named| (named, path.into())) })
            }
        }
    }

    /// Whether a file of the commit with this name has been seen.
    pub fn has(&self, name: &str) -> bool {
        CommitName::parse(name).is_some_and(|CommitName { series, sequence, .. }| {
            let chain = self.0.get(series).and_then(|chains| chains.range(..=sequence).next_back());
            chain.is_some_and(|(_, chain)| chain.last >= sequence)
        })
    }

    /// Each with the path of a file that names it.
    pub fn unseen(&self) -> impl Iterator<Item = (EarlierCommit, String)> {
        self.0.values().flat_map(BTreeMap::values).filter_map(|chain| chain.earlier.clone())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::SliceRandom;

    use super::*;

    #[test]
    fn in_any_order_just_the_commits_before_a_hole_are_unseen() {
        for seed in 0..50 {
            let mut sequences = [2, 4, 4, 8, 10, 12, 12, 18];
            sequences.shuffle(&mut rand::rngs::StdRng::seed_from_u64(seed));
            let mut chains = CommitChains::default();
            for sequence in sequences {
                let earlier = (sequence > 2).then(|| EarlierCommit { sequence: sequence - 2, minute: 0 });
                chains
                    .add(&CommitName { series: "n1-5bb685d854b93886-1", sequence, earlier }.to_string(), "");
            }
            assert_eq!(Vec::from_iter(chains.unseen().map(|(commit, _)| commit.sequence)), [6, 16]);
        }
    }
}
