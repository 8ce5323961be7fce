//! The web console. It only reads: the sink's summaries and records, and the cluster's status, open connections and kept packets.

mod access;
mod api;
mod assets;
mod guesses;
mod latest;
mod metrics;
mod packets;
mod period;
mod users;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
pub use axum::http::HeaderName;
use crosstap_connections::Survey;
use crosstap_output::TableSearch;
use crosstap_report::RecordFilter;
use crosstap_sink::Sink;
use futures::future::BoxFuture;
pub use packets::PacketSource;
use tokio::net::TcpListener;
pub use users::LoginProxy;

use crate::access::Secret;

/// Fetches the cluster's status, as `crosstap status --json` prints it, or says why it cannot.
pub type StatusSource = Box<dyn Fn() -> BoxFuture<'static, Result<serde_json::Value, String>> + Send + Sync>;

/// Asks the nodes for so many open connections, as [`crosstap_connections::Surveyor::ask`] does.
pub type OpenSource =
    Box<dyn Fn(RecordFilter, usize) -> BoxFuture<'static, anyhow::Result<Survey>> + Send + Sync>;

pub struct Options {
    pub sink: Sink,
    /// Where exported records are searched, if not in the sink.
    pub search: Option<TableSearch>,
    /// Where the console listens. It must be a loopback address unless there is a password.
    pub listen: SocketAddr,
    /// Without a password, the console's address holds a random token.
    pub password: Option<String>,
    /// It needs a password.
    pub proxy: Option<LoginProxy>,
    pub status: Option<StatusSource>,
    pub open: Option<OpenSource>,
    /// It is asked only for a user whom the proxy has named.
    pub packets: Option<PacketSource>,
}

#[derive(Debug, thiserror::Error)]
pub enum ConsoleError {
    #[error("records hold subscribers' addresses, so listening on {0} needs --password-file")]
    Exposed(SocketAddr),
    #[error("the console's password must have at least {MIN_PASSWORD_CHARS} characters")]
    WeakPassword,
    #[error(
        "anybody can send a header, so --user-header needs --password-file, with a password that the proxy sends"
    )]
    UnprovenProxy,
    #[error("the console cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
}

/// Guesses are only slowed, so a password must be long.
const MIN_PASSWORD_CHARS: usize = 12;

pub struct Console {
    listener: TcpListener,
    url: String,
    router: Router,
}

impl Console {
    pub async fn bind(options: Options) -> Result<Console, ConsoleError> {
        let Options { sink, search, listen, password, proxy, status, open, packets } = options;
        match &password {
            None if proxy.is_some() => return Err(ConsoleError::UnprovenProxy),
            None if !listen.ip().is_loopback() => return Err(ConsoleError::Exposed(listen)),
            Some(password) if password.chars().count() < MIN_PASSWORD_CHARS => {
                return Err(ConsoleError::WeakPassword);
            }
            _ => {}
        }
        let listener =
            TcpListener::bind(listen).await.map_err(|error| ConsoleError::Listen(listen, error))?;
        let address = listener.local_addr().map_err(|error| ConsoleError::Listen(listen, error))?;
        let secret = password.map_or_else(Secret::random_token, Secret::Password);
        let root = secret.root();
        let mut pages = api::routes(sink.clone(), search, status, open, packets).merge(assets::routes());
        if let Some(proxy) = proxy {
            pages = pages.layer(axum::middleware::from_fn_with_state(proxy, users::name_user));
        }
        let mut router = metrics::routes(sink).merge(pages);
        if root != "/" {
            router = Router::new().nest(&root, router);
        }
        let guard =
            axum::middleware::from_fn_with_state(Arc::new(access::Access::new(secret)), access::guard);
        Ok(Console { listener, url: format!("http://{address}{root}"), router: router.layer(guard) })
    }

    /// The first page's address, which is a secret if there is no password.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Serves until the future is dropped.
    pub async fn serve(self) -> Infallible {
        crosstap_host::http::serve(self.listener, self.router).await
    }
}
