//! Who may use the console, and what a browser may do with its pages.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::Extension;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::header::{self, HeaderMap, HeaderValue};
use axum::http::{StatusCode, uri::Authority};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use crosstap_host::http::{Standing, Worth};

use crate::guesses::{Guesses, Queue};

/// What a request must show.
pub enum Secret {
    Password(String),
    /// The first segment of every path. A cookie would not do, since browsers send it to every port of a host.
    Token(String),
}

impl Secret {
    pub fn random_token() -> Secret {
        Secret::Token(format!("{:032x}", rand::random::<u128>()))
    }

    /// The path of the first page.
    pub fn root(&self) -> String {
        match self {
            Secret::Password(_) => "/".into(),
            Secret::Token(token) => format!("/{token}/"),
        }
    }
}

pub struct Access {
    secret: Secret,
    guesses: Guesses,
    /// Shows that a browser has given the password before. It opens nothing.
    cookie: String,
}

impl Access {
    pub fn new(secret: Secret) -> Access {
        let cookie = format!("crosstap-known={:032x}", rand::random::<u128>());
        Access { secret, guesses: Guesses::default(), cookie }
    }

    async fn admits(&self, headers: &HeaderMap, password: &str, source: IpAddr, standing: &Standing) -> bool {
        // A browser first asks without a password, which is no guess.
        if !headers.contains_key(header::AUTHORIZATION) {
            return false;
        }
        let lines = headers.get_all(header::COOKIE).iter().filter_map(|line| line.to_str().ok());
        let is_known =
            lines.flat_map(|line| line.split(';')).any(|cookie| is_same(cookie.trim(), &self.cookie));
        let queue = if is_known { Queue::KnownBrowsers } else { Queue::of(source) };
        standing.set(Worth::Unproven);
        let is_right = self.guesses.check_in_turn(queue, || carries(headers, password)).await;
        if !is_right {
            standing.set(Worth::Expendable);
            self.guesses.hold(source).await;
        }
        standing.set(Worth::Usual);
        is_right
    }
}

pub async fn guard(
    State(access): State<Arc<Access>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    Extension(standing): Extension<Standing>,
    request: Request,
    next: Next,
) -> Response {
    let (secret, headers) = (&access.secret, request.headers());
    let from_elsewhere =
        headers.get("sec-fetch-site").is_some_and(|site| site == "cross-site" || site == "same-site");
    let (path, root) = (request.uri().path(), secret.root());
    let mut response = match secret {
        // Another site's page can reach loopback under that site's own name, by changing its DNS record.
        Secret::Token(_) if !names_loopback(headers) => {
            (StatusCode::FORBIDDEN, "Without a password, the console answers only as localhost.")
                .into_response()
        }
        Secret::Token(_) if !path.get(..root.len()).is_some_and(|offered| is_same(offered, &root)) => {
            (StatusCode::FORBIDDEN, "Open the whole address that the console printed when it started.")
                .into_response()
        }
        Secret::Password(password) if !access.admits(headers, password, peer.ip(), &standing).await => {
            let challenge = [(header::WWW_AUTHENTICATE, r#"Basic realm="crosstap", charset="UTF-8""#)];
            (StatusCode::UNAUTHORIZED, challenge, "The console needs its password.").into_response()
        }
        // Such a page could not read the answer, but it could start searches. Links to pages are welcome.
        _ if from_elsewhere && path.starts_with(&format!("{root}api/")) => {
            (StatusCode::FORBIDDEN, "Other sites may not query the console.").into_response()
        }
        _ => next.run(request).await,
    };
    if matches!(secret, Secret::Password(_)) && response.status() != StatusCode::UNAUTHORIZED {
        let cookie = format!("{}; Path=/; HttpOnly; SameSite=Lax", access.cookie);
        response.headers_mut().insert(header::SET_COOKIE, cookie.try_into().expect("it is plain ASCII"));
    }
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, "default-src 'self'; base-uri 'none'; frame-ancestors 'none'"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

fn names_loopback(headers: &HeaderMap) -> bool {
    let authority = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    authority.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}

/// Whether the request has this password, under any user's name.
fn carries(headers: &HeaderMap, password: &str) -> bool {
    let offered = || {
        let (scheme, encoded) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let decoded = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
        scheme.eq_ignore_ascii_case("basic").then_some(decoded.split_once(':')?.1.to_owned())
    };
    offered().is_some_and(|offered| is_same(&offered, password))
}

/// Compares in constant time.
fn is_same(offered: &str, secret: &str) -> bool {
    verify_slices_are_equal(offered.as_bytes(), secret.as_bytes()).is_ok()
}
