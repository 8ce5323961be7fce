//! A cursor's receipts are for one target. The shipper that started last has it, and any to another target stops.

use std::sync::MutexGuard;

use crosstap_sink::ShipperCursor;

use super::Shipper;

#[derive(Debug, thiserror::Error)]
#[error("a shipper to another target has taken the cursor {0}. Give each target its own --name")]
pub struct Displaced(String);

impl Shipper {
    /// Makes the cursor that of the target with this `id`, and drops receipts that the target cannot have.
    pub(super) async fn claim(&self, cursor: &ShipperCursor, id: &str, is_empty: bool) -> anyhow::Result<()> {
        *self.claimed() = id.to_owned();
        let is_kept =
            self.insist_on(cursor.sink(), async || cursor.keep_to_target(id, is_empty).await).await?;
        anyhow::ensure!(is_kept, Displaced(cursor.location()));
        Ok(())
    }

    /// Fails with [`Displaced`] unless the cursor is still this target's.
    pub(super) async fn check_claim(&self, cursor: &ShipperCursor) -> anyhow::Result<()> {
        let id = self.claimed().clone();
        match self.insist_on(cursor.sink(), async || cursor.is_taken_from(&id).await).await? {
            true => Err(Displaced(cursor.location()).into()),
            false => Ok(()),
        }
    }

    pub(super) fn claimed(&self) -> MutexGuard<'_, String> {
        crate::lock(&self.claimed)
    }
}
