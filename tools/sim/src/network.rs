//! Who can reach whom, and how soon.

use crosstap_timing::{MILLISECOND, Micros};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    Node(usize),
    Tap(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    Node(usize),
    Towards(usize),
    NodeFromTaps(usize),
    NodeFromTap(usize, usize),
    Site(usize),
    /// Between this site and the next. A third still reaches both.
    Link(usize),
    Taps,
    /// Nobody can call the node, but its own calls are answered.
    Port(usize),
    #[cfg_attr(not(test), expect(dead_code, reason = "no seed draws one"))]
    Between(usize, usize),
}

pub struct Network {
    pub sites: usize,
    /// One way, between two sites.
    pub distance: Micros,
    pub cuts: Vec<Cut>,
    /// How much longer every message from a tap takes, as when all nodes are starved.
    pub tap_delay: Micros,
}

impl Network {
    pub fn site(&self, party: Party) -> usize {
        let (Party::Node(index) | Party::Tap(index)) = party;
        index % self.sites
    }

    pub fn delay(&self, from: Party, to: Party) -> Micros {
        let distance = if self.site(from) == self.site(to) { MILLISECOND / 5 } else { self.distance };
        distance + if matches!(from, Party::Tap(_)) { self.tap_delay } else { Micros::ZERO }
    }

    pub fn reaches(&self, from: Party, to: Party) -> bool {
        let between = |a: Party, b: Party| (from, to) == (a, b) || (from, to) == (b, a);
        from == to
            || !self.cuts.iter().any(|&cut| match cut {
                Cut::Node(node) => from == Party::Node(node) || to == Party::Node(node),
                Cut::Towards(node) => to == Party::Node(node),
                Cut::Between(a, b) => between(Party::Node(a), Party::Node(b)),
                Cut::NodeFromTaps(node) | Cut::Port(node) => [from, to]
                    .iter()
                    .any(|&tap| matches!(tap, Party::Tap(_)) && between(tap, Party::Node(node))),
                Cut::NodeFromTap(node, tap) => between(Party::Node(node), Party::Tap(tap)),
                Cut::Taps => matches!(from, Party::Tap(_)) || matches!(to, Party::Tap(_)),
                Cut::Link(site) => [[from, to], [to, from]]
                    .iter()
                    .any(|ends| ends.map(|end| self.site(end)) == [site, (site + 1) % self.sites]),
                Cut::Site(site) => (self.site(from) == site) != (self.site(to) == site),
            })
    }

    /// Whether a call that one node makes arrives at another.
    pub fn calls(&self, from: usize, to: usize) -> bool {
        from == to
            || (self.reaches(Party::Node(from), Party::Node(to)) && !self.cuts.contains(&Cut::Port(to)))
    }

    pub fn connects(&self, a: Party, b: Party) -> bool {
        self.reaches(a, b) && self.reaches(b, a)
    }
}
