//! Which target a cursor's receipts are for, and which sink the cursor is of.

use crosstap_export::layout::{MARKER_PREFIX, RECORDS};
use crosstap_host::sealed::seal;
use futures::{StreamExt, TryStreamExt, stream};
use siphasher::sip::SipHasher;

use super::missing::REFILLS;
use super::oldest::{ACCOUNTED, ACCOUNTED_FROM, GONE_BEFORE};
use super::{Registration, SHIPPERS, ShipperCursor, Standing, last_part};
use crate::SinkError;

const MARK: &str = ".table";
const SINK_ID: &str = "sink-id";
/// It is there while the receipts lack the blocks that an earlier release has shipped.
const UPGRADING: &str = "upgrading";
const COPIES_AT_ONCE: usize = 16;
/// Begins the id of a table, which ends with `@` and its server's.
pub const TABLE_ID_PREFIX: &str = "table-";

impl ShipperCursor {
    /// Notes that the receipts are those of the target with this `id`. It deletes them first if they were another's, or if the
    /// target `is_empty`. Returns false if a shipper to another target has taken the cursor meanwhile.
    pub async fn keep_to_target(&self, id: &str, is_empty: bool) -> Result<bool, SinkError> {
        // The mark comes first, so that a shipper to the other target finds it after any receipt that outlasts this.
        self.mark_target(id).await?;
        let (_, others) = self.target_marks(id).await?;
        if is_empty || others.iter().any(|other| !shares_receipts(id, other)) {
            self.forget_losses().await?;
            self.delete_under(&self.path(RECORDS)).await?;
            self.forget_missing().await?;
            self.forget_expired().await?;
            self.forget_parts().await?;
            self.forget_late_gaps().await?;
        }
        // Two that start together each find the other's mark. The slower must leave the winner's alone.
        if !self.target_marks(id).await?.0 {
            return Ok(false);
        }
        for other in others {
            self.sink.delete(&self.mark_path(&other)).await?;
        }
        // Release 0.8.0 kept addresses in these.
        let mut witnesses = self.sink.entries(&self.folder()).await?.files;
        witnesses.retain(|path| path.ends_with(".witnesses"));
        self.delete_paths(&witnesses).await?;
        Ok(self.target_marks(id).await?.0)
    }

    /// Whether a shipper to another target than `id` has begun to use this cursor. If not, a mark that has gone is put back.
    pub async fn is_taken_from(&self, id: &str) -> Result<bool, SinkError> {
        let (has_own, others) = self.target_marks(id).await?;
        if !has_own && others.is_empty() {
            self.mark_target(id).await?;
        }
        Ok(!others.is_empty())
    }

    /// Deletes all receipts, since some may have been written for the target `id` after another had taken the cursor.
    pub async fn leave_to_other_target(&self, id: &str) -> Result<(), SinkError> {
        if self.target_marks(id).await?.1.iter().all(|other| shares_receipts(id, other)) {
            return Ok(());
        }
        self.forget_accounted().await?;
        self.forget_parts().await?;
        self.forget_late_gaps().await?;
        self.delete_under(&self.path(RECORDS)).await
    }

    /// For a cursor that was registered before this run. If its marks are an earlier release's, it begins an upgrade.
    pub async fn begin_upgrade(&self) -> Result<(), SinkError> {
        if self.target_marks("").await?.1.iter().all(|mark| is_table_number(mark)) {
            self.sink.put(&self.path(UPGRADING), Default::default()).await?;
        }
        Ok(())
    }

    /// Whether it has receipts for a target that it does not name, as release 0.7.0 left them.
    pub async fn has_unnamed_target(&self) -> Result<bool, SinkError> {
        Ok(self.target_marks("").await?.1.is_empty() && !self.receipt_days().await?.is_empty())
    }

    pub async fn is_upgrading(&self) -> Result<bool, SinkError> {
        Ok(self.sink.entries(&self.folder()).await?.files.contains(&self.path(UPGRADING)))
    }

    pub async fn end_upgrade(&self) -> Result<(), SinkError> {
        self.sink.delete(&self.path(UPGRADING)).await
    }

    /// The cursors that ship the same addresses to a table of the same name as this `id`'s, the latest to run first. There are none
    /// once this one has a target.
    pub async fn forerunners(&self, id: &str, own: &Registration) -> Result<Vec<ShipperCursor>, SinkError> {
        let mut found = Vec::new();
        if self.target_marks("").await?.1.is_empty() {
            for folder in self.sink.folders(SHIPPERS).await? {
                let other = ShipperCursor::new(&self.sink, last_part(&folder));
                if other.target_marks("").await?.1.iter().any(|mark| table_name(mark) == table_name(id))
                    && matches!(other.standing().await?, Standing::Registered(its) if its.addresses == own.addresses)
                {
                    found.push((other.last_registered().await?, other));
                }
            }
        }
        found.sort_by_key(|(time, _)| std::cmp::Reverse(*time));
        Ok(found.into_iter().map(|(_, other)| other).collect())
    }

