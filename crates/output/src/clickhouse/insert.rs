//! ClickHouse as a target: each block exactly once.
//!
//! The table itself says whether it has a block, however long ago that was sent. What it cannot show is an insert that is
//! still on its way, from a shipper that has died or given up. The server's deduplication token covers that.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, Once};
use std::time::Duration;

use anyhow::anyhow;
use clickhouse::Client;
use clickhouse::error::Error;
use crosstap_report::spans_text;
use crosstap_sink::{Block, Held, Lifetime, TABLE_ID_PREFIX};

use super::block::{BlockPacker, NativeBlock};
use super::definition::{Definition, Engine};
use super::prepare::{CURE, Prepared, own_definition, prepare};
use super::presence::{self, BlockState, Comparison, Tallies, times_of};
use super::progress::{self, BlockList, ServerTime, Statement};
use super::replicas::{LATEST_PARTS, Server};
use super::settings::Profile;
use super::ttl::TtlRules;
use super::{TableAddress, explain, insert_compressed};
use crate::lock;
use crate::target::{DeliveryFailure, Needs, Target};

const REQUEST_TIME: Duration = Duration::from_secs(120);
/// The servers of a spread wait so long at their start for one that is silent.
const ROLL_CALL_TIME: Duration = Duration::from_secs(10);
/// A server that dies between noting a token and storing its block drops every later insert with that token, and
/// reports success. So a block has a series of tokens, which all shippers try in the same order. Rows that are deleted
/// leave their token spent too, so each refill adds one.
const TOKENS: u32 = 4;
/// The server's errors that waiting does not mend.
const REFUSALS: [&str; 9] = [
    "(AUTHENTICATION_FAILED)",
    "(REQUIRED_PASSWORD)",
    "(ACCESS_DENIED)",
    "(READONLY)",
    "(SETTING_CONSTRAINT_VIOLATION)",
    "(UNKNOWN_DATABASE)",
    "(UNKNOWN_TABLE)",
    "(UNKNOWN_IDENTIFIER)",
    "(UNKNOWN_SETTING)",
];

pub struct Inserter {
    client: Client,
    table: TableAddress,
    addresses: String,
    engine: Engine,
    server: Server,
    expiry_warning: Once,
    /// The rules that this process has replaced. They excuse the blocks that they had deleted.
    earlier_rules: Mutex<Option<TtlRules>>,
    refills: AtomicU32,
}

impl Inserter {
    /// Creates the table or brings it up to date.
    pub async fn connect(table: &TableAddress, needs: &Needs) -> Result<Inserter, DeliveryFailure> {
        let mut client = table.client().map_err(DeliveryFailure::Lasting)?;
        let exact = ask(table, Profile::read(&client)).await?.for_shipping(&client);
        let Prepared { engine, earlier_rules } = ask(table, prepare(&exact, table, needs)).await?;
        let server = ask(table, Server::ask(&exact)).await?;
        match engine {
            Engine::Plain => {}
            Engine::Shared => client = client.with_setting(LATEST_PARTS.0, LATEST_PARTS.1),
            // An earlier run may have shipped to another replica.
            Engine::Replicated => ask(table, server.await_replica(&exact, table, true)).await?,
        }
        // Each insert needs this right, so a user without it is told at once.
        ask(table, presence::may_be_detached(&exact, table, &Block::of_day(Block::UNKNOWN, 0, 0))).await?;
        Ok(Inserter {
            engine,
            server,
            client,
            table: table.clone(),
            addresses: needs.addresses.clone(),
            expiry_warning: Once::new(),
            earlier_rules: earlier_rules.into(),
            refills: 0.into(),
        })
    }

    /// Names the table and its server, so that two shippers to different ones do not use one cursor at once.
    pub fn id(&self) -> String {
        let name = format!("{}.{}", self.table.database, self.table.name);
        format!(
            "{TABLE_ID_PREFIX}{name:.200}{}@{}",
            self.table.place.suffix(),
            if self.engine == Engine::Shared { "" } else { &self.server.0 }
        )
    }

    /// Whether this server is the one for that record file.
    pub fn holds(&self, path: &str) -> bool {
        self.table.place.holds(path)
    }

    /// Its [id](Inserter::id), if that tells this table from all others. Two services' shared tables of one name have the same id.
    pub fn unique_id(&self) -> Option<String> {
        (self.engine != Engine::Shared).then(|| self.id())
    }

    /// Fails if the address has come to lead to another server.
    pub async fn check_server(&self) -> Result<(), DeliveryFailure> {
        self.ask(async |client| self.trust(&Server::ask(client).await?.0)).await
    }

    pub fn allow_for_refills(&self, refills: u32) {
        self.refills.store(refills, Ordering::Relaxed);
    }

