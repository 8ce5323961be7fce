//! Walks a frame's headers down to the innermost TCP header.

use crosstap_timing::CaptureTime;
use fearless_simd::{Level, Simd, dispatch};

use crate::fragments::{Fragments, HEAD_LEN};
use crate::ip::{Datagram, Fragment, protocol};
use crate::layer::{Layer, NextLayer, Rest};
use crate::{Frame, Packet, Parsed, Skip, Way, link, link_type, nflog_time, plain, tcp, tunnel};

/// The most headers that one frame may have. It bounds the work and the recursion.
pub(crate) const MAX_HEADERS: u32 = 64;

/// Turns one tap's frames into packets. It remembers the fragments that it is waiting to complete.
#[derive(Debug)]
pub struct Parser {
    /// How many nested tunnels it enters if no [tunnel ends](crate::tunnel_ends()) are named.
    pub depth: u8,
    fragments: Fragments,
    trailer: tcp::Trailer,
    way: Way,
}

/// It enters any number of tunnels, so its packets must not be counted in records.
impl Default for Parser {
    fn default() -> Parser {
        Parser::to_depth(u8::MAX)
    }
}

impl Parser {
    pub fn to_depth(depth: u8) -> Parser {
        Parser {
            depth,
            fragments: Fragments::default(),
            trailer: tcp::Trailer::default(),
            way: Way::default(),
        }
    }

    /// Gives exactly one packet or one reason for every frame.
    #[inline]
    pub fn parse(&mut self, frame: &Frame<'_>) -> Result<Packet, Skip> {
        let mut parsed = Parsed::default();
        self.parse_into(frame, &mut parsed)?;
        Ok(parsed.packet(frame.time))
    }

    /// [`Parser::parse`] straight into the packet's place in a queue. Copying a packet that was just
    /// written field by field stalls the CPU. After a skip, `out` is unchanged.
    #[inline(always)]
    pub fn parse_into(&mut self, frame: &Frame<'_>, out: &mut Parsed) -> Result<(), Skip> {
        dispatch!(Level::new(), simd => self.parse_plain(simd, frame, 0, out))
            .map_or_else(|| self.walk_into(frame, out), |(outcome, _)| outcome)
    }

    /// [`parse_plain`](crate::parse_plain) to this parser's depth. It also says whether the frame's [`Wrapping`] is
    /// `Tunnel`, and leaves mirrors' tunnels and unread ones to the walk.
    #[inline(always)]
    pub fn parse_plain<S: Simd>(
        &self,
        simd: S,
        frame: &Frame<'_>,
        time: u32,
        out: &mut Parsed,
    ) -> Option<(Result<(), Skip>, bool)> {
        plain::parse_to_depth(simd, frame, self.depth, time, out)
    }

    /// What the last [walk](Parser::walk_into) has met.
    #[inline(always)]
    pub fn way(&self) -> &Way {
        &self.way
    }

    /// [`Parser::parse_into`] without trying [`Parser::parse_plain`] first.
    #[inline(always)]
    pub fn walk_into(&mut self, frame: &Frame<'_>, out: &mut Parsed) -> Result<(), Skip> {
        // Passing the fields one by one lets the caller keep the frame in registers.
        self.parse_any(frame.link_type, frame.data, frame.wire_len, frame.time, out)
    }

    /// As [`Parser::walk_into`], but quicker for the usual frame of a mirror's tunnel.
    #[inline(always)]
    pub fn find_way(&mut self, frame: &Frame<'_>, out: &mut Parsed) -> Result<(), Skip> {
        let Parser { depth, way, .. } = self;
        dispatch!(Level::new(), simd => plain::mirrored::parse(simd, frame, *depth, way, out))
            .map_or_else(|| self.walk_into(frame, out), Ok)
    }

    #[inline(never)]
    fn parse_any(
        &mut self,
        link: u16,
        data: &[u8],
        wire_len: u32,
        time: CaptureTime,
        out: &mut Parsed,
    ) -> ParseResult {
        let Parser { depth, fragments, trailer, way } = self;
        way.clear();
        let frame = Rest::of(data, wire_len);
        let (layer, rest) = link::first(link, frame).map_err(|skip| frame.blame(skip))?;
        let mut walk = Walk { fragments, trailer, way, depth: *depth, is_read: true, time, headers: 0, out };
        match walk.layers(layer, rest) {
            // Nothing that a stranger sends may look like a lost segment.
            Err(skip) if !walk.is_read && skip != Skip::Tunnel => Err(Skip::NotTcp),
            Ok(()) if link == link_type::NFLOG && nflog_time(data).is_none() => {
                walk.out.row.mark_restamped();
                Ok(())
            }
            outcome => outcome,
        }
    }
}

type ParseResult = Result<(), Skip>;

