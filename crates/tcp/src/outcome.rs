//! What a connection's state proves, as a record.

use crosstap_packet::{FlowKey, Side};
use crosstap_record::{Direction, Ending, Handshake, PartialReason, PartialReasons, Path, Record, Taps};

use crate::handshake::handshake;
use crate::holes::{Gaps, Hole};
use crate::rtt::Samples;
use crate::sender::{Sender, Shown};
use crate::seq::{MAX_JUMP, after};
use crate::tracked::Tracked;

impl Tracked {
    pub fn record(&self, key: &FlowKey) -> Record {
        let known_client = self.client();
        let side = known_client.unwrap_or_else(|| self.guess_client(key));
        let (client, server) = self.pair(side);
        let handshake = if known_client.is_some() { handshake(client, server) } else { Handshake::Midstream };
        let established =
            matches!(handshake, Handshake::Complete | Handshake::Inferred | Handshake::Midstream);
        let c2s = direction(client, server, established, self.may_have_passed_uncaptured(side));
        let s2c = direction(server, client, established, self.may_have_passed_uncaptured(side.other()));

        let answered_once =
            !server.has(Shown::SYN_ACK) || client.first_ack == server.stream.start.wrapping_add(1);
        let handshake_rtt_us = self.rtt.handshake_us().filter(|_| {
            established && answered_once && !(client.shown | server.shown).contains(Shown::SYN_UNTIMED)
        });
        let mut samples = self.rtt.samples;
        if let Some(rtt_us) = handshake_rtt_us.or(self.rtt.sum_of_sides_us().filter(|_| samples.count == 0)) {
            samples.add(rtt_us);
        }
        self.sprayed_rtt_us().into_iter().for_each(|rtt_us| samples.lower_to(rtt_us));
        let Samples { sum_us, count, min_us, max_us } = samples;
        let (server_rtt_us, client_rtt_us) = (self.rtt.side_us(side), self.rtt.side_us(side.other()));
        let rtt_taps = server_rtt_us.or(client_rtt_us).map(|_| (client.tap, server.tap));

        let mut partial_reasons = PartialReasons::default();
        if client.has(Shown::OVERFLOW) || server.has(Shown::OVERFLOW) {
            partial_reasons.insert(PartialReason::Overflow);
        }
        if client.has(Shown::AMBIGUOUS) || server.has(Shown::AMBIGUOUS) {
            partial_reasons.insert(PartialReason::Ambiguous);
        }
        Record {
            client: key.endpoint(side),
            server: key.endpoint(side.other()),
            roles_guessed: known_client.is_none(),
            client_isn: known_client.map(|_| match client.has(Shown::SYN) {
                true => client.stream.start,
                false => server.first_ack.wrapping_sub(1),
            }),
            first_seen_us: self.first_us,
            last_seen_us: self.last_us,
            handshake,
            ending: self.ending(),
            path: path(&c2s.taps, &s2c.taps, client.has(Shown::ACK) || server.has(Shown::ACK)),
            partial_reasons,
            missing_taps: Taps::new(),
            handshake_rtt_us,
            rtt_min_us: (count > 0).then_some(min_us),
            rtt_mean_us: sum_us.checked_div(count.into()).map(|mean_us| mean_us as u32),
            rtt_max_us: (count > 0).then_some(max_us),
            rtt_samples: count,
            client_rtt_us,
            server_rtt_us,
            rtt_mixes_clocks: rtt_taps.map(|(c2s, s2c)| c2s != s2c),
            rtt_taps,
            c2s,
            s2c,
        }
    }

    pub fn ending(&self) -> Ending {
        let [low, high] = &self.senders;
        let reset = low.has(Shown::RESET) || high.has(Shown::RESET);
        // A FIN that no tap showed is proved by its acknowledgement, and assumed of a direction that none sees.
        let closes = |sender: &Sender, peer: &Sender| {
            sender.has(Shown::FIN) || (!reset && (sender.sightings == 0 || hides_fin(sender, peer)))
        };
        if (low.has(Shown::FIN) || high.has(Shown::FIN)) && closes(low, high) && closes(high, low) {
            Ending::Fin
        } else if reset {
            Ending::Reset
        } else {
            Ending::Idle
        }
    }

