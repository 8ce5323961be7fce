//! Decides which records are partial because a feed was incomplete or late.

pub(crate) mod early;
pub(crate) mod outages;
pub(crate) mod skipped_tunnels;
pub(crate) mod unwatched;
