//! Marks the records that had left when a gap was found.
//!
//! Exported files are never rewritten, so each reader joins such gaps to the records. `queries/*/views.sql` do the same in
//! SQL, and are tested against this.

use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_timing::CaptureTime;

use crate::{PartialReason, Record};

/// A gap that was found after the analysis had passed its start. It carries the times that follow from the cluster's
/// timeouts, so that a reader need not know those.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LateGap<Tap = TapId> {
    pub tap: Tap,
    /// When the tap may have missed packets.
    pub missing: Range<CaptureTime>,
    /// It marks only records that were last seen in this time. Earlier ones had closed before it, and later ones know of it.
    pub last_seen: Range<CaptureTime>,
    /// It may have hidden packets of a connection that began before this.
    pub began_before: CaptureTime,
    /// It may have hidden an earlier piece of a connection that was picked up midway before this.
    pub picked_up_before: CaptureTime,
    /// It may have hidden earlier tries of a handshake that began before this.
    pub retried_before: CaptureTime,
}

impl<Tap> LateGap<Tap> {
    /// The same gap, with its tap named in another way.
    pub fn at<Other>(&self, tap: Other) -> LateGap<Other> {
        let LateGap { began_before, picked_up_before, retried_before, .. } = *self;
        let (missing, last_seen) = (self.missing.clone(), self.last_seen.clone());
        LateGap { tap, missing, last_seen, began_before, picked_up_before, retried_before }
    }
}

impl Record {
    /// Adds the marks that it would have if the `gaps` had been known in time. A later piece does not name the taps of the
    /// pieces before it, so any tap that did not see it may be one of those.
    pub fn mark_late(&mut self, gaps: &[LateGap]) {
        let (began, last_seen) = (self.resumed_from.unwrap_or(self.first_seen), self.last_seen);
        let near = || gaps.iter().filter(|gap| gap.last_seen.contains(&last_seen));
        let knew_gaps = self.partial_reasons.contains(PartialReason::TapGap);
        let mut missing = if knew_gaps { self.missing_taps.clone() } else { Default::default() };
        for gap in near() {
            let before = if self.roles_guessed { gap.picked_up_before } else { gap.began_before };
            if began >= before || missing.contains(&gap.tap) {
                continue;
            }
            missing.push(gap.tap);
            self.partial_reasons.insert(PartialReason::TapGap);
            if let Err(at) = self.missing_taps.binary_search(&gap.tap) {
                self.missing_taps.insert(at, gap.tap);
            }
            let is_own = self.c2s.taps.contains(&gap.tap) || self.s2c.taps.contains(&gap.tap);
            if self.resumed_from.is_some() && !is_own {
                self.partial_reasons.insert(PartialReason::EarlierTapGap);
            }
        }
        if near().any(|gap| began < gap.retried_before && !missing.contains(&gap.tap)) {
            self.partial_reasons.insert(PartialReason::AfterGap);
        }
    }
}
