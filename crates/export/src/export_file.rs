//! The unit that is published to a sink.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A finished file, and its path relative to the sink.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportFile {
    pub path: String,
    pub bytes: Bytes,
}
