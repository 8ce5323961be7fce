//! What handshakes, records and stored state cost on generated traffic, apart from any table: CPU time per call and bytes
//! per connection. The `tracker` example of `crosstap-conntrack` times packets.
//!
//!     cargo run --release -p crosstap-tcp --example cost -- [PROFILE]

use std::collections::HashMap;
use std::hint::black_box;

use crosstap_packet::{FlowKey, Parser, Segment, TapId};
use crosstap_tcp::{Bound, Connection, HalfOpen, Rules, STATE_VERSION};
use crosstap_timing::Micros;
use crosstap_traffic::{Block, Profile, Traffic};

const RULES: Rules = Rules {
    idle_timeout: Micros::from_secs(18),
    resume_window: Micros::from_secs(600),
    max_skew: Micros::from_millis(250),
};
const REPEATS: usize = 7;

type Sightings = Vec<(TapId, Segment)>;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let profile =
        std::env::args().nth(1).unwrap_or("full,seed=5,scale=0.0002,taps=14,duration=40s,reuse=0%".into());
    let flows = generate(&profile.parse()?);
    let (compact, full): (Vec<_>, Vec<_>) =
        flows.iter().partition(|(_, sightings)| half_open(sightings).is_some());
    let connections: Vec<_> = full.iter().map(|(_, sightings)| connection(sightings)).collect();
    let half_opens: Vec<_> = compact.iter().filter_map(|(_, sightings)| half_open(sightings)).collect();
    let bare = connections.iter().filter(|connection| connection.is_half_open()).count();
    println!("{} handshakes stay compact, and {bare} need the full state", compact.len());

    let count = compact.iter().map(|(_, sightings)| sightings.len()).sum();
    time("HalfOpen::try_observe", count, || {
        compact.iter().for_each(|(_, all)| _ = black_box(half_open(all)))
    });
    time("HalfOpen::record", compact.len(), || {
        half_opens
            .iter()
            .zip(&compact)
            .for_each(|(state, (key, _))| _ = black_box(&state.record(key, &RULES)))
    });
    time("Connection::record", full.len(), || {
        connections.iter().zip(&full).for_each(|(state, (key, _))| _ = black_box(&state.record(key, &RULES)))
    });
    let mut bytes = Vec::new();
    time("Connection::encode", full.len(), || {
        bytes.clear();
        connections.iter().for_each(|connection| connection.encode(&mut bytes));
    });
    time("Connection::decode", full.len(), || {
        let mut input = &bytes[..];
        while black_box(Connection::decode(&mut input, STATE_VERSION)).is_some() {}
    });
    let heap: usize = connections.iter().map(Connection::heap_bytes).sum();
    let (fixed, count) = (size_of::<Connection>(), full.len().max(1));
    println!("a connection: {fixed} B, {} B on the heap, {} B encoded", heap / count, bytes.len() / count);
    Ok(())
}

fn generate(profile: &Profile) -> Vec<(FlowKey, Sightings)> {
    let (traffic, mut flows) = (Traffic::new(profile), HashMap::<FlowKey, Sightings>::new());
    for index in 0..profile.taps() {
        let (mut tap, mut block, mut parser, mut more) =
            (traffic.tap(index), Block::default(), Parser::default(), true);
        let mut packets = Vec::new();
        while more {
            more = tap.fill(&mut block);
            packets.extend(block.frames().filter_map(|frame| parser.parse(&frame).ok()));
        }
        for item in packets {
            flows.entry(item.key).or_default().push((index as TapId, item.segment));
        }
    }
    flows.values_mut().for_each(|sightings| sightings.sort_by_key(|(_, segment)| segment.time));
    flows.into_iter().collect()
}

fn half_open(sightings: &Sightings) -> Option<HalfOpen> {
    let ((tap, first), rest) = sightings.split_first()?;
    let mut state = HalfOpen::open(*tap, first, &RULES)?;
    rest.iter().all(|(tap, segment)| state.try_observe(*tap, segment, &RULES)).then_some(state)
}

fn connection(sightings: &Sightings) -> Connection {
    let mut state = Connection::open(sightings[0].0, &sightings[0].1, &RULES);
    for (tap, segment) in &sightings[1..] {
        state.observe(&mut &[(*tap, segment)][..], Bound::NONE, &RULES);
    }
    state
}

/// Prints the least CPU time of several runs, for each of `calls`.
fn time(name: &str, calls: usize, mut run: impl FnMut()) {
    let once = |_| {
        let start_ns = cpu_ns();
        run();
        cpu_ns() - start_ns
    };
    let least_ns = (0..REPEATS).map(once).min().unwrap_or(0);
    println!("{:6.1} ns  {name} ({calls} calls)", least_ns as f64 / calls as f64);
}

fn cpu_ns() -> i64 {
    crosstap_testkit::thread_cpu_time().as_nanos() as i64
}
