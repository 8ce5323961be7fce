//! The taps with one TTL, counted as parallel ones. [`by_ttl`](super::by_ttl) says when that is believed.

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_timing::ShortMicros;

use super::entry::Headers;
use super::volume::Volume;
use crate::dedup::vantages::parallel::ParallelSighting;
use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::{SegmentContext, Stream};
use crate::stored::{Stored, stored_struct};

/// Across a bridge, half of the sightings are twins. Among sprayed taps, only some bare repeats and duplicate ACKs are.
const PACKETS_PER_TWIN: i64 = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Layer {
    pub(super) ttl: u8,
    pub(super) stream: Stream,
    pub(super) volume: Volume,
    pub(super) newest: Headers,
    pub(super) branches: Vec<Branch>,
    /// The packets that were the newest at their tap, and that look like one at another of its taps.
    pub(super) twins: u32,
    /// A tap has shown a packet after another had joined.
    pub(super) has_turns: bool,
    /// A tap has shown a segment in order after another had shown a later one.
    pub(super) is_disordered: bool,
}

stored_struct!(Layer { ttl, stream, volume, newest, branches, twins, has_turns, is_disordered });

/// One tap of a layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Branch {
    pub(super) tap: TapId,
    pub(super) next: SeqNumber,
    pub(super) lag: u8,
    /// It has gone on after bytes that another has shown. After a move, the old tap only carries on where it stood.
    pub(super) has_skipped: bool,
    pub(super) volume: Volume,
}

stored_struct!(Branch { tap, next, lag, has_skipped, volume });

impl Layer {
    pub(super) fn heap_bytes(&self) -> usize {
        size_of::<Layer>() + self.stream.heap_bytes() + self.branches.capacity() * size_of::<Branch>()
    }

    pub(super) fn observe(&mut self, tap: TapId, segment: &Segment, context: &SegmentContext) {
        let (headers, seq) = (Headers::of(segment), segment.seq());
        let known = self.branches.iter().position(|own| own.tap == tap);
        self.branches.extend(known.is_none().then_some(Branch {
            tap,
            next: seq,
            lag: 0,
            has_skipped: false,
            volume: Volume::NONE,
        }));
        let at = known.unwrap_or(self.branches.len() - 1);
        self.has_turns |= at + 1 < self.branches.len();
        let own = &mut self.branches[at];
        let volume = Volume::of(1, segment.len.into());
        (self.volume, own.volume) = (self.volume + volume, own.volume + volume);
        if segment.flags.any(Flags::RST) {
            return;
        }
        let coverage = self.stream.mark_seen(segment, self.newest.ip_id, true, context);
        let sighting = ParallelSighting {
            segment,
            coverage,
            in_order_here: !own.next.is_after(seq),
            timely: context.silence <= context.lag || context.silence == ShortMicros::MAX,
            is_newest: headers.is_after(&self.newest, false),
        };
        sighting.count(&mut self.stream, &mut own.lag, context);
        let skips_shown = self.stream.first_hole_in(own.next, own.next + 1).is_none();
        let is_overtaken = segment.len > 0 && sighting.fills_in_order() && coverage.opener.is_some();
        own.has_skipped |= segment.len > 0 && seq.is_after(own.next) && (skips_shown || is_overtaken);
        self.is_disordered |= is_overtaken;
        (own.next, self.newest) = (own.next.later(segment.end()), self.newest.later(&headers));
    }

    /// Adds the `handshake` of a tap that belongs to it.
    pub(super) fn take_in(&mut self, handshake: &Layer) {
        self.stream.start = self.stream.start.earlier(handshake.stream.start);
        self.stream.next = self.stream.next.later(handshake.stream.next);
        self.stream.edit_counters(|own| {
            let other = handshake.stream.counters();
            own.add_unshown(other.repeats.cast_signed(), 0, true);
            own.spurious = own.spurious.saturating_add(other.spurious);
        });
        self.volume = self.volume + handshake.volume;
        self.branches.extend(&handshake.branches);
    }

    /// Whether it has several taps, and they seldom show the same packet.
    pub(super) fn shares_out(&self) -> bool {
        self.branches.len() > 1 && i64::from(self.twins) * PACKETS_PER_TWIN < self.volume.packets
    }

    pub(super) fn is_sprayed(&self) -> bool {
        self.branches.iter().filter(|own| own.has_skipped).count() > 1
    }

    pub(super) fn shows_all_of(&self, union: &Stream) -> bool {
        (self.stream.start, self.stream.next) == (union.start, union.next)
            && self.stream.missing_bytes() <= union.missing_bytes()
    }
}
