//! What it takes for a source's traffic to be steady.

use crosstap_timing::Micros;

/// Traffic is steady once it has gone on for `STEADY` with no pause longer than `PAUSE`.
pub(crate) const PAUSE: Micros = Micros::from_millis(300);
pub(crate) const STEADY: Micros = Micros::from_secs(3);
/// It takes so many connections to show anything.
pub(crate) const FEW: usize = 5;
