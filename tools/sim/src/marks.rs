//! Where each node's sink really is, and the marks, serial numbers and notes by which nodes find that out.

use crosstap_cluster::node::Input;
use crosstap_cluster::publish::{MarkAnswer, MarkOutcome, SinkEvent, SinkJob, SinkUse};
use crosstap_cluster::sink_identity::{founding, marks, moves, serial};
use crosstap_protocol::ids::NodeId;
use crosstap_timing::{Micros, SECOND};

use crate::network::Party;
use crate::parts::event::{Event, ProcessId};
use crate::parts::host::Process;
use crate::parts::sink::{MARKER, ReachedSink, at_once};
use crate::world::World;

const REQUEST: Micros = Micros::from_millis(20);

impl World<'_> {
    /// Where the requests of a running node go.
    pub fn place_of(&self, node: usize) -> Option<String> {
        Some(self.places.place(node, &self.sink_in_use(node)?.0.address))
    }

    fn sink_in_use(&self, node: usize) -> Option<(&SinkUse, ReachedSink<'_>)> {
        let using = self.hosts[node].process.as_ref()?.sink.as_ref()?;
        Some((using, self.unchecked_sink(node, &using.address).if_marked()))
    }

    fn process_mut(&mut self, node: usize) -> &mut Process {
        self.hosts[node].process.as_mut().expect("it is running")
    }

    pub fn check_sink(&mut self, from: ProcessId, job: SinkJob) {
        let (me, request) = (from.node, REQUEST + self.sink_link.delay);
        match job {
            SinkJob::Use(using) => {
                let process = self.process_mut(me);
                (process.sink, process.owes_serial) = (Some(using), false);
            }
            SinkJob::Mark { mark } => {
                let outcome = self.leave_mark(me, mark).unwrap_or(MarkOutcome::Failed);
                let nodes = self.missed_publishers(me).unwrap_or_default();
                if let Some(process) = &mut self.hosts[me].process {
                    process.post(self.now, Input::Sink(SinkEvent::Missed { mark, nodes }));
                }
                self.post(from, request, Input::Sink(SinkEvent::Marked { mark, outcome }));
            }
            SinkJob::Ask { mark, node, limit } => {
                let peer = node.index();
                let is_heard = self.network.calls(me, peer)
                    && self.network.reaches(Party::Node(peer), Party::Node(me))
                    && self.now >= self.hosts[peer].paused_until;
                let round_trip = 2 * self.network.delay(Party::Node(me), Party::Node(peer));
                let (delay, answer) = match round_trip + request {
                    took if is_heard && took <= limit => (took, self.read_mark(peer, me, mark)),
                    _ => (limit, None),
                };
                self.post(from, delay, Input::Sink(SinkEvent::Answered { mark, node, answer }));
            }
            SinkJob::Refuse(_) => self.schedule(Micros::ZERO, Event::Exit(me)),
        }
    }

    fn leave_mark(&mut self, node: usize, mark: u64) -> Option<MarkOutcome> {
        let (name, (using, sink)) = (node.to_string(), self.sink_in_use(node)?);
        at_once(marks::leave(&sink, &name, mark)).ok()?;
        let note = &self.hosts[node].disk.serial_note;
        let age = at_once(serial::judge(&sink, using.id, &name, note)).ok()?;
        self.process_mut(node).is_in_older_copy = age.shows_loss();
        Some(age.into())
    }

    fn missed_publishers(&self, node: usize) -> Option<Vec<NodeId>> {
        let last = &self.hosts[node].process.as_ref()?.node.cluster().last_files;
        at_once(serial::missed_publishers(&self.sink_in_use(node)?.1, last)).ok()
    }

    fn read_mark(&self, reader: usize, writer: usize, mark: u64) -> Option<MarkAnswer> {
        let objects = self.hosts[reader].process.as_ref()?.is_in_older_copy;
        let (using, sink) = self.sink_in_use(reader)?;
        let sees_mark = at_once(marks::is_there(&sink, &writer.to_string(), mark)).ok()?;
        MarkAnswer::of(using, sees_mark, objects)
    }

    pub fn raise_serial(&mut self, node: usize) {
        let now = self.now;
        let process = self.process_mut(node);
        if !process.owes_serial || now < process.next_serial {
            return;
        }
        let before = self.hosts[node].disk.serial_note.clone();
        let (&SinkUse { id, .. }, sink) = self.sink_in_use(node).expect("it has published");
        let (raised, pause) = (
            at_once(serial::raise(&sink, id, &node.to_string(), &before, true)),
            serial::shortest_interval(&sink),
        );
        let process = self.process_mut(node);
        (process.owes_serial, process.next_serial) = (false, now + pause);
        match raised {
            Ok(Some(count)) => self.hosts[node].disk.serial_note.set_count(id, count, &before),
            Ok(None) => self.process_mut(node).post(now, Input::Sink(SinkEvent::Swapped)),
            Err(_) => {}
        }
    }

    pub fn note_moves(&self, node: usize) {
        let Some(process) = self.hosts[node].process.as_ref().filter(|_| self.now.is_multiple_of(SECOND))
        else {
            return;
        };
        let stated = &process.node.cluster().sink;
        for left in stated.left_by(&node.to_string()) {
            _ = at_once(moves::leave_note(
                &self.unchecked_sink(node, left).if_marked(),
                MARKER,
                stated.moves(),
            ));
        }
    }

    /// What the leader does before it proposes a move.
    pub fn prepare_move(&self, leader: usize, address: &str) -> Result<(), String> {
        let sink = self.unchecked_sink(leader, address);
        let voters = Vec::from_iter((0..self.scenario.voters()).map(|voter| voter.to_string()));
        at_once(founding::leave_marker(&sink, MARKER))?;
        at_once(marks::prepare_move(&sink, &voters, &leader.to_string(), 0))
    }
}

