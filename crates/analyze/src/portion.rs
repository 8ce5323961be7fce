//! The share of one tap's block or step that is analysed in one round.

use std::ops::Range;
use std::sync::Arc;

use crosstap_conntrack::PlainRun;
use crosstap_packet::batch::RunSource;
use crosstap_packet::{FlowKey, TapId};
use crosstap_slice::{ClosedStep, RowRun, SortedRuns};
use crosstap_timing::CaptureTime;

use crate::block::{TapBlock, flow_key};

#[derive(Clone)]
pub enum Items {
    Sorted(Arc<TapBlock>),
    /// A large step stays as the folder left it. Each worker sorts its own shard, which is then in its cache.
    Unsorted(Arc<ClosedStep>),
}

/// The items whose heads lie in a span of time.
#[derive(Clone)]
pub struct Portion {
    items: Items,
    /// The memory that all its items take, whether or not they lie in the span.
    pub bytes: usize,
    pub span: Range<CaptureTime>,
    is_whole: bool,
}

/// Room for one shard of an unsorted portion.
#[derive(Default)]
pub struct SortRoom {
    pub runs: SortedRuns,
    keys: Vec<FlowKey>,
}

impl Portion {
    pub fn whole(items: Items, bytes: usize, span: Range<CaptureTime>) -> Portion {
        Portion { items, bytes, span, is_whole: true }
    }

    pub fn is_unsorted(&self) -> bool {
        matches!(self.items, Items::Unsorted(_))
    }

    /// Splits off what comes before `end`, which lies within its span.
    pub fn split_before(&mut self, end: CaptureTime) -> Portion {
        self.is_whole = false;
        let span = std::mem::replace(&mut self.span.start, end)..end;
        Portion { span, ..self.clone() }
    }

    /// Adds a shard's runs, each with a key of its own. If it is unsorted, it takes one of the `rooms`.
    pub fn add_runs<'a>(
        &'a self,
        tap: TapId,
        shard: usize,
        rooms: &mut impl Iterator<Item = &'a mut SortRoom>,
        all: &mut Vec<PlainRun<'a>>,
    ) {
        match &self.items {
            Items::Sorted(block) => self.add_own(tap, block.runs(shard), all),
            Items::Unsorted(step) => {
                let SortRoom { runs, keys } = rooms.next().expect("there is one for each");
                runs.sort(step, shard as u16);
                keys.clear();
                keys.extend(runs.iter().map(|(key, _)| flow_key(key)));
                self.add_own(tap, keys.iter().zip(runs.iter().map(|(_, items)| items)), all);
            }
        }
    }

    #[inline(always)]
    fn add_own<'a>(
        &self,
        tap: TapId,
        runs: impl Iterator<Item = (&'a FlowKey, RowRun<'a>)>,
        all: &mut Vec<PlainRun<'a>>,
    ) {
        if self.is_whole {
            return all.extend(runs.map(|(key, items)| PlainRun { tap, key, items }));
        }
        all.extend(runs.filter_map(|(key, items)| {
            let (items, _) = items.divide(items.count_before(self.span.end));
            let (_, items) = items.divide(items.count_before(self.span.start));
            (!items.items().is_empty()).then_some(PlainRun { tap, key, items })
        }));
    }
}
