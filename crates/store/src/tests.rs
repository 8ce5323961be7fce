use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use crosstap_packet::{FlowKey, Packet, Segment};
use crosstap_slice::{Encoder, Sharding, Slice, runs};
use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, SECOND};

use super::*;

pub fn at(second: u64) -> CaptureTime {
    CaptureTime::from_secs(second)
}

pub fn sharding() -> Sharding {
    Sharding::new([7; 16], 8)
}

fn key(client: &str, port: u16) -> FlowKey {
    let server = if client.contains(':') { "[2001:db8:ffff::1]:443" } else { "192.0.2.1:443" };
    FlowKey::of(SocketAddr::new(client.parse().unwrap(), port), server.parse().unwrap()).unwrap().0
}

/// One packet for each of three connections of 10.0.0.0 to 10.0.0.19, and of two hosts in one IPv6 /64.
pub fn slices(second: u64) -> Vec<Slice> {
    let clients =
        (0..20).map(|host| format!("10.0.0.{host}")).chain(["2001:db8::1".into(), "2001:db8::2".into()]);
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    for key in clients.flat_map(|client| [1, 2, 3].map(|port| key(&client, port))) {
        let packet = Packet { key, segment: Segment { time: at(second), ..Segment::default() } };
        by_shard.entry(sharding().shard_of(&key)).or_default().push(packet);
    }
    let slice = |(shard, packets): (u16, Vec<Packet>)| Slice {
        shard,
        packets: packets.len() as u32,
        bytes: Bytes::copy_from_slice(Encoder::default().encode(&packets, at(second))),
    };
    by_shard.into_iter().map(slice).collect()
}

pub fn head(second: u64) -> Head {
    let (from, to) = (at(second), at(second + 1));
    Head { sharding: sharding().digest(), step: SECOND, from, to, lossy: false, is_whole: true }
}

fn write(dir: &Path, feed: u64, head: Head, slices: &[Slice]) -> PathBuf {
    let name = FileName { from: head.from, to: head.to, feed, standing: Standing::Kept };
    let path = folder_of(dir, "a.b").join(name.to_text("a.b"));
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    write_batch(File::create(&path).unwrap(), head, b"note", slices, true).unwrap();
    path
}

fn query(networks: &[&str]) -> Query {
    let networks = networks.iter().map(|text| text.parse().unwrap()).collect();
    Query { time: at(0)..at(10), keys: Vec::new(), networks, most_packets: u64::MAX }
}

fn find(dir: &Path, query: &Query) -> Found {
    Reader::new(dir, "a.b", sharding()).find(query).unwrap()
}

fn keys(found: &Found) -> Vec<FlowKey> {
    let slices = found.batches.iter().flat_map(|batch| batch.slices.iter().map(move |slice| (batch, slice)));
    let mut keys = Vec::from_iter(
        slices.flat_map(|(batch, slice)| runs(&slice.bytes, batch.step(SECOND))).map(|run| run.key),
    );
    keys.sort();
    keys
}

fn seconds(spans: &Spans) -> Vec<[u64; 2]> {
    spans.iter().map(|span| [span.start, span.end].map(|time| time.since_zero().as_secs())).collect()
}

#[test]
fn a_search_gives_exactly_the_connections_of_its_addresses_networks_and_keys() {
    let dir = tempfile::tempdir().unwrap();
    write(dir.path(), 1, head(2), &slices(2));
    let of = |client| Vec::from([1, 2, 3].map(|port| key(client, port)));
    let found = |networks: &[&str]| keys(&find(dir.path(), &query(networks)));
    assert_eq!(found(&["10.0.0.7/32"]), of("10.0.0.7"));
    assert_eq!(found(&["2001:db8::2/128"]), of("2001:db8::2"));
    assert_eq!(found(&["10.0.0.7/31"]), [of("10.0.0.6"), of("10.0.0.7")].concat());
    let counts = ["10.0.0.0/8", "192.0.2.1/32", "2001:db8::/60", "2001:db8::/32", "10.0.1.0/24"];
    assert_eq!(counts.map(|network| found(&[network]).len()), [60, 60, 6, 6, 0]);
    let wanted = vec![key("10.0.0.3", 2), key("2001:db8::1", 1)];
    assert_eq!(keys(&find(dir.path(), &Query { keys: wanted.clone(), ..query(&[]) })), wanted);
}

