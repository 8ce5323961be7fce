//! Turns a connection's state into its record. A value that the state does not prove is left null.

use crosstap_packet::{FlowKey, Side};
use crosstap_record::{Direction, Ending, Handshake, PartialReason, PartialReasons, Path, Record, Taps};
use crosstap_timing::{ShortMicros, SignedShortMicros};

use crate::connection::handshake::handshake;
use crate::connection::{FullState, HalfConnection, SeenFlags};
use crate::dedup::vantages::LayeredCount;
use crate::rtt::{RttStats, SideColumns};
use crate::seq::MAX_JUMP;
use crate::sequence::{CaptureLoss, Hole};

/// If at most one retransmission in this many may be a copy, those are `unclassified` and the counts stand. So a few
/// such packets do not take a long connection's loss out of the reports.
const RETRANSMISSIONS_PER_DOUBT: u32 = 10;

impl FullState {
    #[inline]
    pub fn record(&self, key: &FlowKey) -> Record {
        let Some(resumed) = &self.resumed else { return self.own_record(key) };
        let mut record = self.own_record(key);
        resumed.amend(self, &mut record);
        record
    }

    /// Call it only if the `client` is known.
    #[inline]
    pub(crate) fn client_isn(&self, client: Side) -> u32 {
        let (client, server) = self.pair(client);
        if client.has(SeenFlags::SYN) { client.stream.start.0 } else { (server.first_ack - 1).0 }
    }

    /// A record and its directions are large. They are not copied if each is built as its function's last expression.
    fn own_record(&self, key: &FlowKey) -> Record {
        let known_client = self.client();
        let resumed_client = self.resumed.as_ref().map(|resumed| resumed.origin.client);
        let side = resumed_client.or(known_client).unwrap_or_else(|| self.guess_client(key));
        let (client, server) = self.pair(side);
        let handshake = if known_client.is_some() { handshake(client, server) } else { Handshake::Midstream };
        let established =
            matches!(handshake, Handshake::Complete | Handshake::Inferred | Handshake::Midstream)
                || (self.resumed.as_ref().is_some_and(|resumed| resumed.is_past_handshake())
                    && !self.is_half_open());
        // A later piece can have vantages that have shown nothing.
        let taps = |sender: &HalfConnection| if sender.sightings == 0 { Taps::new() } else { sender.taps() };
        let (c2s_taps, s2c_taps) = (taps(client), taps(server));

        let answered_once = !server.has(SeenFlags::SYN_ACK) || client.first_ack == server.stream.start + 1;
        let handshake_rtt = self.rtt.handshake().filter(|_| {
            established && answered_once && !(client.seen | server.seen).contains(SeenFlags::SYN_UNTIMED)
        });
        let mut stats = self.rtt.stats;
        if let Some(round_trip) = handshake_rtt.or(self.rtt.sum_of_sides().filter(|_| stats.count == 0)) {
            stats.add(round_trip);
        }
        self.least_parallel_rtt().into_iter().for_each(|round_trip| stats.lower_to(round_trip));
        let is_coarse = stats.count > 0 && !stats.is_resolved();
        let RttStats { sum, count, min, max } = if is_coarse { RttStats::default() } else { stats };
        let handshake_rtt = handshake_rtt.filter(|_| !is_coarse);
        let has_mean = count > 0 && !self.rtt.may_hide_rise();
        let sides = if is_coarse { SideColumns::default() } else { self.side_columns(side) };

        let mut partial_reasons = PartialReasons::default();
        if has_overflowed(client) || has_overflowed(server) || count == u32::MAX {
            partial_reasons.insert(PartialReason::Overflow);
        }
        if (client.seen | server.seen).contains(SeenFlags::AMBIGUOUS)
            || self.has_uncounted_layers()
            || self.has_doubted_packets()
        {
            partial_reasons.insert(PartialReason::Ambiguous);
        }
        Record {
            client: key.endpoint(side),
            server: key.endpoint(side.other()),
            roles_guessed: known_client.is_none(),
            client_isn: known_client.map(|_| self.client_isn(side)),
            first_seen: self.first,
            last_seen: self.last,
            handshake,
            ending: self.ending(),
            path: Path::of(&c2s_taps, &s2c_taps, client.has(SeenFlags::ACK) || server.has(SeenFlags::ACK)),
            partial_reasons,
            missing_taps: Taps::new(),
            handshake_rtt_us: handshake_rtt.map(ShortMicros::as_micros),
            rtt_min_us: (count > 0).then_some(min.as_micros()),
            rtt_mean_us: has_mean.then(|| (sum.as_micros() / u64::from(count)) as u32),
            rtt_max_us: has_mean.then_some(max.as_micros()),
            rtt_samples: count,
            client_rtt_us: sides.client.map(SignedShortMicros::as_micros),
            server_rtt_us: sides.server.map(SignedShortMicros::as_micros),
            rtt_mixes_clocks: sides.mixes_clocks,
            rtt_taps: sides.taps,
            resumed_from: None,
            nat: None,
            c2s: direction(self, side, established, c2s_taps),
            s2c: direction(self, side.other(), established, s2c_taps),
        }
    }

