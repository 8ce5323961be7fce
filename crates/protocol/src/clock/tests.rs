use super::*;
use crate::messages::Clocks;
use crosstap_timing::{MICROSECOND, MILLISECOND, SignedMicros, SteadyTime};

const EPOCH: CaptureTime = CaptureTime::from_secs(1_800_000_000);
const HOUR_S: i64 = 3600;

/// A host, and the error of its clock in seconds at each second of the run.
#[derive(Clone, Copy)]
struct Host(u64, fn(u64) -> i64);

fn right(host: u64) -> Host {
    Host(host, |_| 0)
}

fn ahead(host: u64) -> Host {
    Host(host, |_| HOUR_S)
}

fn behind(host: u64) -> Host {
    Host(host, |_| -HOUR_S)
}

impl Host {
    fn now(self, steady: Micros) -> Now {
        let error = SignedMicros::from_secs(self.1(steady / SECOND));
        Now {
            steady: SteadyTime::ZERO + steady,
            uptime: steady,
            wall: (EPOCH.as_wall() + steady).saturating_add_signed(error),
        }
    }

    fn clock(self, process: usize) -> HostClock {
        HostClock::new(ClockId { host: self.0, process: process as u64 }, self.now(Micros::ZERO))
    }
}

/// One tap, and what it hears.
struct Run<'a> {
    tap: Host,
    nodes: &'a [Host],
    other_taps: &'a [Host],
    /// By the node and the second.
    hears: fn(usize, u64) -> bool,
    /// As the nodes report it.
    node_count: usize,
    position: CaptureTime,
    seconds: u64,
}

fn run(tap: Host, nodes: &[Host]) -> Run<'_> {
    Run {
        tap,
        nodes,
        other_taps: &[],
        hears: |_, _| true,
        node_count: nodes.len(),
        position: CaptureTime::ZERO,
        seconds: 20,
    }
}

impl Run<'_> {
    /// Each error that the cluster's clock takes on, in seconds, with the second in which it does.
    fn errors(&self) -> Vec<(u64, i64)> {
        let id = ClockId { host: self.tap.0, process: u64::MAX };
        let mut clock = ClusterClock::new(id, 250 * MILLISECOND, self.tap.now(Micros::ZERO));
        let hosts = || self.nodes.iter().chain(self.other_taps);
        let mut clocks: Vec<_> = hosts().enumerate().map(|(process, host)| host.clock(process)).collect();
        let mut errors: Vec<(u64, i64)> = Vec::new();
        for tick_time in (0..4 * self.seconds).map(|tick| tick * SECOND / 4) {
            let samples: Vec<_> =
                hosts().zip(&mut clocks).map(|(host, clock)| clock.sample(host.now(tick_time))).collect();
            let (nodes, taps) = samples.split_at(self.nodes.len());
            for node in (0..nodes.len()).filter(|&node| (self.hears)(node, tick_time / SECOND)) {
                let (node_count, position) = (self.node_count, self.position);
                let message = Clocks {
                    node: nodes[node],
                    taps: taps.to_vec(),
                    node_count,
                    position,
                    awaits_taps: false,
                };
                clock.handle_clocks(node, &message, MILLISECOND, self.tap.now(tick_time));
                let Some(reading) = clock.read(self.tap.now(tick_time)) else { continue };
                let error_s = reading.cluster().signed_since(EPOCH + tick_time).as_secs();
                if errors.last().is_none_or(|&(_, last_s)| last_s != error_s) {
                    errors.push((tick_time / SECOND, error_s));
                }
            }
        }
        errors
    }

    #[track_caller]
    fn is_right_throughout(&self) {
        let errors = self.errors();
        assert!(matches!(errors[..], [(0 | 1, 0)]), "{errors:?}");
    }
}

#[test]
fn one_wrong_clock_among_three_or_more_is_outvoted_wherever_it_is() {
    for wrong in [ahead, behind] {
        for size in 2..=5 {
            let mut nodes: Vec<_> = (0..size).map(right).collect();
            run(wrong(9), &nodes).is_right_throughout();
            for at in 0..size {
                nodes = (0..size).map(|host| if host == at { wrong(host) } else { right(host) }).collect();
                run(right(9), &nodes).is_right_throughout();
            }
        }
    }
}

#[test]
fn losing_the_right_nodes_does_not_leave_the_wrong_one_in_charge() {
    for wrong in [ahead(0), behind(0)] {
        for tap in [right(9), wrong] {
            let hears = |node, second| node == 0 || second < 5;
            Run { hears, seconds: 700, ..run(tap, &[wrong, right(1), right(2)]) }.is_right_throughout();
        }
    }
}

#[test]
fn a_tap_does_not_start_on_the_word_of_its_own_host() {
    let hears = |node, second| node == 0 || second >= 10;
    assert_eq!(Run { hears, ..run(ahead(0), &[ahead(0), right(1), right(2)]) }.errors(), [(10, 0)]);
    run(ahead(0), &[ahead(0), right(1)]).is_right_throughout();
    Run { other_taps: &[right(8)], ..run(ahead(0), &[ahead(0)]) }.is_right_throughout();
}

