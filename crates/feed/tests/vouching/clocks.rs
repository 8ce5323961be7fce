//! What a live feed makes of a switch's clock, and of the cluster's orders for its own.

use crosstap_clocks::{ClockOrder, Correction};
use crosstap_feed::{LiveFeed, LiveSettings, MirrorCounts};
use crosstap_protocol::clock::{ClockReading, Estimate};
use crosstap_protocol::messages::{Hello, NodeAddress, ToTap};
use crosstap_protocol::tap_buffer::{Capacity, TapBuffer};
use crosstap_timing::{MICROSECOND, SignedMicros, SteadyTime};

use super::*;

pub struct LiveAgent {
    pub feed: LiveFeed,
    pub buffer: TapBuffer,
    pub batches: Vec<Batch>,
    pub inherited_gaps: Vec<Range<CaptureTime>>,
    pub counts: MirrorCounts,
}

fn clocks(ms: u64) -> ClockReading {
    let cluster = Estimate { offset: at(0).since_zero().signed(), transit: Micros::ZERO };
    ClockReading { steady: SteadyTime::from_millis(ms), wall: at(ms).as_wall(), has_stepped: false, cluster }
}

impl LiveAgent {
    pub fn start(ms: u64) -> LiveAgent {
        name_ends();
        let hello = Hello { feed: 1, live: true, shards: 1, step: STEP, max_skew: STEP, span: None };
        let node = NodeAddress { name: "n".into(), address: "n".into() };
        let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(1 << 30));
        buffer.handle_connected(0);
        let feed =
            LiveFeed::new(LiveSettings::new(Sharding::new([0; 16], 1), STEP, STEP), clocks(ms), at(ms));
        LiveAgent {
            feed,
            buffer,
            batches: Vec::new(),
            inherited_gaps: Vec::new(),
            counts: MirrorCounts::default(),
        }
    }

    /// A round in which one frame may come, with some delay.
    pub fn round(&mut self, ms: u64, frame: Option<(Micros, Vec<u8>)>) {
        self.feed.handle_clocks(clocks(ms));
        self.feed.handle_orders(&mut self.buffer);
        if let Some((delay, data)) = &frame {
            let (time, wire_len) = (at(ms) + *delay, data.len() as u32);
            let frame = Frame { time, link_type: link_type::ETHERNET, wire_len, data };
            self.feed.handle_round(Round::single(&frame, false));
        }
        self.feed.handle_round(Round::reaching(at(ms)));
        self.feed.report(&mut self.buffer);
        let Some(output) = self.feed.poll_output(u64::MAX) else { return };
        self.inherited_gaps.extend(output.inherited_gaps);
        output.mirror_counts.into_iter().for_each(|counts| self.counts = counts);
        for batch in output.batches {
            self.batches.push(batch.clone());
            self.buffer.push(batch, SteadyTime::ZERO);
        }
    }

    fn order(&mut self, from_ms: u64, target_ms: i64) {
        let (before, target) = (SignedMicros::ZERO, SignedMicros::from_millis(target_ms));
        let correction = Correction { before, from: at(from_ms), target };
        let order = ClockOrder { made: at(from_ms), correction, moves: Vec::new() };
        self.buffer.handle_message(0, ToTap::ClockOrder(order), SteadyTime::ZERO);
    }

    pub fn is_gap(&self, ms: u64) -> bool {
        let lossy = self.batches.iter().filter(|batch| batch.lossy).map(|batch| batch.from..batch.to);
        lossy
            .chain(self.batches.iter().filter_map(|batch| batch.earlier_gap.clone()))
            .any(|gap| gap.contains(&at(ms)))
    }

    fn has_gap_after(&self, ms: u64) -> bool {
        (ms..END_MS).step_by(100).any(|ms| self.is_gap(ms))
    }
}

