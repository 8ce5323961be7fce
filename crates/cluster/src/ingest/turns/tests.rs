use bytes::Bytes;
use crosstap_protocol::messages::Part;
use crosstap_protocol::tier::Tiers;
use crosstap_timing::{MILLISECOND, SECOND};

use super::*;
use crate::link::ClusterSize;

const MIB: u64 = 1 << 20;
const SHARDS: u64 = 16;
/// What a slice costs beyond its bytes.
const OVERHEAD_BYTES: u64 = 96;

/// One of 21 nodes, whose taps have an endless backlog. Its link is shared equally by the taps that send.
struct Rig {
    turns: Turns,
    budget: LinkBudget,
    tuning: Tuning,
    taps: Vec<Tap>,
    now: SteadyTime,
    bytes_per_ms: u64,
    round_trip_ms: u64,
    zeros: Bytes,
    /// How many taps were sending in the last millisecond.
    senders: usize,
    most_held_bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Tap {
    slice_bytes: u64,
    sent_slices: u64,
    /// With the time from which its bytes arrive.
    turn: Option<(Turn, SteadyTime)>,
    arrived_bytes: u64,
    is_cut_off: bool,
}

fn place(slices: u64) -> Place {
    (CaptureTime::from_secs(slices / SHARDS), ShardId((slices % SHARDS) as u16))
}

fn awaited(slices: u64) -> Awaited {
    let mut awaited = Awaited::default();
    awaited.add(place(slices));
    awaited
}

fn data((step_start, shard): Place, slice: Bytes) -> Data {
    let part = Part { shard, covers: SECOND, gaps: Default::default(), slice, packets: 1 };
    Data { step_start, settled: CaptureTime::ZERO, is_steered: false, parts: vec![part] }
}

impl Tap {
    fn ask(self) -> Ask {
        let step_bytes = (SHARDS - self.sent_slices % SHARDS) * (self.slice_bytes + OVERHEAD_BYTES);
        Ask { from: place(self.sent_slices), step_bytes, has_more: true }
    }
}

impl Rig {
    fn new(usable_mib: u64, slices_kib: &[u64], round_trip_ms: u64) -> Rig {
        let tuning = Tuning::with_usable_bytes(usable_mib * MIB);
        let size = ClusterSize { taps: slices_kib.len() as u64, nodes: 21, step: 2 * SECOND };
        let (mut turns, now) =
            (Turns::new(NodeId(0), &tuning, size.taps), SteadyTime::from_millis(round_trip_ms));
        let mut budget = LinkBudget::new(size);
        let taps =
            Vec::from_iter(slices_kib.iter().map(|kib| Tap { slice_bytes: kib << 10, ..Tap::default() }));
        for (link, tap) in (0..).zip(&taps) {
            turns.open(link, Site { first_tap: link as usize, taps: 1 }, SteadyTime::ZERO);
            turns.end_turn(&mut budget, link, now);
            turns.handle_ask(link, tap.ask(), now);
        }
        let zeros = vec![0; 16 << 20].into();
        Rig {
            turns,
            budget,
            tuning,
            taps,
            now,
            bytes_per_ms: 300_000,
            round_trip_ms,
            zeros,
            senders: 0,
            most_held_bytes: 0,
        }
    }

    fn analysed_slices(&self) -> u64 {
        self.taps.iter().map(|tap| tap.sent_slices).min().unwrap()
    }

    /// Returns how much of the link was used, in percent.
    fn run(&mut self, ms: u64) -> u64 {
        let sent_bytes =
            |rig: &Rig| rig.taps.iter().map(|tap| tap.sent_slices * tap.slice_bytes).sum::<u64>();
        let before_bytes = sent_bytes(self);
        (0..ms).for_each(|_| self.step());
        100 * (sent_bytes(self) - before_bytes) / (ms * self.bytes_per_ms)
    }

