use std::sync::Arc;

use super::*;
use crate::copies::rule::tests::cluster;
use crosstap_protocol::messages::{LagReport, LongStep, Usage};
use crosstap_timing::{CaptureTime, DEFAULT_FAILURE_TIMEOUT, MICROSECOND, MILLISECOND};

/// What a leader does in 30 s, in a cluster of five nodes with a shard each. Nothing that it asks for takes effect.
#[derive(Default)]
struct Outcome {
    /// Each node that it would fence, with the second in which it first says so.
    fenced: BTreeMap<u16, u64>,
    /// Its first request, likewise.
    step_down: Option<(StepDown, u64)>,
}

fn tuning() -> Tuning {
    Tuning {
        max_lag: 24 * SECOND,
        commit_interval: 2 * SECOND,
        failure_timeout: DEFAULT_FAILURE_TIMEOUT,
        workers: 1,
        memory_bytes: 0,
        usable_bytes: 0,
        outbox_bytes: 0,
    }
}

/// `beat` may change the cluster state and a node's report, and says whether that arrives. Raft has `voters` voters.
fn play(voters: usize, beat: impl Fn(Micros, NodeId, &mut ClusterState, &mut Report) -> bool) -> Outcome {
    play_for(30, voters, beat)
}

fn play_for(
    seconds: u64,
    voters: usize,
    beat: impl Fn(Micros, NodeId, &mut ClusterState, &mut Report) -> bool,
) -> Outcome {
    play_with_feeds(seconds, voters, |_| None, beat)
}

/// `captured` says how far the live taps have come.
fn play_with_feeds(
    seconds: u64,
    voters: usize,
    captured: impl Fn(Micros) -> Option<CaptureTime>,
    beat: impl Fn(Micros, NodeId, &mut ClusterState, &mut Report) -> bool,
) -> Outcome {
    let mut cluster = cluster("abcde");
    cluster.taps = ClusterState::sample(&[CaptureTime::ZERO]).taps;
    let shard = |node| crate::state::Shard { owner: Some(NodeId(node)), ..Default::default() }.into();
    (cluster.layout.shards, cluster.shards) = (5, (0..5).map(shard).collect());
    let (mut controller, mut outcome) = (Controller::new(NodeId(0), &tuning()), Outcome::default());
    controller.voters = NodeId::all().take(voters).collect();
    for elapsed in (1..seconds * SECOND / HEARTBEAT).map(|beat| beat * HEARTBEAT) {
        let now = SteadyTime::ZERO + elapsed;
        for node in NodeId::all().take(5) {
            let mut report = Report { epoch: Some(0), shards: 1, ..Report::default() };
            if beat(elapsed, node, &mut cluster, &mut report) {
                controller.handle_report(node, report, now);
            }
        }
        controller.captured = captured(elapsed);
        for command in controller.tick(&cluster, true, now) {
            let Command::Place { fence, .. } = command else { panic!("no tap is given up on") };
            fence.iter().for_each(|node| _ = outcome.fenced.entry(node.0).or_insert(elapsed / SECOND));
        }
        outcome.step_down =
            outcome.step_down.or(controller.poll_step_down().map(|asked| (asked, elapsed / SECOND)));
    }
    outcome
}

fn fenced_if(beat: impl Fn(Micros, NodeId, &mut ClusterState, &mut Report) -> bool) -> BTreeSet<u16> {
    play(5, beat).fenced.into_keys().collect()
}

fn commit(cluster: &mut ClusterState, node: NodeId, position: CaptureTime) {
    Arc::make_mut(&mut cluster.shards[node.index()]).position = position;
}

#[test]
fn a_slow_commit_gets_a_node_fenced_only_if_the_others_are_far_quicker() {
    // Each node's commits follow each other, and take so many seconds.
    let fenced = |commits_s: [u64; 5]| {
        fenced_if(|now, node, _, report| {
            report.commit_age = MICROSECOND + now % (commits_s[node.index()] * SECOND);
            true
        })
    };
    assert_eq!(fenced([1, 1, 1, 1, 7]), [4].into());
    assert_eq!(fenced([4, 4, 5, 6, 7]), [].into());
    assert_eq!(fenced([4, 4, 5, 6, 29]), [4].into());
}

