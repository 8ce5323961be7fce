//! ClickHouse, through its HTTP interface: a table of records that is shipped to and searched.

mod block;
mod definition;
mod insert;
mod late_gaps;
mod place;
mod prepare;
mod presence;
mod progress;
mod query;
mod replicas;
mod rows;
mod schema;
mod search;
mod settings;
mod spread_search;
mod tls;
mod ttl;
mod verdict;

use std::fmt;
use std::time::Duration;

pub use block::BlockNamer;
use clickhouse::error::Error;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
pub use insert::{Inserter, prepare_servers};
pub use place::Place;
pub use presence::{Comparison, times_of};
pub use progress::{BlockList, ServerTime, Statement};
pub use spread_search::TableSearch;
pub use ttl::TtlRules;
pub use verdict::{doubling, gone_note, straying, thinning};

/// Less than the time for which a server keeps an idle connection.
const IDLE_TIME: Duration = Duration::from_secs(2);
/// A search has no time limit, so this is what notices that its server has vanished.
const TCP_KEEPALIVE: Duration = Duration::from_secs(30);

/// A table on each of its servers, in the order of their places. There is at least one.
pub struct Tables(pub(crate) Vec<TableAddress>);

/// Where a table is. Its names hold nothing that could end a quotation.
#[derive(Clone, Debug, PartialEq)]
pub struct TableAddress {
    pub(crate) has_tls: bool,
    pub(crate) user: String,
    /// `HOST:PORT`
    pub(crate) server: String,
    pub(crate) database: String,
    pub(crate) name: String,
    pub(crate) place: Place,
}

impl TableAddress {
    fn in_sql(&self) -> String {
        format!("`{}`.`{}`", self.database, self.name)
    }

    /// The password comes from `CLICKHOUSE_PASSWORD`, and travels in a header.
    fn client(&self) -> anyhow::Result<clickhouse::Client> {
        // The library's own connector panics on a host without authorities, even if it is not to use TLS.
        let tls = tls::client_config()?;
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_keepalive(Some(TCP_KEEPALIVE));
        let connector = hyper_rustls::HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        let http = hyper_util::client::legacy::Client::builder(TokioExecutor::new())
            .pool_idle_timeout(IDLE_TIME)
            .build(connector.enable_http1().wrap_connector(tcp));
        let client = clickhouse::Client::with_http_client(http)
            .with_url(format!("{}://{}", if self.has_tls { "https" } else { "http" }, self.server))
            .with_product_info("crosstap", env!("CARGO_PKG_VERSION"))
            .with_user(&self.user);
        Ok(match std::env::var("CLICKHOUSE_PASSWORD") {
            Ok(password) => client.with_password(password),
            Err(_) => client,
        })
    }
}

impl fmt::Display for TableAddress {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let TableAddress { server, database, name, .. } = self;
        write!(out, "clickhouse{}://{server}/{database}/{name}", if self.has_tls { "s" } else { "" })
    }
}

impl fmt::Display for Tables {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let server = Vec::from_iter(self.0.iter().map(|table| &table.server[..])).join(",");
        TableAddress { server, ..self.0[0].clone() }.fmt(out)
    }
}

/// Runs an `INSERT` whose data is compressed with zstd.
async fn insert_compressed(client: &clickhouse::Client, sql: &str, data: bytes::Bytes) -> Result<(), Error> {
    let mut insert = client.clone().with_header("Content-Encoding", "zstd").insert_formatted_with(sql);
    insert.send(data).await?;
    insert.end().await
}

fn is_denied(error: &Error) -> bool {
    matches!(error, Error::BadResponse(text) if text.contains("(ACCESS_DENIED)"))
}

/// The server's own words, or the deepest cause of a failure to reach it.
fn explain(error: Error) -> String {
    match error {
        Error::BadResponse(answer) | Error::SchemaMismatch(answer) => answer,
        other => anyhow::Error::new(other).root_cause().to_string(),
    }
}
