//! What `crosstap ship` keeps in a sink: which shippers there are, and which record files each has delivered.
//!
//! ```text
//! shippers/NAME/registered                                      the shipper exists
//! shippers/NAME/connections/2027-01-05/09/41/2-of-4.delivered   a receipt: names of that folder's files, one a line
//! ```
//!
//! A file can appear in any minute's folder at any time, so no position in time could say what has been delivered.
//! Each share of a shipper writes its own receipts and reads everyone's, so the number of shares may change.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_export::FormatError;
use crosstap_export::layout::{LONG_RECORDS, RECORDS, RecordPath, folder_minutes};

use crate::{MinuteWalk, Sink, SinkError, WalkOrder};

const SHIPPERS: &str = "shippers";
const REGISTERED: &str = "registered";

/// The shippers that are registered in a sink.
pub struct Shippers(Vec<(ShipperCursor, Registration)>);

impl Shippers {
    pub async fn registered(sink: &Sink) -> Result<Shippers, SinkError> {
        let mut shippers = Vec::new();
        for folder in sink.folders(SHIPPERS).await? {
            let cursor = ShipperCursor::new(sink, last_part(&folder));
            if let Some(registration) = cursor.registration().await? {
                shippers.push((cursor, registration));
            }
        }
        Ok(Shippers(shippers))
    }

    /// The paths of those `files` that a shipper has yet to deliver, each with the name of one such shipper.
    pub async fn awaited(&self, files: &[RecordPath]) -> Result<BTreeMap<String, String>, SinkError> {
        let mut awaited = BTreeMap::new();
        for (cursor, registration) in &self.0 {
            for files in files.chunk_by(|one, next| folder_of(&one.path) == folder_of(&next.path)) {
                let delivered = cursor.delivered(folder_of(&files[0].path)).await?;
                let lacked =
                    files.iter().filter(|file| registration.covers(file) && !delivered.contains(&file.path));
                awaited.extend(lacked.map(|file| (file.path.clone(), cursor.name.clone())));
            }
        }
        Ok(awaited)
    }
}

/// What all shares and all runs of a shipper must agree on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Registration {
    /// Files whose records all ended before this minute are not shipped.
    pub from_minute: u64,
    /// One word that tells how addresses are shipped.
    pub addresses: String,
}

impl Registration {
    pub fn covers(&self, file: &RecordPath) -> bool {
        file.minutes.end > self.from_minute
    }

    fn to_text(&self) -> String {
        format!("from-minute {}\naddresses {}\n", self.from_minute, self.addresses)
    }

    fn parse(text: &str) -> Option<Registration> {
        let value = |name: &str| text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        Some(Registration {
            from_minute: value("from-minute")?.parse().ok()?,
            addresses: value("addresses")?.to_owned(),
        })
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

    /// The cursor's folder, as users know it.
    pub fn location(&self) -> String {
        self.sink.location(&self.path(""))
    }

    pub async fn registration(&self) -> Result<Option<Registration>, SinkError> {
        let path = self.path(REGISTERED);
        let damaged = || self.sink.unreadable(&path, FormatError::damaged("it is no shipper's registration"));
        self.read(&path).await?.map(|text| Registration::parse(&text).ok_or_else(damaged)).transpose()
    }

    pub async fn register(&self, registration: &Registration) -> Result<(), SinkError> {
        self.sink.put(&self.path(REGISTERED), registration.to_text().into()).await
    }

    /// The paths of the files in a minute's folder that any share has delivered.
    pub async fn delivered(&self, folder: &str) -> Result<BTreeSet<String>, SinkError> {
        let mut paths = BTreeSet::new();
        for receipt in self.sink.list(&self.path(folder)).await? {
            let names = self.read(&receipt).await?.unwrap_or_default();
            paths.extend(names.lines().map(|name| format!("{folder}/{name}")));
        }
        Ok(paths)
    }

    /// Adds files to the receipts of `share`. If two processes do so at once for one share, a file can drop out of its
    /// receipt, and is then delivered again.
    pub async fn note_delivered(&self, share: &str, paths: &[String]) -> Result<(), SinkError> {
        let mut added = BTreeMap::<&str, String>::new();
        for path in paths {
            added.entry(folder_of(path)).or_default().extend([last_part(path), "\n"]);
        }
        for (folder, names) in added {
            let receipt = self.path(&format!("{folder}/{share}.delivered"));
            let earlier = self.read(&receipt).await?.unwrap_or_default();
            self.sink.put(&receipt, (earlier + &names).into()).await?;
        }
        Ok(())
    }

    /// Deletes the receipts of the days that have no record file left.
    pub async fn forget_expired_days(&self) -> Result<(), SinkError> {
        for root in [RECORDS, LONG_RECORDS] {
            for day in self.sink.folders(&self.path(root)).await? {
                let Some(minutes) = folder_minutes(last_part(&day)) else { continue };
                let mut records = MinuteWalk::new(&self.sink, root, minutes, WalkOrder::NewestFirst);
                if records.next_with_files().await?.is_none() {
                    let receipts = self.sink.list(&day).await?;
                    for receipts in receipts.chunk_by(|one, next| folder_of(one) == folder_of(next)) {
                        self.sink.delete_all(folder_of(&receipts[0]), receipts.to_vec()).await?;
                    }
                }
            }
        }
        Ok(())
    }

    fn path(&self, rest: &str) -> String {
        format!("{SHIPPERS}/{}/{rest}", self.name)
    }

    async fn read(&self, path: &str) -> Result<Option<String>, SinkError> {
        match self.sink.get(path).await {
            Err(error) if error.is_not_found() => Ok(None),
            bytes => Ok(Some(String::from_utf8_lossy(&bytes?).into_owned())),
        }
    }
}

fn folder_of(path: &str) -> &str {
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
        one.note_delivered("1-of-2", &[FILES[1].into()]).await.unwrap();
        one.note_delivered("2-of-2", &[FILES[3].into()]).await.unwrap();
        assert_eq!(awaited(&sink).await, [(2, "one".into())]);

        one.note_delivered("1-of-2", &[FILES[2].into()]).await.unwrap();
        other.register(&Registration { from_minute: 0, addresses: "real".into() }).await.unwrap();
        other.note_delivered("1-of-1", &FILES.map(String::from)[1..]).await.unwrap();
        assert_eq!(awaited(&sink).await, [(0, "other".into())]);

        sink.put("shippers/other/registered", "?".into()).await.unwrap();
        assert!(Shippers::registered(&sink).await.is_err());
    }

    #[tokio::test]
    async fn receipts_go_with_the_last_record_file_of_their_day() {
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        let cursor = ShipperCursor::new(&sink, "one");
        cursor.note_delivered("1-of-1", &FILES.map(String::from)).await.unwrap();
        sink.put(FILES[2], "".into()).await.unwrap();
        cursor.forget_expired_days().await.unwrap();
        let kept = ["shippers/one/connections/2027-01-05/09/41/1-of-1.delivered"];
        assert_eq!(sink.list(SHIPPERS).await.unwrap(), kept);
        assert!(!dir.path().join("shippers/one/connections/2027-01-04").exists());
    }
}
