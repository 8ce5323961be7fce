//! The time constants that depend on each other. Each relation between them is asserted at compile time,
//! with its reason. A constant that stands alone stays beside its use.

use crate::{Micros, relation};

pub const MICROSECOND: Micros = Micros::from_micros(1);
pub const MILLISECOND: Micros = Micros::from_millis(1);
pub const SECOND: Micros = Micros::from_secs(1);
pub const MINUTE: Micros = Micros::from_secs(60);
pub const HOUR: Micros = MINUTE.times(60);
pub const DAY: Micros = HOUR.times(24);

/// The longest round trip between two machines at which a cluster has to form and run.
pub const ROUND_TRIP: Micros = Micros::from_millis(300);

// Links

/// How often a node is told that a peer's copy is still arriving.
pub const COPY_NOTICE: Micros = Micros::from_millis(200);
/// Connecting takes a round trip each for TCP, TLS and the node's acceptance.
pub const HANDSHAKE_ROUND_TRIPS: u64 = 3;
/// How long a caller waits for a new link and a first answer on it, before it tries afresh.
pub const NEW_LINK: Micros = Micros::from_millis(1500);
/// A link ends when its other end has been silent for this long.
pub const LINK_TIMEOUT: Micros = Micros::from_secs(5);
pub const KEEPALIVE: Micros = SECOND;
/// How long one SYN is waited for. Further ones are sent meanwhile.
pub const SYN_TIMEOUT: Micros = SECOND;

const _: () = {
    assert!(NEW_LINK.exceeds(ROUND_TRIP.times(HANDSHAKE_ROUND_TRIPS + 1)), "or no first call succeeds");
    relation!(LINK_TIMEOUT > NEW_LINK, "it also bounds the handshake");
    relation!(LINK_TIMEOUT > 3 * KEEPALIVE + ROUND_TRIP, "two lost probes must not end an idle link");
    relation!(SYN_TIMEOUT > ROUND_TRIP, "or no connection is ever made");
};

// Raft

pub const RAFT_HEARTBEAT: Micros = Micros::from_millis(100);
/// A follower campaigns after silence of the longer time (the leader's lease) plus a time between the two.
pub const ELECTION_MIN: Micros = Micros::from_millis(400);
pub const ELECTION_MAX: Micros = Micros::from_millis(800);
/// A leader whose lease has run out sends nothing for this long, and then tries again.
pub const QUIET_LEADER: Micros = ELECTION_MAX.times(3);
/// How long a call waits on an old link before it tries a new one as well.
pub const OLD_LINK: Micros = Micros::from_millis(500);
/// A candidate counts only the votes that arrive this soon after it first asked for one.
pub const CAMPAIGN_LIMIT: Micros = Micros::from_millis(1500);
/// This long after a boot, every campaign that the node voted in before it is over.
pub const QUARANTINE: Micros = Micros::from_secs(2);
/// How long a proposal looks for a leader that takes it.
pub const PROPOSAL: Micros = Micros::from_secs(5);

const _: () = {
    relation!(ELECTION_MIN > ROUND_TRIP, "or a candidate starts over before its votes are in");
    relation!(
        ELECTION_MAX > 2 * ROUND_TRIP + RAFT_HEARTBEAT,
        "the lease runs from when the last answered heartbeat was sent, and one is sent after the other"
    );
    relation!(OLD_LINK > ROUND_TRIP, "or every call throws away the links that work");
    relation!(CAMPAIGN_LIMIT >= NEW_LINK, "a vote may have to be asked for on a new link");
    relation!(4 * QUARANTINE > 5 * CAMPAIGN_LIMIT, "the two are measured by clocks whose rates differ");
    relation!(PROPOSAL > 3 * ELECTION_MAX + NEW_LINK, "it must outlast a lease and two elections");
};

// Nodes

/// How often a node's logic looks at the clock.
pub const TICK: Micros = Micros::from_millis(50);
/// How often taps tell nodes, and nodes tell voters, that they are alive.
pub const HEARTBEAT: Micros = Micros::from_millis(250);
/// The least `failure-timeout`. A report leaves at the first tick after it is due, and may be held up on its way.
pub const MIN_FAILURE_TIMEOUT: Micros = HEARTBEAT.plus(TICK).plus(Micros::from_millis(100));
pub const DEFAULT_FAILURE_TIMEOUT: Micros = Micros::from_millis(1500);
pub const DEFAULT_COMMIT_INTERVAL: Micros = Micros::from_secs(2);
/// A longer break between two inputs means that the process was paused.
pub const PAUSE: Micros = SECOND;
/// How long a proposal may stay without effect before it is made again.
pub const RETRY: Micros = Micros::from_millis(500);
/// Every node hears the same request from a tap. The leader proposes it; the others wait this long first.
pub const LEADER_FIRST: Micros = SECOND;
/// How long a disk may take with a small commit before another is tried too.
pub const STORE_WAIT: Micros = SECOND;
/// How long `status` waits for one node, and `admin` for its change.
pub const STATUS_TIMEOUT: Micros = Micros::from_secs(3);
pub const CHANGE_TIMEOUT: Micros = Micros::from_secs(15);

