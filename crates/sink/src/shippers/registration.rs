//! A shipper's registration, which is kept twice: as the text of `registered`, and as the name of an empty *mark*.
//!
//! A mark cannot be overwritten with another meaning. So anyone may renew it, and of two shares that start together with
//! different pseudonyms, at least one sees the other's.

use std::collections::BTreeSet;

use crosstap_host::sealed::seal;

use super::{ShipperCursor, last_part};
use crate::SinkError;

const REGISTERED: &str = "registered";

/// What all shares and all runs of a shipper must agree on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Registration {
    /// Files whose records all ended before this minute are not shipped.
    pub from_minute: u64,
    /// One word that tells how addresses are shipped.
    pub addresses: String,
}

/// What a sink shows of a shipper.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Its folder holds nothing.
    New,
    Registered(Registration),
    /// It has left files, but none that says soundly how it ships.
    Unknown,
}

impl Registration {
    pub fn covers(&self, file: &crosstap_export::layout::RecordPath) -> bool {
        file.minutes.end > self.from_minute
    }

    fn to_lines(&self) -> String {
        format!("from-minute {}\naddresses {}\n", self.from_minute, self.addresses)
    }

    fn from_lines(lines: &str) -> Option<Registration> {
        Registration::new(lines.strip_prefix("from-minute ")?.strip_suffix('\n')?.split_once("\naddresses ")?)
    }

    fn to_mark(&self) -> String {
        format!("from-{}.{}.{REGISTERED}", self.from_minute, self.addresses)
    }

    fn from_mark(path: &str) -> Option<Registration> {
        let name = last_part(path).strip_prefix("from-")?.strip_suffix(REGISTERED)?;
        Registration::new(name.strip_suffix('.')?.split_once('.')?)
    }

    fn new((from_minute, addresses): (&str, &str)) -> Option<Registration> {
        let is_word = addresses.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        is_word
            .then_some(Registration { from_minute: from_minute.parse().ok()?, addresses: addresses.into() })
    }
}

impl ShipperCursor {
    /// The text decides about the addresses, if it is sound. The earliest start counts.
    pub async fn standing(&self) -> Result<Standing, SinkError> {
        let found = self.sink.entries(&self.folder()).await?;
        // Some buckets list a folder for a while after its last file has gone.
        let is_emptied = async || {
            Ok::<_, SinkError>(!self.sink.is_directory() && self.sink.list(&self.folder()).await?.is_empty())
        };
        if found.files.is_empty() && (found.folders.is_empty() || is_emptied().await?) {
            return Ok(Standing::New);
        }
        let mut copies =
            BTreeSet::from_iter(found.files.iter().filter_map(|path| Registration::from_mark(path)));
        if let Some(text) = self.registered_text().await? {
            copies.retain(|mark| mark.addresses == text.addresses);
            copies.insert(text);
        }
        let agreed =
            copies.pop_first().filter(|first| copies.iter().all(|copy| copy.addresses == first.addresses));
        Ok(agreed.map_or(Standing::Unknown, Standing::Registered))
    }

    /// Writes both copies anew, and returns them, with any earlier start that was registered. `None` if another process
    /// ships other addresses under this name, or is about to.
    pub async fn register(&self, wanted: &Registration) -> Result<Option<Registration>, SinkError> {
        if let Standing::Registered(earlier) = self.standing().await?
            && wanted.from_minute < earlier.from_minute
        {
            self.keep_accounted_from(earlier.from_minute).await?;
        }
        self.mark(wanted).await?;
        let Standing::Registered(agreed) = self.standing().await? else { return Ok(None) };
        if agreed.addresses != wanted.addresses {
            return Ok(None);
        }
        self.sink.put(&self.path(REGISTERED), seal(agreed.to_lines().as_bytes()).into()).await?;
        self.mark(&agreed).await?;
        for path in self.sink.entries(&self.folder()).await?.files {
            // A mark with an earlier start may be another share's, which is about to register it.
            if Registration::from_mark(&path)
                .is_some_and(|mark| mark.addresses != agreed.addresses || mark > agreed)
            {
                self.sink.delete(&path).await?;
            }
        }
        Ok(Some(agreed))
    }

    /// Whether both copies are there, and say this.
    pub async fn is_registered_as(&self, registration: &Registration) -> Result<bool, SinkError> {
        let files = self.sink.entries(&self.folder()).await?.files;
        Ok(files.contains(&self.path(&registration.to_mark()))
            && self.registered_text().await?.as_ref() == Some(registration))
    }

    /// Where a registration's mark lies, as users know it.
    pub fn mark_location(&self, registration: &Registration) -> String {
        self.sink.location(&self.path(&registration.to_mark()))
    }

    /// When a shipper last wrote the text. Retention renews only the mark.
    pub(super) async fn last_registered(&self) -> Result<Option<std::time::SystemTime>, SinkError> {
        match self.sink.modified(&self.path(REGISTERED)).await {
            Err(error) if error.is_not_found() => Ok(None),
            time => time.map(Some),
        }
    }

    pub(super) async fn mark(&self, registration: &Registration) -> Result<(), SinkError> {
        self.sink.put(&self.path(&registration.to_mark()), Default::default()).await
    }

    async fn registered_text(&self) -> Result<Option<Registration>, SinkError> {
        Ok(self.sound_lines(&self.path(REGISTERED)).await?.as_deref().and_then(Registration::from_lines))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Receipt, Sink};

    fn registration(from_minute: u64, addresses: &str) -> Registration {
        Registration { from_minute, addresses: addresses.into() }
    }

    #[tokio::test]
    async fn a_share_that_has_only_begun_to_register_keeps_out_other_addresses_and_no_others() {
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        for (name, expected) in [("real", None), ("hidden", Some(registration(7, "hidden")))] {
            let cursor = ShipperCursor::new(&sink, name);
            cursor.mark(&registration(7, "hidden")).await.unwrap();
            assert_eq!(cursor.register(&registration(8, name)).await.unwrap(), expected);
        }
    }

    #[tokio::test]
    async fn a_cursor_that_has_just_been_deleted_from_a_bucket_is_new() {
        use crosstap_testkit::S3Server;
        let Some(server) = S3Server::start() else { return };
        let sink = Sink::open_s3(&format!("s3://{}/sink", S3Server::BUCKET), server.settings()).unwrap();
        let cursor = ShipperCursor::new(&sink, "one");
        cursor.register(&registration(0, "real")).await.unwrap();
        cursor
            .note_delivered("1-of-1", &[Receipt::plain("connections/2027-01-05/09/41/a.1m.parquet")])
            .await
            .unwrap();
        for path in sink.list("shippers").await.unwrap() {
            sink.delete(&path).await.unwrap();
        }
        assert_eq!(cursor.standing().await.unwrap(), Standing::New);
    }

    #[tokio::test]
    async fn a_refused_share_does_not_disturb_the_registered_ones() {
        let dir = tempfile::tempdir().unwrap();
        let cursor = ShipperCursor::new(&Sink::open(dir.path().to_str().unwrap()).unwrap(), "one");
        let hidden = registration(7, "hidden");
        cursor.register(&hidden).await.unwrap();
        assert_eq!(cursor.register(&registration(0, "real")).await.unwrap(), None);
        assert_eq!(cursor.register(&hidden).await.unwrap().as_ref(), Some(&hidden));
        std::fs::remove_file(dir.path().join("shippers/one/registered")).unwrap();
        assert_eq!(cursor.standing().await.unwrap(), Standing::Registered(hidden));
    }
}
