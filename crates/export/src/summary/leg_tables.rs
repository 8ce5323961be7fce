//! One minute's tables of one NAT's legs, but for the [lasting](super::lasting) ones.

use crosstap_packet::TapId;
use crosstap_record::{Leg, LinkBooking, NatId, NatLeg, Traffic};

use super::minute_tables::MinuteTables;
use super::nats::{LegBooking, NatSums, NatTap, Part};
use super::{Aggregate, Count, Merge, NO_NAME, Scope, SummaryTable, SummaryTables};
use crate::Labels;

#[derive(Default)]
pub struct LegTables {
    /// Its total, and its rows of sites that see both legs, count each connection twice. Shares replace them.
    whole: MinuteTables,
    /// The shares, by the first such site that saw them, if any did.
    shares: SummaryTable<Aggregate>,
    /// The shares of further such sites.
    further: SummaryTable<Aggregate>,
    sums: NatSums,
    /// [`NatTap::nearest`], by [`TapId`].
    nearest: Vec<[Count; 2]>,
}

impl LegTables {
    /// The booking's traffic is that of all the `connections`.
    pub fn book_taps(&mut self, booking: &LegBooking, connections: i64, labels: &Labels) {
        let LegBooking { whole, leg, .. } = *booking;
        self.whole.book_taps(whole, connections, labels);
        let has_seen = |site: &&u32| {
            whole.taps.iter().any(|taps| taps.iter().any(|&tap| labels.name_ids(tap).site == **site))
        };
        let mut sites = labels.nat(leg.nat).sites.iter().filter(has_seen);
        booking.add_to(
            self.shares.row((sites.next().copied().unwrap_or(NO_NAME), NO_NAME)),
            Part::Share,
            connections,
        );
        sites.for_each(|&site| booking.add_to(self.further.row((site, NO_NAME)), Part::Share, connections));
        self.sums.add(booking);
        for (taps, traffic) in whole.taps.iter().zip(&whole.traffic).filter(|_| !whole.is_attempt) {
            if let [tap] = **taps {
                self.add_nearest(tap, leg.leg, traffic.counts[Traffic::PACKETS]);
            }
        }
    }

    pub fn book_groups(&mut self, booking: &LegBooking, labels: &Labels) {
        booking.each_group(labels, |group, part| {
            booking.add_to(self.whole.tables.row(Scope::Group, (group, NO_NAME)), part, 1)
        });
    }

    pub fn book_links(&mut self, booking: &LinkBooking, NatLeg { leg, end, .. }: NatLeg) {
        let enters = end as usize ^ usize::from(leg == Leg::Outside);
        for (at, passages) in booking.passages.iter().enumerate() {
            // A tap between two links has as many packets for it as against it, so those against weigh double.
            for passage in passages {
                let [near, far] =
                    if at == enters { [passage.down, passage.up] } else { [passage.up, passage.down] };
                self.add_nearest(near, leg, passage.packets.cast_signed());
                self.add_nearest(far, leg, -2 * passage.packets.cast_signed());
            }
        }
    }

    fn add_nearest(&mut self, tap: TapId, leg: Leg, packets: i64) {
        self.nearest.resize(self.nearest.len().max(usize::from(tap) + 1), Default::default());
        self.nearest[usize::from(tap)][leg as usize].add(packets);
    }

    pub fn memory_bytes(&self) -> usize {
        self.whole.memory_bytes()
            + self.shares.memory_bytes()
            + self.further.memory_bytes()
            + size_of_val(&self.nearest[..])
    }

    /// Adds its rows to the `tables` of its minute.
    pub fn move_to(self, tables: &mut SummaryTables, nat: NatId, labels: &Labels) {
        let (whole, own) = (self.whole.finish(labels), labels.nat(nat));
        for scope in [Scope::Tap, Scope::Site, Scope::Pair, Scope::Group] {
            let rows = whole.aggregates(scope).rows().iter();
            for (key, row) in rows.filter(|(key, _)| scope != Scope::Site || !own.sites.contains(&key.0)) {
                tables.row(scope, *key).merge(row);
            }
        }
        self.shares
            .rows()
            .iter()
            .for_each(|(_, share)| tables.row(Scope::Total, (NO_NAME, NO_NAME)).merge(share));
        for (site, share) in
            self.shares.rows().iter().chain(self.further.rows()).filter(|(site, _)| site.0 != NO_NAME)
        {
            tables.row(Scope::Site, *site).merge(share);
        }
        tables.nats.row((own.name, NO_NAME)).merge(&self.sums);
        let mut note = |tap, role| tables.nat_taps.row((own.name, labels.name_ids(tap).tap)).merge(&role);
        for (leg, taps) in own.taps.iter().enumerate() {
            taps.iter().for_each(|&tap| {
                note(tap, NatTap { is_declared: [leg == 0, leg == 1], ..NatTap::default() })
            });
        }
        for (&nearest, tap) in self.nearest.iter().zip(0..).filter(|(own, _)| **own != [Count(0); 2]) {
            note(tap, NatTap { nearest, ..NatTap::default() });
        }
    }
}
