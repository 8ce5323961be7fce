//! A live pipe on a given clock, judged by what it delivers and by its heartbeats.

use crosstap_feed::LiveFeed;
use crosstap_packet::link_type;
use crosstap_protocol::clock::{ClockReading, Estimate};
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::messages::{Heartbeat, Hello, NodeAddress, ShardAck, ToNode, ToTap};
use crosstap_protocol::spans::Spans;
use crosstap_protocol::tap_buffer::{Capacity, TapBuffer};
use crosstap_protocol::turn::Turn;
use crosstap_slice::{Sharding, StepRoom};
use crosstap_timing::{CaptureTime, MILLISECOND, Micros, SECOND, SteadyTime};
use rand::prelude::*;
use tempfile::NamedTempFile;

use super::*;
use crate::history::{self, History, HistoryEvent};

const EPOCH: CaptureTime = CaptureTime::from_secs(1_800_000_000);

fn clocks(ms: u64) -> ClockReading {
    ClockReading {
        steady: SteadyTime::from_millis(ms),
        wall: EPOCH.as_wall() + ms * MILLISECOND,
        has_stepped: false,
        cluster: Estimate { offset: EPOCH.since_zero().signed(), transit: Micros::ZERO },
    }
}

fn syn(port: u64) -> Vec<u8> {
    let ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
    let rest = [0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 1, 0, 0, 0, 0, 0];
    [&ip[..], &(port as u16).to_be_bytes(), &rest].concat()
}

fn stamped(stamp_ms: u64, data: &[u8]) -> Frame<'_> {
    Frame { time: clocks(stamp_ms).wall.as_capture(), link_type: link_type::RAW, wire_len: 40, data }
}

fn welcome() -> ToTap {
    ToTap::Welcome {
        took_over: false,
        has_predecessor: false,
        from: CaptureTime::ZERO,
        given_up: CaptureTime::ZERO,
        until: None,
        nodes: vec![NodeAddress { name: "n1".into(), address: String::new() }],
        version: 0,
        max_lag: Micros::ZERO,
    }
}

struct Tap {
    pipe: LivePipe,
    history: NamedTempFile,
    now_ms: u64,
}

