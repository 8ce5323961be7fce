//! What the delivery loop asks of a target.

use crosstap_export::Labels;
use crosstap_record::Record;

pub trait Target {
    type Packer: Packer;

    /// Returns once the target has the whole batch. It may have been given the batch before.
    async fn send(&self, batch: &<Self::Packer as Packer>::Batch) -> Result<(), DeliveryFailure>;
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
