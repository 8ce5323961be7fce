//! What each kind of fault does, and how it ends.

use crosstap_protocol::admin::Admin;
use crosstap_protocol::ids::{NodeId, ShardId};
use crosstap_timing::{MILLISECOND, Micros, SECOND};
use rand::Rng;

use crate::network::{Cut, Party};
use crate::parts::event::Event;
use crate::parts::host::Disk;
use crate::processor::Speed;
use crate::scenario::{Fault, Kind};
use crate::time::RandomTimes;
use crate::world::World;

impl World<'_> {
    pub fn begin(&mut self, mut fault: Fault) {
        let node = *fault.node.get_or_insert(self.raft.leader.unwrap_or(0));
        let until = self.now + fault.duration;
        self.begun.push(fault);
        if matches!(fault.kind, Kind::TapAbsent | Kind::TapAdded) {
            if fault.kind == Kind::TapAdded && self.others_feed(fault.tap) {
                self.orders.push(Admin::AddTaps(vec![self.tap_spec(fault.tap)]));
            }
            return;
        }
        let agent = self.latest_agent(fault.tap);
        let was_running = self.agents[agent].buffer.is_some();
        self.trace(format_args!("begins: {fault:?}"));
        self.network.cuts.extend(self.cut(fault, node));
        match fault.kind {
            Kind::Kill => self.kill(node),
            Kind::Pause => self.hosts[node].paused_until = until,
            Kind::SlowDisk => self.hosts[node].disk.delay = self.rng.random_duration(SECOND / 2..4 * SECOND),
            Kind::SlowSyncs(delay) => self.hosts[node].disk.slow_syncs(delay),
            Kind::SlowReads(delay) => self.hosts[node].disk.read_delay = delay,
            Kind::SlowProcessor { busy_percent } => {
                self.hosts[node].speed = Speed::busy(self.scenario, busy_percent)
            }
            Kind::Stutter(pause) => self.hosts[node].stutter = Some(pause),
            Kind::FullDisk => self.hosts[node].disk.full = true,
            Kind::EmptyDisk => self.replace_disk(node, Disk::default()),
            Kind::RolledBackDisk => {
                self.replace_disk(node, self.hosts[node].backups.front().cloned().unwrap_or_default())
            }
            Kind::DamagedDisk => {
                for object in self.hosts[node].disk.packs.values_mut().flatten() {
                    object.bytes = object.bytes.slice(usize::from(self.rng.random_bool(0.5))..);
                }
            }
            Kind::PowerCut => (0..self.hosts.len()).for_each(|node| self.kill(node)),
            Kind::SinkOutage => self.sink_down_until = self.sink_down_until.max(until),
            Kind::TapLate => self.tap_lag[fault.tap] = 3 * SECOND,
            Kind::TapVeryLate => self.tap_lag[fault.tap] = 8 * SECOND,
            Kind::TapStall => self.agents[agent].stalled_until = until,
            Kind::TapLosesPackets => self.agents[agent].losing_until = self.capture_time(until),
            Kind::TapUsurped if was_running => self.start_agent(fault.tap),
            Kind::TapRestart | Kind::TapAndNodeDie => {
                if fault.kind == Kind::TapAndNodeDie {
                    self.kill(node);
                }
                self.stop_agent(agent);
                if was_running {
                    self.schedule(fault.duration, Event::StartAgent(fault.tap));
                }
            }
            Kind::Join => {
                self.hosts[self.scenario.nodes].powered = true;
                self.orders.push(Admin::AddNode(self.spec(self.scenario.nodes)));
            }
            Kind::Drain => {
                let name = (self.scenario.nodes - 1).to_string();
                self.orders.extend([Admin::DrainNode(name.clone()), Admin::RetireNode(name)]);
            }
            Kind::TapRetired => self.orders.push(Admin::RetireTap(self.tap_spec(fault.tap).name)),
            Kind::TapDies => self.stop_agent(agent),
            Kind::AllTapsDie => (0..self.agents.len()).for_each(|agent| self.stop_agent(agent)),
            Kind::TapBreaks => self.agents[agent].break_off(),
            Kind::TapEndsAndDies => {
                self.agents[agent].break_off();
                fault.duration = self.rng.random_duration(Micros::ZERO..100 * MILLISECOND);
            }
            Kind::TapNarrow => self.agents[agent].narrow_until = until,
            Kind::BothCopiesLost => {
                let shard = self.raft.cluster.shard(ShardId(0));
                for node in [shard.owner, shard.standby].into_iter().flatten().map(NodeId::index) {
                    self.replace_disk(node, Disk::default());
                    self.schedule(
                        fault.duration,
                        Event::End(Fault { kind: Kind::Kill, node: Some(node), ..fault }),
                    );
                }
            }
            _ => {}
        }
        self.schedule(fault.duration, Event::End(fault));
    }

    /// The only voter keeps its log, since only the operator can give it another. `boot.rs` has tests that take it.
    fn replace_disk(&mut self, node: usize, other: Disk) {
        self.kill(node);
        let disk = &mut self.hosts[node].disk;
        (disk.packs, disk.serial_note) = (other.packs, other.serial_note);
        if self.scenario.voters() > 1 || node != 0 {
            disk.log = other.log;
        }
    }

    fn latest_agent(&self, tap: usize) -> usize {
        self.agents.iter().rposition(|agent| agent.tap == tap).expect("the tap has had an agent")
    }

    /// Whether other traffic goes on. Once all has ended every record is closed, and a new feed is a new run.
    fn others_feed(&self, tap: usize) -> bool {
        self.agents.iter().any(|agent| agent.tap != tap && agent.buffer.is_some() && !agent.finished)
    }

    pub fn end(&mut self, fault: Fault) {
        let node = fault.node.expect("it was chosen when the fault began");
        self.trace(format_args!("ends: {:?}", fault.kind));
        if let Some(index) =
            self.cut(fault, node).and_then(|cut| self.network.cuts.iter().position(|&c| c == cut))
        {
            self.network.cuts.remove(index);
        }
        match fault.kind {
            Kind::Kill | Kind::EmptyDisk | Kind::RolledBackDisk | Kind::TapAndNodeDie => {
                self.hosts[node].powered = true
            }
            Kind::SlowDisk | Kind::SlowSyncs(_) => self.hosts[node].disk.slow_syncs(Micros::ZERO),
            Kind::SlowReads(_) => self.hosts[node].disk.read_delay = Micros::ZERO,
            Kind::SlowProcessor { .. } => {
                self.hosts[node].speed = Speed::busy(self.scenario, self.scenario.busy_percent)
            }
            Kind::Stutter(_) => self.hosts[node].stutter = None,
            Kind::FullDisk => self.hosts[node].disk.full = false,
            Kind::PowerCut => self.hosts.iter_mut().for_each(|host| host.powered = true),
            Kind::TapRetired if self.others_feed(fault.tap) => {
                self.orders.push(Admin::AddTaps(vec![self.tap_spec(fault.tap)]))
            }
            Kind::TapBreaks if self.others_feed(fault.tap) => {
                self.feeds[fault.tap] += 1;
                self.start_agent(fault.tap);
            }
            Kind::TapEndsAndDies => self.stop_agent(self.latest_agent(fault.tap)),
            _ => {}
        }
    }

    fn cut(&self, fault: Fault, node: usize) -> Option<Cut> {
        match fault.kind {
            Kind::Isolate => Some(Cut::Node(node)),
            Kind::OneWay => Some(Cut::Towards(node)),
            Kind::CutFromTaps => Some(Cut::NodeFromTaps(node)),
            Kind::CutFromOneTap => Some(Cut::NodeFromTap(node, fault.tap)),
            Kind::CutTapsOff => Some(Cut::Taps),
            Kind::CutLink => Some(Cut::Link(self.network.site(Party::Node(node)))),
            Kind::CutSite => Some(Cut::Site(self.network.site(Party::Node(node)))),
            _ => None,
        }
    }
}