#[test]
fn while_most_nodes_are_behind_one_may_stall_for_as_much_longer() {
    // Node 4's commit stalls from 10 s on. The others go on, so far behind the taps.
    let fenced = |behind_s: u64| {
        let captured = |now| Some(CaptureTime::from_secs(1 + behind_s) + now);
        let outcome = play_with_feeds(40, 5, captured, |now, node, cluster, report| {
            let moved = if node.0 == 4 { now.min(10 * SECOND) } else { now };
            report.commit_age = now - moved;
            commit(cluster, node, CaptureTime::from_secs(1) + moved);
            true
        });
        Vec::from_iter(outcome.fenced)
    };
    assert_eq!([2, 10, 100].map(fenced), [[(4, 15)], [(4, 21)], [(4, 30)]]);
}

#[test]
fn a_node_is_not_fenced_while_a_large_batch_holds_its_commit_up() {
    for (works_s, fenced) in [(30, [].into()), (20, [(4, 20)].into())] {
        let outcome = play(5, |now, node, cluster, report| {
            if node.0 == 4 {
                (report.commit_age, report.is_working) = (now, now < works_s * SECOND);
            } else {
                commit(cluster, node, CaptureTime::ZERO + now);
            }
            true
        });
        assert_eq!(outcome.fenced, fenced);
    }
}

#[test]
fn a_shard_is_stopped_once_one_batch_has_hung_two_nodes() {
    let reason = |hangs: &[(u16, u64)]| {
        let (mut cluster, mut controller) = (
            ClusterState::sample(&[CaptureTime::ZERO, CaptureTime::ZERO]),
            Controller::new(NodeId(0), &tuning()),
        );
        controller.voters = vec![NodeId(0)];
        for (second, &(node, start_s)) in (0..).zip(hangs.iter().chain(&[(0, 0); 2])) {
            let (now, key) = (SteadyTime::from_secs(second), "a and b".into());
            let long_step = LongStep {
                shard: ShardId(1),
                start: CaptureTime::from_secs(start_s),
                packets: 9,
                key,
                taken: Micros::ZERO,
                hangs: node > 0,
            };
            controller.handle_report(
                NodeId(node),
                Report { long_step: Some(long_step.into()), ..Report::default() },
                now,
            );
            controller.handle_report(NodeId(0), Report::default(), now);
            let commands = controller.tick(&cluster, true, now);
            commands
                .iter()
                .filter(|command| matches!(command, Command::Stop(_)))
                .for_each(|stop| cluster.apply(stop));
        }
        assert_ne!(cluster.mode(ShardId(1)), crate::state::ShardMode::Frozen);
        cluster.stopped.get(&ShardId(1)).map(|stop| stop.reason.clone())
    };
    assert_eq!(reason(&[(1, 0), (1, 0), (1, 0)]), None);
    assert_eq!(reason(&[(1, 0), (2, 2)]), None);
    let expected = "two nodes hung on a batch of 9 packets, the most between a and b";
    assert_eq!(reason(&[(1, 0), (2, 0), (2, 0), (1, 0)]).as_deref(), Some(expected));
}

#[test]
fn the_time_that_a_commit_waited_for_a_leader_gets_no_node_fenced() {
    // Node 4's commit began 4 s before the term, and the new leader's log reaches it at that second.
    for (reached_s, fenced) in [(4, [].into()), (30, [(4, 5)].into())] {
        let outcome = play(3, |now, node, _, report| {
            let waits = node.0 == 4 && now <= reached_s * SECOND;
            report.commit_age = if waits { now + 4 * SECOND } else { Micros::ZERO };
            true
        });
        assert_eq!(outcome.fenced, fenced);
    }
}

#[test]
fn a_voter_that_does_not_lead_notes_a_nodes_failures_for_its_probation() {
    let (mut cluster, mut controller) = (cluster("abcde"), Controller::new(NodeId(0), &tuning()));
    let at = SteadyTime::from_secs;
    controller.handle_report(NodeId(4), Report::default(), at(0));
    // Node 4 has the only shard, and loses it at 1 s and again at 3 s.
    for (second, owner) in (0..).zip([4, 0, 4, 0]) {
        let shard = crate::state::Shard { owner: Some(NodeId(owner)), ..Default::default() };
        (cluster.layout.shards, cluster.shards) = (1, [shard.into()].into_iter().collect());
        Arc::make_mut(&mut cluster.members[4]).epoch = second;
        controller.tick(&cluster, false, at(second));
    }
    let health = [14, 15].map(|second| {
        let well = Symptoms { gone: false, booted: true, cut_off: false, out_of_date: false, slow: false };
        controller.nodes.get_mut(&NodeId(4)).unwrap().diagnose(well, at(second)).health
    });
    assert!(health == [Health::Healthy, Health::Stable]);
}