impl Tap {
    fn start(interfaces: usize) -> Tap {
        let (sharding, step, max_skew) = (Sharding::new([0; 16], 1), 2 * SECOND, 250 * MILLISECOND);
        let slicing = Slicing { sharding, step, room: StepRoom::DEFAULT, max_skew, max_lag: 24 * SECOND };
        let hello = Hello { feed: 1, live: true, shards: 1, step, max_skew: Micros::ZERO, span: None };
        let node = NodeAddress { name: "n1".into(), address: String::new() };
        let buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(1 << 30));
        let history = NamedTempFile::new().unwrap();
        let writer = History::open(history.path(), "a", hello).unwrap();
        let shared = Arc::new(SharedTap::new("a", hello, buffer, Some(writer), max_skew));
        let mut tap = LiveTap::start(&shared, slicing.live(), EPOCH);
        tap.feed = LiveFeed::new(slicing.live(), clocks(0), EPOCH);
        let rounds = PipeRounds::new("a", &slicing.live(), slicing.max_lag, false, EPOCH);
        let mut tap =
            Tap { pipe: LivePipe { tap, rounds, host: HostAddresses::default() }, history, now_ms: 0 };
        (0..interfaces).for_each(|number| tap.notice(Notice::Interface(number.to_string())));
        tap
    }

    fn notice(&mut self, notice: Notice) {
        self.pipe.handle_notice(notice, clocks(self.now_ms).wall.as_capture());
    }

    /// A new connection's SYN arrives.
    fn frame(&mut self, interface: u32, stamp_ms: u64) {
        let data = syn(stamp_ms);
        let frame = stamped(stamp_ms, &data);
        self.pipe.tap.feed.handle_clocks(clocks(self.now_ms));
        self.pipe.handle_frame(&frame, Repair::default(), FrameOrigin { interface, stamp: Some(frame.time) });
    }

    /// Runs rounds. Before each, `arrive` gets its time.
    fn run(&mut self, until_ms: u64, mut arrive: impl FnMut(&mut Tap, u64)) {
        while self.now_ms < until_ms {
            self.now_ms += ROUND.as_millis() as u64;
            self.pipe.tap.feed.handle_clocks(clocks(self.now_ms));
            arrive(self, self.now_ms);
            self.pipe.handle_round(clocks(self.now_ms).wall.as_capture());
        }
    }

    fn rest(&mut self, until_ms: u64) {
        self.run(until_ms, |_, _| ());
    }

    /// The first interface gives frames that are `age_ms` old.
    fn flow(&mut self, until_ms: u64, every_ms: u64, age_ms: u64) {
        self.run(until_ms, |tap, ms| {
            if ms.is_multiple_of(every_ms) {
                tap.frame(0, ms - age_ms);
            }
        });
    }

    fn watermark_ms(&self) -> u64 {
        (self.pipe.tap.shared.state.lock().buffer.captured() - EPOCH) / MILLISECOND
    }

    /// The first of a new link.
    fn heartbeat(&self) -> Heartbeat {
        self.heartbeat_after(None)
    }

    fn heartbeat_after(&self, message: Option<ToTap>) -> Heartbeat {
        let buffer = &mut self.pipe.tap.shared.state.lock().buffer;
        buffer.handle_connected(0);
        message.into_iter().for_each(|message| buffer.handle_message(0, message, SteadyTime::ZERO));
        let mut messages = std::iter::from_fn(|| buffer.poll_transmit(0, crosstap_host::clock::steady()));
        let beat = |message| if let ToNode::Heartbeat(beat) = message { Some(beat) } else { None };
        messages.find_map(beat).expect("a heartbeat is due")
    }

    /// The span in milliseconds, whether it is lossy, and the packets of each batch that has left since the start.
    fn batches(&self) -> Vec<(u64, u64, bool, u32)> {
        let ms = |time: CaptureTime| time.saturating_since(EPOCH) / MILLISECOND;
        let batch = |line: history::HistoryLine| match line.event {
            HistoryEvent::Pushed { from, to, lossy, slices, .. } if to > EPOCH => {
                Some((ms(from), ms(to), lossy, slices.iter().map(|slice| slice.1).sum()))
            }
            _ => None,
        };
        history::read(self.history.path()).unwrap().into_iter().filter_map(batch).collect()
    }

    /// All that it tells a shard which has committed nothing.
    fn sent_gaps(&self) -> Spans {
        let (buffer, now) = (&mut self.pipe.tap.shared.state.lock().buffer, SteadyTime::ZERO);
        buffer.is_provisional = false;
        buffer.handle_connected(0);
        let (committed, refused, tier) = Default::default();
        let ack = ShardAck { shard: ShardId(0), assigned_version: 1, committed, refused, tier };
        [welcome(), ToTap::ShardAcks(vec![ack])]
            .into_iter()
            .for_each(|message| buffer.handle_message(0, message, now));
        let mut gaps = Spans::default();
        while let Some(message) = buffer.poll_transmit(0, crosstap_host::clock::steady()) {
            match message {
                ToNode::Ask(ask) => buffer.handle_message(
                    0,
                    ToTap::Turn { turn: Turn::new(ask.step_bytes), waited: Micros::ZERO },
                    now,
                ),
                ToNode::Data(data) => {
                    let told = [&data.parts[0].gaps.missed, &data.parts[0].gaps.earlier];
                    told.into_iter()
                        .flat_map(|told| told.within(EPOCH..CaptureTime::MAX))
                        .for_each(|gap| gaps.insert(gap));
                }
                _ => {}
            }
        }
        gaps
    }

    fn gaps_ms(&self) -> Vec<(u64, u64)> {
        let batches = self.batches();
        let runs = batches.chunk_by(|a, b| a.2 == b.2).filter(|run| run[0].2);
        runs.map(|run| (run[0].0, run[run.len() - 1].1)).collect()
    }
}