    /// Copies what the `other` knows of its table. What is already there stays, so that another try gets further.
    pub async fn adopt(&self, other: &ShipperCursor) -> Result<(), SinkError> {
        let present = std::collections::BTreeSet::from_iter(self.sink.list(&self.folder()).await?);
        let copy = async |path: String| {
            let place = &path[other.path("").len()..];
            let is_of_table = place.contains('/')
                || [SINK_ID, REFILLS, ACCOUNTED, ACCOUNTED_FROM, GONE_BEFORE].contains(&place);
            if !is_of_table || present.contains(&self.path(place)) {
                return Ok(());
            }
            match self.sink.get(&path).await {
                Err(error) if error.is_not_found() => Ok(()),
                bytes => self.sink.put(&self.path(place), bytes?).await,
            }
        };
        stream::iter(self.sink.list(&other.folder()).await?)
            .map(copy)
            .buffer_unordered(COPIES_AT_ONCE)
            .try_collect::<()>()
            .await?;
        match other.standing().await? {
            Standing::Registered(its) => self.keep_accounted_from(its.from_minute).await,
            Standing::New | Standing::Unknown => Ok(()),
        }
    }

    /// Whether its receipts are for the target with this id.
    pub async fn is_for(&self, id: &str) -> Result<bool, SinkError> {
        Ok(self.target_marks(id).await?.0)
    }

    /// A number that tells this sink from others that are shipped to the same table. The cursor keeps it, so that it moves with
    /// the sink. A new cursor of the same sink comes to the same one: from its cluster's marker, or else from its place.
    pub async fn sink_id(&self) -> Result<u64, SinkError> {
        if let Some(id) =
            self.sound_lines(&self.path(SINK_ID)).await?.and_then(|id| u64::from_str_radix(&id, 16).ok())
        {
            return Ok(id);
        }
        let markers = self.sink.hidden_names().await?.into_iter();
        let origin = match markers.filter(|name| name.starts_with(MARKER_PREFIX)).min() {
            Some(marker) => marker,
            None if self.sink.is_directory() => {
                let path = std::path::absolute(self.sink.address()).unwrap_or_default();
                let path = std::path::PathBuf::from_iter(path.components());
                format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), path.display())
            }
            None => self.sink.location(""),
        };
        let id = SipHasher::new().hash(origin.as_bytes());
        self.sink.put(&self.path(SINK_ID), seal(format!("{id:016x}").as_bytes()).into()).await?;
        Ok(id)
    }

    async fn mark_target(&self, id: &str) -> Result<(), SinkError> {
        self.sink.put(&self.mark_path(id), Default::default()).await
    }

    fn mark_path(&self, id: &str) -> String {
        self.path(&format!("{id}{MARK}"))
    }

    /// Whether this target has a mark, and the ids of the others that have one.
    async fn target_marks(&self, id: &str) -> Result<(bool, Vec<String>), SinkError> {
        let files = self.sink.entries(&self.folder()).await?.files;
        let ids = files.iter().filter_map(|path| last_part(path).strip_suffix(MARK)).map(String::from);
        let (own, others): (Vec<_>, _) = ids.partition(|other| other == id);
        Ok((!own.is_empty(), others))
    }
}

/// A table is asked for the blocks in its receipts, so those may follow its name to another server. Nothing tells one collector
/// from another, so its receipts follow too.
fn shares_receipts(id: &str, other: &str) -> bool {
    table_name(id) == table_name(other) || id.starts_with(TABLE_ID_PREFIX) && is_table_number(other)
}

/// Release 0.8.0 knew a table only by 32 digits.
fn is_table_number(id: &str) -> bool {
    id.len() == 32 && u128::from_str_radix(id, 16).is_ok()
}

fn table_name(id: &str) -> &str {
    id.split_once('@').map_or(id, |(name, _)| name)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Receipt, Sink};

    #[tokio::test]
    async fn of_two_tables_that_take_a_cursor_at_once_at_most_one_keeps_it() {
        let dir = tempfile::tempdir().unwrap();
        let cursor = ShipperCursor::new(&Sink::open(dir.path().to_str().unwrap()).unwrap(), "one");
        for _ in 0..5 {
            let paths = (0..60).map(|minute| format!("{RECORDS}/2027-01-05/09/{minute:02}/a.1m.parquet"));
            let receipts = Vec::from_iter(paths.map(|path| Receipt::plain(&path)));
            cursor.note_delivered("1-of-1", &receipts).await.unwrap();
            let (a, b) = tokio::join!(cursor.keep_to_target("a", false), cursor.keep_to_target("b", false));
            let [(_, against_a), (_, against_b)] =
                [cursor.target_marks("a").await, cursor.target_marks("b").await].map(Result::unwrap);
            assert!(!(a.unwrap() && against_a.is_empty() && b.unwrap() && against_b.is_empty()));
        }
    }
}
