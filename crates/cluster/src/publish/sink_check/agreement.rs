//! Decides from the other nodes' answers whether this node's sink is theirs.

use serde::{Deserialize, Serialize};

use super::SinkUse;
use crate::state::SinkId;

/// What a peer that can read its sink says of the asking node's mark.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MarkAnswer {
    /// The sink that the peer has looked in.
    pub sink: SinkId,
    pub sees_mark: bool,
    /// The peer has passed this check itself, and publishes.
    pub is_sure: bool,
    /// The sink lacks something that the peer has published.
    pub objects: bool,
}

impl MarkAnswer {
    /// The answer of a node whose own check `shows_loss` or not. A sink that seems to be a copy says nothing against another.
    pub fn of(using: &SinkUse, sees_mark: bool, shows_loss: bool) -> Option<MarkAnswer> {
        let objects = shows_loss && !using.is_shared;
        (sees_mark || !objects).then_some(MarkAnswer {
            sink: using.id,
            sees_mark,
            is_sure: using.is_shared,
            objects,
        })
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Shared,
    Foreign,
    Unknown,
}

/// Judges whether this node shares the peers' sink. Peers that already publish decide.
/// While none does, as after a restart of all, most of the nodes that are up must agree.
pub fn judge(answers: &[MarkAnswer], others_up: usize) -> Verdict {
    let seeing = answers.iter().filter(|answer| answer.sees_mark).count();
    match answers.iter().filter(|answer| answer.is_sure).map(|answer| answer.sees_mark).max() {
        Some(true) => Verdict::Shared,
        Some(false) => Verdict::Foreign,
        None if answers.len() - seeing > seeing => Verdict::Foreign,
        None if seeing >= others_up.div_ceil(2).max(1) => Verdict::Shared,
        None => Verdict::Unknown,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_proves_nothing_and_a_few_wrong_nodes_do_not_convince_each_other() {
        let [sees, lacks] = [true, false].map(|sees_mark| MarkAnswer {
            sink: SinkId::FIRST,
            sees_mark,
            is_sure: false,
            objects: false,
        });
        let sure = |answer| MarkAnswer { is_sure: true, ..answer };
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
