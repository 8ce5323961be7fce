//! The headers with which switches and routers send mirrored frames across a network.

use serde::{Deserialize, Serialize};

use crate::ip::{Addresses, Datagram, protocol};
use crate::layer::{Layer, NextLayer, Rest, be16, be32};
use crate::tunnel::{ERSPAN_I_OR_II, ERSPAN_III, gre_flag, optional};
use crate::{Skip, guess};

/// What ERSPAN II and III say of when a frame passed the mirrored port (draft-foschiano-erspan).
#[derive(Clone, Copy, Debug)]
pub struct Erspan {
    pub session: MirrorSession,
    /// GRE's sequence number, which counts the session's frames.
    pub number: Option<u32>,
    /// The switch's clock. Only type III has it.
    pub stamp: Option<(u32, Granularity)>,
}

/// A mirror's outer addresses and session ID. Agents store this on their hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MirrorSession {
    pub(crate) id: u16,
    is_v6: bool,
    /// As numbers, they are quick to copy and compare.
    addresses: [u64; 4],
}

impl MirrorSession {
    #[inline(always)]
    fn new(addresses: Addresses, id: u16) -> MirrorSession {
        match addresses {
            Addresses::V4(both) => {
                MirrorSession { id, is_v6: false, addresses: [bytemuck::cast(both), 0, 0, 0] }
            }
            Addresses::V6(both) => MirrorSession { id, is_v6: true, addresses: bytemuck::cast(both) },
        }
    }
}

/// The unit of a switch's timestamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Granularity {
    HundredMicroseconds,
    HundredNanoseconds,
    /// The nanoseconds of IEEE 1588's time.
    Ieee1588,
    /// Whatever the switch is set to.
    Configured,
}

impl Erspan {
    /// `inner` is what the parser found after the datagram's tunnel header.
    #[inline(always)]
    pub(crate) fn of(datagram: &Datagram<'_>, inner: Rest<'_>) -> Option<Erspan> {
        use Granularity::*;
        use gre_flag::{CHECKSUM, KEY, SEQUENCE};
        let &[flags, _, high, low] = datagram.payload.peek().ok()?;
        let is_erspan = matches!(u16::from_be_bytes([high, low]), ERSPAN_I_OR_II | ERSPAN_III);
        if datagram.protocol != protocol::GRE || !is_erspan {
            return None;
        }
        let numbered = datagram.payload.skip(4 + optional(flags, CHECKSUM | KEY, 4));
        let number = numbered.peek::<4>().ok().filter(|_| flags & SEQUENCE != 0).map(|bytes| be32(bytes, 0));
        let header = numbered.skip(optional(flags, SEQUENCE, 4)).data;
        // Its length tells the type, as `erspan` has decided it.
        let header = &header[..header.len().checked_sub(inner.data.len())?];
        let session = MirrorSession::new(datagram.addresses, be16(header.first_chunk::<8>()?, 2) & 0x3ff);
        let units = [HundredMicroseconds, HundredNanoseconds, Ieee1588, Configured];
        let stamp = header
            .first_chunk::<12>()
            .map(|header| (be32(header, 4), units[usize::from(header[11] >> 1 & 3)]));
        (number.is_some() || stamp.is_some()).then_some(Erspan { session, number, stamp })
    }
}

/// ERSPAN I, II or III. Some switches send II or III under the wrong GRE type, or without the sequence number
/// that should set them apart from I, so the ERSPAN header's own version overrules GRE.
pub(crate) fn erspan(announced: u8, rest: Rest<'_>) -> NextLayer<'_> {
    const PLATFORM_HEADER: u8 = 0x01;
    let kind = match rest.peek::<1>()?[0] >> 4 {
        version @ (1 | 2) => version + 1,
        _ => announced,
    };
    let after_header = || match kind {
        1 => Ok((Layer::Ethernet, rest)),
        2 => Ok((Layer::Ethernet, rest.skip(8))),
        _ => {
            let header = rest.peek::<12>()?;
            let rest = rest.skip(if header[11] & PLATFORM_HEADER == 0 { 12 } else { 20 });
            match (header[10] >> 2) & 0x1f {
                0 => Ok((Layer::Ethernet, rest)),
                2 => Ok((Layer::Ip, rest)),
                _ => Err(Skip::NotTcp),
            }
        }
    };
    // Type I has no header, and what looks like a version may begin a MAC address.
    if announced == 1 && kind != 1 {
        return Ok(guess::likelier((Layer::Ethernet, rest), after_header().ok()));
    }
    after_header()
}

/// The TaZmen Sniffer Protocol, in which MikroTik routers stream: a received or sent frame after tagged fields.
pub(crate) fn tzsp(rest: Rest<'_>) -> NextLayer<'_> {
    const PADDING: u8 = 0;
    const END: u8 = 1;
    let layer = match *rest.peek()? {
        [1, 0 | 1, 0, 1] => Layer::Ethernet,
        [1, 0 | 1, 0, 4] => Layer::Serial,
        [1, 0 | 1, 0, 7] => Layer::Ip,
        _ => return Err(Skip::NotTcp),
    };
    let mut rest = rest.skip(4);
    loop {
        match *rest.peek()? {
            [END, _] => return Ok((layer, rest.skip(1))),
            [PADDING, _] => rest = rest.skip(1),
            [_, len] => rest = rest.skip(2 + usize::from(len)),
        }
    }
}

/// Juniper's packet mirror: a mirror and a session identifier, then IP or PPP.
pub(crate) fn juniper(rest: Rest<'_>) -> NextLayer<'_> {
    let rest = rest.skip(8);
    Ok((if rest.peek()? == &[0xff, 0x03] { Layer::Serial } else { Layer::Ip }, rest))
}
