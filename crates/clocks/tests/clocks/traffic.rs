//! A cluster in small: exchanges of requests and answers past taps, whose clocks are steered every two seconds.

use std::net::SocketAddr;

use crosstap_clocks::{Clock, ClockOrder, Finding, KeyPast, KeySampler, Steering};
use crosstap_packet::{Flags, FlowKey, Segment, Side, TapId};
use crosstap_timing::{CaptureTime, Micros, SECOND, SignedMicros};
use rand::prelude::*;

pub const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);
const MAX_SKEW: Micros = Micros::from_millis(250);

/// One connection's number, which is usually its client's too, and its sightings in a second, on true clocks.
pub type Talk = (u16, Vec<(TapId, Segment)>);

/// The taps of each direction, from its sender on. They are 100 µs apart.
pub type Routes = [&'static [TapId]; 2];
pub const SERIES: Routes = [&[0, 1, 2], &[2, 1, 0]];
pub const SPLIT: Routes = [&[0], &[1]];

/// In this second each end sends three segments, which the other acknowledges after its `legs_us` and a little more.
pub fn talk(port: u16, second: u64, routes: Routes, legs_us: [i64; 2]) -> Talk {
    let rng = &mut StdRng::seed_from_u64(second << 16 | u64::from(port));
    let mut sightings = Vec::new();
    for (round, sender) in (0..3).flat_map(|round| [Side::Low, Side::High].map(|sender| (round, sender))) {
        let number = 3 * second as u32 + round;
        let seq = |side: Side| 1000 * number + (side as u32) * 500_000_000;
        let mut time =
            START + second * SECOND + Micros::from_millis(200 * u64::from(round) + 100 * sender as u64);
        let ack = seq(sender.other()) + 1000 * sender as u32;
        let data = Segment { seq: seq(sender), ack, len: 1000, sender, ..Segment::default() };
        let ack = Segment { seq: data.ack, ack: data.seq + 1000, len: 0, sender: sender.other(), ..data };
        for (segment, id) in [(data, 1), (ack, 2)] {
            for (&tap, hops) in routes[segment.sender as usize].iter().zip(0..) {
                time += Micros::from_micros(if hops == 0 { 0 } else { 100 });
                let ip_id = (4 * number + id + 2 * sender as u32) as u16;
                sightings.push((tap, Segment { time, ttl: 60 - hops, flags: Flags::ACK, ip_id, ..segment }));
            }
            time = time.saturating_add_signed(SignedMicros::from_micros(
                legs_us[sender as usize] + rng.random_range(0..50),
            ));
        }
    }
    (port, sightings)
}

/// What the taps are told, and what was last found of them.
#[derive(Default)]
pub struct Outcome {
    pub orders: [ClockOrder; 3],
    pub findings: Vec<Finding>,
}

impl Outcome {
    pub fn targets_us(&self) -> [i64; 3] {
        self.orders.each_ref().map(|order| order.correction.target.as_micros())
    }
}

/// `error_us` gives a tap's clock error at so many microseconds from the start.
pub fn run(seconds: u64, talks: impl Fn(u64) -> Vec<Talk>, error_us: impl Fn(TapId, i64) -> i64) -> Outcome {
    run_with_clients(seconds, talks, |number| number, error_us)
}

/// `client_of` gives the client of the connection with that number.
pub fn run_with_clients(
    seconds: u64,
    talks: impl Fn(u64) -> Vec<Talk>,
    client_of: impl Fn(u16) -> u16,
    error_us: impl Fn(TapId, i64) -> i64,
) -> Outcome {
    let (mut steering, mut outcome) = (Steering::default(), Outcome::default());
    for second in (0..seconds).step_by(2) {
        let (mut sampler, corrections) =
            (KeySampler::default(), outcome.orders.each_ref().map(|own| own.correction));
        sampler.begin_step(100);
        for (port, sightings) in [second, second + 1].into_iter().flat_map(&talks) {
            let stamp = |(tap, segment): (TapId, Segment)| {
                let error =
                    SignedMicros::from_micros(error_us(tap, segment.time.signed_since(START).as_micros()));
                (
                    tap,
                    Segment {
                        time: corrections[usize::from(tap)].apply(segment.time.saturating_add_signed(error)),
                        ..segment
                    },
                )
            };
            let [high, low] = client_of(port).to_be_bytes();
            let [client, server] =
                [([10, 0, high, low], 1024 + port), ([10, 1, 0, 0], 80)].map(SocketAddr::from);
            let past = || match sightings.iter().any(|(_, own)| own.flags.any(Flags::SYN)) {
                true => KeyPast::Nothing,
                false => KeyPast::Established { client: Side::Low, next_seq: [0; 2] },
            };
            sampler.add(&FlowKey::of(client, server).unwrap().0, past, sightings.iter().copied().map(stamp));
        }
        steering.add(sampler.take_evidence(), &corrections);
        let clocks = corrections.map(|own| Clock { correction: own.target, ..Clock::default() });
        outcome.findings = steering.review(clocks.into(), MAX_SKEW).findings();
        for (order, finding) in outcome.orders.iter_mut().zip(&outcome.findings) {
            order.follow(order.correction, finding.clone(), steering.newest(), START + (second + 4) * SECOND);
        }
    }
    outcome
}
