//! How the later pieces of a connection change what its first one showed.

use crate::{Ending, Handshake, Path, Record, Taps};

/// The handshake, path and taps of a connection, over all its pieces so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HandshakeOutcome {
    pub handshake: Handshake,
    pub path: Path,
    /// Client to server, then server to client.
    pub taps: [Taps; 2],
}

impl HandshakeOutcome {
    pub fn of(first: &Record) -> HandshakeOutcome {
        let taps = [first.c2s.taps.clone(), first.s2c.taps.clone()];
        HandshakeOutcome { handshake: first.handshake, path: first.path, taps }
    }

    /// A handshake can succeed after a back-off that is longer than the idle timeout.
    pub fn followed_by(&self, piece: &Record) -> HandshakeOutcome {
        let handshake = match piece.handshake {
            Handshake::Midstream if self.handshake.is_pending() => {
                late_answer(piece).unwrap_or(self.handshake)
            }
            Handshake::Midstream => self.handshake,
            // In version 1, every piece that has a SYN says how far the handshake got.
            seen => seen,
        };
        self.with(handshake, piece.path, [&piece.c2s.taps, &piece.s2c.taps])
    }

    /// With another `handshake`, and with further packets that have this `path` and these `taps`.
    pub fn with(&self, handshake: Handshake, path: Path, taps: [&Taps; 2]) -> HandshakeOutcome {
        let taps = [0, 1].map(|direction| {
            let mut taps: Taps = self.taps[direction].iter().chain(taps[direction]).copied().collect();
            taps.sort_unstable();
            taps.dedup();
            taps
        });
        let path = Path::of(&taps[0], &taps[1], self.path != Path::NoReply || path != Path::NoReply);
        HandshakeOutcome { handshake, path, taps }
    }
}

/// What a `midstream` piece shows of a handshake that was pending before it.
fn late_answer(piece: &Record) -> Option<Handshake> {
    if !piece.is_attempt() {
        // Version 1 judged a piece without those before it, so only its data or its FIN proves anything.
        let carries_on = piece.c2s.bytes > 0 || piece.s2c.bytes > 0 || piece.ending == Ending::Fin;
        return (carries_on || piece.resumed_from.is_some()).then_some(Handshake::Inferred);
    }
    // A SYN-ACK gives the server's stream a position, and a reset does not.
    match (piece.s2c.packets, piece.s2c.last_seq) {
        (0, _) => None,
        (_, Some(_)) => Some(Handshake::HalfOpen),
        (_, None) => (piece.ending == Ending::Reset).then_some(Handshake::Refused),
    }
}

impl Handshake {
    /// Whether the handshake was seen, and has not succeeded.
    #[inline]
    pub fn is_attempt(self) -> bool {
        self.is_pending() || self == Handshake::Refused
    }

    /// Whether the handshake has neither succeeded nor been refused.
    #[inline]
    pub fn is_pending(self) -> bool {
        matches!(self, Handshake::Unanswered | Handshake::HalfOpen)
    }
}
