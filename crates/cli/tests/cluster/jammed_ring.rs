//! An agent whose ring drops frames although it is empty.

use std::io::Write;
use std::thread;
use std::time::Duration;

use crosstap_record::PartialScope;
use crosstap_testkit::{add_guest, enter_namespace};
use crosstap_timing::CaptureTime;

use crate::harness::*;
use crate::live::{IDLE_TIMEOUT, pcap_syn, wait_past_lead_in};

fn frame(offload: [u16; 5], packet: &[u8]) -> Vec<u8> {
    [&offload.map(u16::to_le_bytes).concat(), &[2; 12][..], &[8, 0], packet].concat()
}

#[test]
fn a_jammed_ring_is_opened_again_with_a_gap_and_nothing_counts_twice() {
    if !enter_namespace() {
        return;
    }
    let Some(mut guest) = add_guest("vm") else { return };
    let mut rig = Rig::start(1, &["vm"], IDLE_TIMEOUT);
    let mut tap = Job::start(&mut rig.command("tap --name vm --interface vm --ring-size 64MiB"));
    let syn = |port| frame([0; 5], &pcap_syn(CaptureTime::ZERO, port)[16..]);
    // The guest leaves the fragmentation to its host, for which a ring has no description.
    let headers =
        [0x45, 0, 15, 188, 0, 0, 0, 0, 64, 17, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2, 0, 9, 0, 9, 15, 168, 0, 0];
    let unfragmented = frame([0x0301, 42, 1472, 34, 6], &[&headers[..], &[0; 4000]].concat());
    wait_past_lead_in(&mut rig);
    guest.write_all(&syn(1)).unwrap();
    rig.wait_for_export(1);
    guest.write_all(&syn(2)).unwrap();
    for _ in 0..50 {
        thread::sleep(Duration::from_millis(20));
        guest.write_all(&unfragmented).unwrap();
    }
    wait_past_lead_in(&mut rig);
    guest.write_all(&syn(3)).unwrap();
    let mut records = rig.wait_for_export(3);
    records.sort_by_key(|record| record.first_seen);
    let found = Vec::from_iter(records.iter().map(|record| (record.c2s.packets, record.partial_scope())));
    assert_eq!(found[1..], [(1, Some(PartialScope::OwnTaps)), (1, Some(PartialScope::Origin))]);
    tap.terminate();
    let log = tap.succeeds();
    assert!(log.contains("it is opened again") && printed_counter(&log, "counted") == 3, "{log}");
}