#[cfg(test)]
pub mod tests {
    use std::collections::BTreeMap;

    use std::ops::Range;
    use std::sync::Arc;

    use crosstap_cluster::sink_identity::SinkFiles;
    use crosstap_cluster::sink_identity::serial::SerialNote;
    use crosstap_cluster::state::SinkId;
    use crosstap_protocol::admin::Admin;
    use crosstap_timing::{MILLISECOND, SteadyTime};

    use super::*;
    use crate::check;
    use crate::parts::sink::{FIRST_SINK, Mount, Places};
    use crate::scenario::{Fault, Kind, Scenario};
    use crate::time::{QUANTUM, at};
    use crate::workload::Workload;

    pub fn play(
        nodes: usize,
        seed: u64,
        faults: &[(Kind, Option<usize>, u64, u64)],
        steps: impl FnOnce(&mut World),
    ) -> usize {
        let fault = |&(kind, node, start, length): &(_, _, u64, u64)| Fault {
            at: at(start),
            duration: length * SECOND,
            kind,
            node,
            tap: 0,
        };
        let scenario = Scenario {
            profile: "lone-syns,taps=1,pps=100,duration=50s".into(),
            storm: faults.len() > 1,
            faults: faults.iter().map(fault).collect(),
            ..Scenario::calm(seed, nodes, 1, 6)
        };
        let workload = Workload::new(&scenario);
        let world = &mut World::new(&scenario, &workload, false);
        steps(world);
        world
            .run()
            .and_then(|()| check::promises(world))
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
        world.places.strays
    }

    pub fn move_sink(world: &mut World, at: SteadyTime) {
        let order = Admin::MoveSink { address: "second".into(), own_addresses: BTreeMap::new() };
        world.schedule(at - world.now, Event::Order(order));
    }

    #[test]
    fn a_file_that_goes_to_the_old_sink_during_a_move_reaches_the_new_one_too_and_on_time() {
        let play = |seed| play(3, seed, &[], |world| move_sink(world, at(30) + seed * 100 * MILLISECOND));
        assert!((0..20).map(play).sum::<usize>() > 0, "no upload was under way");
    }

