//! Analyses the sightings of each TTL apart, while several taps share one.
//!
//! In sprayed layers, and when a route moves to taps that are as far from the sender, no one tap shows the whole direction.
//! But the taps with one TTL do so between them, and show each packet once. So such a *layer* is counted as parallel taps are.
//! That takes no matching, so it holds whatever the headers, and whatever the clocks of the other layers.

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_timing::ShortMicros;

use super::entry::Headers;
use super::layer::{Branch, Layer};
use super::{Ledger, MAX_LANES, Volume};
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::vantages::{LossBetweenTaps, Vantages};
use crate::seq::{SegmentExt, Timestamp};
use crate::sequence::{SegmentContext, SequenceCounters, Stream};

/// After so many packets, a tap that has nearly all of them is no sprayed one.
const TELLING_PACKETS: i64 = 64;

/// What a direction's layers have counted.
#[derive(Clone, Copy)]
pub struct LayeredCount {
    pub volume: Volume,
    pub counters: SequenceCounters,
    /// What was lost between the first layer and the last that has shown everything, if there are two such.
    lost_between: Option<u32>,
    /// The first layer's taps disagree on the order of some segments.
    pub is_disordered: bool,
    is_sprayed: bool,
    has_turns: bool,
    has_moved: bool,
}

impl LayeredCount {
    /// Whether the loss that the vantages have found `on_links` stands. No link joins two sprayed layers.
    pub fn agrees_with(&self, on_links: Option<LossBetweenTaps>) -> bool {
        let most = self.lost_between.filter(|_| self.has_turns).unwrap_or(self.counters.repeats);
        self.has_moved || (!self.is_sprayed && on_links.is_some_and(|own| own.lost <= most))
    }

    /// The loss between taps, given what the vantages have found `on_links`.
    pub fn loss_between(&self, on_links: Option<LossBetweenTaps>) -> Option<LossBetweenTaps> {
        let on_no_link = |lost| LossBetweenTaps { lost, ..LossBetweenTaps::default() };
        if self.agrees_with(on_links) { on_links } else { self.lost_between.map(on_no_link) }
    }
}

impl Ledger {
    /// Takes in a match between two lanes with this TTL. It `is_sure` if only one packet can have those headers.
    pub(super) fn note_twin(&mut self, ttl: u8, is_sure: bool) {
        if is_sure {
            self.layers = Vec::new();
        }
        self.layers
            .iter_mut()
            .filter(|own| own.ttl == ttl)
            .for_each(|own| own.twins = own.twins.saturating_add(1));
    }
}