#[test]
fn time_without_a_whole_file_is_a_hole_and_time_that_two_agents_wrote_comes_once() {
    let dir = tempfile::tempdir().unwrap();
    write(dir.path(), 1, head(1), &slices(1));
    write(dir.path(), 1, Head { lossy: true, ..head(2) }, &[]);
    write(dir.path(), 2, head(2), &slices(2));
    write(dir.path(), 2, Head { lossy: true, ..head(3) }, &slices(3));
    write(dir.path(), 2, Head { is_whole: false, ..head(4) }, &slices(4));
    write(dir.path(), 2, head(6), &[]);
    let found = find(dir.path(), &query(&["10.0.0.7/32"]));
    assert_eq!(keys(&found).len(), 4 * 3);
    assert_eq!(seconds(&found.covered), [[1, 4], [6, 7]]);
    assert_eq!(seconds(&found.lossy), [[3, 4]]);
    assert_eq!(seconds(&found.holes), [[0, 1], [4, 6], [7, 10]]);

    let found = find(dir.path(), &Query { most_packets: 7, ..query(&["10.0.0.7/32"]) });
    assert_eq!((keys(&found).len(), found.stopped_at, seconds(&found.holes)), (6, Some(at(3)), vec![[0, 1]]));
}

#[test]
fn whatever_byte_is_damaged_or_cut_off_a_search_is_right_or_names_a_hole() {
    let dir = tempfile::tempdir().unwrap();
    let (path, query) = (write(dir.path(), 1, head(2), &slices(2)), query(&["10.0.0.7/32"]));
    let (sound, right) = (fs::read(&path).unwrap(), keys(&find(dir.path(), &query)));
    let mut holes = 0;
    for place in (0..sound.len()).step_by(3) {
        let mut flipped = sound.clone();
        flipped[place] ^= 0x10;
        let zeroed = [&sound[..place], &vec![0; sound.len() - place]].concat();
        for bytes in [&flipped, &zeroed, &sound[..place]] {
            fs::write(&path, bytes).unwrap();
            let found = find(dir.path(), &query);
            assert!(keys(&found).iter().all(|key| right.contains(key)), "byte {place}");
            assert!(found.holes.contains(at(2)) || keys(&found) == right, "byte {place}");
            holes += usize::from(found.holes.contains(at(2)));
        }
    }
    assert!(holes > 0);
}

#[test]
fn a_filter_narrows_the_connections_and_their_times_and_a_search_stops_when_its_time_is_up() {
    let (dir, wanted) = (tempfile::tempdir().unwrap(), key("10.0.0.7", 2));
    (0..10).for_each(|second| drop(write(dir.path(), 1, head(second), &slices(second))));
    let reader = Reader::new(dir.path(), "a.b", sharding());
    let found = reader.find_where(&query(&["10.0.0.7/32"]), &|key, _| *key == wanted, || true).unwrap();
    assert_eq!((keys(&found), seconds(&found.covered)), (vec![wanted; 10], vec![[0, 10]]));
    let by_key = Query { keys: vec![wanted], ..query(&[]) };
    let found = reader.find_where(&by_key, &|_, time| time.start == at(3), || true).unwrap();
    assert_eq!((keys(&found), seconds(&found.covered)), (vec![wanted], vec![[3, 4]]));
    let found = reader.find_where(&query(&["0.0.0.0/0"]), &|key, _| *key == wanted, || false).unwrap();
    assert_eq!((keys(&found).len(), seconds(&found.holes), found.stopped_at), (4, vec![], Some(at(4))));
}

#[test]
fn another_clusters_packets_are_not_shown() {
    let dir = tempfile::tempdir().unwrap();
    write(dir.path(), 1, head(2), &slices(2));
    let reader = Reader::new(dir.path(), "a.b", Sharding::new([9; 16], 8));
    let found = reader.find(&query(&["10.0.0.7/32"])).unwrap();
    assert_eq!((keys(&found), seconds(&found.holes)), (vec![], vec![[0, 10]]));
}

