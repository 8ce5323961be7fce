//! Counts the steps whose number depends on a connection's past, so that tests can bound them without a clock.

mod tests;

use std::cell::Cell;

thread_local!(static STEPS: Cell<usize> = const { Cell::new(0) });

/// A round of a handshake was played back, a stored hole was read, or a mirror's recent packet was compared.
pub fn count_step() {
    STEPS.set(STEPS.get() + 1);
}
