//! Record files with one bit flipped. This is a program of its own, since it watches every allocation.

#![allow(unsafe_code, reason = "an allocator that watches sizes")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crosstap_export::{Exporter, FormatError, Labels, PrefixGroups, decode_records, seal};
use crosstap_report::text::{RecordPrinter, TextFormat};
use crosstap_testkit::{PushWhole, RecordMaker};

const VERSION_1: &[u8] = include_bytes!(
    "../../cli/tests/formats/v1/cluster/records/connections/2026-01-01/00/00/n1-5bb685d854b93886-1-3.1m.parquet"
);

static LARGEST_ALLOCATION: AtomicUsize = AtomicUsize::new(0);

struct Watched;

#[global_allocator]
static ALLOCATOR: Watched = Watched;

// SAFETY: every request is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_ALLOCATION.fetch_max(layout.size(), Ordering::Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Printing is part of reading, and must also cope with whatever a damaged file holds.
fn print(file: Vec<u8>) -> Result<Vec<u8>, FormatError> {
    let (mut records, mut labels, mut text) = (Vec::new(), Labels::default(), Vec::new());
    decode_records(file.into(), &mut labels, |record| records.push(record))?;
    let mut printer = RecordPrinter::new(&mut text, TextFormat::Csv).unwrap();
    records.iter().for_each(|record| printer.print(record, &labels).unwrap());
    printer.finish().unwrap();
    Ok(text)
}

fn flipped(file: &[u8], bit: usize) -> Vec<u8> {
    let mut file = file.to_vec();
    file[bit / 8] ^= 1 << (bit % 8);
    file
}

#[test]
fn a_flipped_bit_in_any_byte_is_an_error() {
    let mut maker = RecordMaker::new(1, 5);
    (maker.unanswered, maker.with_data) = (0.5, 1.0);
    let mut exporter =
        Exporter::new(Arc::new(Labels::new(maker.tap_names_and_sites(), PrefixGroups::default())));
    maker.take(20).for_each(|record| exporter.push_whole(&record));
    let file = seal("n1", vec![exporter.cut()]).remove(0).bytes;
    assert_eq!(print(file.to_vec()).unwrap().split(|&byte| byte == b'\n').count(), 22);
    for bit in (0..8 * file.len()).step_by(7) {
        assert!(print(flipped(&file, bit)).is_err(), "bit {bit} of {} bytes", file.len());
    }
    (0..file.len()).step_by(97).for_each(|length| assert!(print(file[..length].to_vec()).is_err()));
}

#[test]
fn a_damaged_version_1_file_neither_panics_nor_takes_much_memory() {
    print(VERSION_1.to_vec()).unwrap();
    // A byte's top bit makes a number run on into the next bytes, which is what gives huge sizes.
    for bit in (7..8 * VERSION_1.len()).step_by(8) {
        _ = print(flipped(VERSION_1, bit));
        let largest = LARGEST_ALLOCATION.load(Ordering::Relaxed);
        assert!(largest <= 32 << 20, "bit {bit} allocates {largest} bytes");
    }
}