#[test]
fn frames_in_bursts_give_the_same_batches_and_gaps_as_one_by_one() {
    let run = |has_bursts: bool| {
        let (mut tap, mut singles) = (Tap::start(1), 0);
        tap.run(40_000, |tap, ms| {
            // The pipe stalls for 5 s, and what it has held back then comes 5 s late.
            let end_ms = match ms {
                ..=20_000 => ms,
                20_001..=25_000 => return,
                _ => ms - 5000,
            };
            let syns = Vec::from_iter((end_ms - ROUND.as_millis() as u64..end_ms).map(|ms| (ms, syn(ms))));
            let mut syns = syns.iter();
            if has_bursts {
                tap.pipe.handle_burst(syns.by_ref().map(|(ms, data)| stamped(*ms, data)));
            }
            singles += syns.len();
            syns.for_each(|&(ms, _)| tap.frame(0, ms));
        });
        assert!(!tap.gaps_ms().is_empty() && has_bursts == (singles < 2000));
        (tap.batches(), tap.watermark_ms())
    };
    assert_eq!(run(true), run(false));
}

#[test]
fn the_hosts_frames_give_the_same_tallies_in_bursts_as_one_by_one() {
    let tallies = |has_bursts: bool| {
        let (mut tap, mut singles) = (Tap::start(1), 0);
        tap.pipe.host = HostAddresses::of(vec![[2; 6]]);
        tap.run(10_000, |tap, end_ms| {
            for ms in end_ms - ROUND.as_millis() as u64..end_ms {
                let data = [&[2; 6][..], &[4; 6], &[8, 0], &syn(ms)].concat();
                let frame = Frame { link_type: link_type::ETHERNET, wire_len: 54, ..stamped(ms, &data) };
                let mut frames = std::iter::once(frame);
                if has_bursts {
                    tap.pipe.handle_burst(frames.by_ref());
                }
                for frame in frames {
                    singles += 1;
                    let origin = FrameOrigin { interface: 0, stamp: Some(frame.time) };
                    tap.pipe.handle_frame(&frame, Repair::default(), origin);
                }
            }
        });
        assert_eq!(has_bursts, singles < 2000);
        tap.pipe.tap.shared.state.lock().buffer.is_provisional = false;
        tap.heartbeat_after(Some(welcome())).tallies
    };
    assert!(tallies(false).iter().any(|tally| tally.digest != 0));
    assert_eq!(tallies(true), tallies(false));
}

#[test]
fn a_sparse_or_young_pipe_that_stalls_is_waited_for_and_then_has_a_gap() {
    for (until_ms, every_ms) in [(60_000, 6000), (20_000, 1000), (40_000, 500)] {
        let mut tap = Tap::start(1);
        tap.flow(until_ms, every_ms, 0);
        tap.rest(until_ms + 21_000);
        assert_eq!((tap.watermark_ms(), tap.gaps_ms()), (until_ms, vec![]));
        assert!(!tap.heartbeat().is_dark);
        tap.rest(until_ms + 21_020);
        let packets: u32 = tap.batches().iter().map(|batch| batch.3).sum();
        assert_eq!(u64::from(packets), until_ms / every_ms, "the last frame leaves within max-lag");
        assert!(tap.heartbeat().is_dark);
        tap.rest(until_ms + 39_980);
        tap.flow(until_ms + 50_000, 1000, 0);
        assert_eq!(tap.gaps_ms(), [(until_ms, until_ms + 40_000)]);
        assert!(!tap.heartbeat().is_dark);
    }
}

#[test]
fn a_pipe_that_rests_for_less_than_the_cluster_waits_has_no_gap() {
    let mut tap = Tap::start(1);
    tap.flow(7000, 7000, 0);
    tap.flow(100_000, 20_000, 400);
    assert_eq!((tap.watermark_ms(), tap.gaps_ms()), (98_000, vec![]));
}

#[test]
fn a_pipe_without_any_frame_has_a_gap_and_is_not_dark() {
    let mut tap = Tap::start(1);
    tap.rest(30_000);
    assert_eq!((tap.gaps_ms(), tap.heartbeat().is_dark), (vec![(0, 28_000)], false));
}

