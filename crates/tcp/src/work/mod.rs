//! Counts the steps whose number depends on a connection's past, and bounds them without a clock.
//!
//! A step is a look at one hole, vantage, retransmission or recent packet, or a round of a handshake that is played back.
//! Their loops nest, so a stranger can build a connection on which each packet takes millions. Every such loop must count.

#[cfg(test)]
mod tests;

use std::cell::Cell;

/// A key's packets in one batch may take so many steps each, and so many more together. A step takes under 10 ns.
const STEPS_PER_PACKET: usize = 3_000;
const SPARE_STEPS: usize = 1_000_000;
/// One thread takes them all, in the time of a batch. So those beyond this number may take fewer.
const COSTLY_PACKETS: usize = 16_000;
const STEPS_PER_FURTHER_PACKET: usize = 100;

thread_local! {
    static STEPS: Cell<usize> = const { Cell::new(0) };
    static LIMIT: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// While this lasts, [`Connection::observe`](crate::Connection::observe) on this thread takes only plain packets once it
/// [is spent](Self::is_spent). The rest are for a [flood](crate::Connection::begin_flood).
#[must_use = "it ends when it is dropped"]
pub struct Allowance(());

impl Allowance {
    #[inline(always)]
    pub fn for_packets(packets: usize) -> Allowance {
        let costly = packets.min(COSTLY_PACKETS);
        let steps = costly * STEPS_PER_PACKET + (packets - costly) * STEPS_PER_FURTHER_PACKET;
        LIMIT.set(STEPS.get() + SPARE_STEPS + steps);
        Allowance(())
    }

    #[inline(always)]
    pub fn is_spent() -> bool {
        STEPS.get() > LIMIT.get()
    }
}

impl Drop for Allowance {
    #[inline(always)]
    fn drop(&mut self) {
        LIMIT.set(usize::MAX);
    }
}

#[inline(always)]
pub(crate) fn count_step() {
    count_steps(1);
}

#[inline(always)]
pub(crate) fn count_steps(steps: usize) {
    STEPS.set(STEPS.get() + steps);
}
