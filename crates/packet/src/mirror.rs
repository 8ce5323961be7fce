//! The headers with which switches and routers send mirrored frames across a network.

use crate::layer::{Layer, Next, Rest};
use crate::{Skip, guess};

/// ERSPAN I, II or III. Some switches send II or III under the wrong GRE type, or without the sequence number
/// that should set them apart from I, so the ERSPAN header's own version overrules GRE.
pub(crate) fn erspan(announced: u8, rest: Rest<'_>) -> Next<'_> {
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
pub(crate) fn tzsp(rest: Rest<'_>) -> Next<'_> {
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
pub(crate) fn juniper(rest: Rest<'_>) -> Next<'_> {
    let rest = rest.skip(8);
    Ok((if rest.peek()? == &[0xff, 0x03] { Layer::Serial } else { Layer::Ip }, rest))
}
