//! The file that lists the minutes of which some traffic is only on the nodes' disks.
//!
//! If all of those are lost, nothing else shows that the sink's last minutes are not whole. It lies outside `nodes/`, which the
//! operator then removes.

use std::collections::BTreeSet;
use std::time::Duration;

use crosstap_export::layout::{abandoned_path, is_exported};

use crate::{Sink, SinkError};

const PATH: &str = ".at-stake";

pub async fn state_minutes_at_stake(sink: &Sink, minutes: &BTreeSet<u64>) -> Result<(), SinkError> {
    let json = serde_json::to_vec(minutes).expect("JSON has lists of numbers");
    sink.try_put(PATH, json.into(), Duration::ZERO).await
}

/// Marks as abandoned what an earlier cluster has taken with it. Call it before a new one is founded.
pub async fn abandon_minutes_at_stake(sink: &Sink) -> Result<(), SinkError> {
    let json = match sink.get(PATH).await {
        Err(error) if error.is_not_found() => return Ok(()),
        json => json?,
    };
    // If that cluster's files have all been removed, no answer has a part of those minutes.
    if !sink.folders("").await?.iter().any(|folder| is_exported(folder)) {
        return Ok(());
    }
    let minutes: Vec<u64> = serde_json::from_slice(&json).map_err(|error| SinkError::Request {
        action: "read",
        location: sink.location(PATH),
        cause: std::io::Error::other(format!(
            "it is damaged ({error}). If you delete it, the last cluster's losses stay unmarked"
        )),
    })?;
    for minute in minutes {
        sink.put(&abandoned_path(minute), Default::default()).await?;
    }
    Ok(())
}
