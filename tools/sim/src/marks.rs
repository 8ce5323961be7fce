//! Where each node's sink really is, and the marks by which nodes find that out.

use crosstap_cluster::node::Input;
use crosstap_cluster::publish::{Answer, SinkEvent, SinkJob};
use crosstap_timing::Micros;

use crate::network::Party;
use crate::parts::event::{Event, ProcessId};
use crate::world::World;

const REQUEST: Micros = Micros::from_millis(20);

impl World<'_> {
    /// Where the requests of a running node go.
    pub fn place_of(&self, node: usize) -> Option<String> {
        let address = &self.hosts[node].process.as_ref()?.sink.as_ref()?.address;
        Some(if self.places.wrong_mounts.contains(&node) {
            format!("{address} of {node}")
        } else {
            address.clone()
        })
    }

    pub fn check_sink(&mut self, from: ProcessId, job: SinkJob) {
        let (me, request) = (from.node, REQUEST + self.sink_link.delay);
        match job {
            SinkJob::Use(using) => self.hosts[me].process.as_mut().expect("it is running").sink = Some(using),
            SinkJob::Mark { mark } => {
                let place = self.place_of(me).filter(|_| self.reaches_sink(me));
                let is_written = place.map(|place| self.places.marks.insert((place, me), mark)).is_some();
                self.post(from, request, Input::Sink(SinkEvent::Marked { mark, is_written }));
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

    fn read_mark(&self, reader: usize, writer: usize, mark: u64) -> Option<Answer> {
        let using =
            self.hosts[reader].process.as_ref()?.sink.as_ref().filter(|_| self.reaches_sink(reader))?;
        let sees_mark = self.places.marks.get(&(self.place_of(reader)?, writer)) == Some(&mark);
        Some(Answer { sink: using.id, sees_mark, is_sure: using.is_shared })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use crosstap_protocol::admin::Admin;
    use crosstap_timing::{MILLISECOND, SECOND, SteadyTime};

    use super::*;
    use crate::check;
    use crate::scenario::{Fault, Kind, Scenario};
    use crate::time::at;
    use crate::workload::Workload;

    fn play(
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

    fn move_sink(world: &mut World, at: SteadyTime) {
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
            world.places.wrong_mounts.insert(1);
            world.run_until(at(40)).unwrap();
            let obstacle =
                |world: &World| world.hosts[1].process.as_ref().unwrap().node.status().sink_obstacle;
            assert!(obstacle(world).unwrap().contains("is not the one that 0, 2 can see"));
            world.places.wrong_mounts.clear();
            world.run_until(at(42)).unwrap();
            assert_eq!(obstacle(world), None);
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
}
