use super::*;
use crosstap_protocol::admin::{Admin, AdminCommand, AdminOutcome};
use crosstap_tcp::Rules;
use crosstap_timing::SECOND;

pub(crate) const RULES: Rules = Rules {
    idle_timeout: Micros::from_secs(18),
    resume_window: Micros::from_secs(600),
    max_skew: Micros::ZERO,
};

impl ClusterState {
    /// One live tap, and two nodes with a shard at each of `positions`: the first half on the first node.
    pub(crate) fn sample(positions: &[CaptureTime]) -> ClusterState {
        let shards = positions.len() as u16;
        let layout = Layout { shards, step: SECOND };
        let node = |name: &str| NodeSpec {
            name: name.into(),
            site: String::new(),
            address: name.into(),
            voter: true,
        };
        let mut cluster =
            ClusterState::genesis(layout, RULES.into(), vec![node("a"), node("b")], vec![tap()]);
        cluster.change_tap_now(0, TapChange::Register { feed: 1, live: true });
        for (id, &position) in (0..).zip(positions) {
            let shard = cluster.shard_mut(ShardId(id));
            (shard.owner, shard.position) = (Some(NodeId(id * 2 / shards)), position);
        }
        cluster
    }

    /// Applies the change as one who knows this cluster state would propose it, and returns that command.
    pub(crate) fn change_tap_now(&mut self, tap: TapId, change: TapChange) -> Command {
        let command = Command::Taps { seen_version: self.version, changes: vec![(tap, change)] };
        self.apply(&command);
        command
    }

    pub(crate) fn administer_now(&mut self, change: Admin) -> AdminCommand {
        let command = AdminCommand { sequence: self.admin_log.next_sequence(), id: self.version, change };
        self.apply(&Command::Admin(command.clone()));
        command
    }

    #[track_caller]
    fn assert_ignores(&self, command: Command) {
        let mut after = self.clone();
        after.apply(&command);
        assert_eq!(ClusterState { version: self.version, ..after }, *self, "{command:?}");
    }
}

fn tap() -> TapSpec {
    TapSpec { name: "t".into(), site: String::new() }
}

#[test]
fn a_tap_that_is_added_again_is_waited_for_or_the_operator_is_told() {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(10), CaptureTime::from_secs(12)]);
    cluster.administer_now(Admin::RetireTap("t".into()));
    let add = Admin::AddTaps(vec![tap()]);
    assert!(cluster.refusal_reason(&add).is_some(), "a shard has yet to reach the tap's end");

    cluster.shard_mut(ShardId(0)).position = CaptureTime::from_secs(12);
    cluster.administer_now(add);
    let tap = &cluster.taps[0];
    assert_eq!((tap.retired, tap.from, tap.until), (false, CaptureTime::from_secs(12), None));
}

#[test]
fn an_added_tap_starts_two_default_batches_past_the_commits_and_three_in_an_old_log() {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(10), CaptureTime::from_secs(12)]);
    cluster.layout.step = crosstap_timing::DEFAULT_BATCH;
    let mut old = v2::ClusterState::from(&cluster);
    let add = cluster.administer_now(Admin::AddTaps(vec![TapSpec { name: "u".into(), ..tap() }]));
    old.apply(&super::v2::Command::Admin(add));
    assert_eq!(
        [cluster, old.upgrade()].map(|state| state.taps[1].from),
        [16, 18].map(CaptureTime::from_secs)
    );
}

#[test]
fn a_retirement_in_the_log_of_release_0_5_0_does_what_it_did() {
    let mut stored = StoredState::V2(Box::new(
        (&ClusterState::sample(&[CaptureTime::from_secs(10), CaptureTime::from_secs(12)])).into(),
    ));
    stored.apply(&crosstap_protocol::messages::decode(&[1, 6, 0, 7, 4, 1, b't']).unwrap());
    let tap = &stored.current().taps[0];
    assert_eq!(
        (tap.retired, tap.until, tap.given_up),
        (true, Some(CaptureTime::from_secs(12)), CaptureTime::from_secs(12))
    );
}

