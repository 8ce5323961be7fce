//! The tracker's speed, memory and commit traffic.
//!
//!     cargo run --release -p crosstap-conntrack --example tracker -- load full,scale=0.0078125,duration=40s --shards 8
//!     cargo run --release -p crosstap-conntrack --example tracker -- fill established 4000000

mod fill;
mod load;

use clap::Parser;
use crosstap_conntrack::Rules;
use crosstap_timing::Micros;

/// The same as in the `crosstap` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RULES: Rules = Rules {
    idle_timeout: Micros::from_secs(18),
    resume_window: Micros::from_secs(600),
    max_skew: Micros::from_millis(250),
};
const HASH_KEY: [u8; 16] = *b"benchmark secret";

#[derive(Parser)]
enum Command {
    /// Tracks generated traffic on one thread, and reports CPU time and delta bytes.
    Load(Box<load::Args>),
    /// Fills many trackers with one kind of connection, and reports resident memory.
    Fill(fill::Args),
}

fn main() {
    match Command::parse() {
        Command::Load(args) => load::run(&args),
        Command::Fill(args) => fill::run(&args),
    }
}

fn thread_cpu_ns() -> u64 {
    crosstap_testkit::thread_cpu_time().as_nanos() as u64
}

/// CPU time spent on one kind of call.
#[derive(Default)]
struct Cost {
    total_ns: u64,
    worst_ns: u64,
}

impl Cost {
    fn add<R>(&mut self, call: impl FnOnce() -> R) -> R {
        let start_ns = thread_cpu_ns();
        let result = call();
        let spent_ns = thread_cpu_ns() - start_ns;
        self.total_ns += spent_ns;
        self.worst_ns = self.worst_ns.max(spent_ns);
        result
    }
}
