//! The parser's position in a frame: which header comes next, and the bytes from there on.

use crate::ip::{self, Datagram};
use crate::tag::{self, ether_type};
use crate::{Skip, link};

/// A header that may lie between the start of a frame and its innermost IP header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Layer {
    Ethernet,
    /// Whatever this EtherType announces.
    Typed(u16),
    /// PPP or Cisco HDLC.
    Serial,
    /// IPv4 or IPv6, told apart by the version field.
    Ip,
}

impl Layer {
    /// Reads this layer, if it is IP.
    #[inline(always)]
    pub fn datagram(self, rest: Rest<'_>) -> Option<Result<Datagram<'_>, Skip>> {
        match self {
            Layer::Typed(ether_type::IPV4) => Some(ip::v4(rest)),
            Layer::Typed(ether_type::IPV6) => Some(ip::v6(rest)),
            Layer::Ip => Some(ip::any_version(rest)),
            _ => None,
        }
    }

    /// Steps over this layer, which is not IP.
    #[inline(always)]
    pub fn enter(self, rest: Rest<'_>) -> NextLayer<'_> {
        match self {
            Layer::Ethernet => typed::<14>(rest, 12),
            Layer::Typed(kind) => tag::enter(kind, rest),
            Layer::Serial => out_of_line(link::serial(rest)),
            Layer::Ip => Ok((self, rest)),
        }
    }
}

/// Steps over a header of `N` bytes that has an EtherType at `type_at`.
#[inline(always)]
pub(crate) fn typed<const N: usize>(rest: Rest<'_>, type_at: usize) -> NextLayer<'_> {
    Ok((Layer::Typed(be16(rest.peek::<N>()?, type_at)), rest.skip(N)))
}

pub(crate) type NextLayer<'a> = Result<(Layer, Rest<'a>), Skip>;

/// Copies the result of a call that is not inlined, field by field. Otherwise the compiler passes the results
/// of the inlined paths beside it through memory too, which stalls a load for every header.
#[inline(always)]
pub(crate) fn out_of_line(next: NextLayer<'_>) -> NextLayer<'_> {
    let (layer, rest) = next?;
    Ok((layer, rest.skip(0)))
}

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

    /// A whole frame.
    #[inline(always)]
    pub fn of(data: &'a [u8], wire_len: u32) -> Rest<'a> {
        Rest::new(data, Some(wire_len.max(data.len() as u32)))
    }

    /// Whether there was more than was captured.
    pub fn is_cut(&self) -> bool {
        self.len.is_none_or(|len| len as usize > self.data.len())
    }

    /// The reason to skip a frame, given one that was met in these bytes. If none of them is missing, a header
    /// that runs past their end is the sender's fault and hides no segment.
    #[inline(always)]
    pub fn blame(&self, skip: Skip) -> Skip {
        if skip == Skip::Truncated && !self.is_cut() { Skip::Malformed } else { skip }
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