const _: () = {
    relation!(
        DEFAULT_FAILURE_TIMEOUT > MIN_FAILURE_TIMEOUT + 2 * ROUND_TRIP,
        "a report that TCP has to send again must not get a node fenced"
    );
    relation!(PAUSE > 4 * TICK, "or a busy node takes itself for paused, and forgets what it has heard");
    relation!(PAUSE + SILENT < LINK_TIMEOUT, "a node must notice any pause that has cost it its links");
    relation!(RETRY > ROUND_TRIP, "or even the leader makes every proposal twice");
    relation!(LEADER_FIRST > RETRY + ROUND_TRIP, "the leader gets two tries");
    relation!(STORE_WAIT > 2 * ROUND_TRIP, "or a disk counts as slow for being far away");
    relation!(STATUS_TIMEOUT > NEW_LINK, "`status` asks on a new link");
    relation!(CHANGE_TIMEOUT > NEW_LINK + 2 * PROPOSAL, "a change must outlast a proposal that is lost");
};

// The leader's checks on nodes

/// How long a new cluster's leader waits for all nodes, to save moving shards afterwards.
pub const STARTUP_WAIT: Micros = Micros::from_secs(3);
/// How long a node must be cut off from a tap, beyond the failure timeout, while most others hear it.
pub const CUT_OFF: Micros = Micros::from_millis(750);
/// How long a commit may take while others go through, or a node may be unaware of its shards.
pub const STALL: Micros = Micros::from_secs(5);
/// How long a node must be healthy before shards are moved to it, and how long if it has stalled.
pub const PROBATION: Micros = Micros::from_secs(3);
pub const STALLED_PROBATION: Micros = Micros::from_secs(30);
/// A takeover loads the survivors, and they must not be fenced in turn for it. So for this long after any
/// node has gone down, only silence gets another one fenced.
pub const COOL_DOWN: Micros = Micros::from_secs(10);
/// How busy a node is, is measured over at least this long, and at least one batch.
pub const USAGE_WINDOW: Micros = Micros::from_millis(1500);
/// How long a node must have had room to spare before it is given more shards again.
pub const RAISE_CAPACITY: Micros = Micros::from_secs(20);

const _: () = {
    relation!(STARTUP_WAIT > NEW_LINK + 3 * ROUND_TRIP, "a far node has to connect, boot and report");
    relation!(CUT_OFF > HEARTBEAT + ROUND_TRIP, "the first node to report a dead tap is not cut off");
    relation!(
        STALL > 2 * STORE_WAIT + NEW_LINK + 3 * ROUND_TRIP,
        "a commit may try two more disks, connect to one, and pass through Raft"
    );
    relation!(PROBATION > DEFAULT_FAILURE_TIMEOUT + CUT_OFF, "a node that is still cut off shows it in time");
    relation!(
        STALLED_PROBATION > COOL_DOWN + STALL,
        "a node that stalls whenever it has shards mostly has none"
    );
    relation!(COOL_DOWN > FAILOVER + STALL, "it covers the survivors' first commit");
    relation!(RAISE_CAPACITY > COOL_DOWN, "a takeover is over before a slow node is tried with more");
};

// Taps

/// A node commits as soon as it has analysed a batch, so one as long as the commit interval takes no more of the
/// deadline than a short one.
pub const DEFAULT_BATCH: Micros = Micros::from_secs(2);
/// A tap whose watermark stands still counts as stopped from its last heartbeat, or from this long after its last
/// batch if that is earlier.
pub const RUN_ON: Micros = Micros::from_millis(1250);
/// A tap that a node has not heard for this long is silent.
pub const SILENT: Micros = HEARTBEAT.times(3);
/// How often a node tells its taps that it is alive, while it has no news for them.
pub const CALM_CLOCKS: Micros = SILENT.minus(TICK);
/// A running agent has a link to a node again within this time of the way being clear.
pub const RECONNECT: Micros = Micros::from_secs(3);
/// A link that closes this soon after a heartbeat cannot have timed out, so the agent's host has closed it.
pub const PROMPT_CLOSE: Micros = Micros::from_secs(3);
/// By how much `max-lag` must exceed `batch`. A healthy tap's watermark is a batch old when it moves, and
/// nodes learn of that with a heartbeat and judge it with their next report.
pub const MAX_LAG_MARGIN: Micros = HEARTBEAT.times(2);
/// For so long a tap's packets are still counted. All records that close meanwhile are partial.
pub const DEFAULT_MAX_LAG: Micros = Micros::from_secs(24);
/// By how much a tap's default buffer outlasts `max-lag`.
pub const BUFFER_MARGIN: Micros = Micros::from_secs(20);
/// How long after a heartbeat is due an agent's idle link sends it at the latest.
pub const TRANSMIT_POLL: Micros = Micros::from_millis(100);
/// How long an agent that has stopped waits for its acks.
pub const FINAL_ACK_WAIT: Micros = Micros::from_secs(15);

