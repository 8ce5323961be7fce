//! A node asks to be admitted, and so to get shards, once every live tap has reached it.
//!
//! While a tap is away, a node that it cannot reach looks like any other. With shards, that node would have the tap's
//! packets refused when it is back. Admission is part of the cluster state, so a restart in a tap's outage costs no shards.

use crosstap_timing::{RETRY, SteadyTime};

use crate::node::{Context, Output};
use crate::state::Command;

pub(super) struct Admission {
    /// The addresses at which this process may ask to be admitted: the cluster state's at its start, and its own file's.
    addresses: Vec<String>,
    next_request: SteadyTime,
}

impl Admission {
    pub fn new(address: &str) -> Admission {
        Admission { addresses: vec![address.into()], next_request: SteadyTime::ZERO }
    }

    pub fn add_address(&mut self, address: &str) {
        self.addresses.push(address.into());
    }

    pub fn ask(&mut self, cx: &mut Context) {
        let me = cx.cluster.member(cx.me);
        if !me.admitted && cx.now >= self.next_request && self.addresses.contains(&me.spec.address) {
            self.next_request = cx.now + RETRY;
            cx.emit(Output::Propose(Command::Admit { node: cx.me, address: me.spec.address.clone() }));
        }
    }
}