#[test]
fn a_leader_on_a_narrow_link_goes_in_time_though_it_slows_the_others_commits() {
    // From 10 s on, its own commit never gets its copies. The others' go through it, and take 2.5 s.
    let outcome = play(5, |now, node, _, report| {
        let own = now.saturating_sub(10 * SECOND);
        report.commit_age = if node.0 == 0 { own } else { now % (5 * SECOND / 2) };
        report.unstored = if node.0 == 0 { own } else { report.commit_age.min(HEARTBEAT) };
        true
    });
    let goes_at_s = outcome.step_down.map_or(outcome.fenced[&0], |(_, second)| second);
    assert!(goes_at_s <= 16, "the leader's link excuses its own stall");
}

#[test]
fn a_new_leader_does_not_time_a_stalled_copy_afresh_and_spares_it_where_all_are_slow() {
    let fenced = |slow_from: u16| {
        let outcome = play(5, |now, node, _, report| {
            report.unstored = if node.0 >= slow_from { now + STALL } else { Micros::ZERO };
            report.commit_age = report.unstored;
            true
        });
        outcome.fenced
    };
    assert_eq!([fenced(4), fenced(1)], [[(4, 2)].into(), [].into()]);
}

#[test]
fn a_leader_whose_reports_falter_fences_no_node_before_a_voter_could_say_that_it_hears_it() {
    // The two other voters' reports stall a second after that node's, and have not yet been missed when that is.
    let outcome = play(3, |now, node, _, _| match node.0 {
        1 | 2 => !(11 * SECOND + MICROSECOND..12 * SECOND).contains(&now),
        4 => !(10 * SECOND + MICROSECOND..12 * SECOND).contains(&now),
        _ => true,
    });
    assert_eq!(outcome.fenced, [].into());
}

/// An open bug: see journal/bugs/disks-that-all-turn-slow.md.
#[test]
#[should_panic(expected = "a node is fenced that is no slower than the others")]
fn no_node_is_fenced_for_meeting_first_what_all_disks_do() {
    // Every commit takes 7 s, but for those that the first four nodes make in the first 6 s.
    let fenced = fenced_if(|now, node, _, report| {
        let slow = now.checked_sub(if node.0 < 4 { 6 * SECOND } else { Micros::ZERO });
        report.commit_age = MICROSECOND + slow.map_or(now % SECOND, |duration| duration % (7 * SECOND));
        true
    });
    assert!(fenced.is_empty(), "a node is fenced that is no slower than the others");
}

#[test]
fn a_node_that_has_just_booted_has_the_failure_timeout_for_its_first_report() {
    for (first_report_s, fenced) in [(11, [].into()), (12, [4].into())] {
        let found = fenced_if(|now, node, cluster, _| {
            Arc::make_mut(&mut cluster.members[4]).up = now >= 10 * SECOND;
            node.0 < 4 || now >= first_report_s * SECOND
        });
        assert_eq!(found, fenced);
    }
}

#[test]
fn a_leader_that_stops_getting_reports_steps_down_and_fences_nobody() {
    // The voters' last reports come a little later than the others'.
    let last = |node: NodeId| 10 * SECOND + if node.0 < 3 { HEARTBEAT } else { Micros::ZERO };
    let outcome = play(3, |now, node, _, _| node.0 == 0 || now <= last(node));
    assert_eq!((outcome.step_down, outcome.fenced), (Some((StepDown { heir: None }, 11)), [].into()));
}

#[test]
fn a_leader_on_a_lossy_link_steps_down_though_its_own_reports_are_lost_too() {
    let outcome = play(3, |now, node, _, report| {
        report.hears = (1..5).map(NodeId).filter(|_| node.0 == 2).collect();
        node.0 < 4 || now <= 10 * SECOND
    });
    assert_eq!(outcome.step_down, Some((StepDown { heir: Some(NodeId(2)) }, 11)));
}

