//! An IPFIX collector as a target. IPFIX has no acknowledgement, so each transport gives what proof it can.

mod datagrams;
mod messages;
mod template;

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use crosstap_sink::Block;
use datagrams::Datagrams;
pub use messages::Exporter;
use messages::{Session, Set, Sets};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::target::{DeliveryFailure, Target};

/// Records a second. Nothing else slows UDP down, and a backlog would overflow the collector's socket.
const UDP_RATE: NonZero<u32> = NonZero::new(100_000).unwrap();
/// Over TCP, a failure repeats at most so many records of a share.
const MOST_REPEATS: usize = 16_384;
/// The most lost time that is made up in one burst.
const BURST: Duration = Duration::from_millis(4);
/// For a connection, and for a collector to read a batch. A batch that is sent again may count twice, so this is long.
const CONNECTING_TIME: Duration = Duration::from_secs(10);
const READING_TIME: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, PartialEq)]
pub struct Collector {
    pub(crate) is_tcp: bool,
    /// `HOST:PORT`.
    pub(crate) address: String,
}

pub struct Ipfix {
    collector: Collector,
    exporter: Exporter,
    rate: Option<NonZero<u32>>,
    /// When the next records are due.
    pace: std::sync::Mutex<Instant>,
    udp: Option<Datagrams>,
    repeats: Arc<Semaphore>,
}

impl Collector {
    fn blame(&self, error: io::Error) -> anyhow::Error {
        anyhow!("the IPFIX collector {}: {error}", self.address)
    }

    fn failure(&self, error: io::Error) -> DeliveryFailure {
        DeliveryFailure::Passing(self.blame(error))
    }
}

impl Ipfix {
    /// It fails if the collector can be seen not to listen.
    pub async fn connect(
        collector: &Collector,
        exporter: Exporter,
        rate: Option<NonZero<u32>>,
    ) -> Result<Ipfix, DeliveryFailure> {
        let rate = rate.or((!collector.is_tcp).then_some(UDP_RATE));
        let udp = match collector.is_tcp {
            true => None,
            false => Some(
                Datagrams::connect(&collector.address, exporter)
                    .await
                    .map_err(|error| collector.failure(error))?,
            ),
        };
        let target = Ipfix {
            collector: collector.clone(),
            exporter,
            rate,
            pace: Instant::now().into(),
            udp,
            repeats: Semaphore::new(MOST_REPEATS).into(),
        };
        target.send(&mut Vec::new()).await?;
        Ok(target)
    }

    async fn await_turn(&self, records: u32) {
        let Some(rate) = self.rate else { return };
        let due = {
            let mut next = crate::lock(&self.pace);
            let due = (*next).max(Instant::now() - BURST);
            *next = due + Duration::from_secs(records.into()) / rate.get();
            due
        };
        if due > Instant::now() {
            sleep_until(due).await;
        }
    }

    /// Each batch has a connection of its own. A collector that closes it without a reset has read all of it.
    async fn send_stream(&self, sets: &[Set]) -> io::Result<()> {
        let began = Instant::now();
        let mut stream = timeout(CONNECTING_TIME, TcpStream::connect(&self.collector.address)).await??;
        let round_trip = began.elapsed();
        let (mut session, mut bytes) = (Session::new(self.exporter), Vec::new());
        for some in sets.chunks(if self.rate.is_some() { 1 } else { 64 }) {
            self.await_turn(some.iter().map(|set| set.records).sum()).await;
            bytes.clear();
            some.iter().for_each(|set| session.write_message(&mut bytes, Some(set), now_s()));
            timeout(READING_TIME, stream.write_all(&bytes)).await??;
        }
        stream.shutdown().await?;
        timeout(READING_TIME, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await??;
        // One that closed before the last bytes came resets the connection afterwards.
        sleep(2 * round_trip).await;
        stream.take_error()?.map_or(Ok(()), Err)
    }
}

impl Target for Ipfix {
    type Packer = Sets;

    async fn send(&self, sets: &mut Vec<Set>) -> Result<Option<Block>, DeliveryFailure> {
        let Some(udp) = &self.udp else {
            return self
                .send_stream(sets)
                .await
                .map(|()| None)
                .map_err(|error| self.collector.failure(error));
        };
        for set in sets {
            self.await_turn(set.records).await;
            if !udp.send(set).await {
                break;
            }
        }
        Ok(None)
    }

    /// Over UDP, a batch is not confirmed when it has been sent.
    fn repeat_budget(&self) -> Option<Arc<Semaphore>> {
        self.udp.is_none().then(|| self.repeats.clone())
    }

    async fn begin_file(&self) -> Result<u64, DeliveryFailure> {
        let Some(udp) = &self.udp else { return Ok(0) };
        udp.await_collector().await.map_err(|error| self.collector.failure(error))
    }

    async fn confirm(&self, began: u64) -> anyhow::Result<()> {
        let Some(udp) = &self.udp else { return Ok(()) };
        udp.confirm(began).await.map_err(|error| self.collector.blame(error))
    }
}

fn now_s() -> u32 {
    crosstap_host::clock::wall_time().since_zero().as_secs() as u32
}
