//! Which of several SYN-ACKs arrived.
//!
//! After a lost SYN-ACK, both ends' timers fire together: the server resends it, and the client's SYN draws another. The
//! client's ACK echoes the timestamp of the first that arrived (RFC 3522, section 3.2), so any later one was needless.
//! Where no timestamp tells them apart, the ACKs are counted, since each further SYN-ACK draws one (RFC 5961, section 4.2).

mod observe;

use crate::stored::{Stored, stored_struct};

/// What a client's ACKs say of the SYN-ACKs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SynAckAnswers {
    /// The repeats that came before its first ACK, and those of them that were taken for needless by their times.
    repeats: u8,
    guessed: u8,
    /// So many of them no timestamp tells from the one that arrived first.
    alike: u8,
    further_acks: u8,
}

stored_struct!(SynAckAnswers { repeats, guessed, alike, further_acks });