    pub fn ending(&self) -> Ending {
        let [low, high] = &self.halves;
        let reset = low.has(SeenFlags::RESET) || high.has(SeenFlags::RESET);
        // A FIN that no tap showed is proved by its acknowledgement, and assumed of a direction that none
        // sees.
        let is_unseen = |sender: &HalfConnection| sender.sightings == 0 && !sender.has(SeenFlags::POSITION);
        let closes = |sender: &HalfConnection, peer: &HalfConnection| {
            sender.has(SeenFlags::FIN) || (!reset && (is_unseen(sender) || has_unseen_fin(sender, peer)))
        };
        if (low.has(SeenFlags::FIN) || high.has(SeenFlags::FIN)) && closes(low, high) && closes(high, low) {
            Ending::Fin
        } else if reset {
            Ending::Reset
        } else {
            Ending::Idle
        }
    }

    /// Whether nothing but handshake segments and resets has been seen.
    pub fn is_half_open(&self) -> bool {
        let seen = self.halves[0].seen | self.halves[1].seen;
        seen.intersects(SeenFlags::ANY_SYN | SeenFlags::REFUSAL) && !seen.contains(SeenFlags::PLAIN_ACK)
    }

    /// Whether acknowledged bytes that no tap showed may have passed before the capture began or after it
    /// ended.
    fn may_have_passed_uncaptured(&self, side: Side) -> bool {
        let (sender, peer) = self.pair(side);
        // In loss recovery the first segment seen can be a retransmission, far behind the sender's next new
        // one.
        let starts_in_recovery = sender.has(SeenFlags::EARLY_JUMP)
            && !peer.has(SeenFlags::ANY_SYN)
            && peer.has(SeenFlags::SACK | SeenFlags::PLAIN_DUPLICATE);
        // Acknowledgements that are stamped before their data outrun it when all taps stop at one time. Picked
        // up midway on two clocks, a connection may have nothing to show that.
        let may_be_early =
            sender.tap != peer.tap && !(sender.seen | peer.seen).intersects(SeenFlags::ANY_SYN);
        let is_outrun =
            self.rtt.side_rtt(side).map_or(may_be_early, |side_rtt| side_rtt < SignedShortMicros::ZERO)
                && peer.ack.is_after(sender.stream.next)
                && self.ending() == Ending::Idle;
        starts_in_recovery || is_outrun
    }

    /// Services have the lower port. Between equal ports, whoever spoke first is taken for the client.
    fn guess_client(&self, key: &FlowKey) -> Side {
        let rank = |side| (key.endpoint(side).port(), self.pair(side).0.has(SeenFlags::SENT_FIRST));
        if rank(Side::Low) > rank(Side::High) { Side::Low } else { Side::High }
    }
}

fn has_overflowed(sender: &HalfConnection) -> bool {
    sender.has(SeenFlags::OVERFLOW)
        || sender.stream.is_saturated()
        || sender.vantages.as_ref().is_some_and(|vantages| vantages.has_overflowed())
}

/// Whether the stream's last sequence number was never shown although the peer, which has sent its own
/// FIN, acknowledged it.
fn has_unseen_fin(sender: &HalfConnection, peer: &HalfConnection) -> bool {
    let ends_in_hole = sender.stream.holes().next_back().is_some_and(|hole| hole.end == sender.stream.next);
    peer.has(SeenFlags::FIN)
        && sender.has(SeenFlags::POSITION)
        && !sender.has(SeenFlags::FIN)
        && (peer.ack.is_after(sender.stream.next) || (peer.ack == sender.stream.next && ends_in_hole))
}

