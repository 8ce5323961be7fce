//! Carries out the requests by which [`crosstap_cluster::sink_identity`] decides whose a sink is.

use bytes::Bytes;
use std::time::Duration;

use crosstap_cluster::sink_identity::SinkFiles;
use crosstap_export::layout::NODES;
use crosstap_sink::{Sink, has_records, is_outlived};

/// A real sink. Its requests to a directory have no time limit.
pub struct Requests<'a> {
    sink: &'a Sink,
    outlasts_outages: bool,
}

impl Requests<'_> {
    /// For a caller that tries a failed write again by itself.
    pub fn once(sink: &Sink) -> Requests<'_> {
        Requests { sink, outlasts_outages: false }
    }

    /// Its writes outlast a short outage of S3.
    pub fn retried(sink: &Sink) -> Requests<'_> {
        Requests { sink, outlasts_outages: true }
    }
}

impl SinkFiles for Requests<'_> {
    fn address(&self) -> &str {
        self.sink.address()
    }

    fn is_directory(&self) -> bool {
        self.sink.is_directory()
    }

    async fn node_files(&self) -> Result<Vec<String>, String> {
        Ok(self.sink.entries(NODES).await.map_err(|error| error.to_string())?.files)
    }

    async fn get(&self, path: &str) -> Result<Option<Bytes>, String> {
        match self.sink.get(path).await {
            Err(error) if error.is_not_found() => Ok(None),
            bytes => bytes.map(Some).map_err(|error| error.to_string()),
        }
    }

    async fn accounts_for(&self, path: &str) -> Result<bool, String> {
        match self.sink.modified(path).await {
            Err(error) if error.is_not_found() => {
                is_outlived(self.sink, path).await.map_err(|error| error.to_string())
            }
            time => time.map(|_| true).map_err(|error| error.to_string()),
        }
    }

    async fn has_records(&self) -> Result<bool, String> {
        has_records(self.sink).await.map_err(|error| error.to_string())
    }

    async fn delete(&self, path: &str) -> Result<(), String> {
        self.sink.delete(path).await.map_err(|error| error.to_string())
    }

    async fn put(&self, path: &str, bytes: Bytes) -> Result<(), String> {
        let put = if self.outlasts_outages {
            self.sink.put(path, bytes).await
        } else {
            self.sink.try_put(path, bytes, Duration::ZERO).await
        };
        put.map_err(|error| error.to_string())
    }
}
