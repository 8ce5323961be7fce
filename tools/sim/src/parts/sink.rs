//! The link to the sink, and where each node's requests end up.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use crosstap_cluster::sink_identity::SinkFiles;
use crosstap_export::layout::NODES;
use crosstap_timing::{Micros, SteadyTime};

use crate::parts::event::Upload;

#[derive(Default)]
pub struct SinkLink {
    /// `None` is no limit.
    pub bytes_per_second: Option<f64>,
    /// The time that the sink takes to answer, beyond the usual.
    pub delay: Micros,
    /// A node that cannot reach the sink.
    pub unreachable_from: Option<usize>,
    pub transfers: Vec<Transfer>,
    /// Also those of uploads that timed out or were made twice.
    pub carried_bytes: f64,
}

pub struct Transfer {
    pub upload: Upload,
    pub left_bytes: f64,
    pub deadline: SteadyTime,
}

/// The address in every node's configuration, unless a test gives it another.
pub const FIRST_SINK: &str = "first";
pub const MARKER: &str = ".crosstap-1";

#[derive(Default)]
pub struct Places {
    /// By node, what its configuration file names in place of [`FIRST_SINK`].
    pub configured: BTreeMap<usize, String>,
    /// By node, what it finds at the sink's address in place of the sink.
    pub mounts: BTreeMap<usize, Mount>,
    /// By place and path, the files that say whose a sink is, and the published ones without their bytes.
    pub files: RefCell<BTreeMap<String, BTreeMap<String, Bytes>>>,
    pub are_buckets: bool,
    /// How many files have gone to another place than the cluster's.
    pub strays: usize,
}

impl Places {
    pub fn configured_for(&self, node: usize) -> &str {
        self.configured.get(&node).map_or(FIRST_SINK, String::as_str)
    }

    /// Where a node's requests to this address go.
    pub fn place(&self, node: usize, address: &str) -> String {
        self.mounts.get(&node).map_or(address.into(), |mount| mount.place(address))
    }

    /// Makes what [`Mount::Copy`] shows.
    #[cfg(test)]
    pub fn take_copy(&mut self, address: &str) {
        let files = self.files.get_mut();
        files.insert(Mount::Copy.place(address), files[address].clone());
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mount {
    /// The sink as it was when it was last copied.
    #[cfg_attr(not(test), expect(dead_code, reason = "no seed draws one"))]
    Copy,
    /// A bare mount point. It lacks the marker, so it takes no file.
    Empty,
}

impl Mount {
    pub fn place(self, address: &str) -> String {
        match self {
            Mount::Copy => format!("a copy of {address}"),
            Mount::Empty => format!("the mount point of {address}"),
        }
    }
}

/// What one node finds at one address, at this moment.
pub struct ReachedSink<'a> {
    pub places: &'a Places,
    pub address: String,
    /// `None` while its requests fail.
    pub place: Option<String>,
}

impl ReachedSink<'_> {
    /// Makes the requests to a directory fail if it lacks the marker.
    pub fn if_marked(self) -> Self {
        let is_marked = self.places.are_buckets || at_once(self.get(MARKER)).is_ok_and(|file| file.is_some());
        ReachedSink { place: self.place.filter(|_| is_marked), ..self }
    }

    fn with_files<T>(&self, request: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> Result<T, String> {
        let place = self.place.clone().ok_or("the sink is away")?;
        Ok(request(self.places.files.borrow_mut().entry(place).or_default()))
    }
}

impl SinkFiles for ReachedSink<'_> {
    fn address(&self) -> &str {
        &self.address
    }

    fn is_directory(&self) -> bool {
        !self.places.are_buckets
    }

    async fn node_files(&self) -> Result<Vec<String>, String> {
        self.with_files(|files| {
            files
                .range(NODES.to_owned()..)
                .map(|(path, _)| path.clone())
                .take_while(|path| path.starts_with(NODES))
                .collect()
        })
    }

    async fn get(&self, path: &str) -> Result<Option<Bytes>, String> {
        self.with_files(|files| files.get(path).cloned())
    }

    async fn delete(&self, path: &str) -> Result<(), String> {
        self.with_files(|files| drop(files.remove(path)))
    }

    async fn put(&self, path: &str, bytes: Bytes) -> Result<(), String> {
        self.with_files(|files| drop(files.insert(path.into(), bytes)))
    }
}

/// Runs a decision whose requests go to a [`ReachedSink`].
pub fn at_once<T>(decision: impl Future<Output = T>) -> T {
    match std::pin::pin!(decision).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(outcome) => outcome,
        Poll::Pending => unreachable!("a simulated sink answers at once"),
    }
}
