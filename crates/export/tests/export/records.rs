use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use crosstap_export::{AddressText, ExportFile, Exporter, Labels, PrefixGroups, decode_records, seal};
use crosstap_record::Record;
use crosstap_testkit::{PushWhole, RecordMaker, awkward_records};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use rand::prelude::*;

/// Names whose order is not that of their ids.
fn labels(taps: u16) -> Labels {
    Labels::new(
        (0..taps).map(|tap| (format!("t{}", 1000 - tap), "site".into())).collect(),
        PrefixGroups::default(),
    )
}

fn export(records: &[Record], labels: &Labels, workers: usize) -> Vec<ExportFile> {
    let chunks = records.chunks(records.len().div_ceil(workers)).map(|share| {
        let mut exporter = Exporter::new(Arc::new(labels.clone()));
        share.iter().for_each(|record| exporter.push_whole(record));
        exporter.cut()
    });
    seal("n1-0-1", chunks.collect())
}

#[test]
fn records_come_back_as_they_went_in() {
    for (count, workers) in [(1, 1), (130, 3), (9000, 1), (100_000, 1)] {
        let (mut records, mut labels) = (awkward_records(count), labels(300));
        let mut read = Vec::new();
        let file = export(&records, &labels, workers).remove(0);
        decode_records(file.bytes, &mut labels, |record| read.push(record)).unwrap();
        for side in [&mut records, &mut read] {
            side.sort_by_key(|record| (record.last_seen, record.client, record.first_seen));
        }
        assert_eq!(read.len(), records.len());
        records.iter().zip(&read).for_each(|(record, read)| assert_eq!(record, read));
    }
}

/// In runs of any length, which share prefixes of any length.
#[test]
fn every_shape_of_address_reads_as_the_standard_library_writes_it() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut addresses = Vec::from_iter((0..=255).map(|octet| IpAddr::from([octet, 255 - octet, 0, octet])));
    for (zeros, group) in (0..256).flat_map(|zeros| [1, 0x20, 0xabc, 0xffff].map(|group| (zeros, group))) {
        addresses
            .push(std::array::from_fn::<u16, 8, _>(|at| if zeros >> at & 1 == 1 { 0 } else { group }).into());
    }
    let v6 = |rng: &mut StdRng| {
        Ipv6Addr::from([(); 8].map(|()| rng.random::<u16>().unbounded_shr(rng.random_range(0..24))))
    };
    for _ in 0..600 {
        let (kind, first, mask) =
            (rng.random_range(0..5), v6(rng).to_bits(), u128::MAX.unbounded_shr(rng.random_range(0..140)));
        for _ in 0..*[1, 2, 26, 27, 70, 140].choose(rng).unwrap() {
            let bits = first & !mask | v6(rng).to_bits() & mask;
            let v4 = std::net::Ipv4Addr::from_bits((bits >> 96) as u32);
            addresses.push(match kind {
                0 => v4.to_ipv6_mapped().into(),
                1 | 2 => v4.into(),
                _ => Ipv6Addr::from_bits(bits).into(),
            });
        }
    }
    addresses.extend([[0xff; 16].into(); 60].into_iter().chain([IpAddr::from([0xff; 4]); 2500]));
    for &address in &addresses {
        assert_eq!(AddressText::of(address).as_bytes(), address.to_string().as_bytes());
    }
    let like = RecordMaker::new(1, 3).next().unwrap();
    for count in [1, 2, addresses.len()] {
        let at = |&address| Record { client: SocketAddr::new(address, 1), ..like.clone() };
        let file = export(&Vec::from_iter(addresses[..count].iter().map(at)), &labels(3), 1).remove(0);
        let reader = SerializedFileReader::new(file.bytes.clone()).unwrap();
        let rows = reader.get_row_iter(None).unwrap();
        let texts = rows.map(|row| row.unwrap().get_string(0).unwrap().clone());
        assert!(texts.eq(addresses[..count].iter().map(IpAddr::to_string)));
        let mut read = Vec::new();
        decode_records(file.bytes, &mut labels(3), |record| read.push(record.client.ip())).unwrap();
        assert!(read == addresses[..count]);
    }
}

#[test]
fn no_records_make_no_files_and_hold_no_memory() {
    let mut exporter = Exporter::new(Arc::new(labels(3)));
    assert!(seal("empty", vec![exporter.cut()]).is_empty());
    RecordMaker::new(1, 3).take(5000).for_each(|record| exporter.push_whole(&record));
    assert!(exporter.memory_bytes() > 100_000);
    assert_eq!(exporter.cut().records(), 5000);
    assert_eq!(exporter.memory_bytes(), 0);
}
