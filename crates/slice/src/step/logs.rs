//! Every shard's log while a step fills.

use crosstap_packet::Row;

use super::StepSize;
use super::filing_thread::FilingThread;
use super::group::{PacketGroup, places};
use super::lists::StepLists;
use super::packets::{GroupPackets, GroupSource};
use crate::rows::RowLog;
use crate::unrolled::for_each_place;

/// The ends of so many logs stay in the cache from one packet to the next.
const NEAR_SHARDS: usize = 256;

pub struct Logs {
    /// They are empty while a `filing` thread has the step's.
    lists: StepLists,
    filing: Option<Box<FilingThread>>,
    /// How many openings each shard has.
    opened: Vec<u32>,
    size: StepSize,
}

impl Logs {
    pub fn new(shards: u16) -> Logs {
        let shards = usize::from(shards);
        Logs {
            lists: StepLists::new(shards),
            filing: None,
            opened: vec![0; shards],
            size: StepSize::default(),
        }
    }

    #[inline(always)]
    pub fn size(&self) -> StepSize {
        self.size
    }

    /// Returns the number of a shard's next opening, which must come with the next group that is added.
    #[inline(always)]
    pub fn open(&mut self, shard: u16) -> u32 {
        if self.filing.is_none() {
            self.lists.openings.appender().expect(shard);
        }
        self.size.openings += 1;
        let opened = &mut self.opened[usize::from(shard)];
        std::mem::replace(opened, *opened + 1)
    }

    /// Starts fetching the memory for a group that has its routes. In a loop of their own, the fetches also overlap their
    /// walks of the page tables.
    #[inline(always)]
    pub fn expect(&mut self, group: &PacketGroup, with_extras: u64) {
        if self.filing.is_some() {
            return;
        }
        let (rows, extras) = (self.lists.rows.appender(), self.lists.extras.appender());
        if self.opened.len() > NEAR_SHARDS {
            for_each_place(
                group.len,
                #[inline(always)]
                |at| rows.expect(group.routes[at].shard),
            );
        }
        for at in places(with_extras) {
            extras.expect(group.routes[at].shard);
        }
    }

    /// Logs a group that has its routes. Returns a set of its packets that holds those of 64 KiB or more.
    #[inline(always)]
    pub fn add(&mut self, packets: &impl GroupPackets, group: &PacketGroup, with_extras: u64) -> u64 {
        self.size.items += group.len;
        self.size.extras += with_extras.count_ones() as usize;
        if let Some(filing) = &mut self.filing {
            filing.add(packets.form(), group, with_extras);
            return with_extras;
        }
        let mut rows = self.lists.rows.appender();
        for (row, route) in packets.rows().zip(&group.routes[..group.len]) {
            let logged = rows.append(route.shard, row);
            logged.0[Row::NUMBER] = route.opening;
            if let GroupSource::Lent(lent) = packets.form() {
                logged.0[Row::CLOCK] = row.0[Row::CLOCK] + lent.delay;
            }
        }
        let mut openings = self.lists.openings.appender();
        for at in places(group.with_openings) {
            openings.append(group.routes[at].shard, &group.openings[at]);
        }
        let (mut extras, mut huge) = (self.lists.extras.appender(), 0);
        for at in places(with_extras) {
            extras.append(group.routes[at].shard, packets.extra(at));
            huge |= u64::from(packets.extra(at).len_high != 0) << at;
        }
        huge
    }

    /// Leaves the lists to a thread, up to the step's end.
    pub fn start_filing(&mut self) {
        self.filing.get_or_insert_with(|| Box::new(FilingThread::start(self.lists.take())));
    }

    /// Ends the step, and takes out its logs.
    pub fn close(&mut self) -> impl Iterator<Item = RowLog> {
        if let Some(filing) = self.filing.take() {
            self.lists = filing.finish();
        }
        self.opened.fill(0);
        self.size = StepSize::default();
        let lists = self.lists.rows.close().zip(self.lists.openings.close()).zip(self.lists.extras.close());
        lists.map(|((rows, openings), extras)| RowLog { rows, openings, extras })
    }

    /// Keeps the memory of a log that has been sealed.
    pub fn reuse(&mut self, RowLog { rows, openings, extras }: RowLog) {
        self.lists.rows.reuse(rows);
        self.lists.openings.reuse(openings);
        self.lists.extras.reuse(extras);
    }

    /// Between steps, frees all that it keeps.
    pub fn shrink(&mut self) {
        *self = Logs::new(self.opened.len() as u16);
    }
}