    #[test]
    fn a_node_that_was_away_in_a_move_loses_no_file_to_the_old_sink() {
        let play = |seed| {
            let away = [Kind::Pause, Kind::Kill][seed as usize % 2];
            let faults = [(Kind::SinkOutage, None, 22, 14), (away, Some(seed as usize % 3), 30, 10)];
            play(3, seed, &faults, |world| move_sink(world, at(35)))
        };
        assert!((0..48).map(play).sum::<usize>() > 0, "no node was behind");
    }

    #[test]
    fn a_node_with_a_wrong_mount_publishes_nothing_until_it_has_the_right_one() {
        let strays = play(3, 1, &[], |world| {
            world.places.take_copy(FIRST_SINK);
            world.places.mounts.insert(1, Mount::Copy);
            world.run_until(at(40)).unwrap();
            assert!(obstacle(world, 1).unwrap().contains("is not the one that 0, 2 can see"));
            world.places.mounts.clear();
            world.run_until(at(42)).unwrap();
            assert_eq!(obstacle(world, 1), None);
        });
        assert_eq!(strays, 0);
    }

    #[test]
    fn one_of_two_nodes_publishes_for_both_if_the_other_loses_the_sink_after_their_check() {
        play(2, 1, &[], |world| {
            world.run_until(at(5)).unwrap();
            world.sink_link.unreachable_from = Some(0);
        });
    }

    #[test]
    fn nodes_that_all_restart_with_another_sink_wait_for_the_operator() {
        let faults = [(Kind::SinkOutage, None, 20, 5), (Kind::PowerCut, None, 24, 1)];
        let strays = play(3, 1, &faults, |world| {
            world.run_until(at(24)).unwrap();
            world.places.configured.extend((0..3).map(|node| (node, "second".into())));
            let files = world.sink.len();
            world.run_until(at(40)).unwrap();
            assert!(world.sink.len() == files && world.raft.cluster.nodes().all(|(_, member)| member.up));
            move_sink(world, at(40));
        });
        assert_eq!(strays, 0);
    }

    fn obstacle(world: &World, node: usize) -> Option<String> {
        world.hosts[node].process.as_ref().expect("the node has exited").node.status().sink_obstacle
    }

    /// Changes what running nodes find at the sink's address, and tells them as their driver would. `None` is the real sink.
    fn remount(world: &mut World, nodes: Range<usize>, mount: Option<Mount>) {
        for node in nodes {
            world.places.mounts.remove(&node);
            world.places.mounts.extend(mount.map(|mount| (node, mount)));
            let process = ProcessId { node, life: world.hosts[node].life };
            world.post(process, Micros::ZERO, Input::Sink(SinkEvent::Swapped));
        }
    }

    #[test]
    fn a_running_node_whose_sink_is_swapped_for_a_copy_leaves_its_files_to_the_others() {
        let strays = play(3, 1, &[], |world| {
            world.run_until(at(25)).unwrap();
            world.places.take_copy(FIRST_SINK);
            remount(world, 1..2, Some(Mount::Copy));
            world.run_until(at(45)).unwrap();
            assert!(obstacle(world, 1).unwrap().contains("is not the one that 0, 2 can see"));
        });
        assert_eq!(strays, 0);
    }

    #[test]
    fn files_wait_while_every_node_finds_an_empty_mount_point() {
        play(3, 1, &[], |world| {
            world.run_until(at(25)).unwrap();
            remount(world, 0..3, Some(Mount::Empty));
            world.run_until(at(30)).unwrap();
            assert!(world.raft.cluster.outbox().count() >= 6);
            remount(world, 0..3, None);
        });
    }

    /// `take_copy` runs the cluster and copies its sink. All nodes then restart in that copy, which lacks some files.
    fn restart_in_an_older_copy(words: &str, take_copy: impl FnOnce(&mut World) -> usize) {
        play(3, 1, &[], |world| {
            let copied_files = take_copy(world);
            assert!(copied_files < world.sink.len(), "the copy lacks nothing");
            for node in 0..3 {
                world.kill(node);
                world.hosts[node].powered = true;
                world.places.mounts.insert(node, Mount::Copy);
            }
            world.run_until(world.now + 7 * SECOND).unwrap();
            assert_eq!(world.places.strays, 0, "files go to a copy that the operator has not named");
            assert!((0..3).any(|node| obstacle(world, node).is_some_and(|why| why.contains(words))));
            remount(world, 0..3, None);
        });
    }