    pub fn forget_earlier_rules(&self) {
        *lock(&self.earlier_rules) = None;
    }

    /// A checksum of the table's TTL rules.
    pub async fn rules(&self) -> Result<u64, DeliveryFailure> {
        self.ask(async |client| Ok(self.definition(client).await?.ttl.checksum())).await
    }

    pub async fn tallies(&self) -> Result<Tallies, DeliveryFailure> {
        self.ask(async |client| Tallies::read(client, &self.table, 0..=u64::MAX).await).await
    }

    pub async fn blocks_of_day(&self, day: u64) -> Result<Vec<Block>, DeliveryFailure> {
        let sql = super::query::blocks_of_days(&self.table.in_sql(), &[day]);
        let found = self.ask(async |client| client.query_raw(&sql).fetch_all::<(u64, u64)>().await).await?;
        Ok(found.into_iter().map(|(id, rows)| Block::of_day(id, rows, day)).collect())
    }

    pub async fn compare(&self, blocks: &[Block]) -> Result<Comparison, DeliveryFailure> {
        self.ask(async |client| {
            let (definition, earlier_rules) =
                (self.definition(client).await?, lock(&self.earlier_rules).clone());
            let mut found = Comparison::make(client, &self.table, &definition, blocks).await?;
            if let Some(ttl) = earlier_rules {
                let lacking = Vec::from_iter(found.missing.values().chain(found.thinned.values()).copied());
                let earlier = Definition { ttl, ..definition };
                let then = Comparison::make(client, &self.table, &earlier, &lacking).await?;
                found.expired.extend(then.expired);
                found.thinned = then.thinned;
                found.missing.retain(|id, _| !found.expired.contains(id));
            }
            Ok(found)
        })
        .await
    }

    /// The ids of those of the blocks that the table lacks, and would delete at once.
    pub async fn unwanted(&self, blocks: &[Block]) -> Result<HashSet<u64>, DeliveryFailure> {
        if blocks.is_empty() {
            return Ok(HashSet::new());
        }
        self.ask(async |client| {
            Ok(Comparison::make(client, &self.table, &self.definition(client).await?, blocks).await?.expired)
        })
        .await
    }

    pub async fn lifetimes(&self, blocks: &[Block]) -> Result<HashMap<u64, Lifetime>, DeliveryFailure> {
        self.ask(async |client| {
            presence::lifetimes(client, &self.table, &self.definition(client).await?, blocks).await
        })
        .await
    }

    /// Fails if the table may yet get one of the blocks from a backup or from detached parts, or does not say.
    pub async fn check_settled(&self, blocks: &[Block]) -> Result<(), DeliveryFailure> {
        self.ask(async |client| self.await_replica(client).await).await?;
        let refusal = |cause| Err(DeliveryFailure::Lasting(cause));
        for blocks in presence::by_day(blocks).into_values() {
            if self
                .ask(async |client| presence::may_be_detached(client, &self.table, blocks[0]).await)
                .await?
            {
                return refusal(self.detached(blocks[0]));
            }
        }
        match self.ask(presence::is_restoring).await? {
            true => {
                refusal(anyhow!("{}: its server runs a RESTORE. Wait until that is complete", self.table))
            }
            false => Ok(()),
        }
    }

    pub async fn server_time(&self) -> Result<ServerTime, DeliveryFailure> {
        self.ask(progress::now).await
    }

    pub async fn stated(&self, sink_id: &str) -> Result<Option<Statement>, DeliveryFailure> {
        let found = self.ask(async |client| progress::statements(client, &self.table).await).await?;
        Ok(found.into_iter().find(|found| found.sink_id == sink_id).and_then(|found| found.statement))
    }

    pub async fn state(
        &self,
        sink_id: &str,
        as_of: ServerTime,
        own: &Statement,
    ) -> Result<(), DeliveryFailure> {
        let json = serde_json::to_string(own).expect("its keys are numbers, and JSON has all its values");
        let key = progress::statement_key(&self.table, sink_id);
        self.ask(async |client| progress::put(client, &self.table, &key, as_of, &json).await).await
    }

    /// Those of a sink's late gaps, given by their paths, that the table lacks.
    pub async fn lacking_late_gaps<T>(
        &self,
        sink_id: &str,
        mut gaps: Vec<(String, T)>,
    ) -> Result<Vec<(String, T)>, DeliveryFailure> {
        if !gaps.is_empty() {
            let keys = self.ask(async |client| super::late_gaps::keys(client, &self.table).await).await?;
            gaps.retain(|(path, _)| !keys.contains(&super::late_gaps::key(&self.table, sink_id, path)));
        }
        Ok(gaps)
    }

