//! Generated traffic in the form of a lab scenario, so that it can be altered and scored like one.

use crosstap_packet::Parser;
use crosstap_record::Handshake;
use crosstap_traffic::{Block, DirectionTruth, Profile, Sample, Traffic};

use crate::Feed;
use crate::lab::{Counts, Scenario, Truth, Way};

/// Both RTT columns are held against the path's round trip without queues.
pub fn generate(profile: &Profile) -> (Scenario, Vec<Feed>) {
    let traffic = Traffic::new(profile);
    let connections = traffic.truth(Sample::ALL).map(|truth| {
        let established =
            matches!(truth.handshake, Handshake::Complete | Handshake::Inferred | Handshake::Midstream);
        Truth {
            id: (
                truth.client,
                truth.server,
                (truth.handshake != Handshake::Midstream).then_some(truth.client_isn),
            ),
            established,
            min_rtt_us: Some(truth.rtt_us),
            mean_rtt_us: established.then_some(truth.rtt_us),
            max_rtt_us: None,
            ways: [way(&truth.c2s), way(&truth.s2c)],
        }
    });
    let feeds = traffic.tap_names().into_iter().enumerate().map(|(index, name)| {
        let (mut tap, mut block, mut parser) = (traffic.tap(index), Block::default(), Parser::default());
        let mut packets = Vec::new();
        while tap.fill(&mut block) {
            packets.extend(block.frames().filter_map(|frame| parser.parse(&frame).ok()));
        }
        Feed { name, packets }
    });
    (
        Scenario { name: profile.to_string(), files: Vec::new(), connections: connections.collect() },
        feeds.collect(),
    )
}

fn way(truth: &DirectionTruth) -> Way {
    let counts = Counts {
        packets: truth.packets,
        bytes: truth.bytes,
        retransmissions: truth.evident_retransmissions.into(),
        reordered: truth.reordered.into(),
        lost_before: truth.lost_before_tap.into(),
        lost_between: truth.lost_between_taps.into(),
        lost_after: truth.lost_after_tap.into(),
        ..Counts::default()
    };
    let counts = counts.with_spurious_of(truth.retransmissions.into());
    Way { taps: truth.taps().iter().map(ToString::to_string).collect(), counts }
}