#[test]
fn a_slow_clock_behind_a_sparse_pipe_or_a_busy_one_is_a_gap_while_it_lasts() {
    for (every_ms, slow_ms) in [(20, 500), (20, 1500), (1000, 700), (4000, 460), (20, 9000)] {
        for until_ms in [20_000, 60_000] {
            let mut tap = Tap::start(1);
            tap.flow(12_000, every_ms, 0);
            tap.flow(until_ms, every_ms, slow_ms);
            tap.flow(until_ms + 20_000, 20, 0);
            let [(10_000..=12_000, end_ms)] = tap.gaps_ms()[..] else { panic!("{:?}", tap.gaps_ms()) };
            assert!((until_ms..=until_ms + 2000).contains(&end_ms), "{end_ms}");
        }
    }
}

#[test]
fn a_tool_that_hands_over_a_block_of_frames_each_second_makes_no_gap() {
    let mut tap = Tap::start(1);
    tap.run(60_000, |tap, ms| {
        if ms.is_multiple_of(1000) {
            (ms - 1000..ms).step_by(100).for_each(|ms| tap.frame(0, ms));
        }
    });
    assert_eq!((tap.watermark_ms(), tap.gaps_ms()), (58_000, vec![]));
}

/// The tool's own buffer may have overflowed meanwhile.
#[test]
fn a_backlog_is_a_gap_and_keeps_its_times_whether_the_tool_or_the_agent_stalled() {
    for (every_ms, is_agents) in [(500, false), (500, true), (20, true)] {
        let mut tap = Tap::start(1);
        tap.flow(10_000, every_ms, 0);
        if is_agents {
            tap.now_ms = 19_000;
        }
        tap.rest(20_000);
        for piece_ms in [10_000..15_000, 15_000..21_000] {
            tap.rest(tap.now_ms + 500);
            piece_ms.step_by(every_ms as usize).for_each(|ms| tap.frame(0, ms + every_ms));
        }
        tap.flow(30_000, every_ms, 0);
        assert_eq!(tap.gaps_ms(), [(10_000, 22_000)]);
        assert!(tap.batches()[1..].iter().all(|batch| u64::from(batch.3) == 2000 / every_ms));
    }
}

#[test]
fn a_busy_pipes_batches_leave_at_once_and_its_silence_is_not_waited_out() {
    let mut tap = Tap::start(1);
    tap.flow(30_020, 20, 0);
    assert_eq!(tap.watermark_ms(), 30_000);
    tap.rest(36_000);
    assert_eq!((tap.gaps_ms(), tap.heartbeat().is_dark), (vec![(30_000, 34_000)], true));
}

/// The second interface is not busy, so its silence alone is no darkness.
fn busy_and_light(tap: &mut Tap, ms: u64) {
    (0..=u32::from(ms.is_multiple_of(500))).for_each(|interface| tap.frame(interface, ms));
}

#[test]
fn the_slowest_interface_sets_the_watermark_and_its_silence_or_slow_clock_is_a_gap() {
    for last_ms in [0, 10_000] {
        let mut tap = Tap::start(2);
        tap.run(last_ms, busy_and_light);
        tap.flow(last_ms + 18_000, 20, 0);
        assert_eq!(tap.batches().last().map_or(0, |batch| batch.1), last_ms);
        tap.flow(40_000, 20, 0);
        assert_eq!(tap.gaps_ms(), [(last_ms, 40_000)]);
    }
    let mut tap = Tap::start(2);
    tap.rest(1000);
    tap.run(10_000, |tap, ms| {
        (0..2).for_each(|interface| tap.frame(interface, ms - 700 * u64::from(interface)))
    });
    assert_eq!(tap.gaps_ms(), [(0, 10_000)]);
}

#[test]
fn interfaces_whose_frames_come_in_runs_are_merged_without_a_gap() {
    let mut tap = Tap::start(2);
    tap.run(21_000, |tap, ms| {
        for interface in (0..2).filter(|_| ms.is_multiple_of(240)) {
            for stamp_ms in (ms - 240..ms).step_by(10) {
                // The reader has taken the second run for a step of the clock.
                let (data, is_late) = (syn(stamp_ms), interface == 1);
                let frame = stamped(if is_late { ms - 10 } else { stamp_ms }, &data);
                let repair = Repair { restamped: is_late, after_gap: is_late, ..Repair::default() };
                let stamp = Some(stamped(stamp_ms, &data).time);
                tap.pipe.handle_frame(&frame, repair, FrameOrigin { interface, stamp });
            }
        }
    });
    assert_eq!(tap.batches(), Vec::from_iter((0..10).map(|at| (2000 * at, 2000 * at + 2000, false, 400))));
}

