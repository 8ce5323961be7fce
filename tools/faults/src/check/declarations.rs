//! Checks that connections which were open when a tap was added or retired name that tap as missing.

use std::collections::HashMap;

use crosstap_protocol::tap_buffer::AckStatus;

use super::acks::{Sent, SliceId};
use super::excuses::{Excuses, UNCOMMITTED};
use super::records::describe_record;
use super::verdict::{Check, Verdict};
use crate::evidence::Evidence;

/// The fault-free run lacks the tap when the cluster does, so no comparison with it shows what these miss.
pub fn check(evidence: &Evidence, slices: &HashMap<SliceId, Sent>, excuses: &Excuses, verdict: &mut Verdict) {
    let counted_us = |tap| {
        let counted =
            slices.iter().filter(move |(id, sent)| id.tap == tap && sent.ack == Some(AckStatus::Counted));
        counted.map(|(id, _)| id.step)
    };
    let added = excuses.added.keys().filter_map(|&tap| Some((tap, counted_us(tap).min()?)));
    let retired = excuses.retired.iter().filter_map(|&tap| Some((tap, counted_us(tap).max()?)));
    let schedule = evidence.schedule();
    for (tap, edge) in added.chain(retired) {
        for (record, _) in &evidence.records {
            // Shards differ by up to a commit in where they stop counting a tap.
            let was_open = schedule.silent_before(record.first_seen) + UNCOMMITTED <= edge
                && edge + UNCOMMITTED <= schedule.deadline(record.last_seen);
            verdict.require(!was_open || record.missing_taps.contains(&tap), Check::GapIsMarked, || {
                format!(
                    "{} does not name tap {tap}, which came or went meanwhile",
                    describe_record(evidence, record)
                )
            });
        }
    }
}
