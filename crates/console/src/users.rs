//! Takes each user's name from a login proxy, and logs what they look up.
//!
//! Anybody can write a header. So this runs only behind the console's password, which the proxy adds to each request.

use axum::Extension;
use axum::extract::{Query, Request, State};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

/// Who has asked what.
#[derive(Clone)]
pub struct NamedRequest {
    user: String,
    path: String,
    filters: String,
}

/// `None` if there is no login proxy.
pub type Asker = Option<Extension<NamedRequest>>;

/// Whatever answers with subscribers' addresses calls this first.
pub fn log_look_up(asker: Asker) {
    if let Some(Extension(NamedRequest { user, path, filters })) = asker {
        tracing::info!(user, path, filters, "look-up");
    }
}

pub async fn name_user(
    State(header): State<HeaderName>,
    Query(parameters): Query<Vec<(String, String)>>,
    mut request: Request,
    next: Next,
) -> Response {
    let Some(user) = user(request.headers(), &header) else {
        return (
            StatusCode::FORBIDDEN,
            format!("The login proxy must name one user in the header {header}."),
        )
            .into_response();
    };
    let filters = Vec::from_iter(parameters.iter().map(|(name, value)| format!("{name}={value}"))).join(" ");
    let named = NamedRequest { user: user.to_owned(), path: request.uri().path().to_owned(), filters };
    request.extensions_mut().insert(named);
    next.run(request).await
}

/// A proxy that adds its header after the browser's own would leave two, so two are refused.
fn user<'a>(headers: &'a HeaderMap, header: &HeaderName) -> Option<&'a str> {
    let [only] = Vec::from_iter(headers.get_all(header))[..] else { return None };
    str::from_utf8(only.as_bytes()).ok().filter(|name| !name.is_empty())
}
