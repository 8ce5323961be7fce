//! Decides what a comparison with its table changes in a receipt. It does no I/O.

use std::collections::{HashMap, HashSet};

use crosstap_sink::{Block, Held, Lifetime, Receipt};

use super::Cure;
use crate::clickhouse::Comparison;

pub struct Amendment<'a> {
    /// In the order of their ids.
    pub sought: &'a [Block],
    /// The ids of the blocks in all but the stray receipts.
    pub known: HashSet<u64>,
    pub found: &'a Comparison,
    pub lifetimes: HashMap<u64, Lifetime>,
    pub cure: Option<Cure>,
}

impl Amendment<'_> {
    pub fn apply(&self, receipt: &mut Receipt) {
        if receipt.is_stray()
            && let Some(blocks) = &mut receipt.blocks
        {
            // A receipt may only have been lost, and rows that the operator has dropped are not missed.
            blocks.retain(|block| !self.known.contains(&block.id) && !self.is_missing(block));
            if blocks.iter().all(|block| self.accepts(block)) {
                receipt.keep_strays();
            }
        }
        let Receipt { blocks: Some(blocks), is_withdrawn, .. } = receipt else { return };
        let is_accepted = |block: &Block| self.is_missing(block) && self.accepts(block);
        *is_withdrawn &= !blocks.iter().any(is_accepted);
        blocks.retain(|block| {
            !self.found.expired.contains(&block.id) && !is_accepted(block) && !self.is_named_better(block)
        });
        *is_withdrawn |= self.cure == Some(Cure::Refill) && blocks.iter().any(|block| self.is_missing(block));
        for block in blocks {
            block.lifetime = self.lifetimes.get(&block.id).copied().or(block.lifetime);
            if let Some(&rows) = self.found.rows_left.get(&block.id)
                && (!self.is_thinned(block) || self.accepts(block))
            {
                block.held = Held::Rows(rows);
            }
        }
    }

    /// The second before which the table's rules have deleted rows of these blocks.
    pub fn expired_before(&self) -> u64 {
        let Comparison { expired, rows_left, .. } = self.found;
        let is_trimmed = |block: &Block| rows_left.contains_key(&block.id) && !self.is_thinned(block);
        ends_before(self.sought.iter().filter(|block| expired.contains(&block.id) || is_trimmed(block)))
    }

    pub fn is_missing(&self, block: &Block) -> bool {
        self.found.missing.contains_key(&block.id)
    }

    /// Whether the table has fewer of its rows than the block says that it should, for no reason that is known.
    pub fn is_thinned(&self, block: &Block) -> bool {
        self.found.thinned.contains_key(&block.id)
            && self.found.rows_left.get(&block.id) < Some(&block.least_rows())
    }

    fn accepts(&self, block: &Block) -> bool {
        self.cure.is_some_and(|cure| cure != Cure::Refill && cure.covers(block))
    }

    fn is_named_better(&self, block: &Block) -> bool {
        let named = self.sought.binary_search_by_key(&block.id, |own| own.id);
        block.has_only_day() && named.is_ok_and(|at| !self.sought[at].has_only_day())
    }
}

/// The second after the last row of any of the blocks.
pub fn ends_before<'a>(blocks: impl Iterator<Item = &'a Block>) -> u64 {
    blocks.map(|block| block.last + 1).max().unwrap_or(0)
}