const _: () = {
    relation!(DEFAULT_BATCH <= DEFAULT_COMMIT_INTERVAL, "or answers are rarer than the relations assume");
    relation!(DEFAULT_BATCH - RUN_ON + HEARTBEAT <= SECOND, "`max-lag` is kept to within a second");
    relation!(SILENT > 2 * (HEARTBEAT + TRANSMIT_POLL), "one late heartbeat is not silence");
    relation!(CALM_CLOCKS + TICK <= SILENT, "or a tap takes a calm node for silent");
    relation!(FINAL_ACK_WAIT > FAILOVER + 2 * DEFAULT_COMMIT_INTERVAL, "a failover must fit in it");
    relation!(RECONNECT > NEW_LINK + SILENT, "or a tap is blamed while it connects");
    relation!(PROMPT_CLOSE + 2 * SILENT < LINK_TIMEOUT, "or a cut link passes for a dead agent");
    relation!(DEFAULT_MAX_LAG > LINK_TIMEOUT + RECONNECT, "replacing a dead link must cost no packets");
    relation!(
        BUFFER_MARGIN > RECONNECT + FAILOVER + 2 * DEFAULT_COMMIT_INTERVAL,
        "a tap also holds what was not committed when the wait began, and until a commit after its end"
    );
};

// The deadline

pub const DEFAULT_IDLE_TIMEOUT: Micros = Micros::from_secs(18);
pub const DEFAULT_RESUME_WINDOW: Micros = Micros::from_secs(600);
/// How often an open connection adds what it has done to the summaries. It divides the minute.
pub const BOOKING_PERIOD: Micros = Micros::from_secs(10);
/// How long after its idle timeout a record is late.
pub const EXPORT_ALLOWANCE: Micros = Micros::from_secs(12);
/// From the leader's death until its shards run elsewhere, with a split vote on the way.
const FAILOVER: Micros = ELECTION_MAX.times(3).plus(DEFAULT_FAILURE_TIMEOUT);

const _: () = {
    relation!(DEFAULT_IDLE_TIMEOUT + EXPORT_ALLOWANCE == 30 * SECOND, "the promised deadline");
    relation!(DEFAULT_IDLE_TIMEOUT % DEFAULT_BATCH == 0, "or records wait for the rest of a batch");
    relation!(BOOKING_PERIOD % DEFAULT_BATCH == 0, "or bookings do");
    relation!(
        RECONNECT + FAILOVER + 2 * DEFAULT_COMMIT_INTERVAL < EXPORT_ALLOWANCE,
        "records are on time although an agent dies, and then the leader in the middle of a commit"
    );
};

// Going on without a tap

/// A tap that has not been heard for so long is not merely finding its way to a new owner.
pub const LONG_WAIT: Micros = RECONNECT.plus(SILENT).plus(HEARTBEAT);
/// The shards go on without a tap whose next batch is this much overdue, and count its packets late.
pub const PATIENCE: Micros = Micros::from_secs(5);
/// From when a record is due until it has to be in the sink.
const EXPORT_LEAD: Micros = Micros::from_secs(5);
/// How long after its idle timeout a record is due. A node that misses most taps goes on without them only then.
pub const DUE_AFTER: Micros = EXPORT_ALLOWANCE.minus(EXPORT_LEAD);

const _: () = {
    relation!(4 * SECOND + 2 * HEARTBEAT + ROUND_TRIP < PATIENCE, "a stall of 4 s marks nothing");
    relation!(LONG_WAIT < PATIENCE, "a dead agent is given up on first, and owes nothing");
    relation!(
        PATIENCE + HEARTBEAT + FAILOVER + DEFAULT_COMMIT_INTERVAL < EXPORT_ALLOWANCE,
        "records are on time although the leader dies just as the shards would go on"
    );
    relation!(
        2 * HEARTBEAT + FAILOVER + 500 * MILLISECOND < EXPORT_LEAD,
        "if the leader dies just as its records are due, their next owner has time for a small commit"
    );
    relation!(
        FAILOVER + DEFAULT_COMMIT_INTERVAL < DUE_AFTER,
        "a node that is cut off from the taps has lost its shards before it would go on without them"
    );
    relation!(20 * SECOND + RECONNECT + SECOND <= DEFAULT_MAX_LAG, "a site cut of 20 s costs no packet");
};
