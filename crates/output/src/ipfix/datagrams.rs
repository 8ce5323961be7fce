//! IPFIX over UDP. The only sign of a collector that is away is an ICMP error, and a host sends just one of those a second.
//!
//! So silence after a datagram proves nothing. Records count as delivered once a longer stream of datagrams has met no error.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use nix::errno::Errno;
use nix::sys::socket::{setsockopt, sockopt};
use tokio::net::{UdpSocket, lookup_host};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, sleep_until};

use super::messages::{Exporter, Session, Set};

/// A host refuses several datagrams in this time (`icmp_ratelimit` in icmp(7)), and a router gives up on a neighbour.
const WATCH_TIME: Duration = Duration::from_millis(3500);
/// Meanwhile there is a datagram this often, if only an empty one.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The silence after a refusal. It leaves the next refusals to this host's other shippers, which may be watching.
const REST_TIME: Duration = WATCH_TIME;
/// A datagram that this host's own queue has dropped is tried again after this time.
const QUEUE_PAUSE: Duration = Duration::from_millis(1);
/// A queue that takes nothing in so many tries counts as a link that is down.
const QUEUE_TRIES: u32 = 5000;

pub struct Datagrams {
    address: String,
    exporter: Exporter,
    state: Mutex<State>,
    /// Held by the one that asks whether the collector is back.
    asking: Mutex<()>,
}

struct State {
    socket: Option<(UdpSocket, Session)>,
    last_sent: Instant,
    /// An error may be the answer to any recent datagram, so it fails all that are not yet confirmed.
    errors: u64,
    last_error: String,
    /// When that came, until the collector is back.
    away_since: Option<Instant>,
}

impl Datagrams {
    /// It fails if the collector's host says at once that nobody listens.
    pub async fn connect(address: &str, exporter: Exporter) -> io::Result<Datagrams> {
        let state = State {
            socket: None,
            last_sent: Instant::now(),
            errors: 0,
            last_error: String::new(),
            away_since: None,
        };
        let own =
            Datagrams { address: address.into(), exporter, state: state.into(), asking: Mutex::default() };
        own.put(&mut *own.state.lock().await, None).await;
        own.watch(0, PROBE_INTERVAL).await.map(drop)?;
        Ok(own)
    }

    /// Fails while the collector is away. It returns the number of errors so far, for [`Datagrams::confirm`].
    pub async fn await_collector(&self) -> io::Result<u64> {
        let _asking = self.asking.lock().await;
        let State { errors, away_since, .. } = *self.state.lock().await;
        if let Some(since) = away_since {
            sleep_until(since + REST_TIME).await;
            self.watch(errors, WATCH_TIME).await?.away_since = None;
        }
        Ok(errors)
    }

    /// Returns false while the collector is away. The confirmation then fails.
    pub async fn send(&self, set: &Set) -> bool {
        let mut state = self.state.lock().await;
        if state.away_since.is_none() {
            self.put(&mut state, Some(set)).await;
        }
        state.away_since.is_none()
    }

    /// Fails unless somebody has listened to all that was sent since there were so many `errors`.
    pub async fn confirm(&self, errors: u64) -> io::Result<()> {
        self.watch(errors, WATCH_TIME).await.map(drop)
    }

    async fn watch(&self, errors: u64, time: Duration) -> io::Result<MutexGuard<'_, State>> {
        // Counted, so that a pause of this process does not pass for time in which it asked.
        let mut probes = time.div_duration_f32(PROBE_INTERVAL).ceil() as u32;
        loop {
            sleep(PROBE_INTERVAL).await;
            let mut state = self.state.lock().await;
            let pending =
                state.socket.as_ref().and_then(|(socket, _)| socket.take_error().unwrap_or_else(Some));
            pending.into_iter().for_each(|error| state.fail(error));
            probes -= 1;
            if state.errors != errors {
                return Err(io::Error::other(state.last_error.clone()));
            } else if probes == 0 {
                return Ok(state);
            } else if state.last_sent.elapsed() >= PROBE_INTERVAL {
                self.put(&mut state, None).await;
            }
        }
    }

    /// Each datagram has its template, so a collector that has just started can read it.
    async fn put(&self, state: &mut State, set: Option<&Set>) {
        let sending = async {
            let (socket, session) = match &mut state.socket {
                Some(open) => open,
                none => none.insert((self.open_socket().await?, Session::new(self.exporter))),
            };
            let mut bytes = Vec::with_capacity(1280);
            session.forget_templates();
            session.write_message(&mut bytes, set, super::now_s());
            until_queued(|| socket.send(&bytes)).await
        };
        match sending.await {
            Ok(_) => state.last_sent = Instant::now(),
            Err(error) => state.fail(error),
        }
    }

    /// Without `RECVERR`, a socket hears only of a closed port, and not of a host that is down.
    async fn open_socket(&self) -> io::Result<UdpSocket> {
        let address = lookup_host(&self.address).await?.next().ok_or(io::ErrorKind::NotFound)?;
        let socket = if address.is_ipv4() {
            let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
            setsockopt(&socket, sockopt::Ipv4RecvErr, &true).map(|()| socket)?
        } else {
            let socket = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).await?;
            setsockopt(&socket, sockopt::Ipv6RecvErr, &true).map(|()| socket)?
        };
        socket.connect(address).await.map(|()| socket)
    }
}

/// With `RECVERR`, a drop in this host's own queue is `ENOBUFS`. That datagram has not left, and says nothing of the collector.
async fn until_queued<F: Future<Output = io::Result<usize>>>(
    mut send: impl FnMut() -> F,
) -> io::Result<usize> {
    for _ in 1..QUEUE_TRIES {
        match send().await {
            Err(error) if error.raw_os_error() == Some(Errno::ENOBUFS as i32) => sleep(QUEUE_PAUSE).await,
            outcome => return outcome,
        }
    }
    send().await
}

impl State {
    /// The collector's name is then looked up again.
    fn fail(&mut self, error: io::Error) {
        self.errors += 1;
        (self.socket, self.last_error, self.away_since) = (None, error.to_string(), Some(Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_datagram_is_tried_again_if_the_own_queue_drops_it_but_not_if_it_is_refused() {
        for (errno, expected) in [(Errno::ENOBUFS, Some(7)), (Errno::ECONNREFUSED, None)] {
            let mut outcomes = [Err(errno.into()), Err(errno.into()), Ok(7)].into_iter();
            assert_eq!(until_queued(|| std::future::ready(outcomes.next().unwrap())).await.ok(), expected);
        }
    }
}
