//! Fails a test when a message's layout changes while the wire's version does not.

use crosstap_cluster::state::{StoredCommand, StoredState};
use crosstap_connections::{NodeReply, Question};
use crosstap_consensus::RaftMessages;
use crosstap_net::{LinkMessages, WIRE_VERSION};
use crosstap_packet::{Flags, Marks, Packet, Segment, Side};
use crosstap_protocol::admin::{AdminReply, AdminRequest};
use crosstap_protocol::messages::{Introduction, Report, ToNode, ToTap};
use crosstap_protocol::packets::{Admission, PacketRequest, RelayedPart, RelayedQuestion};
use crosstap_slice::Encoder;
use crosstap_testkit::layout;
use crosstap_timing::CaptureTime;

use crate::{copies, pack};

const SAMPLE_ITEMS: u32 = 64;

/// Slices have no layout in serde's terms, so samples stand for their format. The bits of `at` choose what an item has.
fn sample_item(at: u32) -> Packet {
    let (has, number) = (|bit: u32| at >> bit & 1, at.pow(3));
    let is_syn = has(1) & (1 - has(2));
    let segment = Segment {
        time: CaptureTime::from_micros(number.into()),
        seq: number,
        ack: has(3) * number,
        ts_val: has(4) * at,
        ts_ecr: has(4) * number,
        len: has(2) * 100,
        window: at as u16,
        flags: [Flags::ACK, Flags::SYN][is_syn as usize],
        ttl: 64 + has(5) as u8,
        sack_start: has(5) * at,
        sack_end: has(5) * number,
        mss: is_syn as u16 * 1460,
        ip_id: (has(3) * at) as u16,
        marks: Marks(has(4) as u8),
        sender: [Side::Low, Side::High][has(0) as usize],
    };
    Packet { segment, ..Packet::default() }
}

#[test]
fn the_version_ends_in_a_digest_of_every_message() {
    let layouts = [
        layout::<(Introduction, ToNode, ToTap)>(),
        layout::<LinkMessages>(),
        layout::<Report>(),
        layout::<(AdminRequest, AdminReply)>(),
        layout::<(Question, NodeReply)>(),
        layout::<(PacketRequest, Admission, RelayedQuestion, RelayedPart)>(),
        layout::<(RaftMessages, StoredCommand, StoredState)>(),
        layout::<(copies::CopyRequest, pack::PackEntry)>(),
    ];
    let mut digest = crc32fast::Hasher::new();
    layouts.iter().flatten().for_each(|line| digest.update(line.as_bytes()));
    for first in 0..SAMPLE_ITEMS {
        digest.update(
            Encoder::default()
                .encode(&Vec::from_iter((first..SAMPLE_ITEMS).map(sample_item)), CaptureTime::ZERO),
        );
    }
    let digest = format!("{:08x}", digest.finalize());
    assert!(
        WIRE_VERSION.ends_with(&digest),
        "a message has changed, so WIRE_VERSION in crates/net/src/service.rs must end in {digest}"
    );
}

/// Old snapshots are read with some of today's types, which postcard reads by position.
#[test]
fn the_states_of_earlier_releases_keep_their_layout() {
    for (variants, expected) in [
        (&["variant 0 V1", "variant 1 V2"][..], 369036991),
        (&["variant 2 V3"], 4152899610),
        (&["variant 3 V4"], 915976092),
        (&["variant 4 V5"], 1357202610),
    ] {
        // A variant after an enum's last moves no other, and no old snapshot has it.
        let is_old = |line: &String| {
            variants.iter().any(|variant| line.starts_with(variant))
                && !["variant 9 both_ways", "variant 10 lost_part", "variant 11 whole_part"]
                    .iter()
                    .any(|new| line.contains(new))
        };
        let lines = Vec::from_iter(layout::<StoredState>().into_iter().filter(is_old));
        let digest = crc32fast::hash(lines.concat().as_bytes());
        assert_eq!(digest, expected, "copy the changed type's old definition to the module of {variants:?}");
    }
}
