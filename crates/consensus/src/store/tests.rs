use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::*;
use crate::interface::{Machine, Peer};
use crate::machine::StateMachine;
use crate::rpc::{Seats, Tenures};
use crate::types::{EncodedCommand, Name, SnapshotData, encode};

#[derive(Clone, Serialize, Deserialize)]
struct Nothing;

impl Machine for Nothing {
    type Command = ();

    fn apply(&mut self, (): &()) {}

    fn peers(&self) -> Vec<Peer> {
        Vec::new()
    }
}

impl From<u64> for Name {
    fn from(number: u64) -> Self {
        format!("{number:03}").as_str().into()
    }
}

struct Builder;

impl StoreBuilder<Types, LogStore, StateMachine<Nothing>, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine<Nothing>), StorageError<Types>> {
        let dir = TempDir::new().unwrap();
        let store = LogStore::open(dir.path()).unwrap();
        Ok((dir, store.clone(), StateMachine::restore(store, Nothing).unwrap()))
    }
}

#[tokio::test]
async fn passes_openrafts_storage_suite() {
    Suite::test_all(Builder).await.unwrap();
}

fn log_id(index: u64) -> LogId {
    LogId::new(Vote::new(1, "n1".into()).leader_id, index)
}

fn append(indexes: std::ops::Range<u64>) -> LogRecord {
    let entry = |index| LogEntry {
        log_id: log_id(index),
        payload: EntryPayload::Normal(EncodedCommand(vec![7; 20].into())),
    };
    LogRecord::Append(indexes.map(entry).collect())
}

/// A file whose three later frames hold one entry each, and the offsets at which its frames end.
fn file() -> (Vec<u8>, Vec<usize>) {
    let mut bytes = format::whole_file(&Image::default()).unwrap();
    let mut ends = vec![bytes.len()];
    for index in 0..3 {
        bytes.extend(format::batch(&[append(index..index + 1)]).unwrap());
        ends.push(bytes.len());
    }
    (bytes, ends)
}

#[test]
fn a_file_cut_anywhere_keeps_its_whole_frames() {
    let (bytes, ends) = file();
    for length in 0..=bytes.len() {
        for padding in [0, 100] {
            let loaded = format::load(&[&bytes[..length], &vec![0xff; padding]].concat()).unwrap();
            assert_eq!(loaded.image.entries.len(), ends[1..].iter().filter(|&&end| end <= length).count());
            assert_eq!(loaded.damaged, length < ends[0], "cut at {length}");
        }
    }
}

#[test]
fn a_flipped_bit_ends_the_log_and_before_the_last_frame_is_known_as_damage() {
    let (bytes, ends) = file();
    for at in 0..bytes.len() {
        let mut bytes = bytes.clone();
        bytes[at] ^= 0x10;
        let loaded = format::load(&bytes).unwrap();
        assert_eq!(loaded.image.entries.len(), ends[1..].iter().filter(|&&end| end <= at).count());
        assert_eq!(loaded.damaged, at < ends[2], "flipped at {at}");
    }
}

fn first_frame(version: u32) -> Vec<u8> {
    let body = format!("crosstap raft log, version {version}").into_bytes();
    let header = [(body.len() as u32).to_le_bytes(), crc32fast::hash(&body).to_le_bytes()].concat();
    [&header, &crc32fast::hash(&header).to_le_bytes()[..], &body].concat()
}

#[tokio::test]
async fn a_version_1_log_is_upgraded_once_wherever_the_node_stops() {
    let snapshot =
        LogRecord::Snapshot(Default::default(), SnapshotData { cluster: 9, state: vec![8; 5].into() });
    let frames = [vec![snapshot, append(0..2), LogRecord::Committed(Some(log_id(0)))], vec![append(2..3)]];
    let old =
        [first_frame(1), format::batch(&frames[0]).unwrap(), format::batch(&frames[1]).unwrap()].concat();
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("raft.log");
    std::fs::write(&path, &old).unwrap();
    // What a crash before the rename leaves.
    std::fs::write(dir.path().join("raft.log.new"), &first_frame(5)[..30]).unwrap();

    for (writes, version) in [(false, 1), (true, 6), (true, 6)] {
        let store = LogStore::open(dir.path()).unwrap();
        let image = store.image().clone();
        assert!(!store.damaged && image.committed == Some(log_id(0)));
        assert_eq!(image.snapshot.unwrap().1.state[..], [0, 8, 8, 8, 8, 8]);
        let is_marked = |entry: &&LogEntry| matches!(&entry.payload, EntryPayload::Normal(command) if command.0 == [&[0], &[7; 20][..]].concat());
        assert_eq!(image.entries.values().filter(is_marked).count(), 3);
        if writes {
            store.write_durably(LogRecord::Vote(Vote::new(2, "n1".into()))).await.unwrap();
        }
        store.close().await;
        assert!(std::fs::read(&path).unwrap().starts_with(&first_frame(version)));
    }
}

