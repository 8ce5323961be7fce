//! Which nodes should vote.

use std::collections::{BTreeMap, BTreeSet};

use crate::Config;

impl Config {
    /// Marks 1, 3 or 5 nodes as voters, taking one from each site in turn.
    ///
    /// Five are taken from five sites on, or from seven nodes on. With fewer, three outlast a site's loss
    /// just as well, but not the two losses that three copies are for. Five are not taken where three of them would be in one of three sites.
    pub fn choose_voters(&mut self) {
        let rank_in_site =
            |at: usize| self.nodes[..at].iter().filter(|node| node.site == self.nodes[at].site).count();
        let mut order: Vec<_> = (0..self.nodes.len()).map(|at| (rank_in_site(at), at)).collect();
        order.sort_unstable();
        let sites = order.iter().filter(|(rank, _)| *rank == 0).count();
        let first = |voters| order.iter().enumerate().map(move |(place, &(_, at))| (at, place < voters));
        let five = first(5).map(|(at, voter)| (self.nodes[at].site.as_str(), voter));
        let voters = match self.nodes.len() {
            0..3 => 1,
            3..5 => 3,
            5..7 if sites < 5 && self.copies < 3 => 3,
            _ if lopsided_votes(five).is_some() => 3,
            _ => 5,
        };
        first(voters).for_each(|(at, voter)| self.nodes[at].voter = voter);
    }
}

/// Says which loss the voters would not outlast, although so many `copies` would. Takes each node's site, and whether it votes.
pub fn vote_risk<'a>(nodes: impl Iterator<Item = (&'a str, bool)> + Clone, copies: u8) -> Option<String> {
    lopsided_votes(nodes.clone()).or_else(|| too_few_votes(nodes).filter(|_| copies > 2))
}

/// Says so if the nodes are in three sites or more, and yet would not outlast the loss of one.
fn lopsided_votes<'a>(nodes: impl Iterator<Item = (&'a str, bool)>) -> Option<String> {
    let mut votes = BTreeMap::<_, usize>::new();
    nodes.for_each(|(site, voter)| *votes.entry(site).or_default() += usize::from(voter));
    let all: usize = votes.values().sum();
    let (site, own) = votes.iter().find(|&(_, own)| votes.len() >= 3 && own * 2 >= all)?;
    Some(format!("site {site} has {own} of {all}, so its loss would stop the cluster; move a vote"))
}

/// Says so if the voters would not outlast what three copies do: two lost disks, or a site and a disk.
fn too_few_votes<'a>(nodes: impl Iterator<Item = (&'a str, bool)>) -> Option<String> {
    let sites = Vec::from_iter(nodes.filter_map(|(site, voter)| voter.then_some(site)));
    let (all, spread) = (sites.len(), BTreeSet::from_iter(sites).len());
    let loss = match (all, spread) {
        (_, 5..) => return None,
        (5.., _) => "a site and a voter's disk",
        _ => "two voters' disks",
    };
    Some(format!("three copies need five voters in five sites; as it is, losing {loss} can stop the cluster"))
}