/// The ranges that the peer acknowledged and no tap showed.
fn capture_loss(sender: &HalfConnection, peer: &HalfConnection) -> CaptureLoss {
    let mut capture_loss = sender.stream.capture_loss();
    if !sender.has(SeenFlags::ANY_SYN) && peer.has(SeenFlags::ANY_SYN) {
        capture_loss
            .add(Some(sender.stream.start - peer.first_ack).filter(|&head| head <= MAX_JUMP).unwrap_or(0));
    }
    let mut open = 0;
    let mut previous_end = None;
    // A hole of gigabytes can start too far back to be compared.
    let is_acked = |hole: &Hole| peer.ack.is_after(hole.start) || !hole.end.is_after(peer.ack);
    let acked_holes = sender.stream.holes().filter(|hole| !hole.predates_capture && is_acked(hole));
    let ranges = acked_holes.map(|hole| (hole.start, hole.end.earlier(peer.ack)));
    // An acknowledgement of one more than was seen answers an unseen FIN or a keep-alive.
    let tail = (sender.stream.next, peer.ack);
    for (start, end) in ranges.chain(tail.1.is_after(tail.0).then_some(tail)) {
        if previous_end.replace(end) != Some(start) {
            capture_loss.add(std::mem::take(&mut open));
        }
        open = (end - start).wrapping_add(open);
    }
    let ends_unsure = has_unseen_fin(sender, peer) || (open == 1 && previous_end == Some(peer.ack));
    capture_loss.add(open.saturating_sub(ends_unsure.into()));
    capture_loss
}

