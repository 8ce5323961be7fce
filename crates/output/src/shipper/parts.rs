//! Bounds what a failure repeats, for a target that counts a repeated record twice.
//!
//! All workers share a budget of records that may be on their way, or confirmed without the cursor saying so. A batch gives its
//! part back once the cursor has a note of it, or the receipt of its file.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Keeps for each file how many of its batches are confirmed.
pub trait BatchNotes {
    async fn read_note(&self, path: &str) -> anyhow::Result<u64>;
    async fn write_note(&self, path: &str, batches: u64) -> anyhow::Result<()>;
    async fn delete_note(&self, path: &str) -> anyhow::Result<()>;
}

/// How far one file has come.
pub struct Parts {
    budget: Arc<Semaphore>,
    path: String,
    /// The batches that have had their turn, and those that the cursor has a note of.
    turns: u64,
    noted: u64,
    /// The last batch's part of the budget.
    unnoted: Option<OwnedSemaphorePermit>,
}

impl Parts {
    pub fn new(budget: Arc<Semaphore>, path: &str) -> Parts {
        Parts { budget, path: path.into(), turns: 0, noted: 0, unnoted: None }
    }

    /// Waits until the next batch may be sent, and returns false if an earlier try has delivered it. Those before it must have
    /// been confirmed.
    pub async fn admit(
        &mut self,
        notes: &impl BatchNotes,
        records: usize,
        is_full: bool,
    ) -> anyhow::Result<bool> {
        // Most files are one batch, and cost the cursor no request.
        if self.turns == 0 && is_full {
            self.noted = notes.read_note(&self.path).await?;
        }
        self.note(notes).await?;
        self.turns += 1;
        if self.turns > self.noted {
            self.unnoted = Some(self.budget.clone().acquire_many_owned(records.try_into()?).await?);
        }
        Ok(self.unnoted.is_some())
    }

    /// Notes that all batches so far are confirmed.
    pub async fn note(&mut self, notes: &impl BatchNotes) -> anyhow::Result<()> {
        if let Some(_part) = self.unnoted.take() {
            notes.write_note(&self.path, self.turns).await?;
            self.noted = self.turns;
        }
        Ok(())
    }

    /// For when the file has its receipt.
    pub async fn end(self, notes: &impl BatchNotes) -> anyhow::Result<()> {
        drop(self.unnoted);
        if self.noted == 0 { Ok(()) } else { notes.delete_note(&self.path).await }
    }
}
