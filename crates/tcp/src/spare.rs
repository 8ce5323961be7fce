//! Keeps the last few freed boxes of a kind for the thread's next needs.
//!
//! Each lost segment opens a hole that closes a round trip later, which takes and frees three blocks. The allocator's
//! next block is seldom in the cache, and neither are its own notes on a freed one.

use std::cell::RefCell;

const MOST_KEPT: usize = 16;

pub struct Spares<T>(RefCell<Vec<T>>);

impl<T> Spares<T> {
    pub const fn new() -> Spares<T> {
        Spares(RefCell::new(Vec::new()))
    }

    #[inline]
    pub fn keep(&self, spare: T) {
        let mut all = self.0.borrow_mut();
        if all.len() < MOST_KEPT {
            all.push(spare);
        }
    }

    #[inline]
    pub fn take(&self) -> Option<T> {
        self.0.borrow_mut().pop()
    }
}

impl<T> Spares<Box<T>> {
    #[inline]
    pub fn boxed(&self, value: T) -> Box<T> {
        let Some(mut spare) = self.take() else { return Box::new(value) };
        *spare = value;
        spare
    }
}
