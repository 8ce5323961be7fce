//! Walks a frame's headers down to the innermost TCP header.

use fearless_simd::{Level, dispatch};

use crate::fragments::{Fragments, HEAD_LEN};
use crate::ip::{Datagram, Fragment, protocol};
use crate::layer::{Layer, Rest};
use crate::{Frame, Packet, Parsed, Skip, link, parse_plain, tcp, tunnel};

/// The most headers that one frame may have. It bounds the work and the recursion.
pub(crate) const MAX_HEADERS: u32 = 64;

/// Turns one tap's frames into packets. Its only state is the fragments that it is waiting to complete.
#[derive(Debug, Default)]
pub struct Parser {
    fragments: Fragments,
    trailer: tcp::Trailer,
}

impl Parser {
    /// Gives exactly one packet or one reason for every frame.
    #[inline]
    pub fn parse(&mut self, frame: &Frame<'_>) -> Result<Packet, Skip> {
        let mut parsed = Parsed::default();
        self.parse_into(frame, &mut parsed)?;
        Ok(parsed.packet(frame.time_us))
    }

    /// [`Parser::parse`] straight into the packet's place in a queue. Copying a packet that was just
    /// written field by field stalls the CPU. After a skip, `out` is unchanged.
    #[inline(always)]
    pub fn parse_into(&mut self, frame: &Frame<'_>, out: &mut Parsed) -> Result<(), Skip> {
        dispatch!(Level::new(), simd => parse_plain(simd, frame, 0, out))
            .unwrap_or_else(|| self.walk_into(frame, out))
    }

    /// The same without trying [`parse_plain`] first.
    #[inline(always)]
    pub fn walk_into(&mut self, frame: &Frame<'_>, out: &mut Parsed) -> Result<(), Skip> {
        // Passing the fields one by one lets the caller keep the frame in registers.
        self.parse_any(frame.link_type, frame.data, frame.wire_len, frame.time_us, out)
    }

    #[inline(never)]
    fn parse_any(
        &mut self,
        link: u16,
        data: &[u8],
        wire_len: u32,
        time_us: u64,
        out: &mut Parsed,
    ) -> Outcome {
        let frame = Rest::of(data, wire_len);
        let (layer, rest) = link::first(link, frame).map_err(|skip| frame.blame(skip))?;
        Walk { fragments: &mut self.fragments, trailer: &mut self.trailer, time_us, headers: 0, out }
            .layers(layer, rest)
    }
}

type Outcome = Result<(), Skip>;

/// The way through one frame.
struct Walk<'a> {
    fragments: &'a mut Fragments,
    trailer: &'a mut tcp::Trailer,
    time_us: u64,
    headers: u32,
    out: &'a mut Parsed,
}

impl Walk<'_> {
    #[inline(always)]
    fn count_header(&mut self) -> Result<(), Skip> {
        self.headers += 1;
        if self.headers > MAX_HEADERS { Err(Skip::Malformed) } else { Ok(()) }
    }

    /// The common headers are all read in this one loop, so that what is left of the frame stays in registers.
    #[inline(always)]
    fn layers(&mut self, mut layer: Layer, mut rest: Rest<'_>) -> Outcome {
        let mut excess = 0;
        loop {
            self.count_header()?;
            (layer, rest) = match layer.datagram(rest) {
                None => layer.enter(rest).map_err(|skip| rest.blame(skip))?,
                Some(datagram) => {
                    let mut datagram = datagram.map_err(|skip| rest.blame(skip))?;
                    excess = datagram.excess.saturating_add(excess);
                    datagram.excess = excess;
                    if datagram.fragment.is_some() || datagram.starts_with_extension() {
                        return self.with_extensions(datagram);
                    } else if datagram.protocol == protocol::TCP {
                        return tcp::read(&datagram, self.trailer, self.out);
                    }
                    tunnel::enter(&datagram).map_err(|skip| datagram.payload.blame(skip))?
                }
            };
        }
    }

    #[inline(never)]
    fn with_extensions(&mut self, mut datagram: Datagram<'_>) -> Outcome {
        while datagram.fragment.is_none() && datagram.starts_with_extension() {
            self.count_header()?;
            datagram.read_extension().map_err(|skip| datagram.payload.blame(skip))?;
        }
        if let Some(fragment) = datagram.fragment {
            return self.fragment(&Datagram { excess: 0, ..datagram }, fragment);
        }
        if datagram.protocol == protocol::TCP {
            return tcp::read(&datagram, self.trailer, self.out);
        }
        let (layer, rest) = tunnel::enter(&datagram).map_err(|skip| datagram.payload.blame(skip))?;
        self.layers(layer, rest)
    }

    /// A datagram is counted with the fragment that makes its TCP header and length known.
    #[cold]
    fn fragment(&mut self, datagram: &Datagram<'_>, fragment: Fragment) -> Outcome {
        if fragment.offset == 0 {
            // A tunnel's first fragment is enough, because the packet inside states its own length.
            if let Some(outcome) = self.reassembled(datagram, Rest::new(datagram.payload.data, None)) {
                return outcome;
            }
        } else {
            let length_matters = datagram.protocol == protocol::TCP || datagram.starts_with_extension();
            if usize::from(fragment.offset) >= HEAD_LEN && !(fragment.is_last && length_matters) {
                return Err(Skip::Fragment);
            }
        }
        let mut partial = self.fragments.take(datagram, fragment, self.time_us);
        partial.add(fragment, datagram.payload);
        let outcome = partial.payload().and_then(|payload| self.reassembled(datagram, payload));
        if outcome.is_none() || partial.count_sighting() {
            self.fragments.keep(datagram, fragment, partial);
        }
        outcome.unwrap_or(Err(Skip::Fragment))
    }

    /// Parses what is known of a fragmented datagram's payload. `None` if that is too little.
    fn reassembled(&mut self, datagram: &Datagram<'_>, payload: Rest<'_>) -> Option<Outcome> {
        let outcome = self.with_extensions(Datagram { fragment: None, payload, ..*datagram });
        (outcome != Err(Skip::Truncated)).then_some(outcome)
    }
}
