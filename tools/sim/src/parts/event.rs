//! What can be scheduled to happen later, and the requests that are on their way.

use bytes::Bytes;
use crosstap_cluster::node::{Input, RequestId};
use crosstap_cluster::object::Object;
use crosstap_cluster::state::Command;
use crosstap_protocol::admin::Admin;
use crosstap_protocol::ids::ObjectKey;
use crosstap_timing::Micros;

use crate::scenario::Fault;

pub enum Event {
    Begin(Fault),
    End(Fault),
    StartAgent(usize),
    Order(Admin),
    Append(Command),
    Sync(Call, Vec<Object>),
    AnswerStore(Call),
    Read(Call, ObjectKey),
    Upload(Upload),
    /// A node's process ends by itself.
    Exit(usize),
    Post(ProcessId, Box<Input>),
}

/// A node's process in one of its host's lives.
#[derive(Clone, Copy)]
pub struct ProcessId {
    pub node: usize,
    pub life: u64,
}

/// A `Store` or `Fetch` on its way.
#[derive(Clone, Copy)]
pub struct Call {
    pub request: RequestId,
    pub from: ProcessId,
    pub to: ProcessId,
    /// For how long cuts have held a store or its answer up.
    pub held: Micros,
}

pub struct Upload {
    pub from: ProcessId,
    pub request: RequestId,
    pub place: String,
    pub path: String,
    pub bytes: Bytes,
    pub may_be_there: bool,
}