    /// Returns how many published files the copy has.
    fn copy_and_go_on(world: &mut World) -> usize {
        world.run_until(at(30)).unwrap();
        world.places.take_copy(FIRST_SINK);
        let copied_files = world.sink.len();
        world.run_until(at(35)).unwrap();
        copied_files
    }

    #[test]
    fn a_copy_that_is_mounted_under_all_nodes_gets_no_files_without_a_move() {
        play(3, 1, &[], |world| {
            copy_and_go_on(world);
            remount(world, 0..3, Some(Mount::Copy));
            world.run_until(at(40)).unwrap();
            assert_eq!(world.places.strays, 0, "files go to a copy that the operator has not named");
            assert!(obstacle(world, 0).unwrap().contains("is an older copy"));
            remount(world, 0..3, None);
        });
    }

    #[test]
    fn nodes_that_restart_in_an_older_copy_of_a_directory_publish_nothing() {
        restart_in_an_older_copy("is an older copy", copy_and_go_on);
    }

    #[test]
    fn nodes_that_restart_in_an_older_copy_of_a_bucket_publish_nothing() {
        restart_in_an_older_copy("may be an older copy", |world| {
            world.places.are_buckets = true;
            copy_and_go_on(world)
        });
    }

    #[test]
    fn serial_numbers_in_a_bucket_keep_their_names_and_no_late_write_lowers_one() {
        let places = Places { are_buckets: true, ..Places::default() };
        let sink =
            ReachedSink { places: &places, address: FIRST_SINK.into(), place: Some(FIRST_SINK.into()) };
        let mut note = SerialNote::default();
        let mut raise = |is_settled| {
            let before = note.clone();
            let count = at_once(serial::raise(&sink, SinkId::FIRST, "n", &before, is_settled)).unwrap();
            note.set_count(SinkId::FIRST, count.expect("the sink passes for a copy"), &before);
            (count.unwrap(), at_once(sink.node_files()).unwrap().join(" "))
        };
        let names = [false, false, true, true, true].map(&mut raise);
        assert_eq!(names[1..], [2, 3, 4, 5].map(|count| (count, "nodes/n.0-2.serial".to_owned())));
        // The write of 6 hangs, is repeated, and arrives after that of 8.
        assert_eq!([false, false, true].map(&mut raise)[2], (8, "nodes/n.0-7.serial".into()));
        for (path, text) in [("nodes/n.0-2.serial", "0 6\n"), ("nodes/n.0-6.serial", "")] {
            at_once(sink.put(path, text.into())).unwrap();
        }
        assert_eq!(raise(true), (9, "nodes/n.0-7.serial".into()));
    }

    #[test]
    fn nodes_that_restart_in_an_older_copy_without_serial_numbers_publish_nothing() {
        restart_in_an_older_copy("may be an older copy", |world| {
            let copied_files = copy_and_go_on(world);
            let copy = world.places.files.get_mut().get_mut(&Mount::Copy.place(FIRST_SINK)).unwrap();
            copy.retain(|path, _| !path.ends_with(".serial"));
            copied_files
        });
    }

    #[test]
    fn nodes_that_restart_in_a_copy_that_lacks_only_their_last_files_publish_nothing() {
        restart_in_an_older_copy("may be an older copy", |world| {
            world.run_until(at(30)).unwrap();
            let node_files = |world: &World| at_once(world.unchecked_sink(0, FIRST_SINK).node_files());
            loop {
                let (copied_files, serials) = (world.sink.len(), node_files(world));
                world.places.take_copy(FIRST_SINK);
                world.run_until(world.now + QUANTUM).unwrap();
                let is_unchanged = node_files(world) == serials;
                if world.sink.len() > copied_files && is_unchanged {
                    return copied_files;
                }
                assert!(world.now < at(45), "every file has a serial number of its own");
            }
        });
    }

