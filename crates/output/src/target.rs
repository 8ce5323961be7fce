//! What the delivery loop asks of a target.

use std::sync::Arc;
use std::time::Duration;

use crosstap_export::{Labels, late_gaps};
use crosstap_record::{LateGap, Record};
use crosstap_sink::Block;
use tokio::sync::Semaphore;

use crate::pseudonyms::Form;

pub trait Target {
    type Packer: Packer;
    /// Whether it can be asked later for what it has confirmed.
    const HAS_BLOCKS: bool = false;

    /// Returns once the target has the whole batch. It may have been given the batch before. One that has blocks returns
    /// the batch's.
    async fn send(
        &self,
        batch: &mut <Self::Packer as Packer>::Batch,
    ) -> Result<Option<Block>, DeliveryFailure>;

    /// For a target that counts a repeated record twice: a permit for each that a failure may repeat. No batch is larger.
    fn repeat_budget(&self) -> Option<Arc<Semaphore>> {
        None
    }

    /// Comes before a file's first batch, and fails while the target is known to be away. Its answer is for
    /// [`Target::confirm`].
    async fn begin_file(&self) -> Result<u64, DeliveryFailure> {
        Ok(0)
    }

    /// For a target whose refusals come late: fails if the file that began so must be sent again. Others are sent meanwhile.
    async fn confirm(&self, _began: u64) -> anyhow::Result<()> {
        Ok(())
    }

    /// Tells of a gap that may mark records which were sent without it. A table gets them with its statements instead.
    /// A target that takes only records leaves it to the log.
    async fn send_late_gap(&self, gap: &LateGap<String>) -> Result<(), DeliveryFailure> {
        tracing::warn!(
            "records that were written before this gap was found lack its marks: {}",
            late_gaps::line(gap)
        );
        Ok(())
    }

    /// Lets what was sent outlast a loss of power, if sending alone does not. It comes before a file's receipt.
    async fn make_durable(&self) -> anyhow::Result<()> {
        Ok(())
    }
}

/// What a shipper needs of its target.
pub struct Needs {
    /// The word for how it ships addresses.
    pub addresses: String,
    /// Whether its cursor shows that it has always shipped them so.
    pub is_registered: bool,
    /// A table's retention. Without it, that stays as it is.
    pub keep: Option<Duration>,
    /// The rules with which a table is created.
    pub first_rules: crate::clickhouse::TtlRules,
}

/// Encodes records as one batch. A batch has at least one record, and all are of one file and one UTC day.
pub trait Packer: Default + 'static {
    type Batch: Send + 'static;
    const MOST_RECORDS: usize;

    fn push(&mut self, record: &Record, labels: &Labels);

    /// Follows each push. Only a target that is searched needs to know how the record's addresses were hidden.
    fn note_forms(&mut self, _: [Form; 2]) {}

    /// Only a table's rows say which sink they are from.
    fn note_sink(&mut self, _id: u64) {}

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

    pub fn cause(&self) -> &anyhow::Error {
        let (DeliveryFailure::Passing(error) | DeliveryFailure::Lasting(error)) = self;
        error
    }
}
