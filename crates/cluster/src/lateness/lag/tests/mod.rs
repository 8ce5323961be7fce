use std::sync::Arc;

use super::*;
use crate::object::Object;
use crate::state::{Delta, TapChange};
use crosstap_protocol::ids::{CommitId, Content, NodeId, ObjectId, ShardId};
use crosstap_protocol::seals::Seal;
use crosstap_timing::{DEFAULT_BATCH, HEARTBEAT, MILLISECOND, SECOND, SignedMicros};

const MAX_LAG: Micros = Micros::from_secs(30);
/// Capture time less this node's own clock.
const OFFSET: CaptureTime = CaptureTime::from_secs(1_000);

/// A node that has heard three live taps for 10 s. The last is the one that things happen to.
struct Listener {
    cluster: ClusterState,
    lags: LagTracker,
    now: SteadyTime,
    in_touch: bool,
    /// Whether the last tap goes on capturing while it is silent.
    is_cut: bool,
    /// The ends of the batches that each tap has yet to tell of, and when it sealed them.
    untold: [Vec<(CaptureTime, SteadyTime)>; 3],
}

fn seal(end: CaptureTime, age: Micros) -> Seal {
    Seal { ends: end..=end, age }
}

impl Listener {
    fn new() -> Listener {
        let mut cluster = ClusterState::sample(&[OFFSET; 2]);
        cluster.taps = Arc::new(vec![cluster.taps[0].clone(); 3]);
        cluster.layout.step = HEARTBEAT;
        let mut lags = LagTracker::new(MAX_LAG);
        lags.sync(&cluster, SteadyTime::ZERO);
        let (now, untold) = Default::default();
        let mut listener = Listener { cluster, lags, now, in_touch: true, is_cut: false, untold };
        assert_eq!(listener.listen(10, Some(0)), None);
        listener
    }

    /// Returns the last tap's report in the end. It is silent, or else this many seconds late.
    fn listen(&mut self, seconds: u64, late: Option<u64>) -> Option<LagReport> {
        let mut reports = Vec::new();
        for _ in 0..seconds * SECOND / HEARTBEAT {
            self.now += HEARTBEAT;
            for (tap, late) in [(0, Some(0)), (1, Some(0)), (2, late)] {
                let watermark = self.present() - late.unwrap_or(0) * SECOND;
                let untold = &mut self.untold[usize::from(tap)];
                untold.extend((late.is_some() || self.is_cut).then_some((watermark, self.now)));
                if late.is_none() {
                    continue;
                }
                let seals = untold.drain(..).map(|(end, at)| seal(end, self.now - at)).collect();
                let beat = Heartbeat { watermark, seals, ..Default::default() };
                self.lags.handle_heartbeat(&self.cluster, self.now, tap, beat);
            }
            reports = self.lags.review(&self.cluster, self.now, self.in_touch);
            assert!(reports.iter().all(|report| report.tap == 2), "a healthy tap is reported: {reports:?}");
        }
        reports.pop()
    }

    fn give_up_time(&mut self, seconds: u64, late: Option<u64>) -> CaptureTime {
        self.listen(seconds, late).map_or(CaptureTime::ZERO, |report| report.give_up)
    }

    fn give_up(&mut self) {
        self.cluster.change_tap_now(2, TapChange::GiveUp { before: self.present() });
        self.lags.sync(&self.cluster, self.now);
    }

    /// One heartbeat of the last tap, with no review after it.
    fn hear(&mut self, watermark: CaptureTime, seals: Vec<Seal>) {
        self.lags.handle_heartbeat(
            &self.cluster,
            self.now,
            2,
            Heartbeat { watermark, seals, ..Default::default() },
        );
    }

    /// The running taps tell the new process of all their batches. The last has yet to seal one.
    fn restart(&mut self) {
        self.lags = LagTracker::new(MAX_LAG);
        self.lags.wake(self.now);
        self.lags.sync(&self.cluster, self.now);
        let past = (1..=self.now.since_zero() / HEARTBEAT).map(|beat| beat * HEARTBEAT);
        self.untold[..2]
            .fill(past.map(|duration| (OFFSET + duration, SteadyTime::ZERO + duration)).collect());
    }