    #[test]
    fn nodes_publish_nothing_to_a_copy_that_lacks_only_the_files_of_one_that_is_off() {
        // Records are late for as long as the copy is mounted. With two faults, no deadline is checked.
        play(3, 1, &[(Kind::SinkOutage, None, 55, 1); 2], |world| {
            copy_and_go_on(world);
            let (files, is_first_nodes) =
                (world.places.files.get_mut(), |path: &String| path.contains("/0.") || path.contains("/0-"));
            let others = Vec::from_iter(
                files[FIRST_SINK].clone().into_iter().filter(|(path, _)| !is_first_nodes(path)),
            );
            files.get_mut(&Mount::Copy.place(FIRST_SINK)).unwrap().extend(others);
            for node in 0..3 {
                world.kill(node);
                world.hosts[node].powered = node > 0;
                world.places.mounts.insert(node, Mount::Copy);
            }
            world.run_until(at(50)).unwrap();
            assert_eq!(world.places.strays, 0, "files go to a copy that the operator has not named");
            assert!(obstacle(world, 1).unwrap().contains("may be an older copy"));
            world.hosts[0].powered = true;
            remount(world, 0..3, None);
        });
    }

    #[test]
    fn a_node_whose_serial_number_has_expired_takes_the_word_of_those_that_publish() {
        play(3, 1, &[(Kind::Kill, Some(1), 30, 5)], |world| {
            world.run_until(at(32)).unwrap();
            let files = world.places.files.get_mut().get_mut(FIRST_SINK).unwrap();
            files.retain(|path, _| !path.ends_with(".serial"));
            world.run_until(at(42)).unwrap();
            assert!((0..3).all(|node| world.sink_in_use(node).unwrap().0.is_shared));
        });
    }

    #[test]
    fn a_new_node_with_a_wrong_mount_stays_out_of_the_cluster_until_it_has_the_right_one() {
        let strays = play(3, 1, &[(Kind::Join, None, 15, 0)], |world| {
            // As in a new cluster, no node has stated its address yet.
            Arc::make_mut(&mut world.raft.cluster).sink = Arc::default();
            world.places.take_copy(FIRST_SINK);
            world.places.mounts.insert(3, Mount::Copy);
            let has_joined = |world: &World| {
                let cluster = &world.raft.cluster;
                (cluster.members[3].up, cluster.sink.address("3").is_some())
            };
            world.run_until(at(30)).unwrap();
            assert_eq!(has_joined(world), (false, false));
            remount(world, 3..4, None);
            world.run_until(at(35)).unwrap();
            assert_eq!(has_joined(world), (true, true));
        });
        assert_eq!(strays, 0);
    }

    /// The first node restarts after its file has been given the new sink, but before the operator has moved the cluster there.
    fn restart_ahead_of_the_move(nodes: usize, then: impl FnOnce(&mut World)) {
        play(nodes, 1, &[(Kind::Kill, Some(0), 10, 1)], |world| {
            world.run_until(at(10)).unwrap();
            world.places.configured.insert(0, "second".into());
            world.run_until(at(18)).unwrap();
            then(world);
        });
    }

    #[test]
    fn a_node_whose_file_names_another_sink_exits_if_the_others_can_go_on_without_it() {
        restart_ahead_of_the_move(3, |world| {
            assert!(world.hosts[0].process.is_none());
            world.places.configured.clear();
            world.hosts[0].powered = true;
        });
    }

    #[test]
    fn the_voter_of_two_nodes_waits_for_the_move_that_its_file_is_ahead_of() {
        restart_ahead_of_the_move(2, |world| {
            assert!(obstacle(world, 0).unwrap().contains("`crosstap admin move-sink`"));
            move_sink(world, at(30));
            world.run_until(at(35)).unwrap();
            assert_eq!((world.raft.cluster.sink.address("0"), obstacle(world, 0)), (Some("second"), None));
        });
    }
}
