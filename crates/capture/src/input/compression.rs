//! Compressed streams, known by their first bytes. Each may be several streams joined end to end.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use liblzma::stream::{CONCATENATED, Stream};
use lz4_flex::frame::FrameDecoder;

const MAGIC_LEN: u64 = 4;
const BUFFER_BYTES: usize = 32 << 10;
/// Twice what `xz -9` needs, and the limit that zstd sets itself.
const MAX_XZ_MEMORY_BYTES: u64 = 128 << 20;

type BoxedReader = Box<dyn Read + Send>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    Gzip,
    Zstd,
    Xz,
    Lz4,
    Bzip2,
    /// A skippable frame, which zstd and lz4 share. `pzstd` starts with one.
    ZstdOrLz4,
}

impl Compression {
    pub fn of(start: &[u8]) -> Option<Compression> {
        match start {
            [0x1f, 0x8b, 8, ..] => Some(Compression::Gzip),
            [0x28, 0xb5, 0x2f, 0xfd, ..] => Some(Compression::Zstd),
            [0xfd, b'7', b'z', b'X', ..] => Some(Compression::Xz),
            [0x04, 0x22, 0x4d, 0x18, ..] | [0x02, 0x21, 0x4c, 0x18, ..] => Some(Compression::Lz4),
            [b'B', b'Z', b'h', b'1'..=b'9', ..] => Some(Compression::Bzip2),
            [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Some(Compression::ZstdOrLz4),
            _ => None,
        }
    }

    /// About what the decoder holds for a file that its tool wrote at the default level.
    pub fn memory_bytes(self) -> usize {
        match self {
            Compression::Gzip => 80 << 10,
            Compression::Zstd | Compression::Bzip2 => 4 << 20,
            Compression::Xz | Compression::Lz4 | Compression::ZstdOrLz4 => 9 << 20,
        }
    }
}

/// The stream's content. A stream that is cut short ends in [`io::ErrorKind::UnexpectedEof`].
pub fn decompressed(mut reader: BoxedReader) -> io::Result<BoxedReader> {
    let (magic, compression) = loop {
        let mut magic = Vec::new();
        reader.by_ref().take(MAGIC_LEN).read_to_end(&mut magic)?;
        match Compression::of(&magic) {
            Some(Compression::ZstdOrLz4) => {
                let mut len = [0; 4];
                reader.read_exact(&mut len)?;
                skip(&mut reader, u32::from_le_bytes(len))?;
            }
            compression => break (magic, compression),
        }
    };
    let reader = Cursor::new(magic).chain(reader);
    let buffered = |reader| BufReader::with_capacity(BUFFER_BYTES, reader);
    Ok(match compression {
        None | Some(Compression::ZstdOrLz4) => Box::new(reader),
        Some(Compression::Gzip) => Box::new(flate2::bufread::MultiGzDecoder::new(buffered(reader))),
        Some(Compression::Zstd) => Box::new(zstd::Decoder::with_buffer(buffered(reader))?),
        Some(Compression::Xz) => {
            let stream = Stream::new_stream_decoder(MAX_XZ_MEMORY_BYTES, CONCATENATED)?;
            Box::new(liblzma::bufread::XzDecoder::new_stream(buffered(reader), stream))
        }
        Some(Compression::Lz4) => Box::new(Lz4Frames(FrameDecoder::new(buffered(reader)))),
        Some(Compression::Bzip2) => Box::new(bzip2::bufread::MultiBzDecoder::new(buffered(reader))),
    })
}

fn skip(reader: impl Read, len: u32) -> io::Result<()> {
    let skipped = io::copy(&mut reader.take(len.into()), &mut io::sink())?;
    if skipped == u64::from(len) { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

/// The library's decoder stops after each frame, and at a skippable one.
struct Lz4Frames<R: BufRead>(FrameDecoder<R>);

impl<R: BufRead> Read for Lz4Frames<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(buffer) {
                Ok(0) if !self.0.get_mut().fill_buf()?.is_empty() => {}
                Ok(len) => return Ok(len),
                Err(error) => match error.get_ref().and_then(|inner| inner.downcast_ref()) {
                    Some(&lz4_flex::frame::Error::SkippableFrame(len)) => skip(self.0.get_mut(), len)?,
                    _ => return Err(error),
                },
            }
        }
    }
}
