//! A queue of things due in the future, in slots of equal length.

use std::collections::VecDeque;

pub struct Calendar<T> {
    slots: VecDeque<Vec<T>>,
    /// The number of the slot at the front.
    next: i64,
}

impl<T> Calendar<T> {
    pub fn starting_at(slot: i64) -> Calendar<T> {
        Calendar { slots: VecDeque::new(), next: slot }
    }

    /// The slot that `pop` empties next.
    pub fn next_slot(&self) -> i64 {
        self.next
    }

    #[inline(always)]
    pub fn push(&mut self, slot: i64, item: T) {
        let ahead = usize::try_from(slot - self.next).expect("nothing is scheduled in the past");
        if ahead >= self.slots.len() {
            self.slots.resize_with(ahead + 1, Vec::new);
        }
        self.slots[ahead].push(item);
    }

    pub fn pop(&mut self) -> Vec<T> {
        self.next += 1;
        self.slots.pop_front().unwrap_or_default()
    }
}
