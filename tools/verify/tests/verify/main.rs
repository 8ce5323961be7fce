//! The checkers pass records made from the truth, and catch each fault planted in them.

mod faults;
mod resumption;
mod sinks;
mod tracker;

use crosstap_record::{Direction, Ending, PartialReasons, Path, Record};
use crosstap_traffic::{DirectionTruth, Sample, Traffic};

fn traffic() -> Traffic {
    Traffic::new(&"demo,scale=0.05,duration=10s".parse().unwrap())
}

fn perfect_records(traffic: &Traffic) -> Vec<Record> {
    let direction = |truth: &DirectionTruth| Direction {
        sightings: truth.sightings(),
        sighted_bytes: truth.sighted_bytes(),
        packets: truth.packets,
        bytes: truth.bytes,
        taps: truth.taps(),
        retransmissions: Some(truth.retransmissions),
        ..Direction::default()
    };
    let records = traffic.truth(Sample::ALL).map(|truth| Record {
        client: truth.client,
        server: truth.server,
        roles_guessed: false,
        client_isn: Some(truth.client_isn),
        first_seen: truth.first_seen,
        last_seen: truth.last_seen,
        handshake: truth.handshake,
        ending: Ending::Idle,
        path: Path::Symmetric,
        partial_reasons: PartialReasons::default(),
        resumed_from: None,
        nat: None,
        missing_taps: Default::default(),
        handshake_rtt_us: None,
        rtt_min_us: Some(truth.rtt_us),
        rtt_mean_us: None,
        rtt_max_us: None,
        rtt_samples: 0,
        client_rtt_us: None,
        server_rtt_us: None,
        rtt_mixes_clocks: None,
        rtt_taps: None,
        c2s: direction(&truth.c2s),
        s2c: direction(&truth.s2c),
    });
    records.collect()
}