    /// How much of the deadline of a packet has gone by, as `status` counts it.
    fn counted(&self, seen: CaptureTime) -> Micros {
        let now = BothClocks { steady: self.now, wall: self.present().as_wall() };
        now.wall - self.lags.start(seen, now)
    }

    fn present(&self) -> CaptureTime {
        OFFSET + self.now.since_zero()
    }
}

#[test]
fn a_silent_tap_is_waited_for_until_max_lag_and_then_not_at_all() {
    let mut node = Listener::new();
    assert_eq!(node.give_up_time(30, None), CaptureTime::ZERO);
    assert_eq!(node.give_up_time(1, None), node.present());
}

#[test]
fn a_late_tap_is_back_as_soon_as_it_is_within_max_lag() {
    let mut node = Listener::new();
    assert_eq!(node.give_up_time(5, Some(31)), node.present());
    node.give_up();
    assert!(node.lags.returned_taps(&node.cluster, node.now).is_empty());
    assert_eq!(node.listen(1, Some(29)), None);
    assert_eq!(node.lags.returned_taps(&node.cluster, node.now), [2]);
}

#[test]
fn an_agent_that_hangs_up_is_gone_unless_it_reconnects() {
    let mut node = Listener::new();
    node.lags.handle_closed(node.now, 2, true);
    assert_eq!(node.give_up_time(2, None), CaptureTime::ZERO);
    let report = node.listen(2, None).unwrap();
    assert_eq!((report.hung_up, report.give_up), (true, node.present()));

    assert_eq!(node.listen(1, Some(0)), None);
    assert_eq!(node.give_up_time(20, None), CaptureTime::ZERO);
}

#[test]
fn a_tap_whose_link_is_ended_on_the_way_is_waited_for_until_max_lag() {
    let mut node = Listener::new();
    node.lags.handle_closed(node.now, 2, false);
    let report = node.listen(30, None).unwrap();
    assert_eq!((report.hung_up, report.give_up), (true, CaptureTime::ZERO));
    assert_eq!(node.give_up_time(1, None), node.present());
}

/// The price of the test above: it is the proxy that ends the link, so the node is told the same in both.
/// See journal/bugs/reset-taken-for-a-dead-agent.md.
#[test]
#[should_panic(expected = "the dead agent is waited for")]
fn an_agent_that_is_killed_behind_a_proxy_is_gone_as_soon_as_any_other() {
    let mut node = Listener::new();
    node.lags.handle_closed(node.now, 2, false);
    assert_eq!(node.give_up_time(4, None), node.present(), "the dead agent is waited for");
}

/// Hears each tap for so long, unless it is silent, and that many seconds late. Gives the taps to go on without.
fn overdue_taps(node: &mut Listener, seconds: u64, late: [Option<u64>; 3]) -> Vec<TapId> {
    let mut reports = Vec::new();
    for _ in 0..seconds * SECOND / HEARTBEAT {
        node.now += HEARTBEAT;
        for (tap, late) in (0..).zip(late).filter_map(|(tap, late)| Some((tap, late?))) {
            let beat = Heartbeat { watermark: node.present() - late * SECOND, ..Default::default() };
            node.lags.handle_heartbeat(&node.cluster, node.now, tap, beat);
        }
        reports = node.lags.review(&node.cluster, node.now, true);
    }
    reports.iter().filter(|report| report.give_up == node.present()).map(|report| report.tap).collect()
}

#[test]
fn taps_far_behind_the_committed_time_are_given_up_on_however_many_they_are() {
    let (node, old) = (&mut Listener::new(), Some(900));
    assert_eq!(overdue_taps(node, 1, [Some(0), old, old]), [1, 2]);
    assert_eq!(overdue_taps(node, 50, [None, old, old]), [0, 1, 2], "the last records must come out");
}

#[test]
fn open_connections_are_not_kept_waiting_for_taps_that_are_all_far_behind_them() {
    let (node, commit) = (&mut Listener::new(), CommitId { node: NodeId(0), epoch: 0, sequence: 1 });
    let object = Object::new(ObjectId { commit, content: Content::Delta(ShardId(0)) }, Default::default());
    let with_open = |node: &mut Listener, open_connections| {
        let delta = Delta { object: object.to_ref(Default::default()), position: OFFSET, open_connections };
        Arc::make_mut(&mut node.cluster.shards[0]).chain = vec![delta];
    };
    with_open(node, 1);
    assert_eq!(overdue_taps(node, 1, [Some(900); 3]), [0, 1, 2], "the open connections wait");
    node.restart();
    overdue_taps(node, 4, [Some(900); 3]);
    let reports = node.lags.review(&node.cluster, node.now, true);
    assert!(reports.len() == 3 && reports.iter().all(|report| report.give_up > OFFSET), "{reports:?}");

    // Going on any further would refuse their packets for good.
    with_open(node, 0);
    assert_eq!(node.lags.review(&node.cluster, node.now, true), []);
}

