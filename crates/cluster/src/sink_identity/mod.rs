//! The small files that say whose a sink is, and the decisions that follow from them.
//!
//! | Module | Decides |
//! |---|---|
//! | [`founding`] | whether a cluster may be founded in this sink |
//! | [`marks`] | which nodes an only voter must hear before it trusts its disk |
//! | [`moves`] | whether the cluster has left this sink |
//! | [`owner`] | whether this sink is another cluster's |
//! | [`seat`] | which of several copies of a cluster's only node may run |
//! | [`serial`] | whether this sink is an older copy of the one that the node has published to |
//!
//! The order of their requests matters as much as the verdicts, so they are `async` functions over [`SinkFiles`]. They
//! need no runtime: the driver sets the time limits, and the simulator answers at once.

#![expect(
    async_fn_in_trait,
    reason = "callers name the implementation, so they see whether its futures are Send"
)]

pub mod founding;
pub mod marks;
pub mod moves;
pub mod owner;
pub mod seat;
pub mod serial;

use bytes::Bytes;

/// What lies at a sink's address. Errors are in words for the operator.
pub trait SinkFiles {
    fn address(&self) -> &str;

    /// Otherwise it is a bucket.
    fn is_directory(&self) -> bool;

    /// The paths of the files in `nodes/`.
    async fn node_files(&self) -> Result<Vec<String>, String>;

    /// `None` if there is no such file.
    async fn get(&self, path: &str) -> Result<Option<Bytes>, String>;

    /// Whether the file is there, or so old that it may have been deleted.
    async fn accounts_for(&self, path: &str) -> Result<bool, String> {
        Ok(self.get(path).await?.is_some())
    }

    /// Whether it has any file of records.
    async fn has_records(&self) -> Result<bool, String> {
        Ok(true)
    }

    /// Succeeds also if the file is already gone.
    async fn delete(&self, path: &str) -> Result<(), String>;

    /// Stores the whole file durably or not at all.
    async fn put(&self, path: &str, bytes: Bytes) -> Result<(), String>;

    /// A path as the operator knows it.
    fn location(&self, path: &str) -> String {
        format!("{}/{path}", self.address().trim_end_matches('/'))
    }
}
