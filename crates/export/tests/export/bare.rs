//! Bare connections give the same records and sums in batches as one by one.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use crosstap_export::summary::{Aggregate, Measure, Scope, Servers, Summary, Wanted};
use crosstap_export::{Exporter, Labels, PrefixGroups, decode_records, seal};
use crosstap_packet::FlowKey;
use crosstap_record::{
    Bare, BareShape, BareSide, Ending, Handshake, PartialReason, PartialReasons, PartialScope, Path, Record,
    RecordBatch, TrackerOutput,
};
use crosstap_timing::CaptureTime;
use rand::prelude::*;

const TAPS: u16 = 9;

/// A few shapes are common, and there are hundreds in all.
fn bare(rng: &mut StdRng, servers: u32) -> Bare {
    let rarely = |rng: &mut StdRng, most| if rng.random_ratio(1, 8) { rng.random_range(0..=most) } else { 0 };
    let handshake = [Handshake::Unanswered, Handshake::Refused, Handshake::HalfOpen][rng.random_range(0..3)];
    let is_answered = handshake != Handshake::Unanswered;
    let mut taps = [[0; 3]; 2];
    let sides = [0, 1].map(|side| {
        let is_seen = if side == 0 { !is_answered || rarely(rng, 1) == 0 } else { is_answered };
        let (count, retries) = if is_seen { (1 + rarely(rng, 2), rarely(rng, 1)) } else { (0, 0) };
        let own = &mut taps[side][..count.into()];
        own.copy_from_slice(&(0..TAPS).choose_multiple(rng, count.into()));
        own.sort_unstable();
        let packets = u8::from(is_seen) + retries;
        BareSide { sightings: count * packets, packets, retransmissions: retries, taps: count }
    });
    let has_both = sides.iter().all(|side| side.taps > 0);
    // Server n has about every nth connection.
    let (host, server) = (rng.random::<u32>(), f64::from(servers).powf(rng.random()) as u32);
    let address = |number: u32| match server % 3 {
        0 => IpAddr::V6((0x2001_0db8 << 96 | u128::from(number)).into()),
        _ => IpAddr::V4(number.into()),
    };
    let ends = [(host, rng.random()), (0x8000_0000 | server, 443)]
        .map(|(ip, port)| SocketAddr::new(address(ip), port));
    let (key, client) = FlowKey::of(ends[0], ends[1]).unwrap();
    let mut partial_reasons = PartialReasons::default();
    for reason in [PartialReason::AfterGap, PartialReason::TapGap] {
        if rarely(rng, 1) == 1 {
            partial_reasons.insert(reason);
        }
    }
    let shape = BareShape {
        handshake,
        ending: if handshake == Handshake::Refused { Ending::Reset } else { Ending::Idle },
        path: Path::seen(has_both, taps[0] == taps[1], is_answered),
        rtt_mixes_clocks: has_both.then_some(taps[0][0] != taps[1][0]),
        partial_reasons,
        is_only_booking: rarely(rng, 1) == 1,
        scope: [None, Some(PartialScope::OtherTaps), Some(PartialScope::OwnTaps)]
            [usize::from(rarely(rng, 2))],
        is_booked: rarely(rng, 1) == 1,
        sides,
    };
    Bare {
        shape,
        key,
        client,
        isns: [(); 2].map(|()| if rarely(rng, 1) == 1 { u32::MAX } else { rng.random() }),
        first_seen: CaptureTime::from_micros(1_800_000_030_000_000 + rng.random_range(0..40_000_000)),
        span_us: rng.random_range(0..100_000),
        server_rtt_us: rng.random_range(-1000..100_000),
        rtt_taps: [taps[0][0], taps[1][0]],
        taps,
    }
}

fn missing_taps(row: &Bare) -> &'static [u16] {
    const LISTS: [&[u16]; 2] = [&[1], &[0, 1, 2, 4, 5]];
    if row.shape.partial_reasons.names_gaps() { LISTS[row.span_us as usize % 2] } else { &[] }
}