#[test]
fn most_taps_may_trail_the_committed_time_by_less_than_max_lag_and_all_by_any_time() {
    assert!(overdue_taps(&mut Listener::new(), 1, [Some(0), Some(29), Some(29)]).is_empty());
    let node = &mut Listener::new();
    overdue_taps(node, 1, [Some(900); 3]);
    assert_eq!(node.lags.review(&node.cluster, node.now, true), []);
}

#[test]
fn a_link_that_times_out_is_no_sign_that_the_agent_is_gone() {
    let mut node = Listener::new();
    node.listen(5, None);
    node.lags.handle_closed(node.now, 2, true);
    assert_eq!(node.give_up_time(20, None), CaptureTime::ZERO);
}

#[test]
fn a_link_that_times_out_soon_after_a_pause_of_the_node_is_no_sign_either() {
    let mut node = Listener::new();
    let queued = Heartbeat { watermark: node.present() + SECOND, ..Default::default() };
    node.now += 4 * SECOND;
    node.lags.wake(node.now);
    node.lags.handle_heartbeat(&node.cluster, node.now, 2, queued);
    node.listen(2, None);
    node.lags.handle_closed(node.now, 2, true);
    assert_eq!(node.give_up_time(20, None), CaptureTime::ZERO);
}

#[test]
fn taps_have_max_lag_to_come_back_after_a_long_partition() {
    let mut node = Listener::new();
    node.in_touch = false;
    assert_eq!(node.give_up_time(60, None), CaptureTime::ZERO);
    node.in_touch = true;
    assert_eq!(node.give_up_time(MAX_LAG.as_secs() - 1, None), CaptureTime::ZERO);
    assert_eq!(node.give_up_time(2, None), node.present());
}

#[test]
fn a_restarted_node_does_not_wait_again_for_a_tap_that_was_given_up_on() {
    let mut node = Listener::new();
    node.give_up();
    node.lags = LagTracker::new(MAX_LAG);
    node.lags.wake(node.now);
    node.lags.sync(&node.cluster, node.now);
    assert_eq!(node.give_up_time(4, None), node.present());
}

#[test]
fn a_node_that_restarts_after_a_long_outage_waits_all_of_max_lag() {
    let mut node = Listener::new();
    node.now += 100 * SECOND;
    node.lags = LagTracker::new(MAX_LAG);
    node.lags.wake(node.now);
    node.lags.sync(&node.cluster, node.now);
    // All that it knows of the present is the committed position.
    node.lags.review(&node.cluster, node.now, true);
    assert_eq!(node.give_up_time(30, None), CaptureTime::ZERO);
    assert_eq!(node.give_up_time(1, None), node.present());
}

#[test]
fn a_tap_that_came_back_is_waited_for_although_it_has_not_passed_its_give_up() {
    let mut node = Listener::new();
    node.listen(31, None);
    node.give_up();
    node.listen(1, Some(5));
    assert_eq!(node.give_up_time(24, None), CaptureTime::ZERO);
    assert_eq!(node.give_up_time(2, None), node.present());
}

#[test]
fn a_deadline_runs_from_when_the_slowest_tap_passed_the_last_packet_or_was_given_up_on() {
    let mut node = Listener::new();
    let delay = |node: &Listener, second| node.counted(OFFSET + second * SECOND - MICROSECOND);
    node.listen(20, None);
    node.listen(5, Some(0));
    assert_eq!(delay(&node, 8), 27 * SECOND);
    assert_eq!(delay(&node, 15), 5 * SECOND - HEARTBEAT);
    assert_eq!(delay(&node, 33), 2 * SECOND);

    node.listen(31, None);
    node.give_up();
    node.listen(2, None);
    assert_eq!(delay(&node, 40), 2 * SECOND - HEARTBEAT);
}

