//! Runs the cluster's logic on a simulated clock, network and disks, and checks every promise.
//!
//! The taps' buffers, the nodes, the workers, the tracker, the cluster state and the Parquet export are the
//! production code. Sockets, disks and Raft are models. A seed decides everything, so it replays a failure.

mod agent;
#[cfg(test)]
mod backlog;
mod boot;
mod capture;
#[cfg(test)]
mod chains;
mod check;
mod clocks;
mod copies;
mod deadlines;
mod disk;
mod ends;
mod faults;
mod gaps;
#[cfg(test)]
mod half_working;
mod host;
#[cfg(test)]
mod in_flight;
#[cfg(test)]
mod late_packets;
mod late_taps;
mod lateness;
mod links;
mod marks;
mod network;
mod operator;
#[cfg(test)]
mod outages;
#[cfg(test)]
mod overload;
#[cfg(test)]
mod panics;
mod parts;
mod pauses;
mod processor;
mod raft;
mod recovery;
mod reference;
mod repeats;
#[cfg(test)]
mod replacing;
#[cfg(test)]
mod restarts;
#[cfg(test)]
mod retiring;
mod scenario;
#[cfg(test)]
mod sealing;
mod settings;
mod silence;
mod sink;
mod summaries;
#[cfg(test)]
mod takeovers;
mod time;
mod violation;
#[cfg(test)]
mod waiting;
mod workload;
mod world;

pub use recovery::Trial;
pub use scenario::{
    FIRST_CAPTURES_SEED, FIRST_CLOCKS_SEED, FIRST_DEFAULTS_SEED, FIRST_OPERATIONS_SEED, FIRST_SETTINGS_SEED,
    FIRST_SUCCESSION_SEED, FIRST_WAITING_SEED, Scenario,
};
pub use violation::Violation;
pub use world::Figures;

/// Plays a scenario to its end. With `trace`, prints what happens.
pub fn run(scenario: &Scenario, trace: bool) -> Result<Figures, Violation> {
    let workload = workload::Workload::new(scenario);
    let mut world = world::World::new(scenario, &workload, trace);
    world.run()?;
    check::promises(&mut world)?;
    Ok(world.figures)
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::tap_buffer::AckStatus;
    use crosstap_timing::{CaptureTime, SECOND};

    use super::*;
    use crate::scenario::{Fault, Kind};
    use crate::time::at;

    #[test]
    fn a_tap_that_stalls_while_the_cluster_pushes_back_keeps_its_earlier_packets() {
        let fault = |kind, start: u64, length: u64| Fault {
            at: at(start),
            duration: length * SECOND,
            kind,
            node: None,
            tap: 0,
        };
        for seed in 0..4 {
            let mut scenario = Scenario {
                profile: format!("carrier,packets=20,data=30%,seed={seed},taps=3,pps=150,duration=80s"),
                cramped: true,
                storm: true,
                faults: vec![fault(Kind::SinkOutage, 10, 60), fault(Kind::TapStall, 55, 7)],
                ..Scenario::calm(seed, 3, 3, 8)
            };
            scenario.tuning.max_lag = 5 * SECOND;
            (scenario.tuning.outbox_bytes, scenario.tuning.usable_bytes) = (5000, 100_000);
            let workload = workload::Workload::new(&scenario);
            let mut world = world::World::new(&scenario, &workload, false);
            world.run().unwrap();
            check::promises(&mut world).unwrap();
            let acks = world.agents.iter().flat_map(|agent| &agent.acks);
            let refused = acks.filter(|ack| ack.status == AckStatus::Refused);
            let earliest = refused.map(|ack| ack.step_start).min().unwrap_or(CaptureTime::MAX);
            assert!(earliest >= world.capture_time(at(54)), "seed {seed}: {earliest:?}");
        }
    }
}
