//! The part of a feed's work that needs none of its state, so that other threads can do it ahead of the feed.

use crosstap_packet::{CACHE_LINE_BYTES, Frame, Parsed, Parser, Skip, prefetch_far};
use fearless_simd::{Level, Simd, dispatch};

const PREFETCH_PACKETS: usize = 64;

/// What [`Parser::parse_plain`] returns.
type Outcome = Option<(Result<(), Skip>, bool)>;

/// Consecutive frames, parsed for a [`Feed`](super::Feed) whose tunnel depth has not been set. Reuse it.
#[derive(Default)]
pub struct ParsedAhead {
    outcomes: Vec<Outcome>,
    /// One for each frame. It means something only if the outcome is a packet.
    packets: Vec<Parsed>,
    has_unparsed: bool,
}

impl ParsedAhead {
    #[inline]
    pub fn parse<'f>(&mut self, frames: impl ExactSizeIterator<Item = Frame<'f>>) {
        self.outcomes.resize(frames.len(), None);
        self.packets.resize(frames.len().max(self.packets.len()), Parsed::default());
        let (parser, places) = (Parser::to_depth(0), self.outcomes.iter_mut().zip(&mut self.packets));
        dispatch!(Level::new(), simd => {
            for ((outcome, packet), frame) in places.zip(frames) {
                *outcome = parser.parse_plain(simd, &frame, 0, packet);
            }
        });
        self.has_unparsed = self.outcomes.contains(&None);
    }

    /// Whether the feed will have to read some of the frames itself.
    pub fn has_unparsed(&self) -> bool {
        self.has_unparsed
    }

    /// What to push with each of the frames.
    #[inline]
    pub fn parses(&self) -> impl Iterator<Item = impl PlainParse> {
        self.outcomes.iter().zip(&self.packets)
    }
}

/// How a feed gets the result of [`Parser::parse_plain`] for one frame.
pub trait PlainParse {
    fn get<S: Simd>(self, simd: S, parser: &Parser, frame: &Frame, time: u32, out: &mut Parsed) -> Outcome;
}

/// The feed parses the frame itself.
#[derive(Clone, Copy)]
pub struct ParseNow;

impl PlainParse for ParseNow {
    #[inline(always)]
    fn get<S: Simd>(self, simd: S, parser: &Parser, frame: &Frame, time: u32, out: &mut Parsed) -> Outcome {
        parser.parse_plain(simd, frame, time, out)
    }
}

impl PlainParse for (&Outcome, &Parsed) {
    #[inline(always)]
    fn get<S: Simd>(self, _: S, _: &Parser, _: &Frame, time: u32, out: &mut Parsed) -> Outcome {
        let (&outcome, packet) = self;
        // Another core has written the packets.
        let later = std::ptr::from_ref(packet).wrapping_add(PREFETCH_PACKETS);
        prefetch_far(later);
        prefetch_far(later.wrapping_byte_add(CACHE_LINE_BYTES));
        *out = *packet;
        let mut row = packet.row;
        row.set_time(time);
        out.row = row;
        outcome
    }
}
