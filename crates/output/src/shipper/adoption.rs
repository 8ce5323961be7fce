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
            if self.has_shipped_to(&other, table).await? {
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