#[tokio::test]
async fn a_version_2_log_is_kept_whole_under_a_name_that_its_release_refuses() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("raft.log");
    std::fs::write(&path, [first_frame(2), format::batch(&[append(0..3)]).unwrap()].concat()).unwrap();
    let store = LogStore::open(dir.path()).unwrap();
    store.write_durably(LogRecord::Vote(Vote::new(2, "n1".into()))).await.unwrap();
    store.close().await;

    assert!(std::fs::read(&path).unwrap().starts_with(&first_frame(6)));
    let image = LogStore::open(dir.path()).unwrap().image().clone();
    let is_same = |entry: &&LogEntry| matches!(&entry.payload, EntryPayload::Normal(command) if command.0[..] == [7; 20]);
    assert_eq!(image.entries.values().filter(is_same).count(), 3);
}

#[test]
fn an_unknown_version_is_refused() {
    let dir = TempDir::new().unwrap();
    std::fs::write(dir.path().join("raft.log"), first_frame(7)).unwrap();
    let message = LogStore::open(dir.path()).err().unwrap().to_string();
    assert!(message.contains("raft.log") && message.contains("version 7"), "{message}");
}

#[tokio::test]
async fn what_was_written_is_there_after_reopening() {
    let dir = TempDir::new().unwrap();
    let mut store = LogStore::open(dir.path()).unwrap();
    let vote = Vote::new_committed(3, "n2".into());
    store.write_durably(append(0..10)).await.unwrap();
    store.purge(log_id(2)).await.unwrap();
    store.save_vote(&vote).await.unwrap();
    store.truncate_after(Some(log_id(7))).await.unwrap();
    store.save_committed(Some(log_id(5))).await.unwrap();
    assert!(LogStore::open(dir.path()).err().unwrap().to_string().contains("another node is using"));
    store.close().await;

    let image = LogStore::open(dir.path()).unwrap().image().clone();
    assert_eq!((image.vote, image.committed, image.purged), (Some(vote), Some(log_id(5)), Some(log_id(2))));
    assert!(image.entries.into_keys().eq(3..=7));
}

#[tokio::test]
async fn a_log_whose_write_hangs_fails_and_lets_its_node_end() {
    let dir = TempDir::new().unwrap();
    // Nothing takes these jobs.
    let (jobs, queue) = mpsc::channel();
    let (writing, overdue_at) = watch::channel(Some(Instant::now() + 60 * LONGEST_WRITE));
    let store = LogStore { jobs, overdue_at, ..LogStore::open(dir.path()).unwrap() };
    store.write(LogRecord::Committed(None), None).unwrap();
    writing.send_replace(Some(Instant::now()));
    assert!(store.write(LogRecord::Committed(None), None).is_err());
    assert_eq!(queue.try_iter().count(), 1);
    store.close().await;
}

#[tokio::test]
async fn a_log_that_the_disk_cannot_read_is_damaged_and_is_replaced() {
    let dir = TempDir::new().unwrap();
    // Reading this from its start gives EIO, as a bad sector does.
    std::os::unix::fs::symlink("/proc/self/mem", dir.path().join("raft.log")).unwrap();
    let store = LogStore::open(dir.path()).unwrap();
    assert!(store.damaged);
    store.write_durably(LogRecord::Vote(Vote::new(2, "n1".into()))).await.unwrap();
    store.close().await;
    assert!(!LogStore::open(dir.path()).unwrap().damaged);
}

/// What a crash would leave of the log.
fn on_disk(dir: &TempDir) -> format::Loaded {
    format::load(&std::fs::read(dir.path().join("raft.log")).unwrap()).unwrap()
}

#[tokio::test]
async fn every_vote_is_on_the_disk_when_it_has_been_saved() {
    let dir = TempDir::new().unwrap();
    let mut store = LogStore::open(dir.path()).unwrap();
    for vote in [Vote::new(3, "n2".into()), Vote::new_committed(3, "n2".into())] {
        store.save_vote(&vote).await.unwrap();
        assert_eq!(on_disk(&dir).image.vote, Some(vote));
    }
}