#[test]
fn a_leader_steps_down_for_a_voter_that_still_hears_a_silent_node() {
    // The voter hears that node until then, and itself reports until then.
    let outcome = |hears_until_ms: u64, reports_until_ms: u64| {
        play(3, |now, node, _, report| {
            let heard = if now <= hears_until_ms * MILLISECOND { 5 } else { 4 };
            report.hears = NodeId::all().take(if node.0 == 2 { heard } else { 0 }).collect();
            now <= [30_000, 30_000, reports_until_ms, 30_000, 10_000][node.index()] * MILLISECOND
        })
    };
    let cut = outcome(30_000, 30_000);
    assert_eq!(cut.step_down, Some((StepDown { heir: Some(NodeId(2)) }, 11)));
    assert_eq!(cut.fenced, [(4, 12)].into(), "it is still the leader");
    for dead in [outcome(10_500, 30_000), outcome(30_000, 10_250)] {
        assert_eq!((dead.step_down, dead.fenced[&4]), (None, 11));
    }
}

#[test]
fn a_leader_whose_state_stays_behind_the_voters_steps_down() {
    for (behind_s, step_down) in [(1, None), (3, Some((StepDown { heir: None }, 2)))] {
        let outcome = play(3, |now, _, cluster, report| {
            (report.state_version, cluster.version) =
                (now.as_micros(), now.saturating_sub(behind_s * SECOND).as_micros());
            true
        });
        assert_eq!(outcome.step_down, step_down);
    }
}

#[test]
fn voters_that_raft_does_not_count_yet_keep_no_dead_node_from_being_fenced() {
    let outcome = play(3, |now, node, cluster, _| {
        Arc::make_mut(&mut cluster.members[node.index()]).up = node.0 < 3;
        node.0 < 2 || (node.0 == 2 && now <= 10 * SECOND)
    });
    assert_eq!((outcome.step_down, outcome.fenced), (None, [(2, 11)].into()));
}

#[test]
fn a_node_keeps_its_shards_through_a_restart_but_not_through_two_in_a_row() {
    for (restarts_s, fenced) in [([5, 16], [].into()), ([5, 14], [(4, 14)].into())] {
        let outcome = play(5, |now, node, _, report| {
            report.process = restarts_s.iter().filter(|&&s| node.0 == 4 && now >= s * SECOND).count() as u64;
            true
        });
        assert_eq!(outcome.fenced, fenced);
    }
}

#[test]
fn a_node_whose_shard_stands_still_is_fenced_only_if_most_others_go_on_and_it_could() {
    // From 10 s on, so many nodes stand still, and the others run on until then.
    let fenced = |standing: u16, others_until_s: u64, excuse: &dyn Fn(&mut Report)| {
        let outcome = play(5, |now, node, cluster, report| {
            let until_s = if node.0 < standing { 10 } else { others_until_s };
            commit(cluster, node, CaptureTime::from_secs((now / (2 * SECOND) * 2).min(until_s)));
            (node.0 == 0).then(|| excuse(report));
            true
        });
        outcome.fenced
    };
    assert_eq!(fenced(1, 30, &|_| ()), [(0, 17)].into());
    assert_eq!(fenced(2, 30, &|_| ()), [(0, 17), (1, 17)].into());
    assert_eq!(fenced(3, 30, &|_| ()), [].into());
    assert_eq!(fenced(1, 14, &|_| ()), [].into());
    assert_eq!(fenced(1, 30, &|report| report.awaits_sink = true), [].into());
    assert_eq!(fenced(1, 30, &|report| report.undecodable_shards.push(ShardId(0))), [].into());
}

#[test]
fn a_node_is_held_to_its_own_commit_interval_and_not_to_the_leaders() {
    // Node 4 commits every 20 s, and says that its interval is so many seconds.
    let fenced = |interval_s: u64| {
        fenced_if(|now, node, cluster, report| {
            let (every_s, interval_s) = if node.0 == 4 { (20, interval_s) } else { (2, 2) };
            report.commit_interval = interval_s * SECOND;
            commit(cluster, node, (CaptureTime::ZERO + now).floor(every_s * SECOND));
            true
        })
    };
    assert_eq!([2, 20].map(fenced), [[4].into(), [].into()]);
}