#[test]
fn a_tap_does_not_hold_on_to_its_own_hosts_word_against_an_earlier_clock_that_comes_later() {
    let hears = |node, second| node == 0 || second >= 5;
    let (tap, nodes) = (ahead(0), [ahead(0), right(1)]);
    assert_eq!(Run { hears, node_count: 1, ..run(tap, &nodes) }.errors(), [(0, HOUR_S), (5, 0)]);
    // What the cluster has committed since vouches for it.
    let nodes = [right(0), Host(1, |_| -5)];
    Run { hears, node_count: 1, position: EPOCH, ..run(right(0), &nodes) }.is_right_throughout();
}

#[test]
fn of_two_clocks_the_earlier_wins_unless_the_cluster_is_past_it() {
    run(right(9), &[ahead(0)]).is_right_throughout();
    run(ahead(9), &[right(0)]).is_right_throughout();
    Run { position: EPOCH, ..run(right(9), &[behind(0)]) }.is_right_throughout();
    Run { position: EPOCH, ..run(behind(9), &[right(0)]) }.is_right_throughout();
    assert_eq!(run(right(9), &[behind(0)]).errors(), [(1, -HOUR_S)]);
}

#[test]
fn two_taps_outvote_a_lone_node_but_no_number_outvotes_two_nodes() {
    Run { other_taps: &[right(8)], ..run(right(9), &[behind(0)]) }.is_right_throughout();
    Run { other_taps: &[6, 7, 8].map(ahead), ..run(ahead(9), &[right(0), right(1)]) }.is_right_throughout();
}

#[test]
fn a_lone_hosts_step_is_ignored_if_it_is_taken_back() {
    let there_and_back: [fn(u64) -> i64; 2] = [
        |second| if (5..15).contains(&second) { HOUR_S } else { 0 },
        |second| if (5..15).contains(&second) { -HOUR_S } else { 0 },
    ];
    for host in there_and_back.map(|error_s| Host(0, error_s)) {
        Run { position: EPOCH, ..run(host, &[host]) }.is_right_throughout();
        Run { position: EPOCH, ..run(host, &[host; 3]) }.is_right_throughout();
    }
}

#[test]
fn a_process_that_started_on_a_wrong_clock_does_not_hold_on_to_it() {
    let hosts = [
        Host(0, |second| if second < 5 { HOUR_S } else { 0 }),
        Host(0, |second| if second < 5 { -HOUR_S } else { 0 }),
    ];
    for host in hosts {
        assert_eq!(Run { position: EPOCH, ..run(host, &[host]) }.errors()[1..], [(5, 0)]);
    }
}

#[test]
fn a_lone_hosts_step_is_believed_once_it_has_lasted_as_long_as_it_is_large() {
    let host = Host(0, |second| if second < 5 { -10 } else { 0 });
    assert_eq!(run(host, &[host]).errors(), [(0, -10), (15, 0)]);
}

#[test]
fn a_step_that_an_independent_clock_confirms_is_believed_at_once() {
    let corrected = Host(0, |second| if second < 5 { -HOUR_S } else { 0 });
    assert_eq!(run(right(9), &[corrected]).errors(), [(1, -HOUR_S), (5, 0)]);
    assert_eq!(run(right(0), &[corrected]).errors(), [(1, -HOUR_S), (5, 0)]);
}

#[test]
fn a_tap_that_reads_its_first_messages_late_does_not_take_its_clock_for_wrong() {
    // When it reads the messages that each node has sent at 0, 0.25, 0.5 s and so on. It reads later ones at once.
    for (nodes, reads_ms) in [(1, &[4000, 5500][..]), (1, &[4000, 5500, 7000]), (3, &[4000])] {
        let id = ClockId { host: 9, process: 9 };
        let mut clock = ClusterClock::new(id, 250 * MILLISECOND, right(9).now(Micros::ZERO));
        for tick in 0..40 {
            let sent = tick as u64 * SECOND / 4;
            let now = right(9).now(sent.max(reads_ms[tick.min(reads_ms.len() - 1)] * MILLISECOND));
            for node in 0..nodes {
                let sample = right(node as u64).clock(node).sample(right(0).now(sent));
                let position = CaptureTime::ZERO;
                let message = Clocks {
                    node: sample,
                    taps: Vec::new(),
                    node_count: nodes,
                    position,
                    awaits_taps: false,
                };
                clock.handle_clocks(node, &message, MILLISECOND, now);
                let latest = clock.read_or_guess(now).latest(250 * MILLISECOND);
                assert!(now.wall.as_capture() <= latest, "message {tick} after reads at {reads_ms:?}");
            }
        }
        assert!(clock.is_known());
    }
}

#[test]
fn a_suspended_host_has_not_stepped() {
    let mut clock = right(0).clock(0);
    let resumed = Now { steady: SteadyTime::ZERO + SECOND, ..right(0).now(8 * 3600 * SECOND) };
    assert_eq!(clock.sample(resumed).jump, SignedMicros::ZERO);
}

#[test]
fn delayed_messages_do_not_move_a_remote_clock() {
    let mut host = right(0).clock(0);
    let mut remote =
        remote::RemoteClock::new(host.sample(right(0).now(Micros::ZERO)), SteadyTime::from_micros(500));
    for tick in 1..80 {
        let (now, delay) =
            (tick * SECOND / 4, Micros::from_micros(if tick % 8 == 0 { 500 } else { 900_000 }));
        remote.handle_sample(host.sample(right(0).now(now)), SteadyTime::ZERO + now + delay);
        assert_eq!(
            remote.sample_at(SteadyTime::ZERO + now + SECOND).wall,
            EPOCH.as_wall() + now + SECOND - 500 * MICROSECOND
        );
    }
}
