//! Lets a new cursor go on from the one that has shipped to the same table at another address, or under another name.
//!
//! Without that one's receipts it would not miss what a backup lacks, and would bring back what the operator has deleted.

use crosstap_sink::{Receipt, Registration, ShipperCursor};

use super::Shipper;
use crate::clickhouse::Inserter;

impl Shipper {
    /// Comes before the cursor's first claim, so that a copy that is cut short is made again.
    pub(super) async fn adopt_receipts(&self, table: &Inserter, own: &Registration) -> anyhow::Result<()> {
        let (cursor, sink) = (&self.cursor, self.cursor.sink());
        for other in self.insist_on(sink, async || cursor.forerunners(&table.id(), own).await).await? {
            if self.is_for_this_table(&other, table).await? && self.has_shipped_to(&other, table).await? {
                tracing::warn!(
                    "going on from the receipts in {}, of whose blocks the table has some. If that shipper is retired, delete \
                     that folder",
                    other.location()
                );
                return self.insist_on(sink, async || cursor.adopt(&other).await).await;
            }
        }
        Ok(())
    }

    /// Every table of a sink gets the same blocks, so those prove nothing. It must be the `other` cursor's very server, or have
    /// the statement of that cursor's table, as after a restore on a new one.
    async fn is_for_this_table(&self, other: &ShipperCursor, table: &Inserter) -> anyhow::Result<bool> {
        let sink_id = format!("{:016x}", self.insist_on(other.sink(), async || other.sink_id().await).await?);
        let stated = self.insist(async || table.stated(&sink_id).await).await?;
        for id in table.unique_id().iter().chain(stated.iter().flat_map(|stated| &stated.table)) {
            if self.insist_on(other.sink(), async || other.is_for(id).await).await? {
                return Ok(true);
            }
        }
        Ok(stated.is_some_and(|stated| stated.table.is_none() && stated.shipper == other.name()))
    }

    /// Whether the table has any block of the `other` cursor's receipts.
    async fn has_shipped_to(&self, other: &ShipperCursor, table: &Inserter) -> anyhow::Result<bool> {
        for day in self.insist_on(other.sink(), async || other.receipt_days().await).await? {
            let lists = self.insist_on(other.sink(), async || other.receipts_of_day(day).await).await?;
            let receipts = lists.into_iter().flat_map(|list| list.receipts);
            let blocks = Vec::from_iter(receipts.filter_map(|Receipt { blocks, .. }| blocks).flatten());
            let found = self.insist(async || table.compare(&blocks).await).await?;
            if blocks.iter().any(|block| found.has(block)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
