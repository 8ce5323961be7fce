//! Frames on an authenticated stream: a 32-bit big-endian length, then that many bytes.

use std::io::{self, ErrorKind, IoSlice};

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;

pub(crate) type Stream = tokio_rustls::TlsStream<TcpStream>;

/// A connection to an authenticated peer. It closes when both halves are dropped.
#[derive(Debug)]
pub struct Link(pub(crate) Box<Stream>);

impl Link {
    /// For an accepted link: whether its TCP connection ends at the peer's own host, and not at a proxy.
    pub fn is_direct(&self) -> bool {
        crate::direct::is_direct(self.0.get_ref().0)
    }

    /// Until the returned function is called or dropped, the socket stays open. Calling it makes the link end with a
    /// reset, and not with the close that a dying process leaves.
    pub fn resetter(&self) -> io::Result<impl FnOnce() -> io::Result<()> + use<>> {
        let socket = socket2::SockRef::from(self.0.get_ref().0).try_clone()?;
        Ok(move || socket.set_linger(Some(std::time::Duration::ZERO)))
    }

    pub fn split(self) -> (Reader, Writer) {
        let (read, write) = tokio::io::split(self.0);
        (
            Reader { stream: read, header: [0; 4], header_bytes: 0, body: Vec::new(), is_finished: false },
            Writer { stream: write },
        )
    }
}

pub struct Reader {
    stream: ReadHalf<Box<Stream>>,
    header: [u8; 4],
    header_bytes: usize,
    body: Vec<u8>,
    is_finished: bool,
}

impl Reader {
    /// Whether the peer has called [`Writer::finish`]. Nothing on the way can feign that.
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
        tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await.map(drop)
    }

    /// The next frame, or `None` if the peer closed the link between frames.
    ///
    /// A frame longer than `max_bytes` is an error, raised before anything is allocated for it.
    /// This is cancel safe: a later call carries on with the same frame.
    pub async fn recv(&mut self, max_bytes: usize) -> io::Result<Option<Bytes>> {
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
        }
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

pub struct Writer {
    stream: WriteHalf<Box<Stream>>,
}

impl Writer {
    /// Sends the parts as one frame, and returns once the kernel has all of it.
    ///
    /// This is not cancel safe: after a cancelled call, drop the link.
    pub async fn send(&mut self, parts: &[Bytes]) -> io::Result<()> {
        self.send_all(&[parts]).await
    }

    /// Tells the peer that no frame follows. The link can still be read.
    pub async fn finish(&mut self) -> io::Result<()> {
        self.stream.shutdown().await
    }

    /// Sends several frames at once, which costs both ends little more than one.
    pub async fn send_all(&mut self, frames: &[impl AsRef<[Bytes]>]) -> io::Result<()> {
        let header = |frame: &[Bytes]| {
            u32::try_from(frame.iter().map(Bytes::len).sum::<usize>()).map(u32::to_be_bytes)
        };
        let headers: Vec<_> =
            (frames.iter().map(|frame| header(frame.as_ref())).collect::<Result<_, _>>())
                .map_err(|_| io::Error::new(ErrorKind::InvalidInput, "a frame must be shorter than 4 GiB"))?;
        let mut slices = Vec::new();
        for (header, parts) in headers.iter().zip(frames) {
            slices.push(IoSlice::new(header));
            slices
                .extend(parts.as_ref().iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)));
        }
        let mut unsent = &mut slices[..];
        while !unsent.is_empty() {
            match self.stream.write_vectored(unsent).await? {
                0 => return Err(ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut unsent, written),
            }
        }
        self.stream.flush().await
    }
}