#[test]
fn a_retirements_date_counts_once_and_only_for_time_that_a_feed_owed() {
    let given_up_s = |edit: fn(&mut Tap)| {
        let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(10), CaptureTime::from_secs(12)]);
        edit(cluster.tap_mut(0));
        for at in [30, 40].map(CaptureTime::from_secs) {
            cluster.administer_now(Admin::RetireTapAt { name: "t".into(), at });
        }
        assert_eq!(cluster.taps[0].until, Some(CaptureTime::from_secs(12)));
        cluster.taps[0].given_up.since_zero().as_secs()
    };
    assert_eq!(given_up_s(|_| {}), 30);
    assert_eq!(given_up_s(|tap| tap.until = Some(CaptureTime::from_secs(20))), 20);
    assert_eq!(given_up_s(|tap| (tap.until, tap.broken) = (Some(CaptureTime::from_secs(20)), true)), 30);
    assert_eq!(given_up_s(|tap| tap.feed = None), 12);
}

#[test]
fn a_copy_of_an_admin_command_does_not_undo_a_later_one() {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(1), CaptureTime::from_secs(1)]);
    let node = cluster.member(NodeId(1)).spec.clone();
    let moved = NodeSpec { address: "elsewhere".into(), ..node.clone() };
    let pairs = [
        (Admin::RetireTap("t".into()), Admin::AddTaps(vec![tap()])),
        (Admin::AddTaps(vec![tap()]), Admin::RetireTap("t".into())),
        (Admin::DrainNode("b".into()), Admin::AddNode(node.clone())),
        (Admin::AddNode(node.clone()), Admin::DrainNode("b".into())),
        (Admin::AddNode(node), Admin::AddNode(moved)),
    ];
    for (first, second) in pairs {
        let commands = [cluster.administer_now(first), cluster.administer_now(second)];
        assert!(
            commands.iter().all(|command| cluster.admin_log.outcome(command) == Some(AdminOutcome::Done))
        );
        commands.into_iter().for_each(|command| cluster.assert_ignores(Command::Admin(command)));
    }
}

#[test]
fn a_refused_admin_command_stays_refused() {
    let mut cluster = ClusterState::sample(&[CaptureTime::ZERO, CaptureTime::ZERO]);
    let early = cluster.administer_now(Admin::RetireTap("u".into()));
    cluster.administer_now(Admin::AddTaps(vec![TapSpec { name: "u".into(), ..tap() }]));
    assert_eq!(cluster.admin_log.outcome(&early), Some(AdminOutcome::Refused("there is no tap u".into())));
    cluster.assert_ignores(Command::Admin(early));
}

#[test]
fn the_sender_of_an_overtaken_admin_command_can_tell_until_the_log_forgets() {
    let mut cluster = ClusterState::sample(&[CaptureTime::ZERO, CaptureTime::ZERO]);
    let slow = AdminCommand { sequence: 0, id: u64::MAX, change: Admin::RetireTap("t".into()) };
    assert_eq!(cluster.admin_log.outcome(&slow), None);
    cluster.administer_now(Admin::AddTaps(vec![tap()]));
    assert_eq!(cluster.admin_log.outcome(&slow), Some(AdminOutcome::Overtaken { next_sequence: 1 }));
    cluster.assert_ignores(Command::Admin(slow.clone()));

    (0..5000).for_each(|_| drop(cluster.administer_now(Admin::AddTaps(vec![tap()]))));
    assert_eq!(cluster.admin_log.outcome(&slow), Some(AdminOutcome::Forgotten));
    cluster.assert_ignores(Command::Admin(slow));
    assert!(crosstap_protocol::messages::encode(&cluster).len() < 1000);
}

#[test]
fn a_copy_of_an_earlier_boot_does_not_fence_the_running_node() {
    let mut cluster = ClusterState::sample(&[CaptureTime::ZERO, CaptureTime::ZERO]);
    let first = Command::Boot { node: NodeId(0), epoch: 0, nonce: 11 };
    cluster.apply(&first);
    cluster.apply(&Command::Boot { node: NodeId(0), epoch: 1, nonce: 22 });
    assert_eq!(cluster.member(NodeId(0)).boot_nonce, 22);
    cluster.assert_ignores(first);
}

#[test]
fn a_delayed_registration_does_not_oust_a_later_agent() {
    let register = |feed| TapChange::Register { feed, live: true };
    let mut cluster = ClusterState::sample(&[CaptureTime::ZERO, CaptureTime::ZERO]);
    let never_applied = cluster.clone().change_tap_now(0, register(2));
    let applied = cluster.change_tap_now(0, register(3));
    (4..20).for_each(|feed| drop(cluster.change_tap_now(0, register(feed))));
    assert_eq!(cluster.taps[0].feed.map(|feed| feed.id), Some(19));
    cluster.assert_ignores(never_applied);
    cluster.assert_ignores(applied);
}

