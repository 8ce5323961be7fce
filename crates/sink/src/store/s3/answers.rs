//! Corrects two kinds of answer before `object_store` reads them, since it has no option for either. Also hands
//! a request for several ranges to its [`RangeBatch`].

use std::io;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::path::Path;
use quick_xml::events::Event;
use serde::Deserialize;

use super::RangeBatch;

const CONFLICT: u16 = 409;

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Corrected(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Corrected(HttpClient);

#[async_trait]
impl HttpService for Corrected {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
        let response = match request.extensions_mut().remove::<RangeBatch>() {
            Some(batch) => batch.fetch(&self.0, &request).await?,
            None => self.0.execute(request).await?,
        };
        if response.status() == CONFLICT {
            // S3 did nothing, because another request for the key was under way. The library would report that the
            // object exists, which S3 says with 412. It repeats a request that fails in this way.
            let conflict = io::Error::other("the store answered 409 Conflict");
            return Err(HttpError::new(HttpErrorKind::Request, conflict));
        }
        if !(is_listing && response.status().is_success()) {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let listing = body.bytes().await?;
        // The library reports a listing that is no XML.
        let listing = without_foreign_keys(&listing).map_or(listing, Into::into);
        Ok(HttpResponse::from_parts(head, listing.into()))
    }
}

/// A `Contents` or `CommonPrefixes` element of a listing.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListingEntry {
    key: Option<String>,
    prefix: Option<String>,
}

impl ListingEntry {
    fn is_path(&self) -> bool {
        let name = self.key.as_deref().or_else(|| self.prefix.as_ref()?.strip_suffix('/'));
        name.is_some_and(|name| Path::parse(name).is_ok_and(|path| path.as_ref() == name))
    }
}

/// Leaves out the keys that are no paths, and so not crosstap's: those with an empty part, `.`, `..` or a control
/// character. The library would fail the whole listing for one, or give it as another key.
fn without_foreign_keys(listing: &[u8]) -> quick_xml::Result<Vec<u8>> {
    let (mut reader, mut kept) = (quick_xml::Reader::from_reader(listing), Vec::new());
    loop {
        let start = reader.buffer_position() as usize;
        let is_entry = match reader.read_event()? {
            Event::Eof => return Ok(kept),
            Event::Start(tag) if matches!(tag.local_name().as_ref(), "Contents" | "CommonPrefixes") => {
                reader.read_to_end(tag.name())?;
                true
            }
            _ => false,
        };
        let text = &listing[start..reader.buffer_position() as usize];
        if !is_entry || quick_xml::de::from_reader(text).is_ok_and(|entry: ListingEntry| entry.is_path()) {
            kept.extend_from_slice(text);
        }
    }
}