#[test]
fn a_pause_of_the_node_extends_no_deadline() {
    let mut node = Listener::new();
    for _ in 0..40 * SECOND / HEARTBEAT {
        node.now += HEARTBEAT;
        let batch = (node.present(), node.now);
        node.untold.iter_mut().for_each(|untold| untold.push(batch));
    }
    node.lags.wake(node.now);
    node.listen(5, Some(0));
    assert_eq!(node.counted(OFFSET + 15 * SECOND - MICROSECOND), 40 * SECOND);
}

#[test]
fn nor_does_it_extend_that_of_a_batch_whose_time_no_tap_tells() {
    let mut node = Listener::new();
    node.now += 40 * SECOND;
    node.lags.wake(node.now);
    for _ in 0..5 * SECOND / HEARTBEAT {
        node.now += HEARTBEAT;
        let beat = Heartbeat { watermark: node.present(), ..Default::default() };
        (0..3).for_each(|tap| node.lags.handle_heartbeat(&node.cluster, node.now, tap, beat.clone()));
        node.lags.review(&node.cluster, node.now, true);
    }
    assert_eq!(node.counted(OFFSET + 15 * SECOND - MICROSECOND), 40 * SECOND + MICROSECOND);
}

#[test]
fn a_deadline_waits_for_a_silent_tap_only_if_no_shard_has_gone_on() {
    let delay_s = |others_hear_it: bool| {
        let mut listener = Listener { is_cut: others_hear_it, ..Listener::new() };
        let last_seen = listener.present() + SECOND - MICROSECOND;
        listener.listen(5, None);
        if others_hear_it {
            let taps = listener.cluster.taps.clone();
            listener.cluster = ClusterState::sample(&[OFFSET, listener.present()]);
            listener.cluster.taps = taps;
        }
        listener.listen(5, None);
        listener.listen(1, Some(0));
        listener.counted(last_seen) / SECOND
    };
    assert_eq!([delay_s(false), delay_s(true)], [0, 10]);
}

/// The milliseconds from a stall to the vote to give up, with batches of 2 s. The tap is `late_s` seconds late.
fn patience_ms(late_s: u64, stall_at_ms: u64) -> u64 {
    let mut node = Listener::new();
    node.listen(1, Some(late_s));
    node.cluster.layout.step = DEFAULT_BATCH;
    node.lags.sync(&node.cluster, node.now);
    let stall_at = node.now + 40 * SECOND + stall_at_ms * MILLISECOND;
    loop {
        node.now += HEARTBEAT;
        for (tap, late_s) in
            [(0, 0), (1, 0), (2, late_s)].into_iter().take(2 + usize::from(node.now <= stall_at))
        {
            let watermark = node.cluster.layout.floor(node.present() - late_s * SECOND);
            let beat = Heartbeat { watermark, ..Default::default() };
            node.lags.handle_heartbeat(&node.cluster, node.now, tap, beat);
        }
        if node
            .lags
            .review(&node.cluster, node.now, true)
            .iter()
            .any(|report| report.give_up > CaptureTime::ZERO)
        {
            return node.now.saturating_since(stall_at) / MILLISECOND;
        }
    }
}

#[test]
fn long_batches_neither_shorten_the_wait_nor_make_a_tap_look_later_than_it_is() {
    for stall_at_ms in (0..2000).step_by(250) {
        assert!((29_500..=30_250).contains(&patience_ms(0, stall_at_ms)), "{stall_at_ms}");
        assert!(patience_ms(29, stall_at_ms) >= 1000, "{stall_at_ms}");
    }
}

/// The last tap's watermark trails by 2 s, and it says `source_delay`. Batches are of 2 s. Its agent is paused, and then
/// stands for a second, as a pipe's does. Returns after how many milliseconds of that a node votes to give it up.
fn vote_after_pause_ms(source_delay: Micros, paused_at_ms: u64, pause_ms: u64) -> Option<u64> {
    vote_after_hold_and_pause_ms(source_delay, paused_at_ms, 0, pause_ms)
}

