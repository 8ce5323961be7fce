//! The calling side of every link: connecting to a node, and connecting again when the link fails.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, select_ok};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Service, Tls, TlsLink};

const ON_DEMAND_TIMEOUT: Duration = crosstap_timing::NEW_LINK.to_duration();
const RETRY_AFTER_FAILURE: Duration = Duration::from_millis(200);
/// When a cut heals, all links make their handshakes at once. Those are slow then, and a second one would only add to that.
const RETRY_BESIDE_HUNG: Duration = crosstap_timing::NEW_LINK.to_duration();
/// Thousands of links may call all through a cut, and the nodes have to accept each SYN that is under way when it heals.
const PERSISTENT_SYN_INTERVAL: Duration = crosstap_timing::HEARTBEAT.to_duration();
const MAX_ATTEMPTS: usize = 2;

/// A node to connect to.
#[derive(Clone, Debug)]
pub struct TargetNode {
    pub(crate) name: String,
    addresses: Vec<String>,
}

impl TargetNode {
    pub fn new(name: &str, address: &str) -> TargetNode {
        TargetNode { name: name.into(), addresses: vec![address.into()] }
    }

    /// Adds an address at which the node may be instead. All addresses are tried at once.
    pub fn or_at(mut self, address: &str) -> TargetNode {
        if !self.addresses.iter().any(|known| known == address) {
            self.addresses.push(address.into());
        }
        self
    }
}

/// When [`Client::run`] tries to connect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// One attempt, of bounded length, each time that the session needs a link.
    OnDemand,
    /// Attempts until one succeeds, with a short pause after each failure. An attempt whose handshake hangs goes on,
    /// and one other starts beside it.
    Persistent,
}

/// What is said over a link. It outlives each link that [`Client::run`] makes for it.
pub trait Session: Send {
    const RETRY: Retry;

    /// Asked before each attempt, because a node can move.
    fn target(&self) -> TargetNode;

    /// Waits until there is a use for a link. False ends the session.
    fn wait_for_demand(&mut self) -> impl Future<Output = bool> + Send;

    /// Uses a link until it fails or is no longer needed. `handshake` is how long it took to connect.
    fn use_link(&mut self, link: TlsLink, handshake: Duration) -> impl Future<Output = ()> + Send;

    fn handle_connect_error(&mut self, error: io::Error);

    /// A link that is made in another way while persistent attempts go on, with the time that it took.
    fn detour(&self) -> impl Future<Output = (TlsLink, Duration)> + Send + use<Self> {
        std::future::pending()
    }
}

/// Makes links to one service, on any node.
#[derive(Clone)]
pub struct Client {
    pub(crate) tls: Tls,
    pub(crate) service: Service,
}

impl Client {
    pub fn new(tls: Tls, service: Service) -> Client {
        Client { tls, service }
    }

    /// One attempt.
    pub async fn connect(&self, target: &TargetNode) -> io::Result<TlsLink> {
        let attempts: Vec<_> = target
            .addresses
            .iter()
            .map(|address| Box::pin(self.tls.connect(address, &target.name, self.service)))
            .collect();
        Ok(select_ok(attempts).await?.0)
    }

    /// Waits until the node's host answers a SYN, and says whether it has accepted it.
    pub async fn is_reachable(&self, target: &TargetNode) -> bool {
        select_ok(target.addresses.iter().map(|address| Box::pin(self.tls.probe(address)))).await.is_ok()
    }

    /// Supplies `session` with one link after another, until it ends or this future is dropped.
    pub async fn run<S: Session>(self, mut session: S) {
        while session.wait_for_demand().await {
            match S::RETRY {
                Retry::OnDemand => {
                    let target = session.target();
                    let attempt = timeout(ON_DEMAND_TIMEOUT, timed(self.connect(&target))).await;
                    match attempt.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                        Ok((link, handshake)) => session.use_link(link, handshake).await,
                        Err(error) => session.handle_connect_error(error),
                    }
                }
                Retry::Persistent => {
                    let (link, handshake) = self.connect_persistently(&mut session).await;
                    session.use_link(link, handshake).await;
                    sleep(RETRY_AFTER_FAILURE).await;
                }
            }
        }
    }

    async fn connect_persistently(&self, session: &mut impl Session) -> (TlsLink, Duration) {
        let (mut attempts, mut next_attempt) = (JoinSet::new(), Some(Instant::now()));
        let (answered, mut detour) = (Arc::new(Notify::new()), pin!(session.detour()));
        loop {
            tokio::select! {
                connected = &mut detour => return connected,
                Some(attempt) = attempts.join_next() => match attempt.unwrap_or_else(|error| Err(error.into())) {
                    Ok(connected) => return connected,
                    Err(error) => {
                        session.handle_connect_error(error);
                        next_attempt = next_attempt.into_iter().chain([Instant::now() + RETRY_AFTER_FAILURE]).min();
                    }
                },
                () = answered.notified() => next_attempt = next_attempt.or(Some(Instant::now() + RETRY_BESIDE_HUNG)),
                Some(()) = OptionFuture::from(next_attempt.map(sleep_until)), if attempts.len() < MAX_ATTEMPTS => {
                    attempts.spawn(timed(self.clone().persistent_attempt(session.target(), answered.clone())));
                    next_attempt = None;
                }
            }
        }
    }

    /// Tells `answered` when a handshake begins.
    async fn persistent_attempt(self, target: TargetNode, answered: Arc<Notify>) -> io::Result<TlsLink> {
        let (name, on_answer) = (&target.name, || answered.notify_one());
        let attempts: Vec<_> = target
            .addresses
            .iter()
            .map(|address| {
                Box::pin(self.tls.connect_at_pace(
                    address,
                    name,
                    self.service,
                    PERSISTENT_SYN_INTERVAL,
                    on_answer,
                ))
            })
            .collect();
        Ok(select_ok(attempts).await?.0)
    }
}

async fn timed(attempt: impl Future<Output = io::Result<TlsLink>>) -> io::Result<(TlsLink, Duration)> {
    let began = Instant::now();
    Ok((attempt.await?, began.elapsed()))
}
