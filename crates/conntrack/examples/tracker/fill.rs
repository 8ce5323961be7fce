//! Resident memory per connection, after a timeout and a half of steady arrivals and expiry.

use crosstap_conntrack::{Tracker, TrackerScratch};
use crosstap_packet::{Flags, FlowKey, Packet, Segment, Side};
use crosstap_slice::Encoder;
use crosstap_timing::{CaptureTime, Micros};
use rand::prelude::*;

use crate::{Cost, HASH_KEY, RULES};

const STEP: Micros = Micros::from_millis(250);
/// Soon enough to be in the same step, and too late for the connection to be brief.
const RETRY: Micros = Micros::from_millis(120);
const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);

#[derive(clap::Args)]
pub struct Args {
    kind: Kind,
    connections: u64,
    #[arg(long, default_value_t = 1024)]
    shards: u64,
    /// The share of IPv6, from 0 to 1.
    #[arg(long, default_value_t = 0.0)]
    ipv6: f64,
    // Shows the memory of a flood on one key. Off, since real traffic is spread over keys. Turn it on after
    // changing a key's bounds. It only picks the workload, so no gain was measured. See
    // journal/connection-tables.md.
    /// Puts all connections on one key, as a flood with fixed ports does.
    #[arg(long)]
    one_key: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Kind {
    /// One SYN.
    HalfOpen,
    /// A SYN and its SYN-ACK.
    Answered,
    /// A SYN and a retry.
    Retried,
    Established,
}

pub fn run(args: &Args) {
    let steps_per_timeout = RULES.idle_timeout / STEP;
    let per_slice = args.connections.div_ceil(steps_per_timeout * args.shards);
    let (mut scratch, mut encoder, mut rng) =
        (TrackerScratch::default(), Encoder::default(), StdRng::seed_from_u64(1));
    let (mut packets, mut delta, mut cost) = (Vec::new(), Vec::new(), Cost::default());
    let before_bytes = resident_bytes();
    let mut trackers: Vec<_> = (0..args.shards).map(|_| Tracker::new(RULES, HASH_KEY)).collect();
    trackers.iter_mut().for_each(Tracker::keep_deltas);

    let steps = steps_per_timeout * 3 / 2;
    let mut records = 0;
    for start in (0..steps).map(|step| START + step * STEP) {
        packets.clear();
        (0..per_slice)
            .for_each(|at| connect(args, &mut rng, start + at * (STEP - RETRY) / per_slice, &mut packets));
        let slice = encoder.encode(&packets, start);
        for tracker in &mut trackers {
            cost.add(|| {
                tracker.analyse(
                    &mut scratch,
                    start..start + STEP,
                    &[(0, slice)],
                    &mut |_: &crosstap_record::Record| records += 1,
                );
                tracker.advance(start + STEP, &mut |_: &crosstap_record::Record| records += 1);
                if start.is_multiple_of(8 * STEP) {
                    delta.clear();
                    tracker.take_delta(&mut delta);
                }
            });
        }
    }
    let stats = trackers.iter().map(Tracker::stats);
    let open: u64 = stats
        .map(|stats| if args.kind == Kind::Established { stats.established } else { stats.half_open })
        .sum();
    assert_eq!(open + records, steps * per_slice * args.shards, "every connection is open or exported");
    println!(
        "{open} open: {:.1} B resident each, {:.1} B counted; {:.0} ns a connection, worst step of a shard {:.1} ms",
        (resident_bytes() - before_bytes) as f64 / open as f64,
        trackers.iter().map(Tracker::memory_bytes).sum::<usize>() as f64 / open as f64,
        cost.total_ns as f64 / (open + records) as f64,
        cost.worst_ns as f64 / 1e6,
    );
    trackers
        .iter_mut()
        .for_each(|tracker| tracker.advance(CaptureTime::MAX, &mut |_: &crosstap_record::Record| {}));
    println!(
        "after expiry: {} B counted a shard, {} MB still resident",
        trackers[0].memory_bytes(),
        resident_bytes().saturating_sub(before_bytes) / 1_000_000
    );
}

fn connect(args: &Args, rng: &mut StdRng, time: CaptureTime, packets: &mut Vec<Packet>) {
    let key = if rng.random_bool(args.ipv6) { FlowKey::V6(rng.random()) } else { FlowKey::V4(rng.random()) };
    let key = if args.one_key { FlowKey::V4([1; 12]) } else { key };
    let [client, server]: [u32; 2] = rng.random::<[u32; 2]>().map(|isn| isn >> 1);
    let script = [
        (Side::Low, Flags::SYN, client, 0, 0),
        (Side::High, Flags::SYN | Flags::ACK, server, client + 1, 0),
        (Side::Low, Flags::ACK, client + 1, server + 1, 500),
        (Side::High, Flags::ACK, server + 1, client + 501, 1400),
    ];
    let sent: &[(usize, Micros)] = match args.kind {
        Kind::HalfOpen => &[(0, Micros::ZERO)],
        Kind::Answered => &[(0, Micros::ZERO), (1, Micros::ZERO)],
        Kind::Retried => &[(0, Micros::ZERO), (0, RETRY)],
        Kind::Established => &[(0, Micros::ZERO), (1, Micros::ZERO), (2, Micros::ZERO), (3, Micros::ZERO)],
    };
    for &(line, later) in sent {
        let ((sender, flags, seq, ack, len), time) = (script[line], time + later);
        let segment =
            Segment { time, sender, flags, seq, ack, len, window: 1000, ttl: 60, ..Segment::default() };
        packets.push(Packet { key, segment });
    }
}

/// The allocator holds freed memory until it is next busy or is asked, so this asks first.
fn resident_bytes() -> u64 {
    mimalloc::collect(true);
    let status = std::fs::read_to_string("/proc/self/status").expect("this benchmark needs Linux");
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() * 1024
}