    pub async fn put_late_gap(
        &self,
        (sink_id, path): (&str, &str),
        as_of: ServerTime,
        gap: &crosstap_record::LateGap<String>,
    ) -> Result<(), DeliveryFailure> {
        let (key, line) =
            (super::late_gaps::key(&self.table, sink_id, path), crosstap_export::late_gaps::line(gap));
        self.ask(async |client| progress::put(client, &self.table, &key, as_of, &line).await).await
    }

    /// The blocks that were last listed for a sink's day.
    pub async fn listed_blocks(&self, sink_id: &str, day: u64) -> Result<Vec<Block>, DeliveryFailure> {
        let key = progress::list_key(&self.table, sink_id, day);
        self.ask(async |client| progress::listed_blocks(client, &self.table, &key).await).await
    }

    /// Tells searches which blocks the table should have of a sink's day, unless the `earlier` list has the same. Returns the
    /// list's time and checksum. A user who may not write it can make no statement either.
    pub async fn list_blocks(
        &self,
        (sink_id, day): (&str, u64),
        as_of: ServerTime,
        blocks: &[Block],
        earlier: Option<BlockList>,
    ) -> Result<(ServerTime, u64), DeliveryFailure> {
        let (key, text) = (progress::list_key(&self.table, sink_id, day), progress::list_text(blocks));
        let checksum = progress::checksum(&text);
        if let Some(earlier) = earlier.filter(|earlier| earlier.checksum == checksum) {
            return Ok((earlier.written, checksum));
        }
        match self.ask(async |client| progress::put(client, &self.table, &key, as_of, &text).await).await {
            Ok(()) | Err(DeliveryFailure::Lasting(_)) => Ok((as_of, checksum)),
            Err(failure) => Err(failure),
        }
    }

    /// The user's profile can change at any time.
    async fn exact_client(&self) -> Result<Client, DeliveryFailure> {
        Ok(ask(&self.table, Profile::read(&self.client)).await?.for_shipping(&self.client))
    }

    async fn ask<T>(
        &self,
        request: impl AsyncFnOnce(&Client) -> Result<T, Error>,
    ) -> Result<T, DeliveryFailure> {
        ask(&self.table, request(&self.exact_client().await?)).await
    }

    /// It is read each time, since another share or an operator may have changed it.
    async fn definition(&self, client: &Client) -> Result<Definition, Error> {
        own_definition(client, &self.table, &self.addresses).await
    }

    /// Fails unless the server with this id speaks for the table.
    fn trust(&self, server: &str) -> Result<(), Error> {
        if self.engine == Engine::Shared { Ok(()) } else { self.server.check(server) }
    }

    async fn await_replica(&self, client: &Client) -> Result<(), Error> {
        match self.engine {
            Engine::Replicated => self.server.await_replica(client, &self.table, false).await,
            Engine::Plain | Engine::Shared => Ok(()),
        }
    }

    async fn state_of(
        &self,
        client: &Client,
        definition: &Definition,
        block: &Block,
    ) -> Result<BlockState, Error> {
        let (server, state) = presence::state_of(client, &self.table, definition, block).await?;
        self.trust(&server).map(|()| state)
    }

    fn detached(&self, block: &Block) -> anyhow::Error {
        anyhow!(
            "{}: it has detached parts that may hold the rows of {}. Attach or drop them first",
            self.table,
            spans_text(&times_of([block])).unwrap_or_default()
        )
    }

    /// A shipper that was killed may have sent the block before its day was detached. That frees its token.
    async fn insert(&self, client: &Client, native: &NativeBlock, token: u32) -> Result<(), DeliveryFailure> {
        if ask(&self.table, presence::may_be_detached(client, &self.table, &native.block)).await? {
            return Err(DeliveryFailure::Passing(self.detached(&native.block)));
        }
        let token = format!("{:016x}-{}-{token}", native.block.id, native.latest.as_micros());
        let client = client.clone().with_setting("insert_deduplication_token", token);
        let sql = format!("INSERT INTO {} FORMAT Native", self.table.in_sql());
        ask(&self.table, insert_compressed(&client, &sql, native.bytes.clone())).await
    }
}

impl Target for Inserter {
    type Packer = BlockPacker;
    const HAS_BLOCKS: bool = true;

