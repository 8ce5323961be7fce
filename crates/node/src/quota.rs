//! Limits how many links wait at once, for each peer and for all.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

pub struct Limits {
    pub each: usize,
    pub all: usize,
}

pub struct Quota<K> {
    limits: Limits,
    /// By peer, and their sum.
    taken: Mutex<(BTreeMap<K, usize>, usize)>,
}

/// One place in a quota, which is free again once this is dropped.
pub struct Ticket<'a, K: Ord> {
    quota: &'a Quota<K>,
    peer: K,
}

impl<K: Ord> Quota<K> {
    pub const fn new(limits: Limits) -> Quota<K> {
        Quota { limits, taken: Mutex::new((BTreeMap::new(), 0)) }
    }

    pub fn take(&self, peer: K) -> Option<Ticket<'_, K>>
    where
        K: Clone,
    {
        let (each, all) = &mut *self.lock();
        if *all >= self.limits.all || each.get(&peer) >= Some(&self.limits.each) {
            return None;
        }
        *each.entry(peer.clone()).or_default() += 1;
        *all += 1;
        Some(Ticket { quota: self, peer })
    }

    fn lock(&self) -> MutexGuard<'_, (BTreeMap<K, usize>, usize)> {
        self.taken.lock().expect("no panic happens under this lock")
    }
}

impl<K: Ord> Drop for Ticket<'_, K> {
    fn drop(&mut self) {
        let (each, all) = &mut *self.quota.lock();
        *all -= 1;
        match each.get_mut(&self.peer) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(each.remove(&self.peer)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_peer_cannot_take_the_places_of_others() {
        let quota = Quota::new(Limits { each: 2, all: 3 });
        let tickets = ['a', 'a', 'a', 'b', 'c'].map(|peer| quota.take(peer));
        assert_eq!(tickets.each_ref().map(Option::is_some), [true, true, false, true, false]);
        drop(tickets);
        assert_eq!(*quota.lock(), (BTreeMap::new(), 0));
    }
}
