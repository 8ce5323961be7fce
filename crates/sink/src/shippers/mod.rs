//! What `crosstap ship` keeps in a sink: which shippers there are, and which record files each has delivered.
//!
//! ```text
//! shippers/NAME/                                                the shipper exists
//! shippers/NAME/registered                                      from when it ships, and which addresses
//! shippers/NAME/from-0.real.registered                          empty: the same once more
//! shippers/NAME/stdout.target                                   empty: where it ships to
//! shippers/NAME/stdout.table                                    empty: the target that gave the receipts
//! shippers/NAME/sink-id                                         how a table knows this sink
//! shippers/NAME/missing/2027-01-05                              that day's files of which the table has lost blocks
//! shippers/NAME/refills                                         how often such were ordered again
//! shippers/NAME/accounted                                       the minute before which all is delivered or marked as lost
//! shippers/NAME/accounted-from                                  the start for which that holds
//! shippers/NAME/expired/1767225600                              empty: the table's rules may have deleted earlier rows
//! shippers/NAME/gone-before                                     the minute before which records had left when it began
//! shippers/NAME/parts/0123456789abcdef                          how many batches of a large file are confirmed
//! shippers/NAME/lost/29500000-29500001                          empty: the target lacks records of these minutes
//! shippers/NAME/connections/2027-01-05/09/41/2-of-4.delivered   receipts for that folder's files, one a line
//! ```
//!
//! A file can appear in any minute's folder at any time, so no position in time could say what has been delivered.
//! Each share of a shipper writes its own receipts and reads everyone's, so the number of shares may change.

mod expired;
mod late_gaps;
mod losses;
mod missing;
mod oldest;
mod parts;
mod receipts;
mod registration;
mod targets;

use std::collections::BTreeMap;

use crosstap_export::layout::{DAY_MINUTES, LONG_RECORDS, RECORDS, RecordPath, folder_minutes};
use crosstap_host::sealed::unseal;
pub use receipts::{Block, Held, Lifetime, Receipt, ReceiptList};
pub use registration::{Registration, Standing};
pub use targets::TABLE_ID_PREFIX;

use crate::audit::find_losses;
use crate::{MinuteWalk, Sink, SinkError, WalkOrder};

pub(crate) const SHIPPERS: &str = "shippers";

/// The shippers that have a folder in a sink. One whose registration is not known awaits every file.
pub struct Shippers(Vec<(ShipperCursor, Option<Registration>)>);

impl Shippers {
    pub async fn registered(sink: &Sink) -> Result<Shippers, SinkError> {
        let mut shippers = Vec::new();
        for folder in sink.folders(SHIPPERS).await? {
            let cursor = ShipperCursor::new(sink, last_part(&folder));
            let registration = match cursor.standing().await? {
                Standing::Registered(registration) => Some(registration),
                Standing::New | Standing::Unknown => None,
            };
            shippers.push((cursor, registration));
        }
        Ok(Shippers(shippers))
    }

    /// Writes each registration's mark anew, so that a rule by age does not retire a shipper that is stopped.
    pub async fn renew(&self) -> Result<(), SinkError> {
        let marks =
            self.0.iter().filter_map(|(cursor, registration)| Some(cursor.mark(registration.as_ref()?)));
        futures::future::join_all(marks).await.into_iter().collect()
    }

    /// The paths of those `files` that a shipper has yet to deliver, or whose rows its table has lost, each with the name of one such shipper.
    pub async fn awaited(&self, files: &[RecordPath]) -> Result<BTreeMap<String, String>, SinkError> {
        let mut awaited = BTreeMap::new();
        for (cursor, registration) in &self.0 {
            for files in files.chunk_by(|one, next| folder_of(&one.path) == folder_of(&next.path)) {
                let delivered = cursor.delivered(folder_of(&files[0].path)).await?;
                let missing = cursor.missing(files[0].minutes.start / DAY_MINUTES).await?;
                let covered = files.iter().filter(|file| registration.iter().all(|known| known.covers(file)));
                let lacked =
                    covered.filter(|file| !delivered.contains(&file.path) || missing.contains(&file.path));
                awaited.extend(lacked.map(|file| (file.path.clone(), cursor.name.clone())));
            }
        }
        Ok(awaited)
    }
}

/// One shipper's registration and receipts.
pub struct ShipperCursor {
    sink: Sink,
    name: String,
}

impl ShipperCursor {
    pub fn new(sink: &Sink, name: &str) -> ShipperCursor {
        ShipperCursor { sink: sink.clone(), name: name.to_owned() }
    }

