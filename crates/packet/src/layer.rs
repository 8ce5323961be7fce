//! The parser's position in a frame: which header comes next, and the bytes from there on.

use crate::Skip;

/// A header that may lie between the start of a frame and its innermost IP header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Layer {
    Ethernet,
    /// Whatever this EtherType announces.
    Typed(u16),
    Ppp,
    /// IPv4 or IPv6, told apart by the version field.
    Ip,
}

pub(crate) type Next<'a> = Result<(Layer, Rest<'a>), Skip>;

/// What is left of a frame.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rest<'a> {
    /// The bytes that were captured.
    pub data: &'a [u8],
    /// How many bytes there were on the wire; `None` inside a datagram whose last fragment is unseen.
    pub len: Option<u32>,
    /// Whether `len` overrules an IP header that claims more. Mostly it does not: capture files
    /// understate wire lengths, and mirror sessions cut the frames that they tunnel.
    pub binding: bool,
}

impl<'a> Rest<'a> {
    #[inline(always)]
    pub fn new(data: &'a [u8], len: Option<u32>) -> Rest<'a> {
        Rest { data, len, binding: false }
    }

    #[inline(always)]
    pub fn peek<const N: usize>(&self) -> Result<&'a [u8; N], Skip> {
        self.data.first_chunk().ok_or(Skip::Truncated)
    }

    /// Steps over `bytes`, whether they were captured or not.
    #[inline(always)]
    pub fn skip(self, bytes: usize) -> Rest<'a> {
        Rest {
            data: self.data.get(bytes..).unwrap_or_default(),
            len: self.len.map(|len| len.saturating_sub(bytes as u32)),
            binding: self.binding,
        }
    }

    /// Keeps the first `len` bytes, which drops padding and trailers.
    #[inline(always)]
    pub fn limit(self, len: u32) -> Rest<'a> {
        Rest::new(&self.data[..self.data.len().min(len as usize)], Some(len))
    }
}

#[inline(always)]
pub(crate) fn be16<const N: usize>(header: &[u8; N], at: usize) -> u16 {
    u16::from_be_bytes([header[at], header[at + 1]])
}

#[inline(always)]
pub(crate) fn be32<const N: usize>(header: &[u8; N], at: usize) -> u32 {
    u32::from_be_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]])
}
