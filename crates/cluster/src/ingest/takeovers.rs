//! Relays messages between a live tap's agent and the agent that replaces it, since the two have no link to each other.

use std::collections::{BTreeMap, VecDeque};

use crosstap_packet::TapId;
use crosstap_protocol::messages::{Hello, Holding, Tally, ToTap};
use crosstap_timing::CaptureTime;

use crate::state::Tap;

#[derive(Default)]
pub(super) struct Takeovers {
    /// What each tap's latest successor last said. It outlasts that link, since the predecessor may have yet to be told.
    holdings: BTreeMap<TapId, Holding>,
    /// The feed that each tap was last heard with, and that feed's latest batches.
    tallies: BTreeMap<TapId, (u64, VecDeque<Tally>)>,
}

impl Takeovers {
    pub fn handle_holding(&mut self, tap: TapId, holding: Holding) {
        self.holdings.insert(tap, holding);
    }

    pub fn handle_tally(&mut self, tap: TapId, feed: u64, tally: Tally) {
        let (known_feed, tallies) = self.tallies.entry(tap).or_default();
        if std::mem::replace(known_feed, feed) != feed {
            tallies.clear();
        }
        if tallies.back().is_none_or(|last| last.end < tally.end) {
            tallies.push_back(tally);
            tallies.drain(..tallies.len().saturating_sub(Tally::MOST_KEPT));
        }
    }

    /// What the tap's new `feed` has to know, if it is a successor.
    pub fn for_successor(&self, tap: TapId, feed: u64) -> Option<ToTap> {
        self.holdings.get(&tap).filter(|holding| holding.hello.feed == feed)?;
        let (_, tallies) = self.tallies.get(&tap).filter(|(known_feed, _)| *known_feed != feed)?;
        Some(ToTap::Tallies(tallies.iter().copied().collect()))
    }

    /// Tells the agent that said `hello` where its successor began, if that one has taken the tap directly from it.
    pub fn for_predecessor(&self, id: TapId, tap: &Tap, hello: Hello) -> Option<ToTap> {
        let successor = self.holdings.get(&id)?;
        let is_replaced = hello.live
            && tap.feed.is_some_and(|feed| feed.id == successor.hello.feed && feed.took_over)
            && tap.fenced.last() == Some(&hello.feed);
        is_replaced.then(|| ToTap::Replaced { from: successor.from.unwrap_or(CaptureTime::MAX) })
    }
}
