//! Every shard's log while a step fills.

use crosstap_packet::{Extra, Row};

use super::StepSize;
use super::group::{Group, places};
use super::lists::Lists;
use crate::rows::{Opening, RowLog};
use crate::unrolled::for_each_place;

/// The ends of so many logs stay in the cache from one packet to the next.
const NEAR_SHARDS: usize = 256;

pub struct Logs {
    /// The allocator gives a larger chunk a page of its own, of which up to a third is wasted.
    rows: Lists<Row, 512>,
    /// About a tenth of the packets bring an opening, and as many an extra.
    openings: Lists<Opening, 256>,
    extras: Lists<Extra, 512>,
    /// How many openings each shard has.
    opened: Vec<u32>,
    size: StepSize,
}

impl Logs {
    pub fn new(shards: u16) -> Logs {
        let shards = usize::from(shards);
        let (rows, openings, extras) = (Lists::new(shards), Lists::new(shards), Lists::new(shards));
        Logs { rows, openings, extras, opened: vec![0; shards], size: StepSize::default() }
    }

    #[inline(always)]
    pub fn size(&self) -> StepSize {
        self.size
    }

    /// Returns the number of a shard's next opening, which must come with the next group that is added.
    #[inline(always)]
    pub fn open(&mut self, shard: u16) -> u32 {
        self.openings.expect(shard);
        self.size.openings += 1;
        let opened = &mut self.opened[usize::from(shard)];
        std::mem::replace(opened, *opened + 1)
    }

    /// Starts fetching the memory for a group that has its routes. In a loop of their own, the fetches also overlap their
    /// walks of the page tables.
    #[inline(always)]
    pub fn expect(&self, group: &Group, with_extras: u64) {
        if self.opened.len() > NEAR_SHARDS {
            for_each_place(
                group.len,
                #[inline(always)]
                |at| self.rows.expect(group.routes[at].shard),
            );
        }
        for at in places(with_extras) {
            self.extras.expect(group.routes[at].shard);
        }
    }

    /// Logs a group that has its routes. Returns its packets of 64 KiB or more.
    #[inline(always)]
    pub fn add(&mut self, group: &Group, with_extras: u64) -> u64 {
        let mut rows = self.rows.appender();
        for (packet, route) in group.packets[..group.len].iter().zip(&group.routes) {
            rows.append(route.shard, &packet.row).0[Row::NUMBER] = route.opening;
        }
        let mut openings = self.openings.appender();
        for at in places(group.with_openings) {
            openings.append(group.routes[at].shard, &group.openings[at]);
        }
        let (mut extras, mut huge) = (self.extras.appender(), 0);
        for at in places(with_extras) {
            extras.append(group.routes[at].shard, &group.packets[at].extra);
            huge |= u64::from(group.packets[at].extra.len_high != 0) << at;
        }
        self.size.items += group.len;
        self.size.extras += with_extras.count_ones() as usize;
        huge
    }

    /// Ends the step, and takes out its logs.
    pub fn close(&mut self) -> impl Iterator<Item = RowLog> {
        self.opened.fill(0);
        self.size = StepSize::default();
        let lists = self.rows.close().zip(self.openings.close()).zip(self.extras.close());
        lists.map(|((rows, openings), extras)| RowLog { rows, openings, extras })
    }

    /// Keeps the memory of a log that has been sealed.
    pub fn reuse(&mut self, RowLog { rows, openings, extras }: RowLog) {
        self.rows.reuse(rows);
        self.openings.reuse(openings);
        self.extras.reuse(extras);
    }

    /// Between steps, frees all that it keeps.
    pub fn shrink(&mut self) {
        *self = Logs::new(self.opened.len() as u16);
    }
}
