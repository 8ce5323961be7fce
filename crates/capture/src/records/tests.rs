//! Interfaces and drop counts, as the records of each format give them.

use std::io::Cursor;

use crosstap_packet::{Marks, Parser, link_type};
use crosstap_timing::CaptureTime;

use super::{InterfaceDrops, Records, When};
use crate::CaptureFault;

fn block(kind: u32, words: &[u32], options: &[(u16, &[u8])]) -> Vec<u8> {
    let mut body: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
    for &(code, value) in options {
        body.extend([&code.to_le_bytes(), &(value.len() as u16).to_le_bytes(), value].concat());
        body.resize(body.len().next_multiple_of(4), 0);
    }
    let len = (body.len() as u32 + 12).to_le_bytes();
    [&kind.to_le_bytes(), &len, &body[..], &len].concat()
}

fn section(names: &[&str]) -> Vec<u8> {
    let interfaces = names.iter().flat_map(|name| block(1, &[1, 0], &[(2, name.as_bytes())]));
    block(0x0a0d_0d0a, &[0x1a2b_3c4d, 1, 0, 0], &[]).into_iter().chain(interfaces).collect()
}

fn packet(interface: u32, dropped: u64) -> Vec<u8> {
    block(6, &[interface, 0, 1, 3, 3, 0], &[(2, &[0; 4]), (4, &dropped.to_le_bytes())])
}

fn statistics(interface: u32, time_us: u32, by_interface: u64, by_system: u64) -> Vec<u8> {
    block(5, &[interface, 0, time_us], &[(5, &by_interface.to_le_bytes()), (7, &by_system.to_le_bytes())])
}

fn erf(kind: u8, port: u8, lost: u8) -> Vec<u8> {
    vec![0, 0, 0, 0, 0, 0, 0, 100, kind, 4 | port, 0, 24, 0, lost, 0, 60, 0, 0, 1, 2, 3, 4, 5, 6]
}

#[derive(Default)]
struct Read {
    /// Of each record.
    interfaces: Vec<u32>,
    names: Vec<String>,
    /// Each with the number of records taken by then.
    drops: Vec<(usize, InterfaceDrops)>,
    fault: Option<CaptureFault>,
}

fn read(parts: &[Vec<u8>]) -> Read {
    let mut records = Records::new(Box::new(Cursor::new(parts.concat()))).unwrap();
    let mut read = Read::default();
    loop {
        let record = records.seek().unwrap_or_else(|fault| {
            read.fault = Some(fault);
            None
        });
        if let Some(record) = record {
            records.take(&record);
            read.interfaces.push(record.interface);
        }
        read.drops.extend(
            records
                .drain_drops()
                .filter(|drops| drops.frames > 0)
                .map(|drops| (read.interfaces.len(), drops)),
        );
        if record.is_none() {
            let all = records.interfaces();
            read.names = (0..all.count() as u32).map(|n| all.name(n).unwrap_or("none").to_owned()).collect();
            return read;
        }
    }
}

fn before_record(interface: u32, frames: u64) -> InterfaceDrops {
    InterfaceDrops { interface, frames, when: When::BeforeRecord }
}

#[test]
fn an_interface_keeps_its_number_across_sections() {
    let packets = |count| (0..count).flat_map(|interface| packet(interface, 0)).collect();
    let read = read(&[
        section(&["eth0", "eth1\0", ""]),
        packets(3),
        section(&["eth1", "", "eth0", "eth0", ""]),
        packets(5),
    ]);
    assert_eq!(read.interfaces, [0, 1, 2, 1, 2, 0, 3, 4]);
    assert_eq!(read.names, ["eth0", "eth1", "none", "eth0", "none"]);
    assert!(read.drops.is_empty());
}

#[test]
fn a_packets_drop_count_comes_with_that_packet() {
    let obsolete = |count: u32| block(2, &[count << 16, 0, 1, 0, 0], &[]);
    let packets = [packet(0, 0), packet(1, 2), packet(1, u64::MAX), obsolete(7), obsolete(0xffff)];
    let read = read(&[section(&["a", "b"]), packets.concat()]);
    assert_eq!(read.drops, [(2, before_record(1, 2)), (4, before_record(0, 7))]);
}

#[test]
fn statistics_report_what_is_new_since_the_last() {
    let read = read(&[
        section(&["a", "b"]),
        statistics(1, 10, 3, u64::MAX),
        statistics(1, 20, 3, 0),
        packet(1, 2),
        statistics(1, 30, 3, 2),
        statistics(0, 35, 0, 0),
        statistics(1, 40, 4, 6),
        statistics(9, 50, 1, 1),
    ]);
    let between =
        |frames, from, to| InterfaceDrops { interface: 1, frames, when: When::Between { from, to } };
    let expected = [
        (1, between(3, None, Some(CaptureTime::from_micros(10)))),
        (1, before_record(1, 2)),
        (1, between(5, Some(CaptureTime::from_micros(30)), Some(CaptureTime::from_micros(40)))),
    ];
    assert_eq!(read.drops, expected);
    assert!(read.fault.is_none());
}

