//! Decides from the other nodes' answers whether this node's sink is theirs.

use serde::{Deserialize, Serialize};

/// What a node asks its peers about its mark.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Question {
    /// Whether the peer's sink holds this mark.
    Read(u64),
    /// Whether the peer has found this `mark` before, or still has the one that the asking node has `found`. Either shows
    /// that both had one sink, and that the peer has had no restart or long outage since. The sink is not touched.
    Recall { mark: u64, found: Option<u64> },
}

/// What a peer that can read its sink says of the asking node's mark.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Answer {
    pub sees_mark: bool,
    /// The peer has passed this check itself, and publishes.
    pub is_sure: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Shared,
    Foreign,
    Unknown,
}

/// The peers that are sure decide. While none is, as after a restart of all, most of the nodes that are up must agree.
pub fn judge(answers: &[Answer], others_up: usize) -> Verdict {
    let seeing = answers.iter().filter(|answer| answer.sees_mark).count();
    match answers.iter().filter(|answer| answer.is_sure).map(|answer| answer.sees_mark).max() {
        Some(true) => Verdict::Shared,
        Some(false) => Verdict::Foreign,
        None if answers.len() - seeing > seeing => Verdict::Foreign,
        None if seeing >= others_up.div_ceil(2).max(1) => Verdict::Shared,
        None => Verdict::Unknown,
    }
}

/// The same for a node whose sink is back from an outage. Those that were not moved to another are as sure as those
/// that were, so numbers decide.
pub fn judge_return(answers: &[Answer]) -> Verdict {
    let seeing = answers.iter().filter(|answer| answer.sees_mark).count();
    if seeing >= (answers.len() - seeing).max(1) {
        Verdict::Shared
    } else if answers.iter().any(|answer| answer.is_sure && !answer.sees_mark) {
        Verdict::Foreign
    } else {
        Verdict::Unknown
    }
}

/// Whether those that see the mark are most of `nodes`, together with the one that asks.
pub fn is_backed(answers: &[Answer], nodes: usize) -> bool {
    answers.iter().filter(|answer| answer.sees_mark).count() >= nodes / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_an_outage_a_sink_is_foreign_only_if_most_lack_the_mark_and_one_of_them_publishes() {
        let [sees, lacks] = [true, false].map(|sees_mark| Answer { sees_mark, is_sure: true });
        for (answers, verdict) in [
            (&[][..], Verdict::Unknown),
            (&[Answer { is_sure: false, ..lacks }], Verdict::Unknown),
            (&[sees, lacks], Verdict::Shared),
            (&[lacks], Verdict::Foreign),
            (&[sees, lacks, lacks, lacks], Verdict::Foreign),
        ] {
            assert_eq!(judge_return(answers), verdict);
        }
    }

    /// An open bug: see journal/bugs/sink-moved-during-its-outage.md.
    #[test]
    #[should_panic(expected = "the nodes that have not moved confirm each other")]
    fn a_sink_that_only_some_nodes_have_left_in_its_outage_gets_no_records() {
        let [unmoved, moved] = [true, false].map(|sees_mark| Answer { sees_mark, is_sure: true });
        assert_ne!(
            judge_return(&[unmoved, moved]),
            Verdict::Shared,
            "the nodes that have not moved confirm each other"
        );
    }

    #[test]
    fn silence_proves_nothing_and_a_few_wrong_nodes_do_not_convince_each_other() {
        let [sees, lacks] = [true, false].map(|sees_mark| Answer { sees_mark, is_sure: false });
        let sure = |answer| Answer { is_sure: true, ..answer };
        for (answers, others_up, verdict) in [
            (&[][..], 0, Verdict::Unknown),
            (&[sees], 4, Verdict::Unknown),
            (&[sees], 2, Verdict::Shared),
            (&[sees, lacks], 2, Verdict::Shared),
            (&[sees, lacks, lacks], 4, Verdict::Foreign),
            (&[sees, sure(lacks)], 2, Verdict::Foreign),
            (&[lacks, lacks, sure(sees)], 20, Verdict::Shared),
        ] {
            assert_eq!(judge(answers, others_up), verdict);
        }
    }
}
