//! Takes each user's name from a login proxy, and logs what they look up.
//!
//! Anybody can write a header. So this runs only behind the console's password, which the proxy adds to each request.

use std::io;

use axum::Extension;
use axum::extract::{Query, Request, State};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use crosstap_host::audit::{AuditLog, LogAtOnce};

#[derive(Clone)]
pub struct LoginProxy {
    header: HeaderName,
    log: AuditLog,
}

impl LoginProxy {
    /// The proxy names the user in `header`.
    pub fn new(header: HeaderName, log: Box<LogAtOnce>) -> LoginProxy {
        LoginProxy { header, log: AuditLog::new(log) }
    }
}

/// Who has asked what.
#[derive(Clone)]
pub struct NamedRequest {
    user: String,
    path: String,
    filters: String,
    proxy: LoginProxy,
}

impl NamedRequest {
    pub fn user(&self) -> &str {
        &self.user
    }
}

/// `None` if there is no login proxy.
pub type Asker = Option<Extension<NamedRequest>>;

/// Whatever answers with subscribers' addresses calls this first, and gives no answer if it fails.
pub async fn log_look_up(asker: Asker) -> io::Result<()> {
    let Some(Extension(NamedRequest { user, path, filters, proxy })) = asker else { return Ok(()) };
    proxy.log.log(move || tracing::info!(user, path, filters, "look-up")).await
}

pub async fn name_user(
    State(proxy): State<LoginProxy>,
    Query(parameters): Query<Vec<(String, String)>>,
    mut request: Request,
    next: Next,
) -> Response {
    let header = &proxy.header;
    let Some(user) = user(request.headers(), header) else {
        return (
            StatusCode::FORBIDDEN,
            format!("The login proxy must name one user in the header {header}."),
        )
            .into_response();
    };
    let filters = Vec::from_iter(parameters.iter().map(|(name, value)| format!("{name}={value}"))).join(" ");
    let named = NamedRequest { user: user.to_owned(), path: request.uri().path().to_owned(), filters, proxy };
    request.extensions_mut().insert(named);
    next.run(request).await
}

/// A proxy that adds its header after the browser's own would leave two, so two are refused.
fn user<'a>(headers: &'a HeaderMap, header: &HeaderName) -> Option<&'a str> {
    let [only] = Vec::from_iter(headers.get_all(header))[..] else { return None };
    str::from_utf8(only.as_bytes()).ok().filter(|name| !name.is_empty())
}
