//! Takes each user's name from a login proxy, and logs what they look up.
//!
//! Anybody can write a header. So this runs only behind the console's password, which the proxy adds to each request.

use axum::extract::{Query, Request, State};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

pub async fn log_look_ups(
    State(header): State<HeaderName>,
    Query(parameters): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Response {
    let Some(user) = user(request.headers(), &header) else {
        return (
            StatusCode::FORBIDDEN,
            format!("The login proxy must name one user in the header {header}."),
        )
            .into_response();
    };
    let path = request.uri().path();
    if shows_addresses(path, &parameters) {
        let filters =
            Vec::from_iter(parameters.iter().map(|(name, value)| format!("{name}={value}"))).join(" ");
        tracing::info!(user, path, filters, "look-up");
    }
    next.run(request).await
}

/// A proxy that adds its header after the browser's own would leave two, so two are refused.
fn user<'a>(headers: &'a HeaderMap, header: &HeaderName) -> Option<&'a str> {
    let [only] = Vec::from_iter(headers.get_all(header))[..] else { return None };
    str::from_utf8(only.as_bytes()).ok().filter(|name| !name.is_empty())
}

fn shows_addresses(path: &str, parameters: &[(String, String)]) -> bool {
    let ranks_them =
        |(name, by): &(String, String)| name == "by" && ["client", "server", "prefix"].contains(&by.as_str());
    let is_of_link = parameters.iter().any(|(name, _)| name == "link");
    ["/api/records", "/api/connections"].contains(&path) || (is_of_link && parameters.iter().any(ranks_them))
}