impl Vantages {
    /// The layers to begin with, when a vantage joins with `segment`. `None` unless the others have been a
    /// plain series or plainly parallel, so that their counts are right.
    pub(super) fn first_layers(
        &mut self,
        segment: &Segment,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) -> Option<Vec<Layer>> {
        let sharers = |ttl| self.active().filter(|own| own.ttl == ttl).count();
        let is_plain = match self.in_series() {
            // A second tap is of a plain series, or plainly parallel, unless it has another TTL and only one has the SYN.
            _ if self.list.len() == 2 => {
                sharers(segment.ttl) == 0
                    && segment.flags.any(Flags::SYN) != sender.has(SeenFlags::ANY_SYN)
                    && !self.in_series()
            }
            true => {
                self.active().all(|own| own.ttl == 0 || sharers(own.ttl) == 1)
                    && !segment.flags.any(Flags::SYN)
                    && !self.has_latecomers()
            }
            false => self
                .active()
                .all(|own| own.ttl == 0 || self.active().all(|other| [0, own.ttl].contains(&other.ttl))),
        };
        let (census, mut layers) =
            (self.census_of_payload(sender).filter(|_| is_plain)?, Vec::<Layer>::new());
        if self.list.iter().zip(&census).any(|(own, &shown)| !own.active && shown != Volume::NONE) {
            return None;
        }
        // What a vantage has been credited with may have passed the new one.
        self.restart_resends(sender, segment, context);
        let has_own_streams = self.in_series() && self.active().count() > 1;
        for (at, (own, shown)) in self.list.iter().zip(census).enumerate().filter(|(_, (own, _))| own.active)
        {
            let mut stream =
                if has_own_streams && own.has_position { &own.stream } else { &sender.stream }.clone();
            if !has_own_streams && self.active().any(|other| other.ttl == 0) && self.active().count() > 1 {
                // Of parallel taps, only the one whose TTL is unknown has shown the SYN.
                stream.start = stream.start + u32::from(own.ttl != 0);
                if own.ttl == 0 {
                    stream = Stream::at(stream.start);
                    stream.next = stream.start + 1;
                }
            }
            let ttl = own.ttl;
            if ttl == 0 || layers.iter().all(|layer| layer.ttl != ttl) {
                let (ack, ts_val) =
                    if has_own_streams { (own.ack, own.ts_val) } else { (sender.ack, sender.ts_val) };
                let ts_val = if sender.has(SeenFlags::TIMESTAMPS) { ts_val } else { Timestamp(0) };
                let newest = Headers::at(stream.next, ack, ts_val, 0);
                layers.reserve_exact(1);
                layers.push(Layer { ttl, stream: stream.clone(), newest, ..Layer::default() });
            }
            let layer = layers.iter_mut().rfind(|layer| layer.ttl == ttl)?;
            let next = if own.has_position { own.stream.next } else { stream.next };
            // The tap that is joining may be the second.
            layer.branches.reserve_exact(1 + usize::from(layer.branches.is_empty()));
            layer.branches.push(Branch {
                tap: own.tap,
                next,
                lag: own.lag,
                has_skipped: !has_own_streams && self.skippers.contains(at),
                volume: shown,
            });
            layer.volume = layer.volume + shown;
        }
        Some(layers)
    }

    /// Gives a sighting to its layer, if there are any.
    pub(super) fn observe_in_layer(
        &mut self,
        tap: TapId,
        segment: &Segment,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) {
        let Some(layers) = self.ledger_mut().map(|own| &mut own.layers).filter(|all| !all.is_empty()) else {
            return;
        };
        // A tap whose TTL was unknown has shown only the handshake.
        let unknown =
            layers.iter().position(|own| own.ttl == 0 && own.branches.iter().any(|branch| branch.tap == tap));
        let handshake = unknown.map(|at| layers.remove(at));
        let at = layers.iter().position(|own| own.ttl == segment.ttl).unwrap_or(layers.len());
        if at >= MAX_LANES {
            return *layers = Vec::new();
        }
        if at == layers.len() {
            let start = sender.stream.start + u32::from(sender.has(SeenFlags::ANY_SYN));
            let newest = Headers::at(start, segment.ack(), Timestamp(0), 0);
            layers.reserve_exact(1);
            layers.push(Layer { ttl: segment.ttl, stream: Stream::at(start), newest, ..Layer::default() });
        }
        handshake.iter().for_each(|own| layers[at].take_in(own));
        let is_timed = segment.ttl == sender.ttl;
        let context = SegmentContext {
            ack_is_timely: context.ack_is_timely && is_timed && tap == sender.tap,
            peer_lacks_sack: context.peer_lacks_sack && is_timed,
            // Another layer's sighting has ended the silence before a keep-alive.
            silence: if is_timed { context.silence } else { ShortMicros::MAX },
            may_be_copy: false,
            ..*context
        };
        layers[at].observe(tap, segment, &context);
    }

    fn layers(&self) -> &[Layer] {
        self.ledger().map_or(&[], |own| &own.layers)
    }

    /// Whether the first layer's taps go on sharing the packets out, so that the vantages cannot count alone.
    pub(super) fn needs_layers(&self) -> bool {
        self.layers().iter().max_by_key(|own| own.ttl).is_some_and(|first| {
            let all = first.volume.packets;
            let is_share = |own: &Branch| all < TELLING_PACKETS || own.volume.packets < all - all / 8;
            first.shares_out()
                && first.branches.iter().all(is_share)
                && self.active().filter(|own| own.ttl == first.ttl).count() > 1
        })
    }