/// A frame every 2 ms, of which every other is 0.3 ms late. The cluster orders a correction after 3 s.
fn corrected(target_ms: i64, wrap: fn(u32, &[u8]) -> Vec<u8>) -> LiveAgent {
    let mut agent = LiveAgent::start(0);
    for number in 0..END_MS as u32 / 2 {
        if number == 1500 {
            agent.order(4000, target_ms);
        }
        let delay = u64::from(number % 2) * 300 * MICROSECOND;
        agent.round(2 * u64::from(number), Some((delay, wrap(number, &segment(ROUTER, number as u8)))));
    }
    agent
}

#[test]
fn a_switchs_timestamps_leave_a_correction_as_it_is() {
    for target_ms in [-50, 50] {
        let stamped = corrected(target_ms, |number, frame| erspan_iii(number, 20 * number, frame));
        let plain = corrected(target_ms, |_, frame| frame.to_vec());
        for end in (1..20).map(|second| at(1000 * second)) {
            let [stamped, plain] = [&stamped, &plain].map(|agent| {
                agent.batches.iter().filter(|batch| batch.to <= end).map(Batch::packets).sum::<u64>()
            });
            assert!(stamped.abs_diff(plain) <= 1, "{target_ms} ms: {stamped} packets for {plain} by {end:?}");
        }
        assert!(!stamped.has_gap_after(1000));
    }
}

#[test]
fn a_clock_that_needs_more_than_the_largest_correction_is_a_gap() {
    for (target_ms, is_gap) in [(-250, true), (250, true), (-240, false), (240, false)] {
        let agent = corrected(target_ms, |_, frame| frame.to_vec());
        assert!((4000..23_000).step_by(100).all(|ms| agent.is_gap(ms) == is_gap), "{target_ms} ms");
    }
}

/// So often a frame passes the switch, whose clock is off by `error_ms`, and takes `delay_ms` to come.
fn mirrored(every_ms: u64, error_ms: impl Fn(u64) -> i64, delay_ms: impl Fn(u64) -> u64) -> LiveAgent {
    let frame = |(ms, number): (u64, u32)| {
        let ticks = 10 * (1000 + ms).saturating_add_signed(error_ms(ms)) as u32;
        (ms + delay_ms(ms), erspan_iii(number, ticks, &segment(ROUTER, number as u8)))
    };
    let mut frames = Vec::from_iter((0..END_MS).step_by(every_ms as usize).zip(0..).map(frame));
    frames.sort_by_key(|frame| frame.0);
    let mut agent = LiveAgent::start(0);
    frames.into_iter().for_each(|(ms, data)| agent.round(ms, Some((Micros::ZERO, data))));
    agent
}

#[test]
fn a_step_of_a_switchs_clock_is_a_short_gap() {
    for (every_ms, step_ms) in
        [5, 100].into_iter().flat_map(|every| [-400, -60, -15, 15, 60, 400].map(|step| (every, step)))
    {
        let agent = mirrored(every_ms, |ms| if ms < 10_000 { 0 } else { step_ms }, |_| 0);
        assert!(agent.is_gap(10_000), "a step of {step_ms} ms, and a frame every {every_ms} ms");
        assert!(!agent.is_gap(8500) && !agent.has_gap_after(13_500), "{step_ms} ms, every {every_ms} ms");
    }
}

#[test]
fn a_mirrors_queues_and_jitter_are_no_step() {
    let delays: [fn(u64) -> u64; 4] = [
        |ms| (ms.saturating_sub(5000) / 20).min(80).min(15_000_u64.saturating_sub(ms) / 20),
        |ms| if (5000..6500).contains(&ms) { 60 } else { 0 },
        |ms| ms * ms / 25 % 41,
        |ms| 100_u64.saturating_sub(ms),
    ];
    for (place, delay_ms) in delays.into_iter().enumerate() {
        assert!(!mirrored(5, |_| 0, delay_ms).has_gap_after(1000), "delay {place}");
    }
}
