//! Runs the cluster's logic on a simulated clock, network and disks, and checks every promise.
//!
//! The taps' buffers, the nodes, the workers, the tracker, the ledger and the Parquet export are the
//! production code. Sockets, disks and Raft are models. A seed decides everything, so it replays a failure.

mod agent;
mod check;
mod faults;
mod host;
mod network;
mod operator;
mod raft;
mod reference;
mod scenario;
mod workload;
mod world;

pub use check::Violation;
pub use scenario::{FIRST_OPERATIONS_SEED, Scenario};
pub use world::Figures;

/// Plays a scenario to its end. With `trace`, prints what happens.
pub fn run(scenario: &Scenario, trace: bool) -> Result<Figures, Violation> {
    let workload = workload::Workload::new(scenario);
    let mut world = world::World::new(scenario, &workload, trace);
    world.run()?;
    check::promises(&mut world)?;
    Ok(world.figures)
}
