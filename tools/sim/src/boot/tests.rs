use crosstap_cluster::state::ClusterState;
use crosstap_export::layout::NODES;
use crosstap_protocol::admin::Admin;

use super::*;
use crate::marks::tests::{move_sink, play};
use crate::parts::host::Disk;
use crate::parts::sink::FIRST_SINK;
use crate::scenario::Kind;
use crate::time::{QUANTUM, at};

fn power_off(world: &mut World) {
    (0..world.hosts.len()).for_each(|node| world.kill(node));
}

/// What node 0 decides if it starts, and only these `others` answer. All are off again afterwards.
fn start(world: &mut World, others: &[usize]) -> Result<(), String> {
    others.iter().for_each(|&node| world.hosts[node].powered = true);
    let verdict = world.try_to_enter_raft(0);
    power_off(world);
    world.violation.take().map_or(Ok(()), Err).unwrap();
    verdict
}

#[track_caller]
fn assert_waits(world: &mut World, others: &[usize], words: &str) {
    let reason = start(world, others).expect_err("it starts");
    assert!(reason.contains(words), "it waits for another reason: {reason}");
}

/// Switches the cluster off for `trials`. Then it gets its disks and sinks back, and must keep every promise.
fn while_off(world: &mut World, trials: impl FnOnce(&mut World)) {
    let before = Vec::from_iter(world.hosts.iter().map(|host| (host.powered, host.disk.clone())));
    let (files, configured) = (world.places.files.clone(), world.places.configured.clone());
    power_off(world);
    trials(world);
    for (host, (powered, disk)) in world.hosts.iter_mut().zip(before) {
        (host.powered, host.disk, host.old_seeds) = (powered, disk, None);
    }
    (world.places.files, world.places.configured) = (files, configured);
    world.places.mounts.clear();
}

fn wipe_disks(world: &mut World) {
    world.hosts.iter_mut().for_each(|host| host.disk = Disk::default());
}

fn remove_marks(world: &mut World) {
    let mut files = world.places.files.borrow_mut();
    files.get_mut(FIRST_SINK).unwrap().retain(|path, _| !path.starts_with(NODES));
}

/// Runs `trials` on a cluster of three that has published records, and has then been switched off.
fn after_a_run(trials: impl FnOnce(&mut World)) {
    play(3, 1, &[], |world| {
        world.run_until(at(30)).unwrap();
        while_off(world, trials);
    });
}

#[test]
fn an_order_founds_no_cluster_beside_any_one_trace_of_another() {
    after_a_run(|world| {
        world.raft.founding_is_ordered = true;
        let last_disk = world.hosts[2].disk.clone();
        wipe_disks(world);
        assert_waits(world, &[1, 2], "a cluster has used the sink first");
        world.places.take_copy(FIRST_SINK);
        world.places.mounts.insert(0, Mount::Copy);
        assert_waits(world, &[1, 2], "a cluster has used the sink first");
        world.places.mounts.clear();

        remove_marks(world);
        world.hosts[2].disk = last_disk;
        assert_waits(world, &[1], "needs 2 running");
        world.hosts[2].disk.log = None;
        assert_waits(world, &[1, 2], "an earlier one's data is on 2");
    });
}

#[test]
fn nodes_that_have_lost_everything_found_no_cluster_without_the_operators_word() {
    after_a_run(|world| {
        wipe_disks(world);
        world.places.files.borrow_mut().clear();
        assert_waits(world, &[1, 2], "it takes the operator's word");
    });
}

#[test]
fn a_restored_ticket_founds_no_cluster_in_a_sink_whose_marks_have_expired() {
    after_a_run(|world| {
        wipe_disks(world);
        remove_marks(world);
        world.hosts[0].ticket.set(Some(Micros::ZERO));
        assert_waits(world, &[1, 2], "its ticket has founded one before");
    });
}

#[test]
fn a_restored_ticket_founds_no_cluster_in_an_emptied_sink() {
    after_a_run(|world| {
        wipe_disks(world);
        world.places.files.borrow_mut().clear();
        world.hosts[0].ticket.set(Some(Micros::from_secs(3601)));
        assert_waits(world, &[1, 2], "its ticket expired");
    });
}

#[test]
fn a_single_node_does_not_trust_its_disk_while_its_sink_is_unmounted() {
    play(1, 1, &[], |world| {
        world.run_until(at(10)).unwrap();
        while_off(world, |world| {
            world.places.mounts.insert(0, Mount::Empty);
            assert_waits(world, &[], "it has no mark of this node");
        });
    });
}