#[tokio::test]
async fn a_snapshot_that_the_disk_does_not_take_is_not_shown() {
    use openraft::storage::RaftStateMachine;
    let store = LogStore::open(TempDir::new().unwrap().path().join("raft").as_path()).unwrap();
    let mut machine = StateMachine::restore(store, Nothing).unwrap();
    let (state, data) = (machine.subscribe(), SnapshotData { cluster: 9, state: Default::default() });
    machine.install_snapshot(&Default::default(), data).await.expect_err("the directory is gone");
    assert!(!state.has_changed().unwrap());
}

fn tenures(name: &str, number: u64) -> Tenures {
    let seats = Seats::new(name.into());
    seats.take(number);
    seats.latest()
}

#[tokio::test]
async fn a_version_3_log_takes_over_the_file_of_tenures_if_there_is_a_sound_one() {
    let old = tenures("n1", 7);
    let file = format::frame(&encode(&old).unwrap()).unwrap();
    for (file, expected) in
        [(Some(&file[..]), old), (Some(&file[1..]), Tenures::new()), (None, Tenures::new())]
    {
        let (dir, vote) = (TempDir::new().unwrap(), LogRecord::Vote(Vote::new(2, "n1".into())));
        let log = [first_frame(3), format::batch(&[vote, append(0..3)]).unwrap()].concat();
        std::fs::write(dir.path().join("raft.log"), log).unwrap();
        file.inspect(|bytes| std::fs::write(dir.path().join("tenures"), bytes).unwrap());
        let store = LogStore::open(dir.path()).unwrap();
        assert!(!store.damaged && store.image().tenures == expected);
        store.write_durably(LogRecord::Tenures(Tenures::new())).await.unwrap();
        let image = on_disk(&dir).image;
        assert_eq!((image.tenures, image.entries.len()), (expected, 3));
        assert!(!dir.path().join("tenures").exists());
    }
}

#[tokio::test]
async fn tenures_leave_a_damaged_log_as_it_is_until_another_record_replaces_it() {
    let (dir, [earlier, later]) = (TempDir::new().unwrap(), [5, 7].map(|number| tenures("n1", number)));
    std::fs::write(dir.path().join("raft.log"), "damage").unwrap();
    let store = LogStore::open(dir.path()).unwrap();
    for tenures in [later.clone(), earlier] {
        store.write_durably(LogRecord::Tenures(tenures)).await.unwrap();
    }
    assert!(on_disk(&dir).damaged);
    store.write_durably(LogRecord::Vote(Vote::new(2, "n1".into()))).await.unwrap();
    assert_eq!(on_disk(&dir).image.tenures, later);
}

#[test]
fn an_election_lasts_a_round_trip_however_quick_the_disk_is() {
    assert!(rest_of_election(Duration::ZERO) >= Duration::from_millis(300));
}

#[test]
#[cfg(target_os = "linux")]
fn a_file_systems_damaged_structure_is_damage_and_a_lack_of_descriptors_is_not() {
    use rustix::io::Errno;
    assert_eq!([Errno::UCLEAN, Errno::MFILE].map(|errno| crate::is_damage(&errno.into())), [true, false]);
}

#[tokio::test]
async fn a_log_that_is_damaged_or_removed_under_a_running_node_is_written_anew() {
    let harms: [fn(&Path); 4] = [
        |log| {
            let mut bytes = std::fs::read(log).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            std::fs::write(log, bytes).unwrap();
        },
        |log| std::fs::write(log, "").unwrap(),
        |log| std::fs::remove_file(log).unwrap(),
        |log| std::fs::remove_dir_all(log.parent().unwrap()).unwrap(),
    ];
    for harm in harms {
        let data = TempDir::new().unwrap();
        let dir = data.path().join("raft");
        let store = LogStore::open(&dir).unwrap();
        for index in 0..3 {
            assert!(store.check().unwrap());
            store.write_durably(append(index..index + 1)).await.unwrap();
        }
        harm(&dir.join("raft.log"));
        assert!(!store.check().unwrap());
        store.close().await;
        assert!(store.check().unwrap());
        assert_eq!(read(&dir).unwrap().unwrap().entries.len(), 3);
    }
}
