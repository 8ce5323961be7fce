//! The taps that are connected to this node: who may speak for which tap, and what each is told.

use std::collections::BTreeMap;

use crosstap_packet::TapId;

use super::io::{Context, LinkId, Output};
use super::shards::Shards;
use crate::ledger::{Command, FeedEnd, ShardId, TapChange};
use crate::settings::{RETRY_US, SECOND};
use crate::wire::{Credit, Hello, NodeAddress, OFFERS_AHEAD, Offer, ToTap};

/// Every node hears the same request from a tap. The leader proposes it; the others wait this long first.
const LEADER_FIRST_US: u64 = SECOND;

const CREDIT_SLACK_BYTES: u64 = 64 << 20;
const CREDIT_SLACK_OFFERS: usize = 8 * OFFERS_AHEAD;

#[derive(Default)]
pub(super) struct Links {
    links: BTreeMap<LinkId, Link>,
    nodes: Vec<NodeAddress>,
}

#[derive(Default)]
struct Link {
    name: String,
    hello: Option<Hello>,
    /// The tap and incarnation that it speaks for, once the ledger says so.
    speaker: Option<(TapId, u32)>,
    /// Where its input ends, until the ledger has that.
    end: Option<FeedEnd>,
    /// Since when it has waited for the ledger, and when the next proposal is due.
    waiting: Option<(u64, u64)>,
    told_of_end: bool,
    /// Bytes that it has sent ahead of the analysis, by offer.
    ahead: Vec<(u64, u64)>,
}

impl Links {
    pub fn open(&mut self, link: LinkId, name: String) {
        self.links.insert(link, Link { name, ..Link::default() });
    }

    pub fn close(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub fn speaker(&self, link: LinkId) -> Option<(TapId, u32)> {
        self.links.get(&link)?.speaker
    }

    pub fn handle_hello(&mut self, cx: &mut Context, id: LinkId, hello: Hello) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let layout = cx.ledger.layout;
        if link.hello.replace(hello).is_some() {
            cx.emit(Output::CloseTap { link: id });
            self.close(id);
        } else if (hello.shards, hello.step_us) != (layout.shards, layout.step_us) {
            let reason = format!(
                "the cluster has {} shards and {} ms batches, but this tap's configuration says {} and {} ms",
                layout.shards,
                layout.step_us / 1000,
                hello.shards,
                hello.step_us / 1000
            );
            cx.emit(Output::ToTap { link: id, message: ToTap::Rejected(reason) });
            self.close(id);
        }
    }

    /// Holds a tap to its credit, with room for what was under way when that last changed.
    pub fn admits(&mut self, cx: &mut Context, id: LinkId, offer: &Offer, credit: Credit) -> bool {
        let Some(link) = self.links.get_mut(&id) else { return false };
        link.ahead.retain(|&(step_us, _)| step_us > credit.analysed_us);
        let ahead_bytes: u64 = link.ahead.iter().map(|&(_, bytes)| bytes).sum();
        let admitted = offer.step_us == cx.ledger.layout.floor(offer.step_us)
            && ahead_bytes <= 2 * credit.share_bytes + CREDIT_SLACK_BYTES
            && link.ahead.len() <= CREDIT_SLACK_OFFERS;
        link.ahead.push((offer.step_us, offer.parts.iter().map(|part| part.slice.len() as u64).sum()));
        if !admitted {
            tracing::warn!("tap {} has sent an offer off the grid, or far past its credit", link.name);
            cx.emit(Output::CloseTap { link: id });
            self.close(id);
        }
        admitted
    }

    pub fn handle_end(&mut self, link: LinkId, end: Option<FeedEnd>) {
        self.links.entry(link).and_modify(|link| link.end = end);
    }

