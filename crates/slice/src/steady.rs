//! What it takes for a source's traffic to be steady.

use crosstap_timing::Micros;

/// Traffic is steady once it has gone on for `STEADY` with no pause longer than `PAUSE`.
pub const PAUSE: Micros = Micros::from_millis(300);
pub const STEADY: Micros = Micros::from_secs(3);
/// It takes so many connections to show anything.
pub const FEW: usize = 5;
