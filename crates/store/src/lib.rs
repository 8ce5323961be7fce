//! The store: a tap's batches on its own disk, one file each.
//!
//! A file is *waiting* while the cluster has yet to answer one of its slices, and an agent can send it again. After that it
//! is deleted, or *kept* so that a [`Reader`] can show its packets. The `file` module has the bytes.

mod file;
mod folder;
mod index;
mod name;
mod search;
#[cfg(test)]
mod tests;

pub use file::{BatchFile, FileError, Head, Listed, is_batch_file, write_batch};
pub use folder::{Folder, Retention, has_room, make_private_dir};
pub use name::{FileName, Standing, folder_of, list};
pub use search::{Found, Query, Reader};