    /// Holds every link against the ledger. `leads` says that the ledger is known to be current, without
    /// which a tap is not turned away for something that may have changed.
    pub fn review(&mut self, cx: &mut Context, shards: &Shards, credit: Credit, leads: bool) {
        let ledger = cx.ledger.clone();
        let nodes = || ledger.nodes().map(|(_, member)| (&member.spec.name, &member.spec.address));
        let nodes_changed = !nodes().eq(self.nodes.iter().map(|node| (&node.name, &node.address)));
        if nodes_changed {
            self.nodes = nodes().map(|(n, a)| NodeAddress { name: n.clone(), address: a.clone() }).collect();
        }
        let mut changes = Vec::new();
        self.links.retain(|&id, link| {
            let Some(hello) = link.hello else { return true };
            let waited_us = link.waiting.map_or(0, |(since_us, _)| cx.now_us - since_us);
            let found = link.speaker.map(|(tap, _)| tap).or_else(|| ledger.tap_named(&link.name));
            let tap = found.map(|tap| &ledger.taps[usize::from(tap)]);
            let sure = leads && waited_us > LEADER_FIRST_US;
            let rejection = match tap {
                None if sure => Some("is not declared; add it with `crosstap admin add-tap`"),
                Some(tap) if tap.retired && sure => {
                    Some("is retired; bring it back with `crosstap admin add-tap`")
                }
                Some(tap) if tap.fenced.contains(&hello.feed) => Some("has been taken over by a later agent"),
                _ => None,
            };
            if let Some(reason) = rejection {
                cx.emit(Output::ToTap {
                    link: id,
                    message: ToTap::Rejected(format!("tap {} {reason}", link.name)),
                });
                return false;
            }
            let (Some(tap_id), Some(tap)) = (found, tap.filter(|tap| !tap.retired)) else {
                link.waiting.get_or_insert((cx.now_us, 0));
                return true;
            };
            let change = match tap.feed.filter(|feed| feed.id == hello.feed) {
                None => Some(TapChange::Register { feed: hello.feed, live: hello.live }),
                Some(feed) => {
                    let is_new = link.speaker.replace((tap_id, tap.incarnation)).is_none();
                    let ended = tap.until_us.is_some();
                    if (std::mem::replace(&mut link.told_of_end, ended) != ended) || is_new || nodes_changed {
                        let welcome =
                            ToTap::Welcome { took_over: feed.took_over, ended, nodes: self.nodes.clone() };
                        cx.emit(Output::ToTap { link: id, message: welcome });
                    }
                    if is_new {
                        cx.emit(Output::ToTap { link: id, message: ToTap::Credit(credit) });
                        link.send_claims(cx, id, shards, &shards.ids());
                    }
                    let end = link.end.filter(|_| tap.until_us.is_none());
                    end.map(|end| TapChange::Finish { feed: feed.id, end })
                }
            };
            link.waiting = change.and(link.waiting.or(Some((cx.now_us, 0))));
            if let (Some(change), Some((_, due_us))) = (change, &mut link.waiting)
                && cx.now_us >= *due_us
                && (leads || waited_us > LEADER_FIRST_US)
            {
                *due_us = cx.now_us + RETRY_US;
                changes.push((tap_id, change));
            }
            true
        });
        if !changes.is_empty() {
            cx.emit(Output::Propose(Command::Taps(changes)));
        }
    }

    /// Goes to every link, since it also shows the tap that the node is alive.
    pub fn send_credit(&self, cx: &mut Context, credit: Credit) {
        self.links.keys().for_each(|&link| cx.emit(Output::ToTap { link, message: ToTap::Credit(credit) }));
    }

    pub fn send_claims(&self, cx: &mut Context, shards: &Shards, ids: &[ShardId]) {
        self.links.iter().for_each(|(&id, link)| link.send_claims(cx, id, shards, ids));
    }
}

impl Link {
    fn send_claims(&self, cx: &mut Context, link: LinkId, shards: &Shards, ids: &[ShardId]) {
        let Some((tap, incarnation)) = self.speaker else { return };
        let claims: Vec<_> = ids.iter().filter_map(|&shard| shards.claim(shard, tap, incarnation)).collect();
        if !claims.is_empty() {
            cx.emit(Output::ToTap { link, message: ToTap::Claims(claims) });
        }
    }
}