/// Likewise, but its watermark has stood for `held_ms` when it is paused.
fn vote_after_hold_and_pause_ms(
    source_delay: Micros,
    paused_at_ms: u64,
    held_ms: u64,
    pause_ms: u64,
) -> Option<u64> {
    let mut node = Listener::new();
    node.listen(1, Some(2));
    node.cluster.layout.step = DEFAULT_BATCH;
    node.lags.sync(&node.cluster, node.now);
    let paused_at = node.now + 40 * SECOND + paused_at_ms * MILLISECOND;
    let (woke_at, mut own) = (paused_at + pause_ms * MILLISECOND, CaptureTime::ZERO);
    while node.now < woke_at + 5 * SECOND {
        node.now += HEARTBEAT;
        let watermark = node.cluster.layout.floor(node.present());
        for tap in 0..2 {
            let beat = Heartbeat { watermark, ..Default::default() };
            node.lags.handle_heartbeat(&node.cluster, node.now, tap, beat);
        }
        if node.now + held_ms * MILLISECOND <= paused_at || node.now > woke_at + SECOND {
            own = watermark - 2 * SECOND;
        }
        if node.now <= paused_at || node.now >= woke_at {
            let beat = Heartbeat { watermark: own, source_delay, ..Default::default() };
            node.lags.handle_heartbeat(&node.cluster, node.now, 2, beat);
        }
        if node
            .lags
            .review(&node.cluster, node.now, true)
            .iter()
            .any(|report| report.give_up > CaptureTime::ZERO)
        {
            return Some(node.now.saturating_since(paused_at) / MILLISECOND);
        }
    }
    None
}

#[test]
fn a_tap_whose_source_makes_it_trail_is_waited_for_as_long_as_any_other_and_no_longer() {
    for at_ms in (0..2000).step_by(250) {
        assert_eq!(vote_after_pause_ms(3 * SECOND, at_ms, 29_500), None, "{at_ms}");
        for source_delay in [3 * SECOND, Micros::MAX] {
            assert_eq!(vote_after_pause_ms(source_delay, at_ms, 60_000), Some(patience_ms(0, at_ms)));
        }
    }
}

#[test]
fn a_stalled_agent_has_max_lag_and_no_more_whether_or_not_it_was_judging_a_silence() {
    assert_eq!(vote_after_hold_and_pause_ms(Micros::ZERO, 0, 3000, 20_000), None);
    let patience_ms = |held_ms| vote_after_hold_and_pause_ms(Micros::ZERO, 0, held_ms, 60_000).unwrap();
    for held_ms in [0, 1000, 3000] {
        assert!((29_000..=30_250).contains(&patience_ms(held_ms)), "{held_ms}: {}", patience_ms(held_ms));
    }
    assert!(patience_ms(15_000) <= 21_000, "a watermark that is stuck passes for a silence");
}

#[test]
fn an_agent_that_is_paused_while_it_judges_a_silence_is_waited_for_until_max_lag() {
    let vote = |held_ms| vote_after_hold_and_pause_ms(Micros::ZERO, 0, held_ms, 27_500);
    assert_eq!(vote(0), None);
    assert_eq!(vote(3000), None, "it is given up on within max-lag");
}

#[test]
fn lag_is_measured_against_the_foremost_right_clock_even_if_most_taps_trail() {
    let mut listener = Listener::new();
    let (typical, Listener { cluster, lags, now, .. }) = (listener.present(), &mut listener);
    let watermark = typical + 20 * SECOND;
    lags.handle_heartbeat(cluster, *now, 0, Heartbeat { watermark, ..Default::default() });
    assert_eq!(lags.typical_watermark(cluster), Some(typical));
    assert_eq!(lags.front(cluster, Some(watermark)), Some(watermark));
    assert_eq!(lags.front(cluster, Some(watermark - MICROSECOND)), Some(typical));
}