/// One direction's columns. Loss is only claimed of an established connection: a SYN that goes unanswered may
/// well have arrived.
fn direction(full: &FullState, side: Side, established: bool, taps: Taps) -> Direction {
    let (sender, peer) = full.pair(side);
    let (first_seq, last_seq) = if sender.has(SeenFlags::POSITION) {
        (Some(sender.stream.start), Some(sender.stream.next))
    } else {
        let before_syn = u32::from(peer.has(SeenFlags::ANY_SYN | SeenFlags::REFUSAL));
        (peer.highest_ack().map(|_| peer.first_ack - before_syn), peer.highest_ack())
    };
    let (first_seq, last_seq) = (first_seq.map(|seq| seq.0), last_seq.map(|seq| seq.0));
    if sender.sightings == 0 {
        return Direction { first_seq, last_seq, ..Direction::default() };
    }
    let (mut counters, payloads) = (sender.stream.counters(), full.payloads[side as usize]);
    let vantages = sender.vantages.as_deref();
    let (copies, copied_bytes) = vantages.map_or((0, 0), |vantages| (vantages.copies, vantages.copied_bytes));
    let (mut copies, mut copied_bytes) = counters.old.add_to(copies, copied_bytes);
    let mut correction = vantages.and_then(|vantages| vantages.correction(peer));
    if let (bytes @ 1.., None) = (sender.doubtful_copied_bytes(), correction) {
        (copies, copied_bytes, counters.repeats) = (copies - 1, 0, counters.repeats.saturating_add(1));
        counters.count_retransmissions(1, bytes);
        counters.doubtful = counters.doubtful.saturating_add(1);
    }
    if sender.has(SeenFlags::QUICK_RETRY) && vantages.is_some_and(|vantages| vantages.has_duplicates()) {
        copies = copies.saturating_add(1);
        for count in [&mut counters.retransmissions, &mut counters.repeats, &mut counters.spurious] {
            *count = count.saturating_sub(1);
        }
    }
    peer.count_needless_syn_acks(sender, full.payloads[side as usize], &mut counters.spurious);
    if let Some(surplus) = correction.map(|own| own.surplus) {
        copies = copies.saturating_add_signed(surplus.packets);
        copied_bytes = copied_bytes.saturating_add_signed(surplus.bytes);
        counters.take_back_repeats(surplus.repeats, surplus.bytes);
    }
    if let Some(layers) = sender.layers(peer) {
        copies = copies.min(sender.sightings - sender.sightings.div_ceil(layers));
        copied_bytes = copied_bytes.min(sender.sighted_bytes - sender.sighted_bytes.div_ceil(layers));
    }
    let (mut maybe_copies, has_frames) = (0, payloads.has_longer_frames());
    if let Some(volume) = vantages.and_then(|vantages| vantages.volume_in_series(sender, peer, has_frames)) {
        copies = sender.sightings.saturating_sub_signed(volume.packets);
        let before =
            std::mem::replace(&mut copied_bytes, sender.sighted_bytes.saturating_sub_signed(volume.bytes));
        // The vantages may have taken these bytes for retransmissions.
        maybe_copies =
            copied_bytes.saturating_sub(before).div_ceil(payloads.longest_unmerged().into()) as u32;
    }
    let layered = vantages.and_then(|vantages| vantages.layered_count(sender));
    if let Some(LayeredCount { volume, counters: own, .. }) = layered {
        copies = sender.sightings.saturating_sub_signed(volume.packets);
        copied_bytes = sender.sighted_bytes.saturating_sub_signed(volume.bytes);
        (counters, maybe_copies, correction) = (own, 0, None);
        peer.count_needless_syn_acks(sender, payloads, &mut counters.spurious);
    }
    let mut doubts_repeats = correction.is_some_and(|own| own.doubts_repeats);
    if let Some(volume) =
        vantages.filter(|_| layered.is_none()).and_then(|own| own.volume_of_two_routes(sender, peer))
    {
        copies = sender.sightings.saturating_sub_signed(volume.packets);
        let before =
            std::mem::replace(&mut copied_bytes, sender.sighted_bytes.saturating_sub_signed(volume.bytes));
        doubts_repeats |= before != copied_bytes || vantages.is_some_and(|own| own.may_have_resent_early());
    }
    let bytes = sender.sighted_bytes.saturating_sub(copied_bytes);
    let least = vantages.map(|vantages| vantages.least_volume(sender, bytes, has_frames)).unwrap_or_default();
    // An assumed shift is confirmed if the acknowledgements end where the stream does.
    let acks_match = !peer.has(SeenFlags::ASSUMED_SHIFT) || peer.ack == sender.stream.next;
    let acks_seen = established && acks_match && peer.has(SeenFlags::ACK) && sender.has(SeenFlags::POSITION);
    // A retransmission was spurious if its bytes had been acknowledged, or if the receiver reported them with
    // a D-SACK (RFC 2883, section 4). Each counts in only one way.
    let dsacks = if peer.has(SeenFlags::FALSE_SACK) { 0 } else { peer.stream.counters().dsacks };
    let spurious = acks_seen.then(|| counters.spurious.saturating_add(dsacks).min(counters.retransmissions));
    let capture_loss = acks_seen
        .then(|| capture_loss(sender, peer))
        .filter(|capture_loss| capture_loss.count == 0 || !full.may_have_passed_uncaptured(side));
    let may_merge = full.payloads.iter().any(|own| own.has_longer_frames());
    let on_links = vantages.and_then(|vantages| vantages.loss_between(sender, peer, may_merge));
    let between = layered.map_or(on_links, |own| own.loss_between(on_links)).filter(|_| established);
    // What follows mends the vantages' own counts.
    let (all_vantages, vantages) = (vantages, vantages.filter(|_| layered.is_none()));
    if let (Some(vantages), Some(between)) = (vantages, between) {
        counters.unclassified -= vantages.classified_upstream(counters.unclassified, between.lost);
    }
    let unrequested = if peer.lacks_sack() { counters.unrequested } else { 0 };
    let explained =
        (spurious.unwrap_or(0).max(unrequested)).saturating_add(between.map_or(0, |between| between.lost));
    // Without the acknowledgements, nothing tells a segment that was lost from one that was retransmitted
    // spuriously.
    let lost_after = Some(counters.repeats.saturating_sub(explained)).filter(|&lost| lost == 0 || acks_seen);
    let maybe_needless = lost_after.map_or(0, |lost| lost.min(peer.hidden_dsacks()));
    let is_need_known = maybe_needless <= counters.retransmissions / RETRANSMISSIONS_PER_DOUBT;
    let (spurious, lost_after) = (spurious.filter(|_| is_need_known), lost_after.filter(|_| is_need_known));
    let unexplained = unrequested.saturating_sub(spurious.unwrap_or(0)).max(maybe_needless);
    let samples = vantages.map_or(0, |vantages| vantages.possible_samples(sender, peer.highest_ack()));
    let doubtful = counters.doubtful.saturating_add(samples).max(maybe_copies).min(counters.retransmissions);
    // Between parallel taps, reordering looks just like a longer route or a later clock.
    let is_sprayed =
        sender.has(SeenFlags::SPRAYED) && !all_vantages.is_some_and(|vantages| vantages.in_series());
    let counted = || Direction {
        sightings: sender.sightings,
        sighted_bytes: sender.sighted_bytes,
        packets: sender.sightings.saturating_sub(copies).max(least.packets.cast_unsigned()).max(1),
        bytes: bytes.max(least.bytes.cast_unsigned()),
        taps,
        retransmissions: Some(counters.retransmissions),
        retransmitted_bytes: Some(counters.retransmitted_bytes),
        spurious_retransmissions: spurious,
        reordered: (!is_sprayed).then_some(counters.reordered),
        unclassified: Some(counters.unclassified.saturating_add(unexplained).saturating_add(doubtful)),
        gaps: capture_loss.map(|capture_loss| capture_loss.count),
        gap_bytes: capture_loss.map(|capture_loss| capture_loss.bytes),
        lost_before_tap: established.then(|| counters.retransmissions_into_holes()),
        lost_between_taps: between.map(|between| between.lost),
        lost_after_tap: lost_after.filter(|_| established),
        lost_between: between.and_then(|between| between.worst),
        zero_windows: Some(counters.zero_windows),
        first_seq,
        last_seq,
        taken_back: Default::default(),
    };
    // Only its retransmissions show that a later piece is still an attempt.
    if !established && full.resumed.is_some() {
        return counted();
    }
    if let Some(layered) = layered
        && !sender.has_merged_parts()
        && all_vantages.is_some_and(|all| all.all_see_part_of(&sender.stream))
    {
        let is_ordered = !(layered.is_disordered || sender.has(SeenFlags::SPRAYED));
        let direction = Direction { reordered: is_ordered.then_some(counters.reordered), ..counted() };
        // Without SACK, only the order of segments and ACKs says which repeats were needed, and the branches change that.
        return match unexplained {
            0 => direction,
            _ => Direction {
                spurious_retransmissions: None,
                unclassified: None,
                lost_after_tap: None,
                ..direction
            },
        };
    }
    if sender.has_merged_parts() || vantages.is_some_and(|vantages| vantages.all_see_part_of(&sender.stream))
    {
        return Direction { reordered: None, ..without_loss_counts(counted()) };
    }
    if doubtful > counters.retransmissions / RETRANSMISSIONS_PER_DOUBT || doubts_repeats {
        // Whole taps count their own repeats, whatever the others' copies pass for.
        let between = between.filter(|between| between.is_of_whole_taps);
        let (lost_between_taps, lost_between) =
            (between.map(|own| own.lost), between.and_then(|own| own.worst));
        return Direction { lost_between_taps, lost_between, ..without_loss_counts(counted()) };
    }
    if between.is_none()
        && counters.repeats > 0
        && vantages.is_some_and(|vantages| vantages.has_loss_around_proxy(sender, peer))
    {
        // Without a handshake in the record, retransmissions of no known cause would read as its retries.
        if !acks_seen && (full.resumed.is_some() || full.client().is_none()) {
            return without_loss_counts(counted());
        }
        return Direction { lost_before_tap: None, lost_after_tap: None, ..counted() };
    }
    counted()
}

/// For a direction in which a copy cannot be told from a retransmission.
#[cold]
fn without_loss_counts(mut direction: Direction) -> Direction {
    (direction.retransmissions, direction.retransmitted_bytes) = (None, None);
    (direction.spurious_retransmissions, direction.unclassified) = (None, None);
    (direction.lost_before_tap, direction.lost_after_tap) = (None, None);
    (direction.lost_between_taps, direction.lost_between) = (None, None);
    direction
}