#[test]
fn erf_gives_ports_and_its_loss_counter_but_not_a_colour() {
    let read = read(&[erf(2, 1, 0), erf(48, 3, 0), erf(2, 0, 9), erf(11, 1, 5)]);
    assert_eq!((read.interfaces, read.names), (vec![0, 1, 0], vec!["port1".into(), "port0".into()]));
    assert_eq!(read.drops, [(2, before_record(1, 9))]);
}

#[test]
fn a_tail_of_zeros_is_damage() {
    let pcap = [0xa1b2_c3d4u32, 0x4_0002, 0, 0, 96, 1, 1, 0, 4, 4, 0, 0, 0, 4, 4, 0];
    let pcap = pcap.iter().flat_map(|word| word.to_le_bytes()).collect();
    for start in [pcap, [section(&["a"]), packet(0, 0).repeat(2)].concat(), erf(2, 0, 0).repeat(2)] {
        let fault = read(&[start, vec![0; 4096]]).fault.unwrap().to_string();
        assert!(fault.starts_with("is damaged after 2 whole frames: zeros"), "{fault}");
    }
}

#[test]
fn snoops_running_total_gives_the_drops_before_each_record() {
    let record = |total: u32| [0, 0, 24, total, 1, 0].iter().flat_map(|word| word.to_be_bytes()).collect();
    let read = read(&[b"snoop\0\0\0\0\0\0\x02\0\0\0\x04".into(), record(0), record(2), record(2), record(5)]);
    assert_eq!(read.drops, [(2, before_record(0, 2)), (4, before_record(0, 3))]);
}

/// Each frame's time in milliseconds, and whether it is restamped, given when it was logged and read.
fn nflog_times(frames: &[(Option<u128>, u32)]) -> Vec<(u64, bool)> {
    let ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
    let tcp = [0, 9, 0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 1, 0, 0, 0, 0, 0];
    let words = |words: &[u32]| Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
    let mut file = words(&[0xa1b2_c3d4, 4 << 16 | 2, 0, 0, 1_000, link_type::NFLOG.into()]);
    for &(logged_ms, read_ms) in frames {
        let stamp = logged_ms.map(|ms| ((ms / 1_000) << 64) | (ms % 1_000 * 1_000));
        let time = stamp.map(|stamp| [&[20, 0, 3, 0], &stamp.to_be_bytes()[..]].concat());
        let frame = [&[2, 0, 0, 0], &time.unwrap_or_default()[..], &[44, 0, 9, 0], &ip, &tcp].concat();
        file.extend(
            [
                words(&[read_ms / 1_000, read_ms % 1_000 * 1_000, frame.len() as u32, frame.len() as u32]),
                frame,
            ]
            .concat(),
        );
    }
    let (mut records, mut found) = (Records::new(Box::new(Cursor::new(file))).unwrap(), Vec::new());
    while let Some(record) = records.buffered().or_else(|| records.seek().unwrap()) {
        let segment = Parser::default().parse(&record.frame(records.take(&record))).unwrap().segment;
        found.push((segment.time.since_zero().as_millis(), segment.marks.any(Marks::RESTAMPED)));
    }
    found
}

#[test]
fn nflog_frames_have_the_kernels_time_or_keep_their_place_as_restamped() {
    let found = nflog_times(&[None, Some(99_200), None, Some(99_240)].map(|logged| (logged, 100_000)));
    assert_eq!(found, [(98_875, true), (99_200, false), (99_200, true), (99_240, false)]);
}

const UNBATCHED: [(Option<u128>, u32); 4] =
    [(None, 100_000), (Some(100_040), 100_041), (None, 105_000), (Some(104_999), 105_000)];

#[test]
fn nflog_frames_are_not_backdated_by_a_batch_where_there_are_none() {
    assert_eq!(
        Vec::from_iter(nflog_times(&UNBATCHED).iter().map(|own| own.0)),
        [100_000, 100_040, 104_999, 104_999]
    );
}

#[test]
fn the_prompt_end_of_an_nflog_batch_does_not_reorder_the_next() {
    let found = nflog_times(&[
        (Some(99_000), 100_000),
        (Some(100_000), 100_000),
        (None, 105_000),
        (Some(104_040), 105_000),
    ]);
    assert!(found.is_sorted(), "{found:?}");
}

#[test]
fn unbatched_nflog_frames_are_timed_also_without_the_kernels_timestamp() {
    assert!(!nflog_times(&UNBATCHED)[2].1, "a restamped frame gives no RTT");
}

#[test]
fn an_unbatched_nflog_frame_without_the_kernels_time_has_its_records() {
    assert_eq!(nflog_times(&[(None, 99_200), (Some(99_240), 99_240)])[0].0, 99_200);
}

#[test]
fn nflog_batches_that_fill_at_once_do_not_vouch_for_the_time_of_a_later_frame() {
    let full = (0..4).flat_map(|batch| [(Some(99_000 + 10 * u128::from(batch)), 99_001 + 10 * batch); 100]);
    let found = nflog_times(&Vec::from_iter(full.chain([(None, 100_040)])));
    assert!(found[400].1);
}