#[test]
fn a_silent_tap_excuses_a_shard_that_stands_still_unless_only_its_node_misses_taps() {
    // Node 0 stands still from 10 s on. `misses` says whether a node has missed the tap for a moment.
    let fenced = |misses: fn(u16, u64) -> bool| {
        let outcome = play(5, |now, node, cluster, report| {
            let until_s = if node.0 == 0 { 10 } else { 30 };
            commit(cluster, node, CaptureTime::from_secs((now / (2 * SECOND) * 2).min(until_s)));
            let silent = LagReport {
                tap: 0,
                silent: SECOND,
                hung_up: false,
                is_unsure: false,
                may_be_cut_off: false,
                give_up: CaptureTime::ZERO,
            };
            report.lags.extend(misses(node.0, now / SECOND).then_some(silent));
            true
        });
        outcome.fenced
    };
    assert_eq!(fenced(|_, _| true), [].into(), "the tap is away");
    assert_eq!(
        fenced(|node, second| node == 0 || u64::from(node) == second % 5),
        [].into(),
        "all links are full"
    );
    assert_eq!(fenced(|node, _| node == 0), [(0, 17)].into());
    assert_eq!(fenced(|node, second| node == 0 && second % 2 == 0), [(0, 17)].into());
}

#[test]
fn a_shard_that_was_lost_has_time_to_start_again() {
    let outcome = play(5, |now, node, cluster, report| {
        commit(
            cluster,
            node,
            if node.0 == 0 && now < 23 * SECOND { CaptureTime::ZERO } else { CaptureTime::ZERO + now },
        );
        report.undecodable_shards.extend((node.0 == 0 && now < 20 * SECOND).then_some(ShardId(0)));
        true
    });
    assert_eq!(outcome.fenced, [].into());
}

#[test]
fn a_takeover_excuses_only_the_symptoms_that_it_can_have_caused() {
    // Node 4 loses its shard at 10 s.
    for (stalled_s, fenced_s) in [(11, 11), (13, 20)] {
        let outcome = play(5, |now, node, cluster, report| {
            if now == 10 * SECOND && node.0 == 0 {
                Arc::make_mut(&mut cluster.members[4]).epoch = 2;
                Arc::make_mut(&mut cluster.shards[4]).owner = Some(NodeId(0));
            }
            (report.epoch, report.shards) =
                (Some(cluster.member(node).epoch), cluster.shard_counts()[node.index()]);
            report.commit_age =
                if node.0 == 3 && now >= stalled_s * SECOND { 6 * SECOND } else { Micros::ZERO };
            true
        });
        assert_eq!(outcome.fenced, [(3, fenced_s)].into());
    }
}

#[test]
fn a_leader_that_was_cut_off_does_not_take_that_for_stuttering_links_when_it_leads_again() {
    // It is cut off from 5 s to 10 s, and from the tap alone after 20 s. Another link stutters once.
    let outcome = play(3, |now, node, _, report| {
        let is_cut = (5 * SECOND..10 * SECOND).contains(&now);
        let silent = now.saturating_sub(if is_cut { 5 * SECOND } else { 20 * SECOND });
        let lag = LagReport {
            tap: 0,
            silent,
            hung_up: false,
            is_unsure: false,
            may_be_cut_off: false,
            give_up: CaptureTime::ZERO,
        };
        report.lags.extend((node.0 == 0 && silent > Micros::ZERO).then_some(lag));
        report
            .lags
            .extend((node.0 == 3 && now == 15 * SECOND).then_some(LagReport { silent: SECOND, ..lag }));
        node.0 == 0 || !is_cut
    });
    assert_eq!(outcome.fenced, [(0, 22)].into());
}