#[test]
fn a_busy_interface_that_falls_silent_beside_another_is_a_gap() {
    let mut tap = Tap::start(2);
    let both = |tap: &mut Tap, ms| (0..2).for_each(|interface| tap.frame(interface, ms));
    tap.run(11_000, both);
    tap.flow(17_000, 20, 0);
    tap.run(30_000, both);
    assert_eq!(tap.gaps_ms(), [(10_000, 18_000)]);
}

#[test]
fn each_of_a_routers_own_interfaces_is_watched() {
    let mut tap = Tap::start(2);
    tap.pipe.host = HostAddresses::of(vec![[4; 6]]);
    tap.run(30_000, |tap, ms| {
        for interface in 0..=u32::from(!(11_000..17_000).contains(&ms)) {
            let data = [&[2; 6][..], &[4; 6], &[8, 0], &syn(ms)].concat();
            let frame = Frame { link_type: link_type::ETHERNET, wire_len: 54, ..stamped(ms, &data) };
            tap.pipe.handle_frame(
                &frame,
                Repair::default(),
                FrameOrigin { interface, stamp: Some(frame.time) },
            );
        }
    });
    assert_eq!(tap.gaps_ms(), [(10_000, 18_000)]);
}

#[test]
fn the_time_before_a_tool_has_begun_anew_is_a_gap() {
    for (restarts, gaps_ms) in [(false, vec![]), (true, vec![(10_000, 16_000)])] {
        let mut tap = Tap::start(1);
        tap.flow(10_000, 2500, 0);
        tap.rest(15_000);
        restarts.then(|| tap.notice(Notice::NewCapture));
        tap.flow(30_000, 2500, 0);
        assert_eq!(tap.gaps_ms(), gaps_ms);
    }
}

/// The mirror fails after 11 s, and the capturing host's own TCP goes on.
fn gaps_beside_hosts_tcp(
    host: [u8; 6],
    known_addresses: Vec<[u8; 6]>,
    told_address: Option<[u8; 6]>,
) -> Vec<(u64, u64)> {
    let mut tap = Tap::start(1);
    tap.pipe.host = HostAddresses::of(known_addresses);
    told_address.into_iter().for_each(|address| tap.notice(Notice::HostAddress(address)));
    tap.flow(11_000, 20, 0);
    tap.run(21_000, |tap, ms| {
        let data = [&[2; 6][..], &host, &[8, 0], &syn(22)].concat();
        let frame = Frame { link_type: link_type::ETHERNET, wire_len: 54, ..stamped(ms, &data) };
        tap.pipe.handle_frame(
            &frame,
            Repair::default(),
            FrameOrigin { interface: 0, stamp: Some(frame.time) },
        );
    });
    tap.gaps_ms()
}

#[test]
fn this_hosts_tcp_hides_no_dark_mirror() {
    assert_eq!(gaps_beside_hosts_tcp([4; 6], vec![[4; 6]], None), [(10_000, 20_000)]);
}

#[test]
fn nor_does_that_of_a_host_whose_address_the_pipe_tells() {
    assert_eq!(gaps_beside_hosts_tcp([4; 6], Vec::new(), Some([4; 6])), [(10_000, 20_000)]);
}

#[test]
fn the_tcp_of_another_host_that_the_operator_names_hides_no_dark_mirror() {
    // The list holds for the whole process, so no other test has this address.
    crosstap_packet::name_capture_hosts(vec![[6; 6]]);
    assert_eq!(gaps_beside_hosts_tcp([6; 6], Vec::new(), None), [(10_000, 20_000)]);
}

#[test]
fn a_frames_drop_count_reaches_back_to_its_own_interfaces_last_frame() {
    for (dropped, gaps_ms) in [(None, vec![]), (Some(7), vec![(10_000, 22_000)])] {
        let mut tap = Tap::start(2);
        tap.run(10_000, busy_and_light);
        tap.flow(21_000, 20, 0);
        dropped.into_iter().for_each(|frames| tap.notice(Notice::DropsBeforeFrame(frames)));
        tap.run(30_000, busy_and_light);
        assert_eq!((tap.watermark_ms(), tap.gaps_ms()), (30_000, gaps_ms));
    }
}