/// Every 100th goes in as a record in any case, so that the two ways share pages.
fn export(rows: &[Bare], is_batched: bool) -> (Vec<Record>, BTreeMap<String, Summary>) {
    // The names' order is not that of the ids.
    let names = (0..TAPS).map(|tap| (format!("t{}", tap * 5 % TAPS), format!("site{}", tap / 2)));
    let groups = PrefixGroups::parse("0.0.0.0/1 low\n2001:db8::/32 net\n").unwrap();
    let mut labels = Labels::new(names.collect(), groups);
    let mut exporter = Exporter::new(Arc::new(labels.clone()));
    for some in rows.chunks(100) {
        let (single, batch) = some.split_at(if is_batched { 1 } else { some.len() });
        let mut narrow = RecordBatch::default();
        batch.iter().for_each(|&row| narrow.push_narrow(row, missing_taps(&row)));
        exporter.write(&narrow);
        for row in single {
            let record = row.record(missing_taps(row).into());
            exporter.write(&RecordBatch::from_iter((!row.shape.is_only_booking).then(|| record.clone())));
            row.booking(&record).inspect(|booking| exporter.book(booking));
        }
    }
    let (mut files, mut records) = (seal("n1-0-1", vec![exporter.cut()]), Vec::new());
    assert_eq!(exporter.memory_bytes(), 0);
    decode_records(files.remove(0).bytes, &mut labels, |record| records.push(record)).unwrap();
    records.sort_by_key(|record| (record.client, record.first_seen));
    let summaries = files.into_iter().map(|file| {
        let mut summary = Summary::default();
        summary.add_file(&file.bytes, None, Wanted::ALL).unwrap();
        (file.path, summary)
    });
    (records, summaries.collect())
}

/// All but the servers, as sorted lines.
fn lines(summary: &Summary) -> Vec<String> {
    let names = |(a, b)| (summary.names.get(a), summary.names.get(b));
    let links = summary.tables.links.rows().iter().map(|(key, row)| format!("{:?} {row:?}", names(*key)));
    let mut lines = Vec::from_iter(links);
    for scope in [Scope::Total, Scope::Tap, Scope::Site, Scope::Pair, Scope::Group] {
        let rows = summary.tables.aggregates(scope).rows();
        assert!(!rows.is_empty());
        lines.extend(rows.iter().map(|(key, row)| format!("{scope:?} {:?} {row:?}", names(*key))));
    }
    lines.sort();
    lines
}

#[test]
fn batches_give_the_same_records_and_sums_as_rows() {
    let rng = &mut StdRng::seed_from_u64(1);
    let rows = Vec::from_iter((0..60_000).map(|_| bare(rng, 1000)));
    let [(batched, batched_sums), (single, single_sums)] =
        [true, false].map(|is_batched| export(&rows, is_batched));
    assert!(
        batched == single && batched.len() == rows.iter().filter(|row| !row.shape.is_only_booking).count()
    );
    assert!(batched_sums.keys().eq(single_sums.keys()) && batched_sums.len() == 2);
    let by_address = |servers: &Servers| -> BTreeMap<IpAddr, Aggregate> {
        servers.rows().iter().map(|server| (server.address, server.aggregate.clone())).collect()
    };
    for (batched, single) in batched_sums.values().zip(single_sums.values()) {
        assert_eq!(lines(batched), lines(single));
        assert!(by_address(&batched.tables.servers) == by_address(&single.tables.servers));
    }
}

#[test]
fn among_many_servers_the_busiest_are_exact_and_the_others_within_their_error() {
    let rng = &mut StdRng::seed_from_u64(2);
    let rows =
        (0..60_000).map(|_| Bare { first_seen: CaptureTime::from_secs(1_800_000_000), ..bare(rng, 1 << 24) });
    let (rows, mut truth) = (Vec::from_iter(rows), BTreeMap::<IpAddr, [u64; 3]>::new());
    for row in rows.iter().filter(|row| !row.shape.is_booked) {
        let [connections, failed, packets] = truth.entry(row.server().0).or_default();
        if row.shape.scope == Some(PartialScope::OwnTaps) {
            continue;
        }
        (*connections, *failed) = (*connections + 1, *failed + 1);
        *packets += u64::from(row.shape.sides[0].packets + row.shape.sides[1].packets);
    }
    let servers = export(&rows, true).1.pop_first().unwrap().1.tables.servers;
    assert!(truth.len() > 10_000 && servers.rows().len() < 2000);
    let mut exact = 0;
    for server in servers.rows() {
        let measures = [Measure::Connections, Measure::FailedHandshakes, Measure::Packets];
        for (measure, truth) in measures.into_iter().zip(truth[&server.address]) {
            assert!(truth - server.amount(measure) <= servers.error(server, measure), "{}", server.address);
        }
        exact += usize::from(
            server.amount(measures[0]) > 200 && server.amount(measures[0]) == truth[&server.address][0],
        );
    }
    assert_eq!(exact, truth.values().filter(|[connections, ..]| *connections > 200).count());
}