const HOUR: Duration = Duration::from_secs(3600);

fn names(folder: &Folder) -> Vec<(u64, Standing)> {
    let names = list(&folder.path, "a.b").unwrap();
    names.iter().map(|name| (name.from.since_zero().as_secs(), name.standing)).collect()
}

fn waiting(second: u64) -> FileName {
    FileName { from: at(second), to: at(second + 1), feed: 1, standing: Standing::Waiting }
}

#[test]
fn expiry_deletes_the_oldest_kept_files_and_nothing_that_waits_or_is_not_the_stores() {
    let (dir, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
    let foreign = write(dir.path(), 9, Head { sharding: 1, ..head(0) }, &slices(0));
    let file_bytes = foreign.metadata().unwrap().len();
    let others = ["notes.txt", "a.1.2.0000000000000001.kept", "a.b.1.2.1.kept"]
        .map(|name| foreign.with_file_name(name));
    others.iter().for_each(|path| fs::write(path, "x").unwrap());
    let retention = Retention { age: HOUR, bytes: 4 * file_bytes + 500 };
    let mut folder = Folder::new(dir.path(), "a.b", sharding().digest(), u64::MAX, Some(retention));
    for second in 1..8 {
        folder.write(1, head(second), Some(b"note"), &slices(second), now).unwrap();
        (second > 1).then(|| folder.release(waiting(second)).unwrap());
        folder.expire(now).unwrap();
    }
    use Standing::{Kept, Waiting};
    assert_eq!(names(&folder), [(0, Kept), (1, Waiting), (5, Kept), (6, Kept), (7, Kept)]);
    assert_eq!(folder.path_of(waiting(1)).metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let mut next_agents = Folder::new(dir.path(), "a.b", sharding().digest(), u64::MAX, Some(retention));
    next_agents.expire(now + 2 * HOUR).unwrap();
    assert_eq!(names(&folder), [(0, Kept), (1, Waiting)]);
    assert!(others.iter().all(|path| path.exists()));
}

#[test]
fn waiting_files_take_no_more_than_their_limit_and_are_deleted_once_answered() {
    let (dir, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
    let slice_bytes: usize = slices(0).iter().map(|slice| slice.bytes.len()).sum();
    let mut folder = Folder::new(dir.path(), "a.b", sharding().digest(), 3 * slice_bytes as u64, None);
    let write = |folder: &mut Folder, second| {
        folder.write(1, head(second), Some(b"note"), &slices(second), now).is_ok()
    };
    assert_eq!([1, 2, 3].map(|second| write(&mut folder, second)), [true, true, false]);
    folder.release(waiting(1)).unwrap();
    assert!(write(&mut folder, 3));
    assert_eq!(names(&folder), [(2, Standing::Waiting), (3, Standing::Waiting)]);
}

#[test]
fn the_mark_of_a_late_gap_expires_only_after_the_batches_that_it_covers() {
    let (dir, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
    let file_bytes = write(dir.path(), 1, head(0), &slices(0)).metadata().unwrap().len();
    let retention = Retention { age: HOUR, bytes: 6 * file_bytes };
    let mut folder = Folder::new(dir.path(), "a.b", sharding().digest(), u64::MAX, Some(retention));
    for second in 1..10 {
        let now = now + Duration::from_secs(second);
        if second == 4 {
            folder.mark_lossy(1, head(second), at(1)..at(4), now).unwrap();
        }
        folder.write(1, head(second), None, &slices(second), now).unwrap();
        let found = find(dir.path(), &query(&["10.0.0.7/32"]));
        let mut doubtful = found.covered.within(at(1)..at(4)).filter(|_| second >= 4);
        assert!(doubtful.all(|span| found.lossy.within(span.clone()).eq([span])), "at {second} s");
    }
    assert_eq!(seconds(&find(dir.path(), &query(&["10.0.0.7/32"])).covered), [[4, 10]]);
}