/// A cluster of one moves its sink, and then grows. Its voter starts on each disk of that history, with each file, and
/// with the sink, a copy of it or a bare mount point.
#[test]
fn the_only_voter_starts_on_its_latest_disk_and_on_no_other() {
    play(1, 1, &[(Kind::Join, None, 15, 0)], |world| {
        let (alone, mut logs) = (world.raft.cluster.peers(), vec![None]);
        move_sink(world, at(8));
        world.places.configured.insert(1, "second".into());
        for time in [5, 12, 20, 25] {
            world.run_until(at(time)).unwrap();
            logs.push(world.hosts[0].disk.log.clone());
        }
        [FIRST_SINK, "second"].iter().for_each(|address| world.places.take_copy(address));
        while_off(world, |world| {
            for (address, old_seeds) in [(FIRST_SINK, Some(alone)), ("second", None)] {
                world.places.configured.insert(0, address.into());
                world.hosts[0].old_seeds = old_seeds;
                for mount in [None, Some(Mount::Copy), Some(Mount::Empty)] {
                    world.places.mounts = mount.map(|mount| (0, mount)).into_iter().collect();
                    for (age, log) in logs.iter().rev().enumerate() {
                        world.hosts[0].disk = Disk { log: log.clone(), ..Disk::default() };
                        let verdicts = [start(world, &[]), start(world, &[1])];
                        let expected = [false, age == 0 && mount != Some(Mount::Empty)];
                        let case = format!("{address}, {mount:?}, age {age}: {verdicts:?}");
                        assert_eq!(verdicts.map(|verdict| verdict.is_ok()), expected, "{case}");
                    }
                }
            }
        });
    });
}

#[test]
fn a_disk_from_its_time_as_the_only_voter_waits_for_the_voters_that_came_later() {
    after_a_run(|world| {
        let (layout, rules) = (world.scenario.layout, world.scenario.rules.into());
        let alone = ClusterState::genesis(layout, rules, vec![world.spec(0)], Vec::new());
        world.hosts[0].old_seeds = Some(alone.peers());
        world.hosts[0].disk.log = Some(alone.into());
        assert_waits(world, &[], "no answer from 1, 2");

        // With the sink emptied, only a present configuration names them.
        remove_marks(world);
        world.hosts[0].old_seeds = None;
        assert_waits(world, &[], "no answer from 1, 2");
    });
}

#[test]
fn the_only_voter_does_not_wait_for_a_node_that_has_retired() {
    play(2, 1, &[(Kind::Drain, None, 10, 0)], |world| {
        world.run_until(at(40)).unwrap();
        assert!(world.raft.cluster.has_retired("1"));
        while_off(world, |world| start(world, &[]).unwrap());
    });
}

#[test]
fn the_only_voter_acknowledges_and_publishes_no_commit_that_the_other_node_lacks() {
    play(2, 1, &[], |world| {
        world.run_until(at(30)).unwrap();
        let last_commit = |world: &World| world.raft.cluster.members[0].last_commit;
        let before = last_commit(world);
        while last_commit(world) == before {
            world.run_until(world.now + QUANTUM).unwrap();
        }
        world.kill(1);
        let witnessed = world.hosts[1].disk.log.clone().unwrap();
        let unwitnessed =
            world.raft.cluster.outbox().filter(|file| !witnessed.is_decided(file.object.id.commit));
        let paths = Vec::from_iter(unwitnessed.map(|file| file.path.clone()));
        world.run_until(at(38)).unwrap();
        for ack in world.agents.iter().flat_map(|agent| &agent.acks) {
            assert!(
                ack.step_start < witnessed.shards[usize::from(ack.slice.shard)].position,
                "a tap was told"
            );
        }
        assert!(!paths.is_empty() && paths.iter().all(|path| !world.sink.contains_key(path)));
        for object in witnessed.objects() {
            assert!(world.hosts[0].disk.packs.values().flatten().any(|kept| kept.matches(object)));
        }
        world.hosts[1].powered = true;
    });
}

#[test]
fn the_only_voter_confirms_an_order_once_the_other_node_has_it_and_one_about_nodes_once_that_is_fenced() {
    play(2, 1, &[], |world| {
        let awaits_at = |world: &mut World, time| {
            let version = world.raft.cluster.version + 1;
            world.orders.push(Admin::ResumeShards);
            world.run_until(time).unwrap();
            let node = &world.hosts[0].process.as_ref().unwrap().node;
            [Admin::ResumeShards, Admin::RetireNode("1".into())]
                .map(|order| node.awaits_witness(version, &order))
        };
        world.run_until(at(10)).unwrap();
        assert_eq!(awaits_at(world, at(11)), [false; 2]);
        world.kill(1);
        assert_eq!([awaits_at(world, at(12)), awaits_at(world, at(20))], [[true; 2], [true, false]]);
        world.hosts[1].powered = true;
    });
}