#[test]
fn drops_in_statistics_reach_back_to_the_statistics_before() {
    let mut tap = Tap::start(1);
    for (until_ms, frames) in [(15_000, 0), (30_000, 0), (45_000, 7), (60_000, 0)] {
        tap.flow(until_ms, 20, 0);
        tap.notice(Notice::Statistics { interface: 0, frames });
    }
    tap.flow(61_000, 20, 0);
    assert_eq!((tap.watermark_ms(), tap.gaps_ms()), (60_000, vec![(30_000, 46_000)]));
}

#[test]
fn statistics_that_are_too_rare_are_waited_for_once_and_make_no_gap() {
    let mut tap = Tap::start(1);
    for (from_ms, watermark_ms) in [(10_000, 10_000), (70_000, 80_000)] {
        tap.flow(from_ms, 20, 0);
        tap.notice(Notice::Statistics { interface: 0, frames: 0 });
        tap.flow(from_ms + 10_000, 20, 0);
        assert_eq!(tap.watermark_ms(), watermark_ms);
        tap.flow(from_ms + 22_000, 20, 0);
        assert_eq!((tap.watermark_ms(), tap.gaps_ms()), (from_ms + 22_000, vec![]));
    }
}

#[test]
fn a_cards_heartbeats_ask_for_the_time_that_its_batches_wait_for_its_counters() {
    let mut tap = Tap::start(1);
    tap.pipe.tap.wait_for_counters(2500 * MILLISECOND);
    assert_eq!(tap.heartbeat().source_delay, 2500 * MILLISECOND);
}

/// Batches wait for statistics only once the pipe has given some, since most pipes give none before their end.
#[test]
fn drops_in_the_first_statistics_reach_back_to_the_start_and_in_rare_ones_to_those_before() {
    for (sound_ms, lossy_ms) in [(0, 15_000), (10_000, 70_000)] {
        let mut tap = Tap::start(1);
        tap.flow(sound_ms, 20, 0);
        (sound_ms > 0).then(|| tap.notice(Notice::Statistics { interface: 0, frames: 0 }));
        tap.flow(lossy_ms, 20, 0);
        tap.notice(Notice::Statistics { interface: 0, frames: 7 });
        tap.flow(lossy_ms + 30_000, 20, 0);
        let gaps = tap.sent_gaps();
        for ms in (0..lossy_ms + 8000).step_by(500) {
            let is_gap = gaps.contains(EPOCH + ms * MILLISECOND);
            assert!(is_gap || !(sound_ms..lossy_ms).contains(&ms), "{ms} ms may lack the dropped frames");
            assert!(!is_gap || (sound_ms..lossy_ms + 2000).contains(&ms), "{ms} ms is a needless gap");
        }
    }
}

/// A new cluster starts where the batches that it first receives end. So whether it counts a second empty batch as a
/// gap depends on when that arrives.
#[test]
#[should_panic(expected = "the time before the start is in several batches")]
fn the_time_before_a_pipes_start_leaves_in_one_batch() {
    let mut tap = Tap::start(1);
    tap.rest(100);
    tap.flow(5000, 20, 0);
    let lines = history::read(tap.history.path()).unwrap();
    let is_before_start =
        |line: &&history::HistoryLine| matches!(line.event, HistoryEvent::Pushed { to, .. } if to <= EPOCH);
    assert!(
        lines.iter().filter(is_before_start).count() <= 1,
        "the time before the start is in several batches"
    );
}