    /// Whether nothing but handshake segments and resets has been seen.
    pub fn is_half_open(&self) -> bool {
        let shown = self.senders[0].shown | self.senders[1].shown;
        shown.intersects(Shown::ANY_SYN | Shown::REFUSAL) && !shown.contains(Shown::PLAIN_ACK)
    }

    /// Whether acknowledged bytes that no tap showed may have passed before the capture began or after it ended.
    fn may_have_passed_uncaptured(&self, side: Side) -> bool {
        let (sender, peer) = self.pair(side);
        // In loss recovery the first segment seen can be a retransmission, far behind the sender's next new one.
        let starts_in_recovery = sender.has(Shown::EARLY_JUMP)
            && !peer.has(Shown::ANY_SYN)
            && peer.has(Shown::SACK | Shown::PLAIN_DUPLICATE);
        // Acknowledgements that are stamped before their data outrun it when all taps stop at one time.
        let is_outrun = self.rtt.side_us(side).is_some_and(|side_us| side_us < 0)
            && after(peer.ack, sender.stream.next)
            && self.ending() == Ending::Idle;
        starts_in_recovery || is_outrun
    }

    /// Services have the lower port. Between equal ports, whoever spoke first is taken for the client.
    fn guess_client(&self, key: &FlowKey) -> Side {
        let rank = |side| (key.endpoint(side).port(), self.pair(side).0.has(Shown::SPOKE_FIRST));
        if rank(Side::Low) > rank(Side::High) { Side::Low } else { Side::High }
    }
}

/// `acknowledged` says that some segment acknowledged another, which proves that both directions existed.
pub fn path(c2s: &Taps, s2c: &Taps, acknowledged: bool) -> Path {
    match (c2s.is_empty() || s2c.is_empty(), acknowledged) {
        (true, true) => Path::OneWay,
        (true, false) => Path::NoReply,
        _ if c2s == s2c => Path::Symmetric,
        _ => Path::Asymmetric,
    }
}

/// Whether the stream's last sequence number was never shown although the peer, which has sent its own
/// FIN, acknowledged it.
fn hides_fin(sender: &Sender, peer: &Sender) -> bool {
    let ends_in_hole = sender.stream.holes().next_back().is_some_and(|hole| hole.end == sender.stream.next);
    peer.has(Shown::FIN)
        && sender.has(Shown::POSITION)
        && !sender.has(Shown::FIN)
        && (after(peer.ack, sender.stream.next) || (peer.ack == sender.stream.next && ends_in_hole))
}

/// The ranges that the peer acknowledged and no tap showed.
fn gaps(sender: &Sender, peer: &Sender) -> Gaps {
    let mut gaps = sender.stream.gaps();
    if !sender.has(Shown::ANY_SYN) && peer.has(Shown::ANY_SYN) {
        gaps.add(
            Some(sender.stream.start.wrapping_sub(peer.first_ack))
                .filter(|&head| head <= MAX_JUMP)
                .unwrap_or(0),
        );
    }
    let mut open = 0;
    let mut previous_end = None;
    // A hole of gigabytes can start too far back to be compared.
    let is_acked = |hole: &Hole| after(peer.ack, hole.start) || !after(hole.end, peer.ack);
    let acked_holes = sender.stream.holes().filter(|hole| !hole.predates_capture && is_acked(hole));
    let ranges = acked_holes.map(|hole| (hole.start, crate::seq::earlier(hole.end, peer.ack)));
    // An acknowledgement of one more than was seen answers an unseen FIN or a keep-alive.
    let tail = (sender.stream.next, peer.ack);
    for (start, end) in ranges.chain(after(tail.1, tail.0).then_some(tail)) {
        if previous_end.replace(end) != Some(start) {
            gaps.add(std::mem::take(&mut open));
        }
        open = end.wrapping_sub(start).wrapping_add(open);
    }
    let ends_unsure = hides_fin(sender, peer) || (open == 1 && previous_end == Some(peer.ack));
    gaps.add(open.saturating_sub(ends_unsure.into()));
    gaps
}