#[test]
fn a_node_that_misses_a_tap_is_fenced_as_soon_after_a_link_has_stuttered() {
    // Node 3 misses the tap from 5 s to 6 s, and node 4 from 20 s on.
    let outcome = play(3, |now, node, _, report| {
        let silent = match node.0 {
            3 if now <= 6 * SECOND => now.saturating_sub(5 * SECOND),
            4 => now.saturating_sub(20 * SECOND),
            _ => Micros::ZERO,
        };
        report.lags.extend((silent > Micros::ZERO).then_some(LagReport {
            tap: 0,
            silent,
            hung_up: false,
            is_unsure: false,
            may_be_cut_off: false,
            give_up: CaptureTime::ZERO,
        }));
        true
    });
    assert_eq!(Vec::from_iter(outcome.fenced.keys()), [&4]);
    assert_eq!(outcome.fenced[&4], 22, "it kept its shards for 2 s longer");
}

/// Nodes 3 and 4 own the six shards. Whether the voters, which have none, get any if the first nodes report this.
fn voters_get_shards(report: &Report, running: usize, are_admitted: bool) -> bool {
    let mut cluster = cluster("abcde");
    cluster.members[..3].iter_mut().for_each(|member| Arc::make_mut(member).admitted = are_admitted);
    cluster.taps = ClusterState::sample(&[CaptureTime::ZERO]).taps;
    let shard =
        |at: u16| crate::state::Shard { owner: Some(NodeId(3 + at % 2)), ..Default::default() }.into();
    (cluster.layout.shards, cluster.shards) = (6, (0..6).map(shard).collect());
    let mut controller = Controller::new(NodeId(0), &tuning());
    controller.voters = NodeId::all().take(3).collect();
    (1..40).any(|beat| {
        let now = SteadyTime::ZERO + beat * HEARTBEAT;
        for node in NodeId::all().take(running) {
            let shards = if node.0 < 3 { 0 } else { 3 };
            controller.handle_report(node, Report { epoch: Some(0), shards, ..report.clone() }, now);
        }
        controller.tick(&cluster, true, now).iter().any(|command| {
            let Command::Place { shards, .. } = command else { return false };
            shards.iter().any(|p| p.moving_to.or(p.owner).is_some_and(|node| node.0 < 3))
        })
    })
}

#[test]
fn only_nodes_that_are_admitted_get_shards_however_few_owners_are_left() {
    for are_admitted in [true, false] {
        let get_shards =
            [5, 4, 3].map(|running| voters_get_shards(&Report::default(), running, are_admitted));
        assert_eq!(get_shards, [are_admitted; 3]);
    }
}

#[test]
fn a_node_that_does_not_hear_a_tap_that_is_given_up_gets_no_first_shard() {
    let lag = LagReport {
        tap: 0,
        silent: 60 * SECOND,
        hung_up: false,
        is_unsure: false,
        may_be_cut_off: false,
        give_up: CaptureTime::from_secs(60),
    };
    let report = Report { lags: vec![lag], ..Report::default() };
    assert!(!voters_get_shards(&report, 5, false), "nodes that have never heard the tap get shards");
    assert!(voters_get_shards(&report, 5, true), "one dead tap keeps a restarted node idle");
}

#[test]
fn a_leader_that_alone_cannot_publish_for_long_steps_down() {
    let step_down = |others_publish: bool, outage_s: u64| {
        let outcome = play_for(80, 3, |now, node, cluster, report| {
            commit(cluster, node, CaptureTime::ZERO + now);
            report.hears = NodeId::all().take(5).collect();
            report.publishes = now > outage_s * SECOND || (others_publish && node.0 > 1);
            true
        });
        outcome.step_down
    };
    assert_eq!(step_down(true, 99), Some((StepDown { heir: Some(NodeId(2)) }, 70)));
    assert_eq!([step_down(false, 99), step_down(true, 65)], [None; 2]);
}

/// From the 4th second on, node 4 commits at so many percent of the traffic's pace, and the others at theirs. All are a tenth
/// busy, unless `edit` changes that. Gives the second in which each is fenced.
fn fenced_at_pace([own, others]: [u64; 2], edit: impl Fn(bool, &mut Report)) -> Vec<(u16, u64)> {
    let outcome = play_for(120, 5, |now, node, cluster, report| {
        let (sound, percent) = (now.min(4 * SECOND), if node.0 == 4 { own } else { others });
        commit(cluster, node, (CaptureTime::ZERO + sound + (now - sound) * percent / 100).floor(2 * SECOND));
        (report.usage, report.loaded_shards, report.shard_step_bytes) = (busy(10), 1, 1000);
        edit(node.0 == 4, report);
        true
    });
    Vec::from_iter(outcome.fenced)
}

