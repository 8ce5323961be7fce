//! Serves HTTP within fixed limits, since anybody may connect to the metrics port and the console.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::serve::Listener;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};

/// The most connections that are open at once. A further one ends the oldest, since refusing it would let idle
/// strangers lock everybody else out.
const CONNECTIONS: usize = 64;
const HEAD_BYTES: usize = 64 << 10;
/// How long a request's head may take to arrive, which is also how long a connection may be idle.
const HEAD_TIME: Duration = Duration::from_secs(10);

/// When there are too many connections, one of the last kind that there is ends.
pub enum Worth {
    Usual,
    Unproven,
    Expendable,
}

/// Lets a handler say what its connection is worth.
#[derive(Clone, Default)]
pub struct Standing(Arc<AtomicU8>);

impl Standing {
    pub fn set(&self, worth: Worth) {
        self.0.store(worth as u8, Relaxed);
    }
}

/// Serves until the future is dropped. Each request has a [`Standing`], and its peer's address as a [`ConnectInfo`].
pub async fn serve(listener: TcpListener, router: Router) -> Infallible {
    serve_with(listener, router, HEAD_TIME).await
}

async fn serve_with(mut listener: TcpListener, router: Router, head_time: Duration) -> Infallible {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(head_time).max_buf_size(HEAD_BYTES);
    let (mut tasks, mut oldest_first) = (JoinSet::new(), VecDeque::<(AbortHandle, Standing)>::new());
    loop {
        let (stream, peer) = Listener::accept(&mut listener).await;
        let routes = TowerToHyperService::new(router.clone());
        let standing = Standing::default();
        let own = standing.clone();
        let answer = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(ConnectInfo(peer));
            request.extensions_mut().insert(own.clone());
            routes.call(request)
        });
        let connection = http.serve_connection(TokioIo::new(stream), answer);
        oldest_first.push_back((tasks.spawn(connection), standing));
        while tasks.try_join_next().is_some() {}
        oldest_first.retain(|(task, _)| !task.is_finished());
        if oldest_first.len() > CONNECTIONS {
            let first = (0..CONNECTIONS).rev().max_by_key(|&at| oldest_first[at].1.0.load(Relaxed));
            oldest_first.remove(first.unwrap_or(0)).inspect(|(task, _)| task.abort());
            // Its descriptor is free only once the task has ended.
            tasks.join_next().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    const UNFINISHED: &[u8] = b"GET / HTTP/1.1\r\nX: ";
    const NEVER: Duration = Duration::from_secs(3600);

    async fn start(head_time: Duration) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve_with(listener, Router::new().route("/", get(async || "hello")), head_time));
        address
    }

    async fn send(address: SocketAddr, bytes: &[u8]) -> TcpStream {
        let mut stream = TcpStream::connect(address).await.unwrap();
        _ = stream.write_all(bytes).await;
        stream
    }

    /// What the server says before it closes or resets the connection.
    async fn last_words(mut stream: TcpStream) -> String {
        let mut answer = Vec::new();
        _ = tokio::time::timeout(Duration::from_secs(60), stream.read_to_end(&mut answer))
            .await
            .expect("it is held");
        String::from_utf8(answer).unwrap()
    }

    #[tokio::test]
    async fn an_unfinished_request_is_ended_when_its_time_is_up() {
        let address = start(Duration::from_millis(50)).await;
        assert!(!last_words(send(address, UNFINISHED).await).await.contains("hello"));
    }

    #[tokio::test]
    async fn a_long_head_is_ended_at_once() {
        let head = [UNFINISHED, &[b'x'; 2 * HEAD_BYTES]].concat();
        assert!(!last_words(send(start(NEVER).await, &head).await).await.contains("hello"));
    }

    #[tokio::test]
    async fn idle_strangers_make_way_for_a_request() {
        let (address, mut strangers) = (start(NEVER).await, Vec::new());
        for _ in 0..CONNECTIONS + 20 {
            strangers.push(send(address, UNFINISHED).await);
        }
        assert!(last_words(send(address, b"GET / HTTP/1.0\r\n\r\n").await).await.ends_with("hello"));
        for stranger in strangers.drain(..21) {
            assert_eq!(last_words(stranger).await, "");
        }
    }
}
