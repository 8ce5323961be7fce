//! What the delivery loop asks of a target.

use std::time::Duration;

use crosstap_export::Labels;
use crosstap_record::Record;

pub trait Target {
    type Packer: Packer;

    /// Returns once the target has the whole batch. It may have been given the batch before.
    async fn send(&self, batch: &mut <Self::Packer as Packer>::Batch) -> Result<(), DeliveryFailure>;

    /// Lets what was sent outlast a loss of power, if sending alone does not. It comes before a file's receipt.
    async fn make_durable(&self) -> anyhow::Result<()> {
        Ok(())
    }

    /// Checks that the target still has all that it has confirmed, and gives lines by which it can be asked that again.
    /// `None` if it cannot be asked. It comes before a file's receipt.
    async fn vouch(&self) -> Result<Option<String>, DeliveryFailure> {
        Ok(None)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the table has lost rows that were shipped to it, as by a restore")]
pub struct GoneBack;

/// What a shipper needs of its target.
pub struct Needs {
    /// The word for how it ships addresses.
    pub addresses: String,
    /// Whether its cursor shows that it has always shipped them so.
    pub is_registered: bool,
    /// A table's retention. Without it, that stays as it is.
    pub keep: Option<Duration>,
}

/// Encodes records as one batch. A batch has at least one record, and all are of one file and one UTC day.
pub trait Packer: Default + 'static {
    type Batch: Send + 'static;
    const MOST_RECORDS: usize;

    fn push(&mut self, record: &Record, labels: &Labels);

    /// `origin` names the file and the batch's place in it, and is the same whenever the file is shipped.
    fn finish(self, origin: &str) -> Self::Batch;
}

#[derive(Debug)]
pub enum DeliveryFailure {
    /// Another try may succeed.
    Passing(anyhow::Error),
    /// The shipper must end.
    Lasting(anyhow::Error),
}

impl DeliveryFailure {
    pub fn passing(error: impl Into<anyhow::Error>) -> DeliveryFailure {
        DeliveryFailure::Passing(error.into())
    }
}