fn busy(workers_percent: u64) -> Option<Usage> {
    Some(Usage { workers_percent, link_percent: 0 })
}

#[test]
fn a_node_that_trails_ever_further_loses_its_shards_although_it_still_moves() {
    for (percent, is_working) in
        [10, 30, 50, 70, 90].into_iter().flat_map(|percent| [(percent, false), (percent, true)])
    {
        let fenced = fenced_at_pace([percent, 100], |_, report| report.is_working = is_working);
        let [(4, second)] = fenced[..] else { panic!("at {percent}%, these are fenced: {fenced:?}") };
        // Records have 12 s beyond the idle timeout, of which a batch and a takeover need half.
        assert!(
            (second - 4) * (100 - percent) / 100 <= 6,
            "at {percent}% it keeps its shards for {second} s"
        );
    }
}

#[test]
fn a_node_that_moves_keeps_its_shards_unless_the_others_would_do_better() {
    assert_eq!(fenced_at_pace([60, 70], |_, _| ()), [], "all lose ground");
    assert_eq!(fenced_at_pace([60, 100], |_, report| report.usage = busy(85)), [], "the others have no room");
    let flooded = |is_own, report: &mut Report| report.shard_step_bytes *= if is_own { 5 } else { 1 };
    assert_eq!(fenced_at_pace([60, 100], flooded), [], "its shard would be too much for any node");
    let starved =
        |is_own, report: &mut Report| report.tap_spread = if is_own { 7 * SECOND } else { 3 * SECOND };
    assert_eq!(fenced_at_pace([60, 100], starved), [], "it waits for a tap on a narrow link");
}

#[test]
fn a_node_that_is_far_behind_keeps_its_shards_while_it_loses_no_more_ground() {
    let fenced = fenced_if(|now, node, cluster, report| {
        let ahead = if node.0 == 4 { Micros::ZERO } else { 20 * SECOND };
        commit(cluster, node, (CaptureTime::ZERO + now + ahead).floor(2 * SECOND));
        (report.usage, report.loaded_shards) = (busy(10), 1);
        true
    });
    assert_eq!(fenced, [].into());
}

/// Whether node 0 can take over from node 1, which has half of the shards and is 30% busy with them.
fn can_take_over(edit: impl Fn(&mut ClusterState, &mut Report)) -> bool {
    let mut cluster = cluster("ab");
    cluster.layout.shards = 100;
    let mut owner =
        Report { shards: 50, loaded_shards: 50, usage: busy(30), usable_bytes: 100, ..Report::default() };
    owner.load.table_bytes = 25;
    let mut heir = owner.clone();
    edit(&mut cluster, &mut heir);
    let reports = Vec::from_iter(NodeId::all().zip([&heir, &owner]));
    Headroom { cluster: &cluster, reports: &reports }.can_carry_all(|node| node.0 == 0)
}

#[test]
fn no_node_is_given_all_shards_unless_their_tables_fit() {
    assert_eq!([100, 90].map(|bytes| can_take_over(|_, heir| heir.usable_bytes = bytes)), [true, false]);
}

#[test]
fn an_heir_is_judged_by_its_own_pace_or_else_by_its_rating() {
    assert_eq!([45, 55].map(|percent| can_take_over(|_, heir| heir.usage = busy(percent))), [true, false]);
    let rated = |capacity| {
        can_take_over(|cluster, heir| {
            Arc::make_mut(&mut cluster.members[0]).capacity = capacity;
            *heir = Report { usable_bytes: 100, ..Report::default() };
        })
    };
    assert_eq!([70, 50].map(rated), [true, false]);
}

#[test]
fn a_leader_steps_down_if_a_pause_follows_another_at_once() {
    let steps_down = |ran_s: u64| {
        let (mut controller, at) = (Controller::new(NodeId(0), &tuning()), SteadyTime::from_secs);
        controller.voters = NodeId::all().take(3).collect();
        controller.wake(at(10), at(12));
        controller.wake(at(12 + ran_s), at(14 + ran_s));
        controller.tick(&cluster("abc"), true, at(14 + ran_s));
        controller.poll_step_down().is_some()
    };
    assert_eq!([1, 3].map(steps_down), [true, false]);
}
