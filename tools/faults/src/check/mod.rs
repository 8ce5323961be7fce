//! Judges a run's evidence, with one checker for each promise.

mod acks;
mod declarations;
mod excuses;
mod expected;
mod losses;
mod records;
mod resumptions;
mod status;
mod summaries;
mod timing;
mod verdict;

use excuses::Excuses;
use expected::Expected;
pub use verdict::{Check, Recovery, Verdict};

use crate::evidence::Evidence;

pub fn check(evidence: &Evidence) -> anyhow::Result<Verdict> {
    let mut verdict = Verdict::default();
    let excuses = Excuses::new(evidence)?;
    let slices = acks::check_counters(evidence, &excuses, &mut verdict);
    let expected = Expected::regenerate(evidence, &slices, &excuses, &mut verdict)?;
    records::check(evidence, &expected, &excuses, &mut verdict);
    declarations::check(evidence, &slices, &excuses, &mut verdict);
    resumptions::check(evidence, &expected, &excuses, &mut verdict);
    losses::check_give_ups(evidence, &slices, &excuses, &mut verdict);
    losses::check_spools(evidence, &mut verdict);
    timing::check_deadline(evidence, &excuses, &mut verdict);
    timing::check_failover(evidence, &mut verdict);
    summaries::check(evidence, &expected, &excuses, &mut verdict)?;
    status::check(evidence, &excuses, &mut verdict);
    Ok(verdict)
}
