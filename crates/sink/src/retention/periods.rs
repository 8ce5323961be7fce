//! How long files are kept, and how the nodes agree on that.

use std::time::Duration;

use crosstap_export::layout::NODES;
use crosstap_host::sealed::{seal, unseal};

use crate::{Sink, SinkError};

/// How long files are kept. `None` is for ever.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    pub records: Option<Duration>,
    pub summaries: Option<Duration>,
}

impl Retention {
    /// Leaves a node's own periods in the sink, in seconds, for [`Retention::longest_of`]. `start` is the nonce
    /// of its last boot.
    pub async fn announce(self, sink: &Sink, node: &str, start: u64) -> Result<(), SinkError> {
        if self == Retention::default() {
            return sink.delete(&announcement_path(node)).await;
        }
        let word =
            |period: Option<Duration>| period.map_or("ever".into(), |period| period.as_secs().to_string());
        let text = format!("{} {} {start}\n", word(self.records), word(self.summaries));
        sink.put(&announcement_path(node), seal(text.as_bytes()).into()).await
    }

    /// The longest periods among these and what `nodes` have announced. One that has announced nothing, or nothing that
    /// can be read, since its last start, keeps files for ever. So no outdated configuration deletes what the others keep.
    pub async fn longest_of(mut self, sink: &Sink, nodes: &[(String, u64)]) -> Result<Retention, SinkError> {
        for (node, start) in nodes {
            let bytes = match sink.get(&announcement_path(node)).await {
                Err(error) if error.is_not_found() => return Ok(Retention::default()),
                bytes => bytes?,
            };
            let text = String::from_utf8_lossy(unseal(&bytes).unwrap_or_default());
            if text.split_whitespace().nth(2) != Some(&start.to_string()) {
                return Ok(Retention::default());
            }
            let mut seconds = text.split_whitespace().map(|word| word.parse().ok());
            for period in [&mut self.records, &mut self.summaries] {
                *period = period
                    .zip(seconds.next().flatten())
                    .map(|(own, other)| own.max(Duration::from_secs(other)));
            }
        }
        Ok(self)
    }
}

fn announcement_path(node: &str) -> String {
    format!("{NODES}/{node}.keep")
}
