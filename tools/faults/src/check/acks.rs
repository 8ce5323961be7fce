//! What the taps sent and were told, and whether their counters say the same.

use std::collections::{HashMap, HashSet};

use crosstap_agent::history::HistoryEvent;
use crosstap_packet::TapId;
use crosstap_protocol::messages::TapCounters;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_slice::Grid;
use crosstap_timing::{CaptureTime, MICROSECOND};

use super::excuses::Excuses;
use super::verdict::{Check, Verdict, into_run};
use crate::evidence::{Agent, Evidence, Note, Spooled};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SliceId {
    pub tap: TapId,
    pub shard: u16,
    pub step: CaptureTime,
}

impl SliceId {
    pub fn of(spooled: &Spooled) -> SliceId {
        SliceId { tap: spooled.tap, shard: spooled.slice.shard, step: spooled.step }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Sent {
    pub packets: u32,
    /// Its batch was declared a gap, so it may lack packets.
    pub lossy: bool,
    pub ack: Option<AckStatus>,
}

pub fn check_counters(
    evidence: &Evidence,
    excuses: &Excuses,
    verdict: &mut Verdict,
) -> HashMap<SliceId, Sent> {
    let (mut all, mut overlaps) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
    let mut inherited = Vec::new();
    for agent in &evidence.agents {
        for (id, sent) in check_agent(evidence, agent, &mut inherited, verdict) {
            verdict.acknowledged_packets += packets_with(&sent, Some(AckStatus::Counted));
            if sent.ack == Some(AckStatus::Overlap) {
                overlaps.entry(id).or_default().push(sent);
                continue;
            }
            // Of two agents that both captured a slice, the one that the cluster heard matters.
            let rank = |sent: &Sent| (sent.ack == Some(AckStatus::Counted), sent.ack.is_none(), sent.packets);
            let other = all.get(&id).map(rank);
            verdict.require(!(rank(&sent).0 && other.is_some_and(|other| other.0)), Check::Books, || {
                format!("two agents were told that {} was counted", name(evidence, id))
            });
            if other < Some(rank(&sent)) {
                all.insert(id, sent);
            }
        }
    }
    for &(id, packets, _) in inherited.iter().filter(|(.., ack)| *ack == AckStatus::Counted) {
        verdict.acknowledged_packets += u64::from(packets);
        let sent = all.get_mut(&id).filter(|sent| sent.packets == packets);
        let was_awaited = sent.is_some_and(|sent| sent.ack.replace(AckStatus::Counted).is_none());
        verdict.require(was_awaited, Check::Books, || {
            format!("{} was counted from the disk, but no agent awaited that", name(evidence, id))
        });
    }
    // Its answer was lost with its agent, so the next one has found the shard past it. It has to be in the records.
    for (id, ..) in inherited.iter().filter(|(.., ack)| *ack == AckStatus::Overlap) {
        if let Some(sent) =
            all.get_mut(id).filter(|_| !excuses.allows_gap(id.tap, &(id.step..id.step + evidence.step())))
        {
            sent.ack.get_or_insert(AckStatus::Counted);
        }
    }
    for (id, copies) in overlaps {
        // If both agents of a takeover have left a slice to the other, no spool has it, so it has to be in the records.
        if copies.len() > 1 {
            let fullest = copies.into_iter().max_by_key(|sent| sent.packets).expect("there are two");
            all.entry(id).or_insert(Sent { ack: Some(AckStatus::Counted), ..fullest });
        }
        verdict.require(all.contains_key(&id), Check::Spool, || {
            format!("{} was left to another agent, but none pushed it", name(evidence, id))
        });
    }
    for tap in evidence.samples.iter().flat_map(|sample| &sample.status.taps) {
        let balanced = tap.books.as_ref().is_none_or(balances);
        verdict.require(balanced, Check::Books, || format!("status showed {}: {:?}", tap.name, tap.books));
    }
    recall_forgotten_answers(evidence, excuses, &mut all);
    all
}

/// A shard's answers are lost with its state. If its owner died between a commit and the acks, the abandoned shard
/// refuses that commit's slices, though they were counted. Such a slice was complete before the loss, had no answer
/// by then, and must be in a spool that warns of this.
fn recall_forgotten_answers(evidence: &Evidence, excuses: &Excuses, slices: &mut HashMap<SliceId, Sent>) {
    let doubtful: HashSet<_> =
        evidence.spooled.iter().filter(|one| one.is_doubtful).map(SliceId::of).collect();
    let spans_a_loss = |step: CaptureTime, answered| {
        let unanswered = step + evidence.step()..answered;
        evidence
            .notes
            .iter()
            .any(|note| matches!(note, Note::StateLost { from, .. } if unanswered.contains(from)))
    };
    for agent in &evidence.agents {
        for event in &agent.events {
            if let HistoryEvent::Ack { shard, step, status: AckStatus::Refused, wall, .. } = *event
                && excuses.unreadable_shards.contains(&shard)
                && spans_a_loss(step, wall.as_capture())
                && let id = (SliceId { tap: agent.tap, shard, step })
                && doubtful.contains(&id)
            {
                slices.entry(id).and_modify(|sent| sent.ack = Some(AckStatus::Counted));
            }
        }
    }
}

/// The slices that only other agents of its tap have pushed, which it may find on the disk.
pub fn found_on_disk(evidence: &Evidence, agent: &Agent) -> HashSet<SliceId> {
    let pushed_by = |agent: &Agent| {
        let pushes = agent.events.iter().filter_map(|event| match event {
            HistoryEvent::Pushed { to, slices, .. } => {
                Some((Grid::new(evidence.step()).floor(*to - MICROSECOND), slices))
            }
            _ => None,
        });
        let ids = pushes.flat_map(|(step, slices)| slices.iter().map(move |&(shard, _)| (step, shard)));
        HashSet::<_>::from_iter(ids.map(|(step, shard)| SliceId { tap: agent.tap, shard, step }))
    };
    let others =
        evidence.agents.iter().filter(|other| other.tap == agent.tap && !std::ptr::eq(*other, agent));
    &others.flat_map(pushed_by).collect::<HashSet<_>>() - &pushed_by(agent)
}

/// Adds to `inherited` this agent's answers for the slices of others.
fn check_agent(
    evidence: &Evidence,
    agent: &Agent,
    inherited: &mut Vec<(SliceId, u32, AckStatus)>,
    verdict: &mut Verdict,
) -> HashMap<SliceId, Sent> {
    let (mut slices, mut watermark, tap) = (HashMap::new(), CaptureTime::ZERO, agent.tap);
    let (mut on_disk, mut found) = (found_on_disk(evidence, agent), Vec::new());
    for event in &agent.events {
        match *event {
            HistoryEvent::Start { .. } => {}
            HistoryEvent::Pushed { from, to, lossy, slices: ref parts, .. } => {
                verdict.require(from == watermark, Check::Books, || {
                    format!("the batches of tap {tap} do not meet at {}", into_run(evidence, from))
                });
                watermark = to;
                let step = Grid::new(evidence.step()).floor(to - MICROSECOND);
                for &(shard, packets) in parts {
                    slices.insert(SliceId { tap, shard, step }, Sent { packets, lossy, ack: None });
                }
            }
            HistoryEvent::Ack { shard, step, packets, status: ack, .. } => {
                let id = SliceId { tap, shard, step };
                // Two agents' files may have the same time, and only one of them is sent.
                if if ack == AckStatus::Overlap { on_disk.contains(&id) } else { on_disk.remove(&id) } {
                    inherited.push((id, packets, ack));
                    found.extend((ack != AckStatus::Overlap).then_some(Sent {
                        packets,
                        lossy: false,
                        ack: Some(ack),
                    }));
                    continue;
                }
                let sent = slices.get_mut(&id).filter(|sent| sent.packets == packets);
                let was_awaited = sent.is_some_and(|sent| sent.ack.replace(ack).is_none());
                verdict.require(was_awaited, Check::Books, || {
                    format!("{} was answered twice, or not as it was sent", name(evidence, id))
                });
            }
            HistoryEvent::End { ref counters, inherited, .. } => {
                let claims = [
                    (Some(AckStatus::Counted), counters.counted),
                    (Some(AckStatus::Refused), counters.refused),
                    (Some(AckStatus::Dropped), counters.dropped),
                    (None, counters.pending),
                    (Some(AckStatus::Overlap), counters.overlap),
                ];
                let all = || slices.values().chain(&found);
                let mut history =
                    claims.map(|(ack, _)| all().map(|sent| packets_with(sent, ack)).sum::<u64>());
                // The rest of what it has inherited had been answered before, or still waits.
                let rest = inherited.wrapping_sub(found.iter().map(|sent| u64::from(sent.packets)).sum());
                let waiting = counters.pending.saturating_sub(history[3]).min(rest);
                (history[3], history[4]) = (history[3] + waiting, history[4].wrapping_add(rest - waiting));
                let agree = history == claims.map(|(_, packets)| packets);
                verdict.require(agree && balances(counters), Check::Books, || {
                    format!("tap {tap} ended with {counters:?}, and its history adds up to {history:?}")
                });
            }
        }
    }
    slices
}

fn packets_with(sent: &Sent, ack: Option<AckStatus>) -> u64 {
    if sent.ack == ack { sent.packets.into() } else { 0 }
}

fn balances(counters: &TapCounters) -> bool {
    counters.read
        == counters.skipped.total()
            + counters.counted
            + counters.refused
            + counters.dropped
            + counters.pending
}

pub fn name(evidence: &Evidence, SliceId { tap, shard, step }: SliceId) -> String {
    format!("the slice of tap {tap} for shard {shard} at {}", into_run(evidence, step))
}