    async fn send(&self, native: &mut NativeBlock) -> Result<Option<Block>, DeliveryFailure> {
        let (table, client, block) = (&self.table, &self.exact_client().await?, native.block);
        let mut tokens = 0..TOKENS.saturating_add(self.refills.load(Ordering::Relaxed));
        loop {
            let definition = ask(table, self.definition(client)).await?;
            let mut state = ask(table, self.state_of(client, &definition, &block)).await?;
            // Another replica may have taken the last insert, or its token.
            if self.engine == Engine::Replicated && tokens.start > 0 && state != BlockState::Stored {
                ask(table, self.await_replica(client)).await?;
                state = ask(table, self.state_of(client, &definition, &block)).await?;
            }
            let ended = Lifetime { end: 0, rules: definition.ttl.checksum() };
            match (state, tokens.next()) {
                (BlockState::Stored, _) => {
                    let lifetimes =
                        ask(table, presence::lifetimes(client, table, &definition, &[block])).await?;
                    // A rule may have deleted all its rows just now.
                    let selects_rows = definition.ttl.selects_rows(&definition.other_columns());
                    let lifetime = lifetimes.get(&block.id).copied().or(selects_rows.then_some(ended));
                    return Ok(Some(Block { lifetime, ..block }));
                }
                (state @ BlockState::Expired, _) | (state @ BlockState::MaybeExpired, None) => {
                    let warn = || tracing::warn!("records that the TTL of {table} deletes are left out");
                    self.expiry_warning.call_once(warn);
                    return Ok(Some(match state {
                        BlockState::Expired => Block { held: Held::LeftOut, ..block },
                        _ => Block { lifetime: Some(ended), ..block },
                    }));
                }
                (_, Some(token)) => self.insert(client, native, token).await?,
                (BlockState::Absent, None) => {
                    return Err(DeliveryFailure::Lasting(anyhow!(
                        "{table} takes rows and then does not show them. The address must lead to one server, and no row \
                         policy may hide them"
                    )));
                }
            }
        }
    }
}

/// Creates the tables that a spread's servers lack, once all have answered and none objects. So a wrong list changes nothing.
/// If none that answers lacks its table, it waits for no other.
///
/// A new table gets the retention of the others. That is returned, for a server that is away and comes back empty.
pub async fn prepare_servers(tables: &[&TableAddress], needs: &Needs) -> Result<TtlRules, DeliveryFailure> {
    let read_rules = async |table: &&TableAddress| {
        let client = table.client().map_err(DeliveryFailure::Lasting)?;
        let look = async {
            let found = Definition::read(&Profile::read(&client).await?.for_shipping(&client), table).await?;
            found.iter().try_for_each(|found| found.check_addresses(&needs.addresses, CURE))?;
            Ok(found.map(|found| found.ttl.retention()))
        };
        ask_within(ROLL_CALL_TIME, table, look).await
    };
    let (mut lacking, mut silent, mut held) = (Vec::new(), Vec::new(), Vec::new());
    for (table, answer) in tables.iter().zip(futures::future::join_all(tables.iter().map(read_rules)).await) {
        match answer {
            Ok(Some(rules)) => held.push(needs.keep.map(|keep| rules.keeping(keep)).unwrap_or(rules)),
            Ok(None) => lacking.push(table),
            Err(failure @ DeliveryFailure::Passing(_)) => silent.push(failure),
            Err(refusal) => return Err(refusal),
        }
    }
    if !silent.is_empty() && (!lacking.is_empty() || silent.len() == tables.len()) {
        return Err(silent.swap_remove(0));
    }
    held.dedup();
    if held.len() > 1 {
        let rules = Vec::from_iter(held.drain(..).map(|rules| format!("'{}'", rules.in_sql()))).join(", ");
        let problem = format!(
            "the servers' tables have different TTL rules: {rules}. Make them the same, as --keep does for the age"
        );
        if !lacking.is_empty() {
            return Err(DeliveryFailure::Lasting(anyhow!(problem)));
        }
        tracing::warn!("{problem}");
    }
    let needs =
        Needs { first_rules: held.pop().unwrap_or_default(), addresses: needs.addresses.clone(), ..*needs };
    // In turn, so that a server with two names in the list gets the first of its places.
    for table in lacking {
        Inserter::connect(table, &needs).await?;
    }
    Ok(needs.first_rules)
}

async fn ask<T>(
    table: &TableAddress,
    request: impl Future<Output = Result<T, Error>>,
) -> Result<T, DeliveryFailure> {
    ask_within(REQUEST_TIME, table, request).await
}

async fn ask_within<T>(
    limit: Duration,
    table: &TableAddress,
    request: impl Future<Output = Result<T, Error>>,
) -> Result<T, DeliveryFailure> {
    let answer = tokio::time::timeout(limit, request).await.unwrap_or(Err(Error::TimedOut));
    answer.map_err(|error| {
        let kind = match &error {
            Error::BadResponse(text) if REFUSALS.iter().any(|name| text.contains(name)) => {
                DeliveryFailure::Lasting
            }
            Error::SchemaMismatch(_) | Error::InvalidParams(_) => DeliveryFailure::Lasting,
            _ => DeliveryFailure::Passing,
        };
        kind(anyhow!("{table}: {}", explain(error)))
    })
}