#[test]
fn a_copy_of_a_give_up_does_not_outlive_the_taps_retirement() {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(1), CaptureTime::from_secs(1)]);
    let give_up = cluster.change_tap_now(0, TapChange::GiveUp { before: CaptureTime::from_secs(9) });
    cluster.administer_now(Admin::RetireTap("t".into()));
    cluster.administer_now(Admin::AddTaps(vec![tap()]));
    cluster.assert_ignores(give_up);
}

#[test]
fn time_starts_over_only_when_every_feed_has_ended_and_old_agents_stay_out() {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(9000); 2]);
    cluster.apply(&Command::Boot { node: NodeId(0), epoch: 0, nonce: 1 });
    cluster.change_tap_now(0, TapChange::GiveUp { before: CaptureTime::from_secs(9001) });
    let early = cluster.administer_now(Admin::ResetTime(vec![tap()]));
    assert!(matches!(cluster.admin_log.outcome(&early), Some(AdminOutcome::Refused(_))));

    let order = crosstap_clocks::ClockOrder { made: CaptureTime::from_secs(9000), ..Default::default() };
    cluster.apply(&Command::Clocks(vec![ClockChange { tap: 0, replaces: CaptureTime::ZERO, order }]));
    cluster.administer_now(Admin::RetireTap("t".into()));
    cluster.administer_now(Admin::ResetTime(vec![tap()]));
    assert!(cluster.clock_orders.is_empty(), "an order from the future would block all others");
    let tap = &cluster.taps[0];
    assert_eq!(
        (tap.retired, tap.from, tap.until, tap.given_up),
        (false, CaptureTime::ZERO, None, CaptureTime::ZERO)
    );
    assert_eq!(
        (cluster.highest_position(), cluster.member(NodeId(0)).up, &tap.fenced[..]),
        (CaptureTime::ZERO, false, &[1][..])
    );
}

#[test]
fn a_recording_changes_nothing_while_a_live_tap_is_unfinished() {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(1), CaptureTime::from_secs(1)]);
    cluster.administer_now(Admin::AddTaps(vec![TapSpec { name: "u".into(), ..tap() }]));
    for id in 0..2 {
        let changes = vec![(id, TapChange::Admit { feed: 2, live: false })];
        cluster.assert_ignores(Command::Taps { seen_version: cluster.version, changes });
    }
    cluster.administer_now(Admin::RetireTap("t".into()));
    cluster.change_tap_now(1, TapChange::Admit { feed: 2, live: false });
    assert_eq!(cluster.taps[1].feed.map(|feed| feed.id), Some(2));
}

#[test]
fn a_live_feed_ends_the_wait_for_a_recording_that_announced_its_end_and_never_sent_the_rest() {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(1), CaptureTime::from_secs(1)]);
    cluster.change_tap_now(0, TapChange::Register { feed: 2, live: false });
    let end = crosstap_protocol::messages::FeedEnd {
        until: CaptureTime::from_secs(9),
        broken: false,
        missing_from: None,
    };
    cluster.change_tap_now(0, TapChange::Finish { feed: 2, end });
    (0..2).for_each(|_| drop(cluster.change_tap_now(0, TapChange::Admit { feed: 3, live: true })));
    assert_eq!(cluster.taps[0].feed, Some(Feed { id: 3, live: true, took_over: true }));
}

#[test]
fn a_feed_that_begins_a_new_run_has_the_other_finished_taps_waited_for() {
    let end = crosstap_protocol::messages::FeedEnd {
        until: CaptureTime::from_secs(1),
        broken: false,
        missing_from: None,
    };
    for live in [false, true] {
        let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(1), CaptureTime::from_secs(1)]);
        cluster.change_tap_now(0, TapChange::Finish { feed: cluster.taps[0].feed.unwrap().id, end });
        let finished = cluster.taps[0].clone();
        cluster.taps = vec![finished.clone(), finished.clone(), Tap { retired: true, ..finished }].into();
        let is_awaited =
            |cluster: &ClusterState| Vec::from_iter(cluster.taps.iter().map(|tap| tap.until.is_none()));
        cluster.change_tap_now(
            0,
            TapChange::Join { feed: cluster.taps[0].feed.unwrap().id, live, is_vacant: true },
        );
        assert_eq!(is_awaited(&cluster), [false; 3], "the same file again");
        cluster.change_tap_now(0, TapChange::Join { feed: 77, live, is_vacant: true });
        assert_eq!(is_awaited(&cluster), [true, true, false]);
        cluster.change_tap_now(1, TapChange::Join { feed: 78, live, is_vacant: true });
        assert_eq!(cluster.taps[1].feed, Some(Feed { id: 78, live, took_over: false }));
        assert_eq!(cluster.taps[1].from, cluster.taps[0].from);
    }
}

