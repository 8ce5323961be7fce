use std::time::Duration;

use crosstap_accuracy::Records;
use crosstap_accuracy::public::{self, FlowTotals};
use crosstap_testkit::captures;

/// The files where tshark's classification is not the right one, with the retransmissions, reordered segments
/// and gaps that are. `journal/public-captures.md` has the reasons.
const DISAGREEMENTS: [(&str, [u64; 3]); 9] = [
    ("ndpi-6in4tunnel.pcap", [2, 0, 0]),
    ("tcptrace-dsack.dmp.gz", [7, 0, 0]),
    ("tcptrace-fast_reuse.dmp.gz", [0, 0, 0]),
    ("tcptrace-hardware_dups.dmp.gz", [0, 12, 0]),
    ("wireshark-http-ooo.pcap", [0, 4, 0]),
    ("zeek-ipv6-http-atomic-frag.pcap", [0, 0, 0]),
    ("zeek-pppoe-over-qinq.pcap", [25, 0, 0]),
    ("zeek-smtp.pcap", [7, 0, 0]),
    ("zeek-ssh-dups.pcap", [0, 0, 0]),
];

#[test]
fn every_file_has_its_streams_packets_bytes_and_classification() {
    let Some(folder) = captures().map(|captures| captures.join("public")) else { return };
    let files = public::expected(&folder).unwrap();
    assert!(!files.is_empty());
    for (name, expected) in files {
        let analyze =
            |seconds| Records::from_files(&[folder.join(&name)], Duration::from_secs(seconds)).unwrap();
        assert!(expected.is_met_by(&analyze(18)), "{name}");
        let records = analyze(1_200);
        assert!(expected.is_met_by(&records), "{name}");
        assert_eq!(records.all.len(), expected.streams, "{name}");
        let classes = |flows| {
            let total = FlowTotals::total(flows);
            [total.retransmissions, total.reordered, total.gaps]
        };
        let right = DISAGREEMENTS.iter().find(|(file, _)| *file == name).map(|(_, right)| *right);
        let flows = public::flows(&records);
        assert_eq!(classes(&flows), right.unwrap_or(classes(&expected.flows)), "{name}");
    }
}