    /// The counts of the sprayed layer with this TTL. No one of its vantages knows all of its repeats.
    #[inline]
    pub fn counters_of_layer(&self, ttl: u8) -> Option<SequenceCounters> {
        let layer = self.layers().iter().find(|own| own.ttl == ttl && own.shares_out() && own.is_sprayed());
        layer.filter(|_| self.in_series()).map(|own| own.stream.counters())
    }

    pub(in crate::dedup::vantages) fn has_sprayed_layer(&self) -> bool {
        self.layers().iter().any(Layer::is_sprayed)
    }

    /// Whether several taps with this TTL are counted as a layer. Any may have an unknown one.
    #[inline]
    pub(in crate::dedup::vantages) fn counts_layer(&self, ttl: u8) -> bool {
        let (layers, is_own) = (self.layers(), |own: &&Layer| own.ttl != 0 && [own.ttl, 0].contains(&ttl));
        let may_lack_tap = |own: &Layer| own.twins == 0 && layers.iter().any(|other| other.ttl == 0);
        layers.iter().filter(is_own).any(|own| own.shares_out() || may_lack_tap(own))
    }

    /// `None` unless the first layer has shown the whole direction, and its taps have shared that out.
    #[inline]
    pub fn layered_count(&self, sender: &HalfConnection) -> Option<LayeredCount> {
        if self.layers().is_empty() {
            return None;
        }
        let (mut layers, union) = (self.layers().to_vec(), &sender.stream);
        // A layer that lacks the SYN has had it at a tap that has shown no more.
        let handshake = self.layers().iter().filter(|own| own.ttl == 0).max_by_key(|own| own.volume.packets);
        for (layer, handshake) in
            layers.iter_mut().filter(|own| own.stream.start != union.start).zip(handshake.into_iter().cycle())
        {
            layer.take_in(handshake);
        }
        let first = layers.iter().max_by_key(|own| own.ttl)?;
        let others = || layers.iter().filter(|own| ![0, first.ttl].contains(&own.ttl));
        // A tap that has shown everything may have a bridge to the others, unless the next layer has shown just as much.
        let is_whole_tap =
            |own: &Branch| own.volume.bytes > 0 && own.volume.bytes + 2 >= (union.next - union.start).into();
        let may_be_bridged = first.branches.iter().any(is_whole_tap)
            && !others().any(|own| own.volume == first.volume && own.shares_out());
        let is_whole = first.shares_out()
            && first.shows_all_of(union)
            && first.newest.ack == sender.ack
            // Branches of different lengths have different TTLs too.
            && (self.in_series() || others().next().is_none() || self.ledger().is_some_and(Ledger::shows_series))
            && others().all(|own| own.volume.at_most(first.volume) == own.volume);
        if !is_whole || may_be_bridged {
            return None;
        }
        let mut counters = first.stream.counters();
        let whole = || others().filter(|own| own.shows_all_of(union));
        // Only the layer that times the direction knows which repeats were needless.
        for own in whole().map(|own| own.stream.counters()) {
            (counters.spurious, counters.unrequested) =
                (counters.spurious.max(own.spurious), counters.unrequested.max(own.unrequested));
        }
        let last = whole().min_by_key(|own| own.ttl);
        let lost_between = last.map(|last| counters.repeats.saturating_sub(last.stream.counters().repeats));
        Some(LayeredCount {
            volume: Volume { repeats: counters.retransmissions.into(), ..first.volume },
            counters,
            lost_between,
            is_disordered: first.is_disordered,
            has_turns: first.has_turns,
            has_moved: self.has_left_first_route(sender) && !first.is_sprayed(),
            is_sprayed: first.is_sprayed(),
        })
    }
}
