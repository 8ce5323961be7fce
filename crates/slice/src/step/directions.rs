//! Finds each packet's shard and opening.
//!
//! Directions are kept in a direct-mapped *cache*, not a table. A miss only makes one more opening, and sorting joins a
//! key's openings anyway. So the hash needs no secret: flows that are chosen to collide cost no more than new ones.

use crosstap_packet::{Flags, Flow, Parsed, prefetch_far};
use fearless_simd::prelude::*;
use fearless_simd::{u8x64, u32x8};

use super::group::{GROUP_PACKETS, PacketGroup, Route, places};
use super::logs::Logs;
use super::packets::{GroupPackets, GroupSource};
use crate::Sharding;
use crate::activity::Activity;
use crate::unrolled::for_each_place;

/// Between these bounds the cache grows to keep a line for each of a step's misses. The most take 16 MiB: packets come in
/// bursts, so more lines save less in misses than they cost in waiting for memory.
const MIN_LINES: usize = 16;
const MAX_LINES: usize = 1 << 18;

pub struct Directions {
    sharding: Sharding,
    /// A power of two of them.
    lines: Vec<DirectionLine>,
    /// In this step, not counting those of a SYN or RST.
    misses: usize,
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct DirectionLine {
    flow: Flow,
    route: Route,
    hash: u32,
    /// The place in its group of the packet that entered it.
    first: u8,
}

impl DirectionLine {
    /// No flow has these ports.
    const EMPTY: DirectionLine = DirectionLine {
        flow: Flow { addresses: [0; _], ports: u64::MAX },
        route: Route { opening: 0, shard: 0, connection: 0 },
        hash: 0,
        first: 0,
    };

    #[inline(always)]
    fn holds<S: Simd>(&self, simd: S, flow: &Flow) -> bool {
        self.likeness(simd, flow) == u8::MAX
    }

    /// All ones if it holds the flow.
    #[inline(always)]
    fn likeness<S: Simd>(&self, simd: S, flow: &Flow) -> u8 {
        let (own, other): (&[u32; 10], &[u32; 10]) =
            (bytemuck::cast_ref(&self.flow), bytemuck::cast_ref(flow));
        let first = u32x8::from_slice(simd, &own[..8]).simd_eq(u32x8::from_slice(simd, &other[..8]));
        let last = u32x8::from_slice(simd, &own[2..]).simd_eq(u32x8::from_slice(simd, &other[2..]));
        (first & last).to_bitmask() as u8
    }
}

/// Few packets follow a SYN or RST. So those get the hash zero, which takes no line, and a flood of them leaves
/// the cache alone.
#[inline(always)]
pub fn hash(Parsed { row, flow, .. }: &Parsed) -> u32 {
    std::hint::select_unpredictable(row.flags().any(Flags::SYN | Flags::RST), 0, flow_hash(flow))
}

#[inline(always)]
pub fn flow_hash(flow: &Flow) -> u32 {
    const ODD: u128 = 0x9e37_79b9_7f4a_7c15;
    // It leaves out IPv6's prefixes, since flows that differ in nothing else are rare.
    let pair = |at: usize| u64::from(flow.addresses[at]) | u64::from(flow.addresses[at + 1]) << 32;
    let product = u128::from(pair(2).wrapping_add(flow.ports) ^ pair(6)) * ODD;
    (product as u64 ^ (product >> 64) as u64) as u32
}

/// The packets whose hash is not zero.
#[inline(always)]
fn with_hashes<S: Simd>(simd: S, group: &PacketGroup) -> u64 {
    let mut packets = 0;
    for hashes in group.hashes.as_chunks().0.iter().rev() {
        packets = packets << 8 | u32x8::load_array_ref(simd, hashes).simd_ne(0).to_bitmask();
    }
    packets
}

impl Directions {
    pub const MOST_BYTES: usize = MAX_LINES * size_of::<DirectionLine>();
    pub const BYTES_EACH: usize = size_of::<DirectionLine>();

    pub fn new(sharding: Sharding) -> Directions {
        Directions { sharding, lines: vec![DirectionLine::EMPTY; MIN_LINES], misses: 0 }
    }

    /// The memory that this step's directions need.
    #[inline(always)]
    pub fn bytes(&self) -> usize {
        self.needed_lines() * size_of::<DirectionLine>()
    }

    #[inline(always)]
    fn needed_lines(&self) -> usize {
        MAX_LINES.min(self.misses)
    }

    /// Forgets the step. It gives memory back if an earlier step needed far more.
    pub fn restart(&mut self) {
        if self.lines.len() > MIN_LINES.max(4 * self.needed_lines()) {
            self.lines = vec![DirectionLine::EMPTY; self.lines.len() / 2];
        }
        self.lines.fill(DirectionLine::EMPTY);
        self.misses = 0;
    }

    /// Between steps, frees the cache.
    pub fn shrink(&mut self) {
        self.lines = vec![DirectionLine::EMPTY; MIN_LINES];
    }

    /// Sets the group's hashes, and starts fetching their lines.
    #[inline(always)]
    pub fn hash(&self, parsed: &impl GroupPackets, group: &mut PacketGroup) {
        let (lines, last) = (self.lines.as_ptr(), self.lines.len() - 1);
        for_each_place(
            group.len,
            #[inline(always)]
            |at| {
                group.hashes[at] = match parsed.form() {
                    GroupSource::Parsed(packets) => hash(&packets[at]),
                    GroupSource::Lent(lent) => lent.hashes[at],
                };
                prefetch_far(lines.wrapping_add(group.hashes[at] as usize & last));
            },
        );
    }