    fn step(&mut self) {
        self.now += MILLISECOND;
        let (now, analysed) = (self.now, self.analysed_slices());
        self.turns.handle_progress(awaited(analysed));
        self.budget.tick(now);
        self.turns.tick(&mut self.budget, now, |_, _| {});
        while let Some((link, ToTap::Turn { turn, .. })) = self.turns.poll(&mut self.budget, now) {
            self.taps[link as usize].turn = Some((turn, now + self.round_trip_ms * MILLISECOND));
        }
        let is_sending = |tap: &Tap| !tap.is_cut_off && tap.turn.is_some_and(|(_, from)| from <= now);
        self.senders = self.taps.iter().filter(|tap| is_sending(tap)).count();
        for (link, tap) in (0..).zip(&mut self.taps).filter(|(_, tap)| is_sending(tap)) {
            tap.arrived_bytes += self.bytes_per_ms / self.senders as u64;
            while let Some((turn, from)) = tap.turn.filter(|_| tap.arrived_bytes >= tap.slice_bytes) {
                let data = data(place(tap.sent_slices), self.zeros.slice(..tap.slice_bytes as usize));
                self.turns.handle_data(&mut self.budget, link, &data, now).unwrap();
                (tap.sent_slices, tap.arrived_bytes) =
                    (tap.sent_slices + 1, tap.arrived_bytes - tap.slice_bytes);
                tap.turn = Some((turn.after(&data), from)).filter(|(rest, _)| !rest.is_over());
            }
            if tap.turn.is_none() {
                tap.arrived_bytes = 0;
                self.turns.handle_ask(link, tap.ask(), now);
            }
        }
        let held_bytes = self.taps.iter().map(|tap| (tap.sent_slices - analysed) * tap.slice_bytes).sum();
        self.most_held_bytes = self.most_held_bytes.max(held_bytes);
    }
}

#[test]
fn a_backlog_fills_the_link_from_few_taps_at_a_time_and_the_oldest_steps_come_first() {
    let mut rig = Rig::new(16_384, &[200; 140], 30);
    assert!(rig.run(4000) >= 85);
    let steps = || rig.taps.iter().map(|tap| tap.sent_slices / SHARDS);
    assert!(rig.senders <= 24 && steps().max() <= steps().min().map(|least| least + 1));
    assert!(rig.budget.busy() > 3900 * MILLISECOND);
}

#[test]
fn on_a_link_that_is_far_too_narrow_most_taps_still_wait_so_that_none_is_blamed() {
    let mut rig = Rig::new(16_384, &[200; 140], 30);
    rig.bytes_per_ms /= 5;
    rig.run(15_000);
    assert!(rig.senders <= 24, "{}", rig.senders);
}

#[test]
fn the_two_steps_after_the_awaited_one_are_fetched_if_the_tables_can_spare_the_memory() {
    let steps = |spare_bytes| {
        // The queue holds a step and a third.
        let mut rig = Rig::new(1024, &[150; 20], 1);
        rig.turns.set_spare_bytes(spare_bytes);
        rig.taps[0].is_cut_off = true;
        rig.run(3000);
        rig.taps[1..].iter().map(|tap| tap.sent_slices).sum::<u64>() / (18 * SHARDS)
    };
    assert_eq!([0, 500 * MIB].map(steps), [1, 3]);
}

#[test]
fn a_long_link_gets_more_turns_at_a_time() {
    let mut rig = Rig::new(16_384, &[200; 140], 300);
    rig.run(3000);
    let used_percent = rig.run(5000);
    assert!(used_percent >= 60, "{used_percent}");
}

#[test]
fn a_round_trip_brings_several_small_steps() {
    let mut rig = Rig::new(16_384, &[1; 20], 40);
    rig.run(200);
    assert!(rig.analysed_slices() / SHARDS > 10);
}

#[test]
fn a_standing_turn_is_renewed_when_half_is_used_and_only_while_there_is_memory() {
    let Rig { mut turns, mut budget, tuning, now, zeros, .. } = Rig::new(512, &[1], 1);
    turns.handle_progress(awaited(0));
    let mut renewals = 0;
    let sent = (1..1000).take_while(|step| {
        turns.tick(&mut budget, now, |_, _| renewals += 1);
        turns
            .handle_data(&mut budget, 0, &data(place(step * SHARDS), zeros.slice(..MIB as usize / 8)), now)
            .is_ok()
    });
    let sent_bytes = sent.count() as u64 * MIB / 8;
    assert!((tuning.queue_bytes() / 3..tuning.queue_bytes()).contains(&sent_bytes));
    assert_eq!(renewals, 2 * sent_bytes / MIB);
}

#[test]
fn taps_that_are_cut_off_in_their_turns_hold_the_others_up_only_briefly() {
    let mut rig = Rig::new(16_384, &[200; 60], 1);
    rig.step();
    rig.taps.iter_mut().for_each(|tap| tap.is_cut_off = tap.turn.is_some());
    rig.run(2000);
    assert!(rig.taps.iter().all(|tap| tap.is_cut_off || tap.sent_slices >= SHARDS));
}

#[test]
fn uneven_steps_that_do_not_fit_come_in_parts_within_the_memory() {
    let mut rig = Rig::new(64, &[2048, 1024, 8, 8, 8], 1);
    assert!(rig.run(2000) >= 70);
    assert!(rig.most_held_bytes <= rig.tuning.window_bytes(), "{}", rig.most_held_bytes);
}

#[test]
fn slices_that_are_each_larger_than_the_memory_come_one_shard_at_a_time() {
    let mut rig = Rig::new(1, &[4096; 3], 1);
    rig.run(1000);
    assert!(rig.analysed_slices() > SHARDS);
    assert_eq!(rig.most_held_bytes, 12 * MIB);
}

#[test]
fn while_a_tap_is_awaited_the_others_fill_only_the_queue_and_are_told_once_that_they_wait() {
    let mut rig = Rig::new(256, &[16; 4], 1);
    rig.taps[0].is_cut_off = true;
    rig.run(200);
    let queue_bytes = rig.tuning.queue_bytes();
    assert!((queue_bytes / 2..=queue_bytes).contains(&rig.most_held_bytes));
    let mut told = Vec::new();
    (1..3).for_each(|seconds| {
        rig.turns.tick(&mut rig.budget, rig.now + seconds * SECOND, |link, _| told.push(link))
    });
    told.sort_unstable();
    assert_eq!(told, [1, 2, 3]);
}

#[test]
fn a_closed_link_gives_back_its_turns_memory() {
    let mut rig = Rig::new(64, &[128; 2], 1);
    let later = Ask { from: place(SHARDS), step_bytes: 4 * MIB, has_more: false };
    (0..2).for_each(|link| rig.turns.handle_ask(link, later, rig.now));
    rig.turns.handle_progress(awaited(0));
    let (first, _) = rig.turns.poll(&mut rig.budget, rig.now).unwrap();
    assert_eq!(rig.turns.poll(&mut rig.budget, rig.now), None);
    rig.turns.close(&mut rig.budget, first);
    assert_eq!(rig.turns.poll(&mut rig.budget, rig.now).unwrap().0, 1 - first);
}

#[test]
fn deferred_slices_neither_come_before_later_prompt_ones_nor_take_their_memory() {
    let Rig { mut turns, mut budget, tuning, now, zeros, .. } = Rig::new(64, &[128; 2], 1);
    let (prompt, deferred) = (place(9 * SHARDS), place(SHARDS - 1));
    let ask = |from| Ask { from, step_bytes: tuning.queue_bytes(), has_more: false };
    turns.handle_ask(0, ask(deferred), now);
    turns.handle_ask(1, ask(prompt), now);
    let mut awaited = Awaited::new(Tiers { first_deferred: deferred.1, ..Tiers::default() });
    [prompt, deferred].into_iter().for_each(|place| awaited.add(place));
    turns.handle_progress(awaited);
    assert_eq!(turns.poll(&mut budget, now).unwrap().0, 1);
    turns.end_turn(&mut budget, 1, now);

    assert_eq!(turns.poll(&mut budget, now).unwrap().0, 0);
    turns
        .handle_data(&mut budget, 0, &data(deferred, zeros.slice(..tuning.queue_bytes() as usize)), now)
        .unwrap();
    turns.handle_ask(1, ask(place(10 * SHARDS)), now);
    let Some((1, ToTap::Turn { turn, .. })) = turns.poll(&mut budget, now) else {
        panic!("no turn for the next step")
    };
    assert!(turn.left_bytes() > tuning.queue_bytes() / 2);
}

#[test]
fn data_is_refused_without_a_turn_and_from_a_tap_that_keeps_sending_other_steps_than_it_asks_for() {
    let Rig { mut turns, mut budget, taps, now, zeros, .. } = Rig::new(64, &[1], 1);
    turns.handle_progress(awaited(0));
    assert_eq!(turns.handle_data(&mut budget, 0, &data(place(0), zeros.clone()), now), Err(OutOfTurn));
    let refused = (1..100).find(|step| {
        turns.handle_ask(0, taps[0].ask(), now);
        turns.poll(&mut budget, now).unwrap();
        turns.handle_data(&mut budget, 0, &data(place(step * SHARDS), zeros.clone()), now).is_err()
    });
    assert_eq!(refused, Some(18));
}

/// The first 20 of 140 taps are one site, and owe 20 s. Gives how many of them, and of the others, get a turn.
fn senders_beside_a_debt(live_taps: u64, are_behind: bool) -> (usize, usize) {
    let (size, now) = (ClusterSize { taps: 140, nodes: 21, step: 2 * SECOND }, SteadyTime::ZERO);
    let (mut turns, budget) = (
        Turns::new(NodeId(0), &Tuning::with_usable_bytes(1024 * MIB), size.taps),
        &mut LinkBudget::new(size),
    );
    turns.handle_progress(awaited(20 * SHARDS));
    for link in 0..20 + live_taps {
        turns.open(link, Site { first_tap: link as usize / 20, taps: 20 }, now);
        turns.end_turn(budget, link, now);
        let (from, has_more) = if link < 20 { (place(0), true) } else { (place(20 * SHARDS), are_behind) };
        turns.handle_ask(link, Ask { from, step_bytes: 1000, has_more }, now);
    }
    let senders = std::iter::from_fn(|| turns.poll(budget, now));
    let (owing, live): (Vec<_>, Vec<_>) = senders.partition(|&(link, _)| link < 20);
    (owing.len(), live.len())
}

#[test]
fn a_sites_debt_gets_a_few_of_the_turns_that_live_slices_leave() {
    assert_eq!(
        [120, 22, 0].map(|live_taps| senders_beside_a_debt(live_taps, false)),
        [(0, 24), (2, 22), (3, 0)]
    );
}

#[test]
fn a_debt_does_not_starve_behind_the_backlog_of_the_other_taps() {
    assert_eq!(senders_beside_a_debt(120, true), (3, 21));
}
