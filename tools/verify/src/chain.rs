//! Whether `resumed_from` ties together each connection's pieces, and no others.

use crosstap_record::Handshake;
use crosstap_timing::{Micros, SECOND};
use crosstap_traffic::Truth;

use crate::Options;
use crate::entry::Entry;

/// No stack repeats a SYN sooner.
const FIRST_RETRY: Micros = SECOND;

/// How a record stands to the earlier records of its true connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// It begins the connection, or names the record that did.
    Right,
    /// It begins anew, as it must after a silence beyond the resume window, in version 1, or when marked partial.
    Forgotten,
    /// It begins anew after single tries of a handshake whose first tries were before the run's start. Each looked like
    /// a lone SYN, and those are too many to remember.
    UnseenTries,
    /// It begins anew with no such reason, so its connection counts twice.
    Missed,
    /// It names another connection's record, so its own connection may not count at all.
    Stranger,
    /// It names no first record on its key, or one with other roles or another ISN.
    Broken,
}

/// `earlier` are the records of `truth` before `piece`, and `of_key` all on its key.
pub fn link(truth: &Truth, piece: &Entry, earlier: &[&Entry], of_key: &[Entry], options: Options) -> Link {
    let Some(resumed_from) = piece.resumed_from else {
        let Some(previous) = earlier.last() else { return Link::Right };
        let silence = piece.first_seen.saturating_since(previous.last_seen);
        let is_too_late = silence >= Micros::from_duration(options.resume_window);
        let is_one_try = |record: &&Entry| {
            matches!(record.handshake, Handshake::Unanswered | Handshake::HalfOpen)
                && record.last_seen < record.first_seen + FIRST_RETRY
        };
        return if is_too_late || previous.version_1 || piece.partial {
            Link::Forgotten
        } else if truth.backs_off_at_start && earlier.iter().all(is_one_try) {
            Link::UnseenTries
        } else {
            Link::Missed
        };
    };
    let began_it = |first: &Entry| {
        first.resumed_from.is_none()
            && first.first_seen == resumed_from
            && (first.client_side, first.roles_guessed) == (piece.client_side, piece.roles_guessed)
            && first.client_isn == piece.client_isn
    };
    if earlier.iter().any(|first| began_it(first)) {
        Link::Right
    } else if of_key.iter().any(began_it) {
        Link::Stranger
    } else {
        Link::Broken
    }
}