    /// Sets the routes of a group that has been hashed, and makes the openings that this takes. Its packets `v6` are IPv6.
    #[inline(always)]
    pub fn find<S: Simd>(
        &mut self,
        simd: S,
        parsed: &impl GroupPackets,
        group: &mut PacketGroup,
        v6: u64,
        logs: &mut Logs,
    ) {
        let missed = self.look_up(simd, parsed, group);
        group.with_openings = 0;
        if missed == 0 {
            return;
        }
        let cached = missed & with_hashes(simd, group);
        let entered = self.enter(simd, parsed, group, cached);
        let followers = cached & !entered;
        // Each IP version has loops of its own, since no predictor can guess the version.
        self.assign_shards(simd, parsed, group, missed & !followers & !v6, false);
        self.assign_shards(simd, parsed, group, missed & !followers & v6, true);
        group.with_openings = missed & !followers;
        self.open(group, missed & !followers, logs);
        for at in places(followers) {
            let Route { opening, shard, connection } =
                group.routes[group.routes[at].opening as usize % GROUP_PACKETS];
            group.routes[at] = Route { opening, shard, connection };
        }
        self.misses += entered.count_ones() as usize;
        if self.needed_lines() > self.lines.len() {
            self.grow();
        }
    }

    /// Returns the packets that it has not found. It has no branch, so its loads overlap.
    #[inline(always)]
    fn look_up<S: Simd>(&self, simd: S, parsed: &impl GroupPackets, group: &mut PacketGroup) -> u64 {
        let (last, mut likenesses) = (self.lines.len() - 1, [u8::MAX; GROUP_PACKETS]);
        let lines = &self.lines[..=last];
        for_each_place(
            group.len,
            #[inline(always)]
            |at| {
                let line = &lines[group.hashes[at] as usize & last];
                group.routes[at] = line.route;
                likenesses[at] = line.likeness(simd, parsed.flow(at));
            },
        );
        u8x64::load_array_ref(simd, std::hint::black_box(&likenesses)).simd_ne(u8::MAX).to_bitmask()
    }

    /// Gives lines to the `missed` packets. Returns those that are the first of their direction. The
    /// others get that packet's place for their opening.
    #[inline(always)]
    fn enter<S: Simd>(
        &mut self,
        simd: S,
        parsed: &impl GroupPackets,
        group: &mut PacketGroup,
        missed: u64,
    ) -> u64 {
        let (last, mut new) = (self.lines.len() - 1, 0);
        let lines = &mut self.lines[..=last];
        for at in places(missed) {
            let (flow, hash) = (parsed.flow(at), group.hashes[at]);
            let line = &mut lines[hash as usize & last];
            // The line may hold a direction that the look-up did not find only if this loop has entered it.
            let is_new = !line.holds(simd, flow);
            line.first = std::hint::select_unpredictable(is_new, at as u8, line.first);
            (line.flow, line.hash) = (*flow, hash);
            group.routes[at].opening = line.first.into();
            new |= u64::from(is_new) << at;
        }
        new
    }

    /// Numbers the openings of these `packets`, and lets their lines have their routes.
    #[inline(always)]
    fn open(&mut self, group: &mut PacketGroup, packets: u64, logs: &mut Logs) {
        let last = self.lines.len() - 1;
        let lines = &mut self.lines[..=last];
        for at in places(packets) {
            let (Route { shard, connection, .. }, hash) = (group.routes[at], group.hashes[at]);
            let opening = logs.open(shard);
            group.routes[at].opening = opening;
            // A packet without a hash leaves the line as it is. The compiler would make a branch of a plain choice.
            let kept = &mut lines[hash as usize & last].route;
            let [old, new] = [*kept, Route { opening, shard, connection }].map(bytemuck::cast::<_, u64>);
            *kept = bytemuck::cast(old ^ ((old ^ new) * u64::from(hash != 0)));
        }
    }

    #[inline(always)]
    fn assign_shards<S: Simd>(
        &mut self,
        simd: S,
        parsed: &impl GroupPackets,
        group: &mut PacketGroup,
        mut packets: u64,
        is_v6: bool,
    ) {
        let (sharding, openings) = (&self.sharding, &mut group.openings);
        for at in places(packets) {
            let flow = parsed.flow(at);
            (openings[at].key, openings[at].sender) = flow.key_as(is_v6);
            group.routes[at].connection = Activity::connection(flow).into();
        }
        while packets != 0 {
            // If fewer than four are left, the last is repeated.
            let (mut four, last) = ([0; 4], 1 << packets.ilog2());
            for at in &mut four {
                *at = (packets | last).trailing_zeros() as usize % GROUP_PACKETS;
                packets &= packets.wrapping_sub(1);
            }
            let hashes = sharding.hashes(simd, four.map(|at| &openings[at].key), is_v6);
            for (at, hash) in four.into_iter().zip(hashes) {
                (group.routes[at].shard, openings[at].key_hash) = (sharding.shard_by(hash), hash as u32);
            }
        }
    }

    #[cold]
    fn grow(&mut self) {
        let len = self.needed_lines().next_power_of_two();
        for line in std::mem::replace(&mut self.lines, vec![DirectionLine::EMPTY; len]) {
            self.lines[line.hash as usize % len] = line;
        }
    }
}
