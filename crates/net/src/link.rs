//! Frames on an authenticated stream: a 32-bit big-endian length, then that many bytes.
//!
//! A frame that follows [`NOTICE_MARK`] is the link's own [`TrustNotice`], which the service never sees.

use std::io;
use std::io::{ErrorKind, IoSlice};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use crosstap_protocol::messages;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::stream::{LIST_BYTES, SMALL_BYTES, TlsStream, invalid};
use crate::trust::{FarEnd, Herald, TrustNotice};

/// A length that no frame has.
const NOTICE_MARK: [u8; 4] = [u8::MAX; 4];
/// How often a node tells its time on a link that is in use.
const CLOCK_INTERVAL: Duration = Duration::from_secs(10);

/// A connection to an authenticated peer. It closes when both halves are dropped. Both fail once the peer's
/// certificate is revoked.
pub struct TlsLink {
    stream: Box<TlsStream>,
    herald: Herald,
    peer: Arc<FarEnd>,
    is_relayed: bool,
}

impl std::fmt::Debug for TlsLink {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Link").field(self.stream.get_ref().0).finish()
    }
}

impl TlsLink {
    pub(crate) fn new(stream: TlsStream, herald: Herald, peer: Arc<FarEnd>) -> TlsLink {
        TlsLink { stream: Box::new(stream), herald, peer, is_relayed: false }
    }

    pub(crate) fn relayed(self) -> TlsLink {
        TlsLink { is_relayed: true, ..self }
    }

    pub(crate) fn into_stream(self) -> TlsStream {
        *self.stream
    }

    /// For a link that this party has made: whether it goes through another node.
    pub fn is_relayed(&self) -> bool {
        self.is_relayed
    }

    /// For an accepted link: whether its TCP connection ends at the peer's own host, and not at a proxy.
    pub fn is_direct(&self) -> bool {
        crate::direct::is_direct(self.stream.get_ref().0)
    }

    /// Until the returned function is called or dropped, the socket stays open. Calling it makes the link end with a
    /// reset, and not with the close that a dying process leaves.
    pub fn resetter(&self) -> io::Result<impl FnOnce() -> io::Result<()> + use<>> {
        let socket = socket2::SockRef::from(self.stream.get_ref().0).try_clone()?;
        Ok(move || socket.set_linger(Some(Duration::ZERO)))
    }

    /// Splits the link into its reading and writing halves. It must be called within a tokio runtime.
    pub fn split(self) -> (LinkReader, LinkWriter) {
        let (read, write) = tokio::io::split(self.stream);
        let outlet =
            Arc::new(Mutex::new(SendingHalf { stream: write, is_between_frames: true, is_in_use: false }));
        let mut notices = JoinSet::new();
        notices.spawn(send_notices(self.herald, Arc::downgrade(&outlet)));
        let reader = LinkReader {
            stream: read,
            peer: self.peer.clone(),
            is_in_notice: false,
            header: [0; 4],
            header_bytes: 0,
            body: Vec::new(),
            is_finished: false,
        };
        (reader, LinkWriter { outlet, peer: self.peer, _notices: notices })
    }
}

pub struct LinkReader {
    stream: ReadHalf<Box<TlsStream>>,
    peer: Arc<FarEnd>,
    is_in_notice: bool,
    header: [u8; 4],
    header_bytes: usize,
    body: Vec<u8>,
    is_finished: bool,
}

impl LinkReader {
    /// That of the certificate which the peer has proved to be its own.
    pub(crate) fn peers_generation(&self) -> u64 {
        self.peer.certificate().generation
    }

    /// Fails if the peer's certificate is known by now to be revoked.
    pub async fn check_trust(&self) -> io::Result<()> {
        unless_revoked(&self.peer, async { Ok(()) }).await
    }

    /// Whether the peer has called [`LinkWriter::finish`]. Nothing on the way can feign that.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// How much of the next frame has been read by calls that were cancelled.
    pub fn partial_bytes(&self) -> usize {
        self.body.len()
    }

    /// Reads and forgets all that comes, until the peer closes the link.
    pub async fn discard(&mut self) -> io::Result<()> {
        self.body = Vec::new();
        unless_revoked(&self.peer, tokio::io::copy(&mut self.stream, &mut tokio::io::sink())).await.map(drop)
    }

    /// The next frame, or `None` if the peer closed the link between frames.
    ///
    /// A frame longer than `max_bytes` is an error, raised before anything is allocated for it.
    /// This is cancel safe: a later call carries on with the same frame.
    pub async fn recv(&mut self, max_bytes: usize) -> io::Result<Option<Bytes>> {
        let peer = self.peer.clone();
        unless_revoked(&peer, async {
            while let Some(frame) = self.frame_or_notice(max_bytes).await? {
                if !std::mem::take(&mut self.is_in_notice) {
                    return Ok(Some(frame));
                }
                peer.handle_notice(messages::decode(&frame).map_err(invalid)?)?;
            }
            Ok(None)
        })
        .await
    }

