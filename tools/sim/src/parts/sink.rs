//! The link to the sink, and where each node's requests end up.

use std::collections::BTreeMap;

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

#[derive(Default)]
pub struct Places {
    /// By node, what its configuration file names in place of [`FIRST_SINK`].
    pub configured: BTreeMap<usize, String>,
    /// By node, what it finds at the sink's address in place of the sink.
    pub mounts: BTreeMap<usize, Mount>,
    /// By place and node.
    pub marks: BTreeMap<(String, usize), u64>,
    /// How many files have gone to another place than the cluster's.
    pub strays: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Mount {
    /// Another directory that has the cluster's marker.
    Copy,
    /// A bare mount point. It lacks the marker, so every request fails.
    Empty,
}
