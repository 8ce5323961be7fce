//! Makes sure that a block which seems absent is on no other replica either.
//!
//! Replicas share their tokens, so a block's first insert is safe on any. A further token is safe only on the word of a server
//! that has every insert confirmed so far. In ClickHouse Cloud a setting gives each query that. Elsewhere the shipper keeps to
//! one server, and waits until that has caught up.

use std::time::Duration;

use clickhouse::Client;
use clickhouse::error::Error;
use tokio::time::{Instant, sleep};

use super::TableAddress;

/// Lets a query of a `SharedMergeTree` see all inserts. To a `ReplicatedMergeTree` it means something else.
pub const LATEST_PARTS: (&str, &str) = ("select_sequential_consistency", "1");
/// Tells which server answers a query.
pub const SERVER_ID: &str = "hex(serverUUID())";
const LOOK_INTERVAL: Duration = Duration::from_millis(200);
const CATCH_UP_TIME: Duration = Duration::from_secs(10);

/// The server that has answered first.
pub struct Server(pub String);

impl Server {
    pub async fn ask(client: &Client) -> Result<Server, Error> {
        client.query_raw(&format!("SELECT {SERVER_ID}")).fetch_one().await.map(Server)
    }

    /// Fails unless this is the one that has given the answer with this id.
    pub fn check(&self, id: &str) -> Result<(), Error> {
        if id == self.0 {
            return Ok(());
        }
        Err(Error::SchemaMismatch(
            "another server has answered at this address, and may lack blocks that the first has taken. Give the address of \
             one server, and not of a balancer. After a failover, start the shipper again"
                .into(),
        ))
    }

    /// Ends once its replica has fetched all that any had taken before. The table's log may be empty only if it `may_be_new`.
    pub async fn await_replica(
        &self,
        client: &Client,
        table: &TableAddress,
        may_be_new: bool,
    ) -> Result<(), Error> {
        let sql = format!(
            "SELECT {SERVER_ID}, toBool(total_replicas > 0), toUInt64(log_max_index), toUInt64(log_pointer), \
             toUInt64(inserts_in_queue) FROM system.replicas WHERE database = ? AND table = ?"
        );
        let (limit, mut goal, mut is_queued) = (Instant::now() + CATCH_UP_TIME, None, false);
        while Instant::now() < limit {
            let status = client.query(&sql).bind(&table.database).bind(&table.name);
            let status = status.fetch_optional::<(String, bool, u64, u64, u64)>().await?;
            if let Some((id, reaches_keeper, last_entry, next_entry, inserts)) = status {
                self.check(&id)?;
                // A server reads its queue before its place in the log, so that only a later answer shows what it has queued.
                if is_queued && inserts == 0 {
                    return Ok(());
                } else if !is_queued && reaches_keeper {
                    let goal = *goal.get_or_insert(last_entry);
                    is_queued = next_entry > goal || may_be_new && goal == 0;
                }
            }
            sleep(LOOK_INTERVAL).await;
        }
        Err(Error::BadResponse("its replica has not fetched all that the others have taken".into()))
    }
}