/// All nodes are down from the 20th second to the 34th. The taps' batches are of 2 s, and `lag` says how long after
/// its end, in seconds, each is sent. Returns by how many milliseconds the deadline of a packet is then dated early.
fn early_after_restart_ms(lag: fn(u64) -> Micros, seen_s: u64) -> i64 {
    let mut cluster = Listener::new().cluster;
    cluster.layout.step = DEFAULT_BATCH;
    let sent_time = |end: Micros| end + lag(end / SECOND);
    let clocks =
        |duration| BothClocks { steady: SteadyTime::ZERO + duration, wall: OFFSET.as_wall() + duration };
    let run = |from_s: u64, until_s: u64, least_lag| {
        let mut lags = LagTracker::new(MAX_LAG);
        lags.wake(clocks(from_s * SECOND).steady);
        lags.sync(&cluster, clocks(from_s * SECOND).steady);
        lags.inherit(Dates { least_lag, ..Dates::default() }, &cluster, SteadyTime::ZERO);
        for now in (from_s * SECOND / HEARTBEAT..until_s * SECOND / HEARTBEAT).map(|beat| beat * HEARTBEAT) {
            let ends = (0..now.div_ceil(DEFAULT_BATCH)).map(|batch| batch * DEFAULT_BATCH);
            let sent = ends.filter(|&end| sent_time(end) <= now);
            let seals: Vec<_> = sent.map(|end| seal(OFFSET + end, now - sent_time(end))).collect();
            let watermark = *seals.last().unwrap().ends.end();
            for tap in 0..3 {
                let beat = Heartbeat { watermark, seals: seals.clone(), ..Default::default() };
                lags.handle_heartbeat(&cluster, clocks(now).steady, tap, beat);
            }
            lags.review(&cluster, clocks(now).steady, true);
        }
        lags
    };
    let least_lag = run(1, 20, None).renew_dates(OFFSET + 2 * SECOND, clocks(20 * SECOND)).least_lag;
    let start = run(34, 40, least_lag).start(OFFSET + seen_s * SECOND, clocks(40 * SECOND));
    let true_time = OFFSET + sent_time((seen_s * SECOND / DEFAULT_BATCH + 1) * DEFAULT_BATCH);
    true_time.as_wall().signed_since(start).as_millis()
}

#[test]
fn a_restart_moves_no_deadline_of_steady_taps() {
    for seen_s in 2..38 {
        assert_eq!(early_after_restart_ms(|_| Micros::ZERO, seen_s), 0, "{seen_s}");
        assert_eq!(early_after_restart_ms(|_| 130 * MILLISECOND, seen_s), 0, "{seen_s}");
    }
}

#[test]
fn a_restart_moves_no_deadline_of_a_batch_that_was_sent_late_in_the_outage() {
    let early_ms = early_after_restart_ms(|end_s| if end_s == 24 { SECOND } else { Micros::ZERO }, 23);
    assert!(early_ms == 0, "dated {early_ms} ms early");
}

#[test]
fn a_stall_is_not_counted_against_what_is_committed_before_the_tap_tells_of_its_batches() {
    let mut node = Listener::new();
    let stand = node.present();
    node.listen(25, None);
    node.hear(stand, Vec::new());
    assert_eq!(node.counted(stand + SECOND), Micros::ZERO);
    // The time counts from the end of the stall, however much later this node hears of that.
    node.listen(12, None);
    node.hear(stand + 25 * SECOND, vec![seal(stand + 25 * SECOND, 12 * SECOND)]);
    assert_eq!(node.counted(stand + SECOND), 12 * SECOND);
}

#[test]
fn nor_is_a_stall_in_which_the_node_restarted() {
    let mut node = Listener::new();
    let stand = node.present();
    node.cluster.shards = ClusterState::sample(&[stand; 2]).shards;
    node.listen(10, None);
    node.restart();
    node.listen(15, None);
    assert!(node.counted(stand - SECOND) > 25 * SECOND);
    node.hear(stand, vec![seal(stand, 25 * SECOND)]);
    assert_eq!([stand - SECOND, stand + SECOND].map(|time| node.counted(time)), [25 * SECOND, Micros::ZERO]);
}

#[test]
fn a_deadline_runs_while_a_capturing_tap_is_cut_from_all_nodes() {
    let mut node = Listener { is_cut: true, ..Listener::new() };
    let seen = node.present() + SECOND;
    node.listen(20, None);
    node.listen(1, Some(0));
    let now = BothClocks { steady: node.now, wall: node.present().as_wall() };
    assert!(now.wall - node.lags.start(seen, now) > 19 * SECOND, "the time of the cut is not counted");
}

#[test]
fn a_stall_uses_up_none_of_the_time_before_an_early_export_at_a_node_that_restarted_in_it() {
    let mut node = Listener::new();
    let stand = node.present();
    node.cluster.shards = ClusterState::sample(&[stand; 2]).shards;
    node.listen(20, None);
    node.restart();
    node.listen(20, None);
    node.hear(stand, vec![seal(stand, 40 * SECOND)]);
    node.listen(1, Some(0));
    assert!(node.lags.heard_since(stand + 10 * SECOND, node.now) > 30 * SECOND, "it has witnessed the end");
    assert!(node.counted(stand + 10 * SECOND) < SECOND);
}

