//! A reference for `rtt_max_us`, which no kernel reports: every segment of the unaltered feeds is timed.

use std::collections::{HashMap, HashSet, VecDeque};

use crosstap_packet::{Flags, FlowKey, Marks, Segment};
use crosstap_timing::SignedMicros;

use crate::Feed;
use crate::lab::Scenario;

/// Gives a `max_rtt_us` to each connection that has its ports to itself, and one tap for each direction.
pub fn add_to(scenario: &mut Scenario, feeds: &[Feed]) {
    let mut flows = HashMap::<FlowKey, [Vec<&Segment>; 2]>::new();
    for packet in feeds.iter().flat_map(|feed| &feed.packets) {
        flows.entry(packet.key).or_default()[packet.segment.sender as usize].push(&packet.segment);
    }
    let key_of = |(client, server, _)| FlowKey::of(client, server).map(|(key, _)| key);
    let mut keys = HashSet::new();
    for key in scenario.connections.iter().filter_map(|truth| key_of(truth.id)) {
        if !keys.insert(key) {
            flows.remove(&key);
        }
    }
    for truth in scenario.connections.iter_mut().filter(|truth| truth.established) {
        let is_plain = |sides: &&[Vec<_>; 2]| {
            truth.ways.iter().all(|way| way.taps.len() == 1)
                && sides.iter().map(Vec::len).sum::<usize>() as u64
                    <= truth.ways.iter().map(|way| way.counts.packets).sum()
        };
        truth.max_rtt_us =
            key_of(truth.id).and_then(|key| flows.get(&key)).filter(is_plain).and_then(peak_us);
    }
}

/// One side's longest time and the other's shortest, so that the clocks' offset cancels.
fn peak_us([low, high]: &[Vec<&Segment>; 2]) -> Option<u32> {
    let extremes = |times: Vec<SignedMicros>| Some((*times.iter().min()?, *times.iter().max()?));
    let (low, high) = (extremes(side_times(low, high))?, extremes(side_times(high, low))?);
    (low.1 + high.0).max(low.0 + high.1).as_micros().try_into().ok()
}

/// The time from each segment to the pure ACK or SYN-ACK of exactly its end. Loss recovery voids all that is in flight.
fn side_times(sent: &[&Segment], answers: &[&Segment]) -> Vec<SignedMicros> {
    let span = |segment: &Segment| segment.len + u32::from(segment.flags.any(Flags::SYN | Flags::FIN));
    let is_after = |one: u32, other: u32| one.wrapping_sub(other).cast_signed() > 0;
    let (mut flight, mut next) = (VecDeque::new(), None);
    for segment in sent.iter().filter(|segment| span(segment) > 0) {
        let end = segment.seq.wrapping_add(span(segment));
        if next.is_some_and(|next| is_after(next, segment.seq)) {
            while flight.pop_back_if(|&mut (own, _)| is_after(own, segment.seq)).is_some() {}
        } else {
            flight.push_back((end, segment.time));
        }
        next = next.filter(|&next| is_after(next, end)).or(Some(end));
    }
    let (mut times, mut acked, mut is_recovering) = (Vec::new(), None, false);
    for answer in
        answers.iter().filter(|answer| answer.flags.any(Flags::ACK) && !answer.flags.any(Flags::RST))
    {
        let is_pure = answer.len == 0 && !answer.flags.any(Flags::FIN);
        let has_sack = answer.marks.any(Marks::SACK);
        while let Some((end, sent_at)) = flight.pop_front_if(|&mut (end, _)| !is_after(end, answer.ack)) {
            if end == answer.ack && is_pure && !has_sack && !is_recovering {
                times.push(answer.time.signed_since(sent_at));
            }
        }
        is_recovering = has_sack || (acked.replace(answer.ack) == Some(answer.ack) && is_pure);
    }
    times
}