/// The way through one frame.
struct Walk<'a> {
    fragments: &'a mut Fragments,
    trailer: &'a mut tcp::Trailer,
    way: &'a mut Way,
    depth: u8,
    /// False inside a tunnel that is not read. The walk goes on only to see whether there is TCP, and changes nothing.
    is_read: bool,
    time: CaptureTime,
    headers: u32,
    out: &'a mut Parsed,
}

impl Walk<'_> {
    #[inline(always)]
    fn count_header(&mut self) -> Result<(), Skip> {
        self.headers += 1;
        if self.headers > MAX_HEADERS { Err(Skip::Malformed) } else { Ok(()) }
    }

    #[inline(always)]
    fn believes(&self, datagram: &Datagram<'_>) -> bool {
        self.is_read && datagram.addresses.are_tunnel_ends(self.way.depth() < self.depth)
    }

    #[inline(always)]
    fn tunnel<'d>(&mut self, datagram: &Datagram<'d>) -> NextLayer<'d> {
        self.is_read = self.believes(datagram);
        let (layer, rest) = tunnel::enter(datagram).map_err(|skip| datagram.payload.blame(skip))?;
        self.way.enter(datagram, rest, self.is_read);
        Ok((layer, rest))
    }

    #[inline(always)]
    fn tcp(&mut self, datagram: &Datagram<'_>) -> ParseResult {
        match self.is_read {
            true => tcp::read(datagram, self.trailer, self.out),
            false => Err(if tcp::is_well_formed(datagram) { Skip::Tunnel } else { Skip::NotTcp }),
        }
    }

    /// The common headers are all read in this one loop, so that what is left of the frame stays in registers.
    #[inline(always)]
    fn layers(&mut self, mut layer: Layer, mut rest: Rest<'_>) -> ParseResult {
        let mut excess = 0;
        loop {
            self.count_header()?;
            if layer == Layer::Ethernet && self.way.depth() == 1 {
                self.way.inner_stations.note(rest.data);
            }
            (layer, rest) = match layer.datagram(rest) {
                None => layer.enter(rest).map_err(|skip| rest.blame(skip))?,
                Some(datagram) => {
                    let mut datagram = datagram.map_err(|skip| rest.blame(skip))?;
                    excess = datagram.excess.saturating_add(excess);
                    datagram.excess = excess;
                    if datagram.fragment.is_some() || datagram.starts_with_extension() {
                        return self.with_extensions(datagram);
                    } else if datagram.protocol == protocol::TCP {
                        return self.tcp(&datagram);
                    }
                    self.tunnel(&datagram)?
                }
            };
        }
    }

    #[inline(never)]
    fn with_extensions(&mut self, mut datagram: Datagram<'_>) -> ParseResult {
        while datagram.fragment.is_none() && datagram.starts_with_extension() {
            self.count_header()?;
            let believes = self.believes(&datagram);
            self.way.is_mobile |=
                datagram.read_extension(believes).map_err(|skip| datagram.payload.blame(skip))?;
        }
        if let Some(fragment) = datagram.fragment {
            return self.fragment(&Datagram { excess: 0, ..datagram }, fragment);
        }
        if datagram.protocol == protocol::TCP {
            return self.tcp(&datagram);
        }
        let (layer, rest) = self.tunnel(&datagram)?;
        self.layers(layer, rest)
    }

    /// A datagram is counted with the fragment that makes its TCP header and length known.
    #[cold]
    fn fragment(&mut self, datagram: &Datagram<'_>, fragment: Fragment) -> ParseResult {
        if !self.is_read {
            let first = (fragment.offset == 0).then(|| Rest::new(datagram.payload.data, None));
            return first.and_then(|first| self.reassembled(datagram, first)).unwrap_or(Err(Skip::NotTcp));
        } else if fragment.offset == 0 {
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
        let mut partial = self.fragments.take(datagram, fragment, self.time);
        partial.add(fragment, datagram.payload);
        let outcome = partial.payload().and_then(|payload| self.reassembled(datagram, payload));
        if outcome.is_none() || partial.count_sighting() {
            self.fragments.keep(datagram, fragment, partial);
        }
        outcome.unwrap_or(Err(Skip::Fragment))
    }

    /// Parses what is known of a fragmented datagram's payload. `None` if that is too little.
    fn reassembled(&mut self, datagram: &Datagram<'_>, payload: Rest<'_>) -> Option<ParseResult> {
        let (depth, is_read) = (self.way.tunnels.len(), self.is_read);
        let outcome = self.with_extensions(Datagram { fragment: None, payload, ..*datagram });
        if outcome == Err(Skip::Truncated) {
            self.way.tunnels.truncate(depth);
            self.is_read = is_read;
            return None;
        }
        Some(outcome)
    }
}
