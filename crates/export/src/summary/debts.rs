//! Applies to a minute's sums, as a report reads them, what they say of taps that were behind.
//!
//! Shards book the connections that such a tap has yet to show as if they were whole, and revise them when its packets
//! come. Until all have done so, and for good if the packets were given up, the tap counts as missing.

use super::{LinkStats, NameId, Summary};

impl Summary {
    /// The summary is all of one minute's.
    pub fn apply_debts(&mut self) {
        let absences = &self.tables.absences.rows;
        let behind = absences.iter().filter(|(_, own)| own.behind_seconds != 0);
        let behind =
            Vec::from_iter(behind.map(|&((tap, _), own)| (tap, own.behind_seconds | own.missing_seconds)));
        if absences.iter().any(|(_, own)| own.is_in_doubt()) {
            self.doubt_all();
        }
        behind.into_iter().for_each(|(tap, seconds)| self.leave_out_links_across(tap, seconds));
    }

    /// While a tap is behind, its neighbours seem to have a link of their own. It shows in no other `seconds`.
    fn leave_out_links_across(&mut self, tap: NameId, seconds: u64) {
        // A packet can pass one tap in the second before or after the one in which it passes the next.
        let seconds = seconds | seconds << 1 | seconds >> 1;
        let links = &self.tables.links;
        let is_link = |key| links.get(key).is_some_and(LinkStats::has_traffic);
        let across = links.rows.iter().filter(|&&((up, down), ref link)| {
            (link.crossed_seconds | link.stopped_seconds) & !seconds == 0
                && is_link((up, tap))
                && is_link((tap, down))
        });
        for key in Vec::from_iter(across.map(|(key, _)| *key)) {
            self.tables.links.row(key).forget();
            let by_group = self.tables.cuts.links.rows_mut().filter(|((link, _), _)| *link == key);
            by_group.for_each(|(_, row)| row.leave_out(false));
        }
    }
}

impl LinkStats {
    fn has_traffic(&self) -> bool {
        self.packets.get() > 0 || self.left_out_packets.get() > 0 || self.has_fates()
    }

    fn forget(&mut self) {
        *self = LinkStats { least_delay_us: self.least_delay_us, ..LinkStats::default() };
    }
}
