//! Whether a tap that stayed away was given up on, and whether what was not counted is in its spool.

use std::collections::{HashMap, HashSet};

use crosstap_agent::history::HistoryEvent;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::{CaptureTime, Micros, SECOND};

use super::acks::{Sent, SliceId, found_on_disk, name};
use super::excuses::Excuses;
use super::verdict::{Check, Verdict, into_run};
use crate::evidence::Evidence;

/// An agent that is killed may not have spooled what was refused this recently.
const UNSPOOLED: Micros = SECOND;

/// The other checks allow a gap and never demand one, so a fault that did not bite would pass them.
pub fn check_give_ups(
    evidence: &Evidence,
    slices: &HashMap<SliceId, Sent>,
    excuses: &Excuses,
    verdict: &mut Verdict,
) {
    let names = evidence.traffic.tap_names();
    for silence in excuses.silences.iter().filter(|silence| silence.must_be_given_up) {
        let (tap, span) = (&names[usize::from(silence.tap)], &silence.span);
        let during = evidence.samples.iter().filter(|sample| span.contains(&sample.wall));
        let mut statuses = during.flat_map(|sample| &sample.status.taps).filter(|status| status.name == *tap);
        let was_shown = statuses.any(|status| status.waived.is_some_and(|until| until > span.start));
        let was_refused = slices.iter().any(|(id, sent)| {
            id.tap == silence.tap && span.contains(&id.step) && sent.ack == Some(AckStatus::Refused)
        });
        verdict.require(was_shown && was_refused, Check::GiveUp, || {
            let from = into_run(evidence, span.start);
            format!("{tap} was silent from {from}; given up on: {was_shown}, refused: {was_refused}")
        });
    }
}

/// [`Expected`](super::expected::Expected) compares the spooled packets with the traffic.
pub fn check_spools(evidence: &Evidence, verdict: &mut Verdict) {
    let mut unclaimed: HashMap<_, u32> = HashMap::new();
    for spooled in &evidence.spooled {
        *unclaimed.entry((SliceId::of(spooled), spooled.slice.packets)).or_default() += 1;
    }
    verdict.spooled_packets = evidence.spooled.iter().map(|spooled| u64::from(spooled.slice.packets)).sum();
    for agent in &evidence.agents {
        let killed = match agent.events.last() {
            Some(&(HistoryEvent::Ack { wall, .. } | HistoryEvent::Pushed { wall, .. })) => wall.as_capture(),
            _ => CaptureTime::MAX,
        };
        for event in &agent.events {
            if let HistoryEvent::Ack { shard, step, packets, status, wall } = *event
                && matches!(status, AckStatus::Refused | AckStatus::Dropped)
            {
                let id = SliceId { tap: agent.tap, shard, step };
                let copies = unclaimed.get_mut(&(id, packets)).filter(|copies| **copies > 0);
                let is_kept = copies.map(|copies| *copies -= 1).is_some();
                verdict.require(is_kept || wall.as_capture() > killed - UNSPOOLED, Check::Spool, || {
                    format!("{} was {status:?}, and is in no spool", name(evidence, id))
                });
            }
        }
    }
    // What an agent finds on the disk and cannot send, the agent that pushed it may have delivered.
    let doubtful: HashSet<_> =
        evidence.spooled.iter().filter(|one| one.is_doubtful).map(SliceId::of).collect();
    for agent in &evidence.agents {
        let on_disk = found_on_disk(evidence, agent);
        for event in &agent.events {
            if let HistoryEvent::Ack { shard, step, packets, status: AckStatus::Overlap, .. } = *event
                && let id = (SliceId { tap: agent.tap, shard, step })
                && on_disk.contains(&id)
                && doubtful.contains(&id)
            {
                unclaimed.entry((id, packets)).and_modify(|copies| *copies = copies.saturating_sub(1));
            }
        }
    }
    for ((id, _), copies) in unclaimed {
        verdict.require(copies == 0, Check::Spool, || {
            format!("{} is spooled as lost more often than it was lost", name(evidence, id))
        });
    }
}
