//! A live feed on a given clock, judged by what it delivers and by its heartbeats.

use std::ops::Range;

use crosstap_packet::link_type;
use crosstap_protocol::clock::{Estimate, Reading};
use crosstap_protocol::messages::{Heartbeat, Hello, NodeAddress, ToNode};
use crosstap_protocol::tap_buffer::{Capacity, TapBuffer};
use crosstap_slice::{Sharding, StepRoom};
use crosstap_timing::{MILLISECOND, SECOND, SteadyTime};
use tempfile::NamedTempFile;

use super::*;
use crate::history::{self, Event, History};

const EPOCH_US: u64 = 1_800_000_000 * SECOND;

fn clocks(ms: u64) -> Reading {
    Reading {
        steady: SteadyTime::from_micros(ms * MILLISECOND),
        wall_us: EPOCH_US + ms * MILLISECOND,
        has_stepped: false,
        cluster: Estimate { offset_us: EPOCH_US as i64, transit_us: 0 },
    }
}

struct Tap {
    feed: LiveFeed,
    pace: PipePace,
    slicing: Slicing,
    history: NamedTempFile,
}

impl Tap {
    fn start() -> Tap {
        let (sharding, step_us, max_skew_us) = (Sharding::new([0; 16], 1), 2 * SECOND, 250 * MILLISECOND);
        let slicing =
            Slicing { sharding, step_us, room: StepRoom::DEFAULT, max_skew_us, max_lag_us: 24 * SECOND };
        let hello = Hello { feed: 1, live: true, shards: 1, step_us, span: None };
        let node = NodeAddress { name: "n1".into(), address: String::new() };
        let buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(1 << 30));
        let history = NamedTempFile::new().unwrap();
        let writer = History::open(history.path(), "a", hello).unwrap();
        let shared = Arc::new(Shared::new("a", hello, buffer, Some(writer), max_skew_us));
        let mut feed = LiveFeed::start(&shared, &slicing, EPOCH_US);
        feed.guard = ClockGuard::new(slicing.sharding.clone(), step_us, max_skew_us, clocks(0), EPOCH_US);
        Tap { feed, pace: PipePace::new(step_us, slicing.max_lag_us, EPOCH_US), slicing, history }
    }

    /// A pipe's rounds. Each has a new connection's SYN, if `age_ms` says how old its stamp is.
    fn run_pipe(&mut self, span_ms: Range<u64>, age_ms: Option<u64>) {
        for ms in span_ms.step_by(PIPE_ROUND.as_millis() as usize) {
            self.feed.guard.handle_clocks(clocks(ms));
            if let Some(age_ms) = age_ms {
                let ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
                let rest = [0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 1, 0, 0, 0, 0, 0];
                let data = &[&ip[..], &(1024 + ms as u16).to_be_bytes(), &rest].concat();
                let time_us = clocks(ms).wall_us - age_ms * MILLISECOND;
                let frame = Frame { time_us, link_type: link_type::RAW, wire_len: 40, data };
                self.feed.push_from_pipe(&mut self.pace, &frame, Repair::default());
            }
            self.feed.follow_pipe(&mut self.pace, &self.slicing, clocks(ms).wall_us);
        }
    }

    /// The first of a new link.
    fn heartbeat(&self) -> Heartbeat {
        let buffer = &mut self.feed.shared.state.lock().buffer;
        buffer.handle_connected(0);
        let mut messages = std::iter::from_fn(|| buffer.poll_transmit(0, crosstap_clock::steady()));
        let beat = |message| if let ToNode::Heartbeat(beat) = message { Some(beat) } else { None };
        messages.find_map(beat).expect("a heartbeat is due")
    }

    /// Whether a batch that has been delivered has a gap at this time.
    fn has_gap_at(&self, ms: u64) -> bool {
        let lines = history::read(self.history.path()).unwrap();
        let found = lines.into_iter().find_map(|line| match line.event {
            Event::Pushed { from_us, to_us, lossy, .. } => {
                (from_us..to_us).contains(&clocks(ms).wall_us).then_some(lossy)
            }
            _ => None,
        });
        found.expect("that time has been delivered")
    }
}

#[test]
fn a_pipe_is_a_gap_while_its_clock_is_behind_and_only_then() {
    let mut tap = Tap::start();
    tap.run_pipe(0..10_000, Some(0));
    // No frame is stamped before an earlier one, or is older than a buffer would make it.
    tap.run_pipe(10_000..11_500, None);
    tap.run_pipe(11_500..30_000, Some(1500));
    tap.run_pipe(30_000..40_000, Some(0));
    assert_eq!([5000, 21_000, 25_000, 35_000].map(|ms| tap.has_gap_at(ms)), [false, true, true, false]);
}

#[test]
fn a_pipes_heartbeats_ask_for_its_delay_unless_it_is_busy_and_its_frames_flow() {
    let mut tap = Tap::start();
    tap.run_pipe(0..10_000, None);
    assert_eq!(tap.heartbeat().source_delay_us, 3 * SECOND, "quiet");
    tap.run_pipe(10_000..20_000, Some(0));
    assert_eq!(tap.heartbeat().source_delay_us, 0, "busy");
    tap.run_pipe(20_000..22_000, None);
    assert_eq!(tap.heartbeat().source_delay_us, 2 * SECOND, "just fallen silent");
}

/// The nodes count a longer stand against `max-lag`, if the agent is then paused.
#[test]
fn a_quiet_pipes_watermark_stands_for_only_a_batch_and_a_round_after_a_frame() {
    for frame_ms in (10_000..12_000).step_by(400) {
        let mut tap = Tap::start();
        tap.run_pipe(0..6000, None);
        let watermarks_us = Vec::from_iter((6000..20_000).step_by(20).map(|ms| {
            tap.run_pipe(ms..ms + 20, (ms == frame_ms).then_some(0));
            tap.feed.shared.state.lock().buffer.captured_us()
        }));
        let stands_ms = watermarks_us.chunk_by(u64::eq).map(|rounds| 20 * rounds.len());
        let longest_ms = stands_ms.max().unwrap();
        assert!(longest_ms <= 2020, "it stood for {longest_ms} ms after a frame at {frame_ms}");
    }
}

#[test]
fn a_busy_pipes_batches_leave_at_once() {
    let mut tap = Tap::start();
    tap.run_pipe(0..10_100, Some(0));
    assert_eq!(tap.feed.shared.state.lock().buffer.captured_us(), clocks(10_000).wall_us);
}

#[test]
fn a_cards_heartbeats_ask_for_the_time_that_its_batches_wait_for_its_counters() {
    let mut tap = Tap::start();
    tap.feed.wait_for_counters(2500 * MILLISECOND);
    assert_eq!(tap.heartbeat().source_delay_us, 2500 * MILLISECOND);
}
