//! Looks up host names apart from the attempts to connect, and keeps the answers.
//!
//! With its first resolver down, a host takes 5 s for each look-up, which is longer than an attempt lasts.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

/// How long a caller waits for a new answer before it makes do with the last.
const FRESH_WAIT: Duration = Duration::from_millis(100);

type Resolve = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

pub struct Names {
    resolve: Arc<Resolve>,
    entries: Mutex<HashMap<String, watch::Sender<CachedLookUp>>>,
}

#[derive(Default)]
struct CachedLookUp {
    /// A failure does not replace addresses. Old ones do no harm, since the certificate says who answers.
    answer: Option<Result<Vec<SocketAddr>, Arc<io::Error>>>,
    is_under_way: bool,
}

impl Default for Names {
    fn default() -> Names {
        Names::new(|address| Ok(address.to_socket_addrs()?.collect()))
    }
}

impl Names {
    /// Looks names up with `resolve`, in place of the host's resolver.
    pub fn new(resolve: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Names {
        Names { resolve: Arc::new(resolve), entries: Mutex::default() }
    }

    /// Starts the first look-up of a name.
    pub fn prepare(&self, address: &str) {
        if address.parse::<SocketAddr>().is_err() && !self.entries.lock().unwrap().contains_key(address) {
            self.look_up(address);
        }
    }

    /// Returns once a name has been looked up for the first time, with or without success.
    pub async fn wait_for(&self, address: &str) {
        self.prepare(address);
        let entry = self.entries.lock().unwrap().get(address).map(watch::Sender::subscribe);
        if let Some(mut entry) = entry {
            _ = entry.wait_for(|entry| entry.answer.is_some()).await;
        }
    }

    /// Cancelling this leaves the look-up running, for the next caller.
    pub async fn addresses(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let mut entry = self.look_up(address);
        _ = timeout(FRESH_WAIT, entry.wait_for(|entry| !entry.is_under_way)).await;
        let is_usable = |entry: &CachedLookUp| !entry.is_under_way || matches!(entry.answer, Some(Ok(_)));
        let answer = entry.wait_for(is_usable).await.ok().and_then(|entry| entry.answer.clone());
        answer.ok_or(ErrorKind::NotFound)?.map_err(|error| io::Error::new(error.kind(), error))
    }

    /// Starts a look-up unless one is under way. It has a thread of its own, for which no exit waits.
    fn look_up(&self, address: &str) -> watch::Receiver<CachedLookUp> {
        let entry = self.entries.lock().unwrap().entry(address.into()).or_default().clone();
        if entry.send_if_modified(|entry| !std::mem::replace(&mut entry.is_under_way, true)) {
            let (resolve, address, result) = (self.resolve.clone(), address.to_owned(), entry.clone());
            if let Err(error) = std::thread::Builder::new().spawn(move || finish(&result, resolve(&address)))
            {
                finish(&entry, Err(error));
            }
        }
        entry.subscribe()
    }
}

fn finish(entry: &watch::Sender<CachedLookUp>, answer: io::Result<Vec<SocketAddr>>) {
    entry.send_modify(|entry| {
        entry.is_under_way = false;
        if answer.is_ok() || !matches!(entry.answer, Some(Ok(_))) {
            entry.answer = Some(answer.map_err(Arc::new));
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    const NAME: &str = "n1.invalid:1";

    /// Each look-up lasts until the test sends it a port, or `None` for a failure.
    fn with_stand_in() -> (Names, mpsc::Sender<Option<u16>>) {
        let (answers, ports) = mpsc::channel::<Option<u16>>();
        let ports = Mutex::new(ports);
        let resolve = move |_: &str| {
            let port = ports.lock().unwrap().recv().ok().flatten().ok_or(ErrorKind::TimedOut)?;
            Ok(vec![SocketAddr::from(([127, 0, 0, 1], port))])
        };
        (Names::new(resolve), answers)
    }

    async fn port(names: &Names) -> u16 {
        let addresses = timeout(Duration::from_secs(60), names.addresses(NAME)).await;
        addresses.expect("it waits for the resolver").unwrap()[0].port()
    }

    async fn answer(names: &Names, answers: &mpsc::Sender<Option<u16>>, port: Option<u16>) {
        let mut entry = names.entries.lock().unwrap()[NAME].subscribe();
        answers.send(port).unwrap();
        entry.wait_for(|entry| !entry.is_under_way).await.unwrap();
    }

    #[tokio::test]
    async fn an_answer_that_outlasts_its_attempt_serves_the_next_until_there_is_another() {
        let (names, answers) = with_stand_in();
        assert!(names.addresses(NAME).now_or_never().is_none());
        for (next, expected) in [(Some(1), 1), (None, 1), (Some(2), 2)] {
            answer(&names, &answers, next).await;
            assert_eq!(port(&names).await, expected);
        }
    }

    #[tokio::test]
    async fn a_name_can_be_looked_up_before_it_is_needed() {
        let (names, answers) = with_stand_in();
        names.prepare(NAME);
        answer(&names, &answers, Some(1)).await;
        assert_eq!(port(&names).await, 1);
    }

    #[tokio::test]
    async fn a_name_that_never_had_an_address_fails_until_it_has_one() {
        let (names, answers) = with_stand_in();
        answers.send(None).unwrap();
        assert_eq!(names.addresses(NAME).await.unwrap_err().kind(), ErrorKind::TimedOut);
        answers.send(Some(1)).unwrap();
        assert_eq!(port(&names).await, 1);
    }
}
