//! What the gate has found in captures of Linux TCP, cut down to a few packets.

use crosstap_accuracy::lab::IDLE_TIMEOUT;
use crosstap_accuracy::{Records, pcap};
use crosstap_packet::{Flags, FlowKey, Packet, Segment, Side};
use crosstap_timing::{CaptureTime, Micros};

const KEY: FlowKey = FlowKey::V4([10, 0, 0, 1, 0x9c, 0x40, 10, 0, 0, 2, 1, 0xbb]);

#[test]
fn an_ack_that_waits_13_s_for_a_retransmission_shows_no_clock_step() {
    // The time in ms, the flags, the sequence number, the acknowledgement and the length.
    let clients = [
        (0, Flags::SYN, 999, 0, 0),
        (20, Flags::ACK, 1_000, 5_000, 0),
        (30, Flags::ACK, 1_000, 5_000, 100),
        (31, Flags::ACK, 1_100, 5_000, 100),
        (13_000, Flags::ACK, 1_000, 5_000, 100),
    ];
    let servers = [
        (10, Flags::SYN | Flags::ACK, 4_999, 1_000, 0),
        (41, Flags::ACK, 5_000, 1_000, 0),
        (13_010, Flags::ACK, 5_000, 1_200, 0),
    ];
    let folder = tempfile::tempdir().unwrap();
    let taps = [("tap-A.pcap", Side::Low, &clients[..]), ("tap-B.pcap", Side::High, &servers[..])];
    let files = taps.map(|(name, sender, sent)| {
        let packets = sent.iter().map(|&(ms, flags, seq, ack, len)| {
            let time = CaptureTime::from_secs(1_800_000_000) + Micros::from_millis(ms);
            let segment =
                Segment { time, sender, flags, seq, ack, len, window: 1_000, ttl: 60, ..Segment::default() };
            Packet { key: KEY, segment }
        });
        let path = folder.path().join(name);
        pcap::write(&Vec::from_iter(packets), &path).unwrap();
        path
    });
    let records = Records::from_complete_files(&files, IDLE_TIMEOUT).unwrap().all;
    assert_eq!(records.len(), 1);
    assert_eq!(records[0].partial_scope(), None, "the record is partial");
}