#[test]
fn the_deadline_of_a_wait_runs_from_the_give_up_and_that_of_later_packets_does_not() {
    let mut node = Listener::new();
    let stand = node.present();
    node.lags.inherit(Dates { least_lag: Some(Micros::ZERO), ..Dates::default() }, &node.cluster, node.now);
    node.listen(31, None);
    for _ in 0..5 {
        node.give_up();
        node.listen(2, None);
    }
    // The tap's return changes nothing.
    node.listen(1, Some(0));
    let counted_s = [-1, 1, 30, 35].map(|s| {
        node.counted(stand.saturating_add_signed(SignedMicros::from_secs(s)) - MICROSECOND) / SECOND
    });
    assert_eq!(counted_s, [43, 11, 11, 7]);
}

#[test]
fn a_restart_after_two_waits_moves_the_deadline_of_neither() {
    let mut node = Listener::new();
    let stand = node.present();
    // The last tap stalls twice, and seals what it has missed when it goes on.
    let seen = [7, 9].map(|seconds| {
        let seen = node.present() + SECOND;
        node.listen(seconds, None);
        node.listen(1, Some(0));
        seen
    });
    let now = BothClocks { steady: node.now, wall: node.present().as_wall() };
    let (dates, true_time) =
        (node.lags.renew_dates(stand - SECOND, now), seen.map(|time| node.counted(time)));
    // Its agent is gone after the restart.
    node.restart();
    node.lags.inherit(dates, &node.cluster, node.now);
    node.listen(1, None);
    let [lesser_s, greater_s] = [0, 1].map(|wait| (node.counted(seen[wait]) - true_time[wait]) / SECOND);
    assert_eq!(greater_s, 1);
    assert_eq!(lesser_s, 1, "the lesser wait is forgotten");
}

#[test]
fn a_new_agent_moves_no_deadline_that_its_predecessor_began_before_the_node_restarted() {
    let mut node = Listener::new();
    let stand = node.present();
    node.cluster.shards = ClusterState::sample(&[stand; 2]).shards;
    node.listen(20, None);
    Arc::make_mut(&mut node.cluster.taps)[2].incarnation = 2;
    node.restart();
    node.listen(1, Some(0));
    assert_eq!(
        [stand - SECOND - MICROSECOND, stand + SECOND].map(|time| node.counted(time) / SECOND),
        [22, 0]
    );
}

#[test]
fn on_a_narrow_link_the_backlog_counts_as_delay() {
    let mut node = Listener::new();
    let end = node.present() + SECOND;
    for _ in 0..9 {
        node.listen(1, None);
        node.lags.handle_sending(node.now, 2);
    }
    node.hear(end - SECOND, Vec::new());
    node.hear(end, vec![seal(end, 8 * SECOND)]);
    assert_eq!(node.counted(end - MICROSECOND), 8 * SECOND);
}

#[test]
fn so_does_an_agents_pause_between_sealing_a_batch_and_sending_it() {
    for is_in_a_message in [false, true] {
        let mut node = Listener::new();
        let end = node.present() + HEARTBEAT;
        node.listen(25, None);
        is_in_a_message.then(|| node.lags.handle_sending(node.now, 2));
        node.hear(end - HEARTBEAT, Vec::new());
        node.hear(end, vec![seal(end, 24 * SECOND)]);
        assert_eq!(node.counted(end - MICROSECOND), 24 * SECOND);
    }
}

#[test]
fn a_new_process_has_yet_to_hear_a_silent_tap_also_if_that_is_given_up_on() {
    for is_heard in [true, false] {
        let mut listener = Listener::new();
        listener.listen(5, None);
        assert!(listener.lags.has_heard_all(&listener.cluster), "it has only stalled");
        listener.restart();
        listener.listen(5, None);
        assert!(!listener.lags.has_heard_all(&listener.cluster));
        if !is_heard {
            listener.give_up();
        }
        listener.listen(1, is_heard.then_some(0));
        assert_eq!(listener.lags.has_heard_all(&listener.cluster), is_heard);
    }
}
