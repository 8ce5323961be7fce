//! The few blocks by which a table shows that it has not gone back to an earlier state.
//!
//! A backup has the blocks that were inserted before some moment. So a table that has a block also has those that it had
//! confirmed before that one was sent, except what its TTL or its operator has deleted.

use crosstap_timing::CaptureTime;

use super::block::{BlockId, Witness};

/// Of blocks that the table already had, nothing shows the order. The latest to be found then stand for the others.
const MOST_WITNESSES: usize = 64;

/// In the order in which the table has confirmed them.
#[derive(Clone, Default)]
pub struct Witnesses {
    blocks: Vec<ConfirmedBlock>,
    count: u64,
}

#[derive(Clone)]
struct ConfirmedBlock {
    id: BlockId,
    number: u64,
    /// It was inserted after those with lower numbers than this.
    follows: u64,
}

impl Witnesses {
    /// Takes what [`Witnesses::to_lines`] gave, of any number of shares.
    pub fn from_lines(lines: &str) -> Witnesses {
        let mut witnesses = Witnesses::default();
        lines.lines().filter_map(parse).for_each(|id| witnesses.add(id, 0));
        witnesses
    }

    pub fn to_lines(&self) -> String {
        let line = |BlockId { batch, witness: Witness { last_seen, client }, earliest }: &BlockId| {
            format!("{batch} {} {} {client}\n", earliest.as_micros(), last_seen.as_micros())
        };
        self.blocks().map(line).collect()
    }

    pub fn blocks(&self) -> impl Iterator<Item = &BlockId> {
        self.blocks.iter().map(|block| &block.id)
    }

    /// How many have been added.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// `follows` is the [count](Witnesses::count) at a time when the table still lacked the block, or 0.
    pub fn add(&mut self, id: BlockId, follows: u64) {
        self.blocks.push(ConfirmedBlock { id, number: self.count, follows });
        self.count += 1;
    }

    /// The table has just shown that it has the first `count`. Those go for which another stands that expires no sooner.
    pub fn thin_out(&mut self, count: u64) {
        let shown = Vec::from_iter(self.blocks.iter().filter(|block| block.number < count).cloned());
        let expiry = |block: &ConfirmedBlock| block.id.witness.last_seen;
        let newest = shown.iter().max_by_key(|block| expiry(block)).map(|block| block.number);
        let mut excess = shown.len().saturating_sub(MOST_WITNESSES);
        self.blocks.retain(|block| {
            let is_followed =
                shown.iter().any(|later| block.number < later.follows && expiry(block) <= expiry(later));
            let goes = is_followed || (excess > 0 && Some(block.number) != newest);
            excess = excess.saturating_sub(goes.into());
            !goes
        });
    }
}

fn parse(line: &str) -> Option<BlockId> {
    let [batch, earliest, last_seen, client] = Vec::from_iter(line.split(' '))[..] else { return None };
    let time = |text: &str| text.parse().ok().map(CaptureTime::from_micros);
    let witness = Witness { last_seen: time(last_seen)?, client: client.parse().ok()? };
    Some(BlockId { batch: batch.parse().ok()?, witness, earliest: time(earliest)? })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The batches that stay of blocks with these times and these counts before them.
    fn kept(blocks: impl IntoIterator<Item = (u64, u64)>) -> Vec<u64> {
        let mut witnesses = Witnesses::default();
        for (batch, (second, follows)) in (0..).zip(blocks) {
            let witness = Witness { last_seen: CaptureTime::from_secs(second), client: [0; 16].into() };
            witnesses.add(BlockId { batch, witness, earliest: CaptureTime::ZERO }, follows);
        }
        witnesses.thin_out(witnesses.count());
        Witnesses::from_lines(&witnesses.to_lines()).blocks().map(|id| id.batch).collect()
    }

    #[test]
    fn a_block_stands_only_for_those_that_were_confirmed_before_it_was_sent_and_expire_no_later() {
        assert_eq!(kept([(1, 0), (2, 1), (3, 2)]), [2]);
        assert_eq!(kept([(1, 0), (2, 1), (3, 1)]), [1, 2]);
        assert_eq!(kept([(9, 0), (2, 1), (3, 2)]), [0, 2]);
    }

    #[test]
    fn of_many_that_were_found_the_newest_and_the_last_stay() {
        let expected = Vec::from_iter([0].into_iter().chain(37..100));
        assert_eq!(kept((0..100).map(|age| (100 - age, 0))), expected);
    }
}