    /// Those that are named after the `target`, or have [noted](ShipperCursor::note_target) it.
    pub async fn of_target(sink: &Sink, target: &str) -> Result<Vec<ShipperCursor>, SinkError> {
        let mut cursors = Vec::new();
        for folder in sink.folders(SHIPPERS).await? {
            let cursor = ShipperCursor::new(sink, last_part(&folder));
            if cursor.name == target
                || sink.entries(&folder).await?.files.contains(&cursor.target_path(target))
            {
                cursors.push(cursor);
            }
        }
        Ok(cursors)
    }

    pub async fn note_target(&self, target: &str) -> Result<(), SinkError> {
        self.sink.put(&self.target_path(target), Default::default()).await
    }

    /// A host's name and a topic's can be too long for a file's.
    fn target_path(&self, target: &str) -> String {
        self.path(&format!("{target:.240}.target"))
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn sink(&self) -> &Sink {
        &self.sink
    }

    /// The cursor's folder, as users know it.
    pub fn location(&self) -> String {
        self.sink.location(&self.path(""))
    }

    /// Keeps only the blocks of the days that have no record file left and are accounted for, unless the sink misses those.
    pub async fn forget_expired_days(&self) -> Result<(), SinkError> {
        let accounted = self.accounted().await?.unwrap_or(0);
        for root in [RECORDS, LONG_RECORDS] {
            for day in self.sink.folders(&self.path(root)).await? {
                let Some(minutes) = folder_minutes(last_part(&day)).filter(|day| day.end <= accounted) else {
                    continue;
                };
                let mut records = MinuteWalk::new(&self.sink, root, minutes.clone(), WalkOrder::NewestFirst);
                if records.next_with_files().await?.is_none()
                    && find_losses(&self.sink, minutes.clone(), None).await?.minutes.is_empty()
                {
                    self.condense(root, minutes.start / DAY_MINUTES).await?;
                }
            }
        }
        Ok(())
    }

    async fn delete_under(&self, folder: &str) -> Result<(), SinkError> {
        self.delete_paths(&self.sink.list(folder).await?).await
    }

    async fn delete_paths(&self, paths: &[String]) -> Result<(), SinkError> {
        for paths in paths.chunk_by(|one, next| folder_of(one) == folder_of(next)) {
            self.sink.delete_all(folder_of(&paths[0]), paths.to_vec()).await?;
        }
        Ok(())
    }

    fn folder(&self) -> String {
        format!("{SHIPPERS}/{}", self.name)
    }

    pub(crate) fn path(&self, rest: &str) -> String {
        format!("{}/{rest}", self.folder())
    }

    /// `None` if the file is absent or damaged.
    async fn sound_lines(&self, path: &str) -> Result<Option<String>, SinkError> {
        match self.sink.get(path).await {
            Err(error) if error.is_not_found() => Ok(None),
            bytes => Ok(unseal(&bytes?).map(|lines| String::from_utf8_lossy(lines).into_owned())),
        }
    }
}

/// The folder of a file in a sink.
pub fn folder_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}