/// Loss is only claimed of an established connection: a SYN that goes unanswered may well have arrived.
fn direction(sender: &Sender, peer: &Sender, established: bool, gaps_unsure: bool) -> Direction {
    let (first_seq, last_seq) = if sender.has(Shown::POSITION) {
        (Some(sender.stream.start), Some(sender.stream.next))
    } else {
        let before_syn = u32::from(peer.has(Shown::ANY_SYN | Shown::REFUSAL));
        (peer.highest_ack().map(|_| peer.first_ack.wrapping_sub(before_syn)), peer.highest_ack())
    };
    if sender.sightings == 0 {
        return Direction { first_seq, last_seq, ..Direction::default() };
    }
    let mut tally = sender.stream.tally();
    let lanes = sender.lanes.as_deref();
    let (mut copies, mut copied_bytes) = lanes.map_or((0, 0), |lanes| (lanes.copies, lanes.copied_bytes));
    if let bytes @ 1.. = sender.doubtful_copied_bytes() {
        (copies, copied_bytes, tally.repeats) = (copies - 1, 0, tally.repeats.saturating_add(1));
        tally.count_resent(1, bytes);
    }
    if sender.has(Shown::QUICK_RETRY) && lanes.is_some_and(|lanes| lanes.has_mirror()) {
        copies = copies.saturating_add(1);
        for count in [&mut tally.resent, &mut tally.repeats, &mut tally.needless] {
            *count = count.saturating_sub(1);
        }
    }
    // An assumed shift is borne out if the acknowledgements end where the stream does.
    let acks_match = !peer.has(Shown::ASSUMED_SHIFT) || peer.ack == sender.stream.next;
    let acks_seen = established && acks_match && peer.has(Shown::ACK) && sender.has(Shown::POSITION);
    let spurious = acks_seen.then(|| tally.needless.max(peer.stream.tally().dsacks).min(tally.resent));
    let gaps = acks_seen.then(|| gaps(sender, peer)).filter(|gaps| gaps.count == 0 || !gaps_unsure);
    let between = lanes.and_then(|lanes| lanes.between()).filter(|_| established);
    if let (Some(lanes), Some(between)) = (lanes, between) {
        tally.unclassified -= lanes.classified_upstream(tally.unclassified, between.lost);
    }
    let unasked = if peer.lacks_sack() { tally.unasked } else { 0 };
    let explained =
        spurious.unwrap_or(0).max(unasked).saturating_add(between.map_or(0, |between| between.lost));
    // Without the acknowledgements, nothing tells a segment that was lost from one that was resent needlessly.
    let lost_after = Some(tally.repeats.saturating_sub(explained)).filter(|&lost| lost == 0 || acks_seen);
    let unexplained = unasked.saturating_sub(spurious.unwrap_or(0));
    let mut direction = Direction {
        sightings: sender.sightings,
        sighted_bytes: sender.sighted_bytes,
        packets: sender.sightings.saturating_sub(copies),
        bytes: sender.sighted_bytes.saturating_sub(copied_bytes),
        taps: sender.taps(),
        retransmissions: Some(tally.resent),
        retransmitted_bytes: Some(tally.resent_bytes),
        spurious_retransmissions: spurious,
        reordered: Some(tally.reordered),
        unclassified: Some(tally.unclassified.saturating_add(unexplained)),
        gaps: gaps.map(|gaps| gaps.count),
        gap_bytes: gaps.map(|gaps| gaps.bytes),
        lost_before_tap: established.then(|| tally.refills()),
        lost_between_taps: between.map(|between| between.lost),
        lost_after_tap: lost_after.filter(|_| established),
        lost_between: between.map(|between| between.taps),
        zero_windows: Some(tally.zero_windows),
        first_seq,
        last_seq,
    };
    if lanes.is_some_and(|lanes| lanes.all_see_part_of(&sender.stream)) {
        forget_causes(&mut direction);
    }
    direction
}

/// For a direction in which a copy at another tap cannot be told from a retransmission.
#[cold]
fn forget_causes(direction: &mut Direction) {
    (direction.retransmissions, direction.retransmitted_bytes) = (None, None);
    (direction.spurious_retransmissions, direction.reordered, direction.unclassified) = (None, None, None);
    (direction.lost_before_tap, direction.lost_after_tap) = (None, None);
    (direction.lost_between_taps, direction.lost_between) = (None, None);
}
