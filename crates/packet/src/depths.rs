//! How many tunnels deep a capture's TCP lies.
//!
//! A stranger can wrap packets in more tunnels, but cannot take off those that the network or a mirror adds. So if no
//! [tunnel ends](crate::tunnel_ends()) are named, a capture is read at the least depth at which it has TCP.

use crate::{BusiestTunnels, Frame, Parser, Skip, tunnel_ends};

/// Deeper TCP is counted as this deep, and is read only through named tunnels.
const DEEPEST: u8 = 8;
/// Once plain TCP is found, no frame can change the depth and a sample is enough. It thins by one frame every so many.
const THINNING_FRAMES: u64 = 4096;
const LONGEST_STRIDE: u64 = 61;

/// What a look through a capture has found.
#[derive(Clone, Debug, Default)]
pub struct TcpDepths {
    frames: u64,
    least: Option<u8>,
    /// About how many frames have TCP inside so many tunnels. Those in none are not all counted.
    by_depth: [u64; DEEPEST as usize + 1],
    pub tunnels: BusiestTunnels,
}

impl TcpDepths {
    /// If this share of a tap's frames is skipped for its tunnels, the operator must say whether they are real.
    pub const MUCH_PERCENT: u64 = 10;

    /// The depth to give a [`Parser`].
    pub fn least(&self) -> u8 {
        self.least.unwrap_or(0).min(DEEPEST - 1)
    }

    /// The share of all frames that such a parser skips although they hold TCP.
    pub fn deeper_percent(&self) -> u64 {
        100 * self.by_depth[usize::from(self.least()) + 1..].iter().sum::<u64>() / self.frames.max(1)
    }

    pub fn merge(&mut self, other: &TcpDepths) {
        self.frames += other.frames;
        self.least = self.least.into_iter().chain(other.least).min();
        self.by_depth.iter_mut().zip(other.by_depth).for_each(|(frames, more)| *frames += more);
        self.tunnels.merge(&other.tunnels);
    }
}

/// Takes every frame of a capture. It finds nothing if tunnel ends are named.
#[derive(Clone, Default)]
pub struct DepthFinder {
    pub depths: TcpDepths,
    /// How many frames to pass before the next that is looked into, and how many that one then stands for.
    left: u64,
    passed: u64,
}

impl DepthFinder {
    /// `parser` must have a depth of zero.
    #[inline(always)]
    pub fn add(&mut self, parser: &mut Parser, frame: Frame<'_>) {
        self.depths.frames += 1;
        match self.left.checked_sub(1) {
            Some(left) => self.left = left,
            // Rebuilding the frame here lets the caller keep it in registers.
            None => self.look_into(parser, &Frame { data: frame.data, ..frame }),
        }
    }

    #[inline(never)]
    fn look_into(&mut self, parser: &mut Parser, frame: &Frame<'_>) {
        let (depths, frames) = (&mut self.depths, self.passed + 1);
        if tunnel_ends().is_some() {
            self.left = u64::MAX;
            return;
        }
        // More plain TCP changes nothing, and the quick parser recognises it.
        let is_news = match depths.least {
            Some(0) => parser.parse_into(frame, &mut Default::default()) == Err(Skip::Tunnel),
            _ => matches!(parser.walk_into(frame, &mut Default::default()), Ok(()) | Err(Skip::Tunnel)),
        };
        if is_news {
            let way = parser.way();
            depths.by_depth[usize::from(way.depth().min(DEEPEST))] += frames;
            let depth = way.depth() + u8::from(way.is_mobile);
            depths.least = Some(depths.least.map_or(depth, |least| least.min(depth)));
            way.unnamed_ends().for_each(|ends| depths.tunnels.add(ends, frames));
        }
        if depths.least == Some(0) {
            self.passed = (depths.frames / THINNING_FRAMES).min(LONGEST_STRIDE - 1);
            self.left = self.passed;
        }
    }
}