fn last_part(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILES: [&str; 4] = [
        "connections/2027-01-04/23/59/a.1m.parquet",
        "connections/2027-01-05/09/41/b.1m.parquet",
        "connections/2027-01-05/09/41/c.1m.parquet",
        "connections/long/2027-01-05/09/41/d.9m.parquet",
    ];

    async fn awaited(sink: &Sink) -> Vec<(usize, String)> {
        let files = FILES.map(|path| RecordPath::parse(path).unwrap());
        let awaited = Shippers::registered(sink).await.unwrap().awaited(&files).await.unwrap();
        (0..FILES.len()).filter_map(|index| Some((index, awaited.get(FILES[index])?.clone()))).collect()
    }

    #[tokio::test]
    async fn a_file_is_awaited_until_some_share_of_each_shipper_has_delivered_it() {
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        assert_eq!(awaited(&sink).await, []);

        let (one, other) = (ShipperCursor::new(&sink, "one"), ShipperCursor::new(&sink, "other"));
        let from_minute = folder_minutes("2027-01-05").unwrap().start;
        one.register(&Registration { from_minute, addresses: "real".into() }).await.unwrap();
        one.note_delivered("1-of-2", &[Receipt::plain(FILES[1])]).await.unwrap();
        one.note_delivered("2-of-2", &[Receipt::plain(FILES[3])]).await.unwrap();
        assert_eq!(awaited(&sink).await, [(2, "one".into())]);

        one.note_delivered("1-of-2", &[Receipt::plain(FILES[2])]).await.unwrap();
        other.register(&Registration { from_minute: 0, addresses: "real".into() }).await.unwrap();
        other.note_delivered("1-of-1", &FILES.map(Receipt::plain)[1..]).await.unwrap();
        assert_eq!(awaited(&sink).await, [(0, "other".into())]);

        std::fs::remove_dir_all(dir.path().join("shippers/other")).unwrap();
        assert_eq!(awaited(&sink).await, []);
    }

    /// A sink whose shipper leaves out the first of the files, has delivered the second, and awaits the others.
    async fn half_shipped() -> (tempfile::TempDir, Sink) {
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        let (cursor, from_minute) =
            (ShipperCursor::new(&sink, "one"), folder_minutes("2027-01-05").unwrap().start);
        cursor.register(&Registration { from_minute, addresses: "real".into() }).await.unwrap();
        cursor.note_delivered("1-of-1", &[Receipt::plain(FILES[1])]).await.unwrap();
        (dir, sink)
    }

    async fn awaited_numbers(sink: &Sink) -> Vec<usize> {
        awaited(sink).await.into_iter().map(|(number, _)| number).collect()
    }

    #[tokio::test]
    async fn no_flipped_bit_cut_or_deletion_in_a_cursor_gives_up_an_undelivered_file() {
        let (_dir, sink) = half_shipped().await;
        for path in sink.list(SHIPPERS).await.unwrap() {
            let (place, whole) = (sink.location(&path), sink.get(&path).await.unwrap().to_vec());
            let flipped = (0..8 * whole.len()).map(|bit| {
                let mut bytes = whole.clone();
                bytes[bit / 8] ^= 1 << (bit % 8);
                bytes
            });
            let cut = (0..whole.len()).map(|length| whole[..length].to_vec());
            for bytes in flipped.chain(cut).map(Some).chain([None]) {
                match &bytes {
                    Some(bytes) => std::fs::write(&place, bytes).unwrap(),
                    None => std::fs::remove_file(&place).unwrap(),
                }
                let awaited = awaited_numbers(&sink).await;
                let has_lost_receipt = path.ends_with(".delivered") && awaited == [1, 2, 3];
                assert!(awaited == [2, 3] || has_lost_receipt, "{path} as {bytes:?} leaves {awaited:?}");
            }
            std::fs::write(&place, whole).unwrap();
        }
    }

    #[tokio::test]
    async fn a_shipper_whose_registration_has_vanished_awaits_every_file_without_a_receipt() {
        let (_dir, sink) = half_shipped().await;
        sink.delete_all("", sink.entries("shippers/one").await.unwrap().files).await.unwrap();
        assert_eq!(awaited_numbers(&sink).await, [0, 2, 3]);
    }

    #[tokio::test]
    async fn retention_keeps_a_stopped_shippers_registration_young() {
        let (dir, sink) = half_shipped().await;
        let long_ago = std::time::UNIX_EPOCH;
        for path in sink.list(SHIPPERS).await.unwrap() {
            std::fs::File::open(dir.path().join(path)).unwrap().set_modified(long_ago).unwrap();
        }
        let retention =
            crate::Retention { records: Some(std::time::Duration::from_hours(1)), summaries: None };
        crate::Expirer::new(retention).sweep(&sink, 0).await.unwrap();
        for path in sink.list(SHIPPERS).await.unwrap() {
            if sink.modified(&path).await.unwrap() == long_ago {
                sink.delete_all(folder_of(&path), vec![path.clone()]).await.unwrap();
            }
        }
        assert_eq!(awaited_numbers(&sink).await, [1, 2, 3]);
    }

    #[tokio::test]
    async fn receipts_go_with_the_last_record_file_of_their_day() {
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        let cursor = ShipperCursor::new(&sink, "one");
        cursor.note_delivered("1-of-1", &FILES.map(Receipt::plain)).await.unwrap();
        sink.put(FILES[2], "".into()).await.unwrap();
        cursor.forget_expired_days().await.unwrap();
        assert_eq!(sink.list(SHIPPERS).await.unwrap().len(), 3, "nothing is accounted for yet");
        cursor.account_for_oldest(0, 1).await.unwrap();
        cursor.forget_expired_days().await.unwrap();
        let kept = ["", "/long"]
            .map(|root| format!("shippers/one/connections{root}/2027-01-05/09/41/1-of-1.delivered"));
        assert_eq!(sink.list("shippers/one/connections").await.unwrap(), kept);
        assert!(!dir.path().join("shippers/one/connections/2027-01-04").exists());
    }
}
