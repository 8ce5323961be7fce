//! An IPFIX collector as a target. IPFIX has no acknowledgement, so each transport gives what proof it can.

mod messages;
mod template;

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZero;
use std::time::Duration;

use anyhow::anyhow;
use crosstap_sink::Block;
use messages::{Session, Set, Sets};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, UdpSocket, lookup_host};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::target::{DeliveryFailure, Packer, Target};

/// Records a second. Nothing else slows UDP down, and a backlog would overflow the collector's socket.
const UDP_RATE: NonZero<u32> = NonZero::new(100_000).unwrap();
/// The most lost time that is made up in one burst.
const BURST: Duration = Duration::from_millis(4);
/// A host that has no collector says so by ICMP within this time.
const REFUSAL_TIME: Duration = Duration::from_millis(100);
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
    sample: NonZero<u32>,
    rate: Option<NonZero<u32>>,
    /// When the next records are due.
    pace: std::sync::Mutex<Instant>,
    udp: Mutex<Datagrams>,
}

struct Datagrams {
    socket: Option<(UdpSocket, Session)>,
    /// An error may be the answer to any recent datagram, so it fails every batch that is under way.
    errors: u64,
}

impl Ipfix {
    /// It fails if the collector can be seen not to listen.
    pub async fn connect(
        collector: &Collector,
        sample: NonZero<u32>,
        rate: Option<NonZero<u32>>,
    ) -> Result<Ipfix, DeliveryFailure> {
        let rate = rate.or((!collector.is_tcp).then_some(UDP_RATE));
        let udp = Mutex::new(Datagrams { socket: None, errors: 0 });
        let target = Ipfix { collector: collector.clone(), sample, rate, pace: Instant::now().into(), udp };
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
        let (mut session, mut bytes) = (Session::new(self.sample), Vec::new());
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

    /// Each datagram has its template, so a collector that has just started can read it.
    async fn send_datagrams(&self, sets: &[Set]) -> io::Result<()> {
        let (errors, mut bytes) = (self.udp.lock().await.errors, Vec::new());
        for set in sets.iter().map(Some).chain(sets.is_empty().then_some(None)) {
            self.await_turn(set.map_or(0, |set| set.records)).await;
            self.with_socket(errors, async |socket, session| {
                bytes.clear();
                session.forget_templates();
                session.write_message(&mut bytes, set, now_s());
                socket.send(&bytes).await.map(drop)
            })
            .await?;
        }
        // A full batch has met any refusal by now, unless the collector has only just gone.
        if sets.iter().map(|set| set.records as usize).sum::<usize>() < Sets::MOST_RECORDS {
            sleep(REFUSAL_TIME).await;
        }
        self.with_socket(errors, async |socket, _| socket.take_error()?.map_or(Ok(()), Err)).await
    }

    /// Fails if there have been more than so many `errors`. After one, the collector's name is looked up again.
    async fn with_socket(
        &self,
        errors: u64,
        act: impl AsyncFnOnce(&UdpSocket, &mut Session) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut udp = self.udp.lock().await;
        if udp.errors != errors {
            return Err(io::Error::other("a datagram was refused"));
        }
        let (socket, mut session) = match udp.socket.take() {
            Some(open) => open,
            None => (self.open_socket().await?, Session::new(self.sample)),
        };
        act(&socket, &mut session).await.inspect_err(|_| udp.errors += 1)?;
        udp.socket = Some((socket, session));
        Ok(())
    }

    async fn open_socket(&self) -> io::Result<UdpSocket> {
        let address = lookup_host(&self.collector.address).await?.next().ok_or(io::ErrorKind::NotFound)?;
        let any: SocketAddr = if address.is_ipv4() {
            (Ipv4Addr::UNSPECIFIED, 0).into()
        } else {
            (Ipv6Addr::UNSPECIFIED, 0).into()
        };
        let socket = UdpSocket::bind(any).await?;
        socket.connect(address).await.map(|()| socket)
    }
}

impl Target for Ipfix {
    type Packer = Sets;

    async fn send(&self, sets: &mut Vec<Set>) -> Result<Option<Block>, DeliveryFailure> {
        let sent = if self.collector.is_tcp {
            self.send_stream(sets).await
        } else {
            self.send_datagrams(sets).await
        };
        let address = &self.collector.address;
        sent.map(|()| None)
            .map_err(|error| DeliveryFailure::Passing(anyhow!("the IPFIX collector {address}: {error}")))
    }
}

fn now_s() -> u32 {
    crosstap_host::clock::wall_time().since_zero().as_secs() as u32
}
