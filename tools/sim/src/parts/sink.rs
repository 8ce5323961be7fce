//! The link to the sink, and where each node's requests end up.

use std::collections::{BTreeMap, BTreeSet};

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
    /// Nodes that find a place of their own at the sink's address.
    pub wrong_mounts: BTreeSet<usize>,
    /// By place and node.
    pub marks: BTreeMap<(String, usize), u64>,
    /// How many files have gone to another place than the cluster's.
    pub strays: usize,
}
