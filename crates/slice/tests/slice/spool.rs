use std::io::Cursor;

use crosstap_slice::{Batch, Batcher, Sharding, SpoolError, SpoolReader, SpoolWriter};
use crosstap_timing::{CaptureTime, MILLISECOND};
use rand::prelude::*;

use crate::packets::{ALL_MARKS, by_key, decode, random_packets};

/// Some batches, their spool, and the offset at which each entry ends.
fn spool() -> (Vec<Batch>, Vec<u8>, Vec<usize>) {
    let mut batcher = Batcher::new(Sharding::new([0; 16], 3), MILLISECOND);
    random_packets(&mut StdRng::seed_from_u64(1), 40, CaptureTime::from_micros(5000), 20_000)
        .iter()
        .for_each(|p| batcher.push(p));
    batcher.finish();
    let mut batches: Vec<_> = std::iter::from_fn(|| batcher.poll_batch()).collect();
    batches[..2].iter_mut().for_each(|batch| batch.lossy = true);
    let mut bytes = Vec::new();
    let mut writer = SpoolWriter::new(&mut bytes, MILLISECOND).unwrap();
    let mut ends = vec![writer.get_mut().len()];
    for batch in &batches {
        ends.push(ends[ends.len() - 1] + writer.append(batch).unwrap() as usize);
    }
    assert!(batches.len() > 3);
    (batches, bytes, ends)
}

fn read(bytes: &[u8]) -> (Vec<Batch>, Result<(), SpoolError>) {
    let mut batches = Vec::new();
    let outcome = SpoolReader::new(Cursor::new(bytes)).and_then(|mut reader| {
        assert_eq!(reader.step(), MILLISECOND);
        while let Some(entry) = reader.next_entry()? {
            batches.push(reader.read(&entry)?);
        }
        Ok(())
    });
    (batches, outcome)
}

#[test]
fn a_spool_cut_anywhere_gives_its_whole_entries() {
    let (batches, bytes, ends) = spool();
    for len in 0..=bytes.len() {
        let (read, outcome) = read(&bytes[..len]);
        assert_eq!(read, batches[..ends[1..].partition_point(|&end| end <= len)]);
        assert_eq!(outcome.is_ok(), ends.contains(&len));
    }
}

#[test]
fn a_flipped_bit_anywhere_is_noticed() {
    let (batches, bytes, _) = spool();
    for at in 0..bytes.len() {
        let mut bytes = bytes.clone();
        bytes[at] ^= 1 << (at % 8);
        let (read, outcome) = read(&bytes);
        assert!(outcome.is_err() && batches.starts_with(&read), "byte {at}");
    }
}

#[test]
fn an_unknown_version_is_named() {
    let (_, mut bytes, _) = spool();
    bytes[8] = 7;
    assert!(matches!(read(&bytes).1, Err(SpoolError::Version(7))));
}

/// The samples were written by released code, and are never changed. Two have every field in every width.
#[test]
fn a_released_spool_keeps_every_field() {
    assert_holds(include_bytes!("../samples/version-1.spool"), include_str!("../samples/version-1.txt"));
    assert_holds(include_bytes!("../samples/version-2.spool"), include_str!("../samples/version-1.txt"));
    assert_holds(
        include_bytes!("../samples/version-2-traffic.spool"),
        include_str!("../samples/traffic.txt"),
    );
}

/// The codes are part of the format. If this fails, the format needs a new version.
#[test]
fn a_spool_of_version_3_keeps_every_field() {
    assert_holds(include_bytes!("../samples/version-3.spool"), include_str!("../samples/version-1.txt"));
    assert_holds(
        include_bytes!("../samples/version-3-traffic.spool"),
        include_str!("../samples/traffic.txt"),
    );
}

fn assert_holds(spool: &[u8], listing: &str) {
    let mut reader = SpoolReader::new(Cursor::new(spool)).unwrap();
    let mut packets = Vec::new();
    while let Some(entry) = reader.next_entry().unwrap() {
        let batch = reader.read(&entry).unwrap();
        packets.extend(batch.slices.iter().flat_map(|slice| decode(&slice.bytes, batch.step(reader.step()))));
    }
    let mut lines = listing.lines().map(|line| {
        // The last field is the marks, which are random here. No tap has ever set others than those that have a meaning.
        let (fields, marks) = line.trim_end_matches(']').rsplit_once(' ').unwrap();
        format!("{fields} {:x}]", u8::from_str_radix(marks, 16).unwrap() & ALL_MARKS)
    });
    for (key, segments) in by_key(packets) {
        for s in segments {
            let small = [s.window, s.flags.0.into(), s.ttl.into()].map(u32::from);
            let last = [s.mss, s.ip_id, s.marks.0.into()].map(u32::from);
            let numbers =
                [&[s.seq, s.ack, s.ts_val, s.ts_ecr, s.len][..], &small, &[s.sack_start, s.sack_end], &last];
            let fields = Vec::from_iter(
                [s.time.as_micros()].into_iter().chain(numbers.concat().into_iter().map(u64::from)),
            );
            assert_eq!(lines.next(), Some(format!("{} {fields:x?}", key.endpoint(s.sender))));
        }
    }
    assert_eq!(lines.next(), None);
}
