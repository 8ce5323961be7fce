//! The kinds of rows, and which of them a booking belongs to.

use crosstap_record::Booking;
use smallvec::SmallVec;

use super::{NO_NAME, NameId};
use crate::labels::{Labels, NameIds};

/// What the rows of a table of [`Aggregate`](super::Aggregate)s stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Scope {
    Total,
    /// The connections that a tap saw; of their traffic, only the directions that it saw.
    Tap,
    /// Like `Tap`, for a site's taps together.
    Site,
    /// A tap that saw the client's packets, and one that saw the server's.
    Pair,
    /// The connections with an endpoint in a prefix group.
    Group,
    /// The connections with an endpoint in an autonomous system. The key holds its number, and no name.
    System,
}

/// The scopes whose keys are names.
pub(super) const SCOPES: usize = 5;

/// Visits the total, and once each tap, site and group of the booking.
#[inline]
pub(super) fn each_place(booking: &Booking, labels: &Labels, mut visit: impl FnMut(Scope, NameId)) {
    each_tap_and_site(booking, labels, &mut visit);
    labels
        .groups()
        .of_either([booking.client.ip(), booking.server.ip()])
        .for_each(|group| visit(Scope::Group, group));
}

/// The same without the groups.
#[inline(always)]
pub(super) fn each_tap_and_site(booking: &Booking, labels: &Labels, mut visit: impl FnMut(Scope, NameId)) {
    visit(Scope::Total, NO_NAME);
    let ([c2s, s2c], mut sites) = (booking.taps, SmallVec::<[NameId; 8]>::new());
    for &tap in c2s.iter().chain(s2c.iter().filter(|tap| !c2s.contains(tap))) {
        let NameIds { tap, site } = labels.name_ids(tap);
        visit(Scope::Tap, tap);
        if !sites.contains(&site) {
            sites.push(site);
            visit(Scope::Site, site);
        }
    }
}
