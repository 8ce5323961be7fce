//! Seats: only one process at a time may act under a node's name in Raft, and it is said to have that node's seat.
//!
//! A process takes the seat before it asks for its floor, with a [`Tenure`] above those before it. A peer that has heard
//! of that counts nothing more from an earlier process. So for every peer that the floor rests on, the earlier process
//! has died, which is all that the boot rule assumes. Addresses play no part in this.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::types::Name;

/// One process's hold on a name. The higher one has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenure {
    pub number: u64,
    /// Parts two processes that chose the same number.
    nonce: u64,
}

/// The latest of each name.
pub type Tenures = BTreeMap<Name, Tenure>;

/// What every request and answer says of seats.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KnownTenures {
    /// The sender's, once it has taken its seat.
    pub own: Option<Tenure>,
    latest: Tenures,
}

pub struct Seats {
    me: Name,
    known: watch::Sender<KnownTenures>,
}

impl Seats {
    pub fn new(me: Name) -> Self {
        Self { me, known: watch::Sender::default() }
    }

    pub fn own(&self) -> Option<Tenure> {
        self.known.borrow().own
    }

    /// Takes this node's seat, with at least this number.
    pub fn take(&self, least: u64) -> Tenure {
        let after = self.known.borrow().latest.get(&self.me).map_or(0, |last| last.number.saturating_add(1));
        let tenure = Tenure { number: least.max(after), nonce: rand::random() };
        self.known.send_modify(|known| known.own = Some(tenure));
        self.note(&self.me, tenure);
        tenure
    }

    /// Only a process that has yet to start Raft may do this, and then take the seat again.
    pub fn leave(&self) {
        self.known.send_modify(|known| known.own = None);
    }

    /// What to tell `peer`: of all seats, or only of its own and this one.
    pub fn tell(&self, peer: &Name, of_all: bool) -> KnownTenures {
        let known = self.known.borrow();
        if of_all {
            return known.clone();
        }
        let told = [peer, &self.me].into_iter().filter_map(|name| known.latest.get_key_value(name));
        KnownTenures { own: known.own, latest: told.map(|(name, tenure)| (name.clone(), *tenure)).collect() }
    }

    pub fn hear(&self, word: &KnownTenures) {
        self.learn(&word.latest);
    }

    pub fn learn(&self, tenures: &Tenures) {
        tenures.iter().for_each(|(name, tenure)| self.note(name, *tenure));
    }

    pub fn latest(&self) -> Tenures {
        self.known.borrow().latest.clone()
    }

    /// The latest tenures, as soon as they are not these.
    pub async fn other_than(&self, tenures: &Tenures) -> Tenures {
        let mut changes = self.known.subscribe();
        changes
            .wait_for(|known| known.latest != *tenures)
            .await
            .expect("the sender is borrowed")
            .latest
            .clone()
    }

    fn note(&self, name: &Name, tenure: Tenure) {
        self.known.send_if_modified(|known| {
            let is_news = known.latest.get(name) < Some(&tenure);
            if is_news {
                known.latest.insert(name.clone(), tenure);
            }
            is_news
        });
    }

    /// Whether a later process has taken the seat from this one of `name`. One that has had no seat takes no part in Raft.
    pub fn has_lost(&self, name: &Name, tenure: Option<Tenure>) -> bool {
        tenure.is_some_and(|tenure| self.known.borrow().latest.get(name) > Some(&tenure))
    }

    pub fn is_ousted(&self) -> bool {
        self.has_lost(&self.me, self.own())
    }

    pub async fn ousted(&self) {
        let mut changes = self.known.subscribe();
        while !self.is_ousted() {
            changes.changed().await.expect("the sender is borrowed");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_process_outranks_one_whose_clock_was_ahead_and_a_third_node_passes_that_on() {
        let [old, new, witness, absent] = ["n0", "n0", "n1", "n2"].map(|name| Seats::new(name.into()));
        let tell = |from: &Seats, to: &Seats| to.hear(&from.tell(&to.me, true));
        let first = old.take(1000);
        tell(&old, &witness);
        tell(&witness, &new);
        let second = new.take(5);
        tell(&new, &witness);
        tell(&old, &absent);
        assert!(!absent.has_lost(&old.me, Some(first)) && !old.is_ousted());
        tell(&witness, &absent);
        tell(&old, &absent);
        assert!(absent.has_lost(&old.me, Some(first)) && !absent.has_lost(&new.me, Some(second)));
        old.hear(&absent.tell(&old.me, false));
        assert!(old.is_ousted() && !new.is_ousted());
    }
}