#[test]
fn a_run_expects_the_others_after_a_truncated_or_refused_file_and_misses_those_that_it_skips() {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(1), CaptureTime::from_secs(1)]);
    cluster.taps = vec![cluster.taps[0].clone(); 2].into();
    let finish = |cluster: &mut ClusterState, id: TapId, broken| {
        let end = crosstap_protocol::messages::FeedEnd {
            until: CaptureTime::from_secs(1),
            broken,
            missing_from: None,
        };
        let feed = cluster.taps[usize::from(id)].feed.unwrap().id;
        cluster.change_tap_now(id, TapChange::Finish { feed, end });
    };
    let expected_after = |cluster: &mut ClusterState, id, feed| {
        cluster.change_tap_now(id, TapChange::Join { feed, live: false, is_vacant: false });
        Vec::from_iter(cluster.taps.iter().map(Tap::is_expected))
    };
    finish(&mut cluster, 0, true);
    finish(&mut cluster, 1, false);
    assert_eq!(expected_after(&mut cluster, 0, 10), [false, true]);
    finish(&mut cluster, 0, false);
    assert_eq!(expected_after(&mut cluster, 1, 11), [true, false]);
    (0..2).for_each(|id| _ = cluster.change_tap_now(id, TapChange::Skip));
    assert_eq!(Vec::from_iter(cluster.taps.iter().map(|tap| tap.broken)), [true, false]);
    finish(&mut cluster, 1, false);
    assert_eq!(expected_after(&mut cluster, 1, 12), [true, false]);
}

#[test]
fn a_recording_waits_for_the_rest_of_its_predecessor_only_while_that_has_an_agent() {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(1), CaptureTime::from_secs(1)]);
    cluster.change_tap_now(0, TapChange::Register { feed: 2, live: false });
    let end = crosstap_protocol::messages::FeedEnd {
        until: CaptureTime::from_secs(9),
        broken: false,
        missing_from: None,
    };
    cluster.change_tap_now(0, TapChange::Finish { feed: 2, end });
    for (feed, is_vacant, expected) in [(2, true, 2), (3, false, 2), (3, true, 3)] {
        cluster.change_tap_now(0, TapChange::Join { feed, live: false, is_vacant });
        assert_eq!(
            (cluster.taps[0].feed.unwrap().id, cluster.taps[0].until.is_some()),
            (expected, expected == 2)
        );
    }
}

#[test]
fn the_last_minutes_of_an_abandoned_shard_stay_until_they_are_marked() {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(125), CaptureTime::from_secs(305)]);
    let commit = crosstap_protocol::ids::CommitId { node: NodeId(0), epoch: 0, sequence: 1 };
    for (shard, open_connections) in [(ShardId(0), 1), (ShardId(1), 0)] {
        let id = ObjectId { commit, content: crosstap_protocol::ids::Content::Delta(shard) };
        let object = ObjectRef { id, len: 0, checksum: 0, holders: Default::default() };
        cluster.shard_mut(shard).chain.push(Delta { object, position: CaptureTime::ZERO, open_connections });
    }
    cluster
        .administer_now(Admin::Abandon { shards: vec![(ShardId(0), 0), (ShardId(1), 0)], files: Vec::new() });
    assert_eq!(cluster.abandoned_minutes, [1, 2].into());
    cluster.apply(&Command::Marked { minutes: [1, 7].into() });
    assert_eq!(cluster.abandoned_minutes, [2].into());
}

#[test]
fn an_order_to_forget_mirrors_outranks_those_that_a_restore_has_taken_back() {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(10)]);
    let mut restored = cluster.clone();
    let forget = |cluster: &mut ClusterState, at_s| {
        cluster.administer_now(Admin::ForgetMirrorsAt { names: vec!["t".into()], at_s });
        (cluster.taps[0].busy.forgotten, cluster.taps[0].busy_revision)
    };
    let outranks = |new: (u32, u64), old: (u32, u64)| new.0 > old.0 && new.1 > old.1;
    let first = forget(&mut cluster, 1000);
    let with_a_slow_clock = forget(&mut cluster, 900);
    assert!(outranks(with_a_slow_clock, first));
    assert!(outranks(forget(&mut restored, 1060), with_a_slow_clock));
}
