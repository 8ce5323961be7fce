//! Losses that show only after a tap's agent has changed.

use std::io::Write;

use crosstap_protocol::status::Status;
use crosstap_timing::{Micros, SECOND};

use crate::harness::{LIMIT, Rig, capture_now};
use crate::live::{IDLE_TIMEOUT, PCAP_HEADER};
use crate::live_pipe::LivePipe;

/// Waits until the first tap has fed so much more time, and returns all its gaps' length.
pub fn gap_after(rig: &mut Rig, time: Micros) -> Micros {
    let until = Some(capture_now() + time);
    rig.cluster.wait_for("hear the tap", LIMIT, |status| status.taps[0].watermark >= until).unwrap().taps[0]
        .gap
}

pub fn wait_for_gap(rig: &mut Rig, gap: Micros) {
    rig.cluster.wait_for("note the gap", LIMIT, |status: &Status| status.taps[0].gap >= gap).unwrap();
}

fn block(kind: u32, body: &[u32]) -> Vec<u8> {
    let len = 12 + 4 * body.len() as u32;
    [&[kind, len], body, &[len]].concat().into_iter().flat_map(u32::to_le_bytes).collect()
}

fn dumpcaps_section() -> Vec<u8> {
    let name = [*b"Dump", *b"cap "].map(u32::from_le_bytes);
    block(0x0a0d_0d0a, &[0x1a2b_3c4d, 1, u32::MAX, u32::MAX, 8 << 16 | 4, name[0], name[1]])
}

#[test]
fn the_drops_that_dumpcap_reports_after_a_takeover_are_a_gap() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let tap = "tap --name a --read - --live --spool spool";
    let (old, mut pipe) = LivePipe::start(&mut rig.command(tap));
    pipe.write_all(&[dumpcaps_section(), PCAP_HEADER.map(u32::to_le_bytes).concat()].concat()).unwrap();
    gap_after(&mut rig, 6 * SECOND);
    let _new = LivePipe::start(&mut rig.command(&format!("{tap} --take-over")));
    rig.cluster.wait_for("change agents", LIMIT, |_| old.has_printed("taken the tap over")).unwrap();
    let before = gap_after(&mut rig, SECOND);

    pipe.set_clock(None);
    let (interface, statistics) = (block(1, &[101, 0]), block(5, &[0, 0, 0, 8 << 16 | 5, 7, 0]));
    pipe.write_all(&[dumpcaps_section(), interface, statistics].concat()).expect("the old agent still reads");
    drop(pipe);
    old.succeeds();
    wait_for_gap(&mut rig, before + 5 * SECOND);
}
