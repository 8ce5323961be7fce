//! Other projects' test captures, against the packet and byte counts that tshark gives.
//!
//! It needs a process of its own, since the live tests name tunnel ends for theirs.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;

use crosstap_capture::CaptureFile;
use crosstap_packet::Parser;
use crosstap_timing::CaptureTime;

/// Packets and payload bytes by (source, destination).
type Totals = BTreeMap<(SocketAddr, SocketAddr), (u64, u64)>;

fn add(totals: &mut Totals, source: SocketAddr, destination: SocketAddr, packets: u64, bytes: u64) {
    if packets > 0 {
        let total = totals.entry((source, destination)).or_default();
        *total = (total.0 + packets, total.1 + bytes);
    }
}

fn read(path: &Path) -> Totals {
    let mut file = CaptureFile::open(path).unwrap();
    let (mut parser, mut totals, mut time) = (Parser::default(), Totals::new(), CaptureTime::ZERO);
    while let Some(frame) = file.next_frame().unwrap() {
        assert!(frame.time >= time, "{}", path.display());
        time = frame.time;
        if let Ok(packet) = parser.parse(&frame) {
            let (key, sender) = (packet.key, packet.segment.sender);
            add(
                &mut totals,
                key.endpoint(sender),
                key.endpoint(sender.other()),
                1,
                packet.segment.len.into(),
            );
        }
    }
    totals
}

#[test]
fn every_file_gives_the_expected_packets_and_bytes() {
    let Some(folder) = crosstap_testkit::captures().map(|captures| captures.join("public")) else { return };
    let csv = std::fs::read_to_string(folder.join("expected.csv")).unwrap();
    let mut expected: BTreeMap<&str, Totals> = BTreeMap::new();
    for line in csv.lines().skip(1) {
        let fields: Vec<&str> = line.split(',').collect();
        let endpoint =
            |at: usize| SocketAddr::new(fields[at].parse().unwrap(), fields[at + 1].parse().unwrap());
        let count = |at: usize| fields[at].parse().unwrap();
        let totals = expected.entry(fields[0]).or_default();
        add(totals, endpoint(2), endpoint(4), count(6), count(7));
        add(totals, endpoint(4), endpoint(2), count(8), count(9));
    }
    assert!(expected.len() >= 34);
    for (file, totals) in expected {
        assert_eq!(read(&folder.join(file)), totals, "{file}");
    }
}
