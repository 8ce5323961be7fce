//! Fetches several ranges of one object under one signature.
//!
//! S3 gives one range for each request, and a look-up makes thousands. Building and signing them would take a fifth of
//! its CPU time. A signature need not cover the `Range` header, so `object_store` makes one request without it, and
//! this sends a copy for each range. The library still explains errors and repeats the request.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use object_store::GetOptions;
use object_store::client::{HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse};

const PARTIAL_CONTENT: u16 = 206;

/// Travels with a request, and gathers its ranges' bytes over all attempts.
#[derive(Clone)]
pub struct RangeBatch(Arc<[(Range<u64>, OnceLock<Bytes>)]>);

impl RangeBatch {
    pub fn new(ranges: &[Range<u64>]) -> RangeBatch {
        RangeBatch(ranges.iter().map(|range| (range.clone(), OnceLock::new())).collect())
    }

    /// Makes a request for the whole object fetch these ranges instead.
    pub fn options(&self) -> GetOptions {
        let mut options = GetOptions::new();
        options.extensions.insert(self.clone());
        options
    }

    /// Asks at once for all ranges that are still lacking. The answer is the first failure, or else empty.
    pub async fn fetch(&self, client: &HttpClient, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        let lacking = self.0.iter().filter(|(_, bytes)| bytes.get().is_none());
        let fetches = lacking.map(|(range, bytes)| fetch_range(client, request.clone(), range, bytes));
        for outcome in futures::future::join_all(fetches).await {
            if let Some(refusal) = outcome? {
                return Ok(refusal);
            }
        }
        let mut empty = HttpResponse::new(Bytes::new().into());
        empty.headers_mut().insert("content-length", 0.into());
        Ok(empty)
    }

    /// Fails if the store answered with other bytes than were asked for.
    pub fn parts(&self) -> io::Result<Vec<Bytes>> {
        let parts = self.0.iter().map(|(_, bytes)| bytes.get().cloned()).collect::<Option<_>>();
        parts.ok_or_else(|| io::Error::other("the store did not send the range that was asked for"))
    }
}

/// Sets `bytes` if the store sends just that range. Returns its answer if that is an error.
async fn fetch_range(
    client: &HttpClient,
    mut request: HttpRequest,
    range: &Range<u64>,
    bytes: &OnceLock<Bytes>,
) -> Result<Option<HttpResponse>, HttpError> {
    let span = format!("{}-{}", range.start, range.end.saturating_sub(1));
    request.headers_mut().insert("range", format!("bytes={span}").try_into().expect("it is ASCII"));
    let response = client.execute(request).await?;
    if !response.status().is_success() {
        return Ok(Some(response));
    }
    let stated = response.headers().get("content-range").and_then(|value| value.to_str().ok());
    let stated = stated.and_then(|value| value.trim().strip_prefix("bytes ")?.split('/').next());
    if response.status() == PARTIAL_CONTENT && stated == Some(&span) {
        // The library repeats a request that was interrupted.
        let interrupted = |error| HttpError::new(HttpErrorKind::Interrupted, error);
        let body = response.into_body().bytes().await.map_err(interrupted)?;
        if body.len() as u64 == range.end - range.start {
            _ = bytes.set(body);
        }
    }
    Ok(None)
}
