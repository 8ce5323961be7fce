//! How the later pieces of a connection change what its first one showed.

use crate::{Ending, Handshake, Path, Record, Taps};

/// The handshake, path and taps of a connection, over all its pieces so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub handshake: Handshake,
    pub path: Path,
    /// Client to server, then server to client.
    pub taps: [Taps; 2],
}

impl Outcome {
    pub fn of(first: &Record) -> Outcome {
        let taps = [first.c2s.taps.clone(), first.s2c.taps.clone()];
        Outcome { handshake: first.handshake, path: first.path, taps }
    }

    /// A handshake can succeed after a back-off that is longer than the idle timeout.
    pub fn followed_by(&self, piece: &Record) -> Outcome {
        let carries_on = piece.c2s.bytes > 0 || piece.s2c.bytes > 0 || piece.ending == Ending::Fin;
        let handshake = match piece.handshake {
            Handshake::Midstream if carries_on && self.handshake.is_pending() => Handshake::Inferred,
            Handshake::Midstream => self.handshake,
            // In version 1, every piece that has a SYN says how far the handshake got.
            seen => seen,
        };
        let taps = [(&self.taps[0], &piece.c2s.taps), (&self.taps[1], &piece.s2c.taps)].map(|(old, new)| {
            let mut taps: Taps = old.iter().chain(new).copied().collect();
            taps.sort_unstable();
            taps.dedup();
            taps
        });
        let path = Path::of(&taps[0], &taps[1], self.path != Path::NoReply || piece.path != Path::NoReply);
        Outcome { handshake, path, taps }
    }
}

impl Handshake {
    /// Whether it has neither succeeded nor been refused.
    #[inline]
    pub fn is_pending(self) -> bool {
        matches!(self, Handshake::Unanswered | Handshake::HalfOpen)
    }
}