#[test]
fn a_step_forward_within_max_skew_is_a_gap_and_a_clock_that_is_only_ahead_or_slewed_is_none() {
    let gaps_ms = |every_ms: u64, lead_ms: &dyn Fn(u64) -> u64| {
        let mut tap = Tap::start(1);
        tap.run(60_000, |tap, ms| {
            if ms.is_multiple_of(every_ms) {
                tap.frame(0, ms + lead_ms(ms));
            }
        });
        tap.gaps_ms()
    };
    for every_ms in [20, 1000] {
        for (before_ms, step_ms) in [(0, 50), (0, 200), (100, 50)] {
            let gaps = gaps_ms(every_ms, &|ms| before_ms + if ms < 31_000 { 0 } else { step_ms });
            assert_eq!(gaps, [(30_000, 32_000)], "a step of {step_ms} ms");
        }
        assert_eq!(gaps_ms(every_ms, &|_| 200), []);
        assert_eq!(gaps_ms(every_ms, &|ms| ms / 2000), []);
    }
}

/// A minute of frames on each interface, whose stamps are so far ahead of the host's clock.
fn gaps_of_clock(interfaces: u32, lead_ms: impl Fn(u64) -> i64) -> Vec<(u64, u64)> {
    let mut tap = Tap::start(interfaces as usize);
    tap.rest(200);
    tap.run(60_000, |tap, ms| {
        (0..interfaces).for_each(|interface| tap.frame(interface, ms.saturating_add_signed(lead_ms(ms))));
    });
    tap.gaps_ms()
}

#[test]
fn a_step_back_is_a_gap_on_a_pipe_of_several_interfaces() {
    assert_eq!(gaps_of_clock(2, |ms| if ms < 31_000 { 0 } else { -60 }), [(30_000, 32_000)]);
    assert_eq!(gaps_of_clock(2, |ms| if ms == 31_000 { -60 } else { 0 }), [], "one stray is no step");
}

#[test]
fn a_clock_that_was_behind_and_is_set_right_is_a_gap() {
    assert_eq!(gaps_of_clock(1, |ms| if ms < 31_000 { -100 } else { 0 }), [(30_000, 32_000)]);
    assert_eq!(gaps_of_clock(1, |_| -100), []);
}

#[test]
fn a_clock_that_steps_ahead_again_is_a_gap_again() {
    for again_ms in [15_000, 51_000] {
        let gaps = gaps_of_clock(1, |ms| if (11_000..again_ms).contains(&ms) { 0 } else { 100 });
        assert_eq!(gaps, [(10_000, 12_000), (again_ms - 1000, again_ms + 1000)]);
    }
}

#[test]
fn sparse_frames_that_are_handed_over_in_blocks_show_no_step() {
    for (seed, block_ms) in (0..20).flat_map(|seed| [(seed, 100), (seed, 240), (seed, 400)]) {
        let (mut tap, mut random) = (Tap::start(1), StdRng::seed_from_u64(seed));
        tap.run(120_000, |tap, ms| {
            if ms.is_multiple_of(block_ms) && random.random_bool(0.5) {
                tap.frame(0, ms - random.random_range(0..block_ms));
            }
        });
        assert_eq!(tap.gaps_ms(), [], "seed {seed}, blocks of {block_ms} ms");
    }
}

#[test]
fn frames_between_keep_alives_that_are_in_step_with_the_blocks_show_no_step() {
    for (period_ms, connection_ms) in [(240, 1000), (240, 4000), (960, 1000), (960, 4000)] {
        let mut tap = Tap::start(1);
        tap.run(180_000, |tap, ms| {
            if ms.is_multiple_of(period_ms) {
                tap.frame(0, ms - 200);
            }
            if ms.is_multiple_of(240) && ms % 80_000 >= 80_000 - connection_ms {
                tap.frame(0, ms - 20);
            }
        });
        assert_eq!(tap.gaps_ms(), [], "every {period_ms} ms, and a connection of {connection_ms} ms");
    }
}

#[test]
fn a_clock_that_is_set_right_is_a_gap_although_its_tool_hands_over_blocks() {
    let mut tap = Tap::start(1);
    tap.run(60_000, |tap, ms| {
        if ms.is_multiple_of(240) {
            let newest_ms = if ms < 31_000 { ms - 100 } else { ms };
            [120, 0].into_iter().for_each(|age_ms| tap.frame(0, newest_ms - age_ms));
        }
    });
    let gaps = tap.sent_gaps();
    assert!(gaps.contains(EPOCH + 31_000 * MILLISECOND) && !gaps.contains(EPOCH + 35_000 * MILLISECOND));
}