    async fn frame_or_notice(&mut self, max_frame_bytes: usize) -> io::Result<Option<Bytes>> {
        let cut_short =
            || io::Error::new(ErrorKind::UnexpectedEof, "the peer closed the link within a frame");
        while self.header_bytes < self.header.len() {
            let read = match self.stream.read(&mut self.header[self.header_bytes..]).await {
                Ok(0) => {
                    self.is_finished = true;
                    0
                }
                // Frames carry their length, so they are whole without TLS's own closing message.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => 0,
                read => read?,
            };
            if read == 0 {
                return if self.header_bytes == 0 { Ok(None) } else { Err(cut_short()) };
            }
            self.header_bytes += read;
            if self.header[..self.header_bytes] == NOTICE_MARK && !self.is_in_notice {
                (self.is_in_notice, self.header_bytes) = (true, 0);
            }
        }
        let max_bytes = match self.is_in_notice {
            false => max_frame_bytes,
            true if self.peer.may_revoke() => LIST_BYTES,
            true => SMALL_BYTES,
        };
        let length = u32::from_be_bytes(self.header) as usize;
        if length > max_bytes {
            let message = format!("a frame of {length} bytes exceeds the limit of {max_bytes}");
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        self.body.reserve_exact(length - self.body.len());
        while self.body.len() < length {
            let missing = length - self.body.len();
            if self.stream.read_buf(&mut (&mut self.body).limit(missing)).await? == 0 {
                return Err(cut_short());
            }
        }
        self.header_bytes = 0;
        Ok(Some(std::mem::take(&mut self.body).into()))
    }
}

pub struct LinkWriter {
    outlet: Arc<Mutex<SendingHalf>>,
    peer: Arc<FarEnd>,
    _notices: JoinSet<()>,
}

impl LinkWriter {
    /// Sends the parts as one frame, and returns once the kernel has all of it.
    ///
    /// This is not cancel safe: after a cancelled call, drop the link.
    pub async fn send(&mut self, parts: &[Bytes]) -> io::Result<()> {
        self.send_all(&[parts]).await
    }

    /// Tells the peer that no frame follows. The link can still be read.
    pub async fn finish(&mut self) -> io::Result<()> {
        let mut outlet = self.outlet.lock().await;
        outlet.is_between_frames = false;
        outlet.stream.shutdown().await
    }

    /// Sends several frames at once, which costs both ends little more than one.
    pub async fn send_all(&mut self, frames: &[impl AsRef<[Bytes]>]) -> io::Result<()> {
        let header = |frame: &[Bytes]| {
            let length = u32::try_from(frame.iter().map(Bytes::len).sum::<usize>()).ok();
            length.map(u32::to_be_bytes).filter(|&header| header != NOTICE_MARK)
        };
        let headers: Vec<_> = (frames.iter().map(|frame| header(frame.as_ref())).collect::<Option<_>>())
            .ok_or_else(|| io::Error::new(ErrorKind::InvalidInput, "a frame must be shorter than 4 GiB"))?;
        let mut slices = Vec::new();
        for (header, parts) in headers.iter().zip(frames) {
            slices.push(IoSlice::new(header));
            slices
                .extend(parts.as_ref().iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)));
        }
        unless_revoked(&self.peer, async {
            let mut outlet = self.outlet.lock().await;
            outlet.is_in_use = true;
            outlet.write(&mut slices).await
        })
        .await
    }
}

/// The sending half, which the service's frames and the link's notices take in turns.
struct SendingHalf {
    stream: WriteHalf<Box<TlsStream>>,
    /// Whether a notice may be sent now. After a write that was cancelled, it would be read as the rest of that frame.
    is_between_frames: bool,
    /// Whether the service has sent anything since the time was last told.
    is_in_use: bool,
}

impl SendingHalf {
    async fn write(&mut self, mut unsent: &mut [IoSlice<'_>]) -> io::Result<()> {
        self.is_between_frames = false;
        while !unsent.is_empty() {
            match self.stream.write_vectored(unsent).await? {
                0 => return Err(ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut unsent, written),
            }
        }
        self.is_between_frames = true;
        self.stream.flush().await
    }

    async fn write_notice(&mut self, notice: &TrustNotice) -> io::Result<()> {
        let body = messages::encode(notice);
        self.write(&mut [&NOTICE_MARK[..], &(body.len() as u32).to_be_bytes(), &body].map(IoSlice::new)).await
    }
}

/// A task of its own, since some services never send in one direction.
async fn send_notices(mut herald: Herald, outlet: Weak<Mutex<SendingHalf>>) {
    loop {
        let news = timeout(CLOCK_INTERVAL, herald.next()).await.ok();
        let Some(outlet) = outlet.upgrade() else { return };
        let mut outlet = outlet.lock().await;
        // Nobody may be reading an idle link, so the time would pile up there.
        let notice = news.or_else(|| herald.clock().filter(|_| std::mem::take(&mut outlet.is_in_use)));
        if let Some(notice) = notice
            && (!outlet.is_between_frames || outlet.write_notice(&notice).await.is_err())
        {
            return;
        }
    }
}

async fn unless_revoked<T>(peer: &FarEnd, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::select! {
        biased;
        error = peer.revoked() => Err(error),
        outcome = work => outcome,
    }
}
