//! A node asks to be admitted, and so to get shards, once every live tap has reached it.
//!
//! While a tap is away, a node that it cannot reach looks like any other. With shards, that node would have the tap's
//! packets refused when it is back. Admission is part of the cluster state, so a restart in a tap's outage costs no shards.

use crosstap_protocol::ids::NodeId;
use crosstap_timing::{RETRY_US, SteadyTime};

use crate::node::{Node, Output};
use crate::state::Command;

pub(in crate::node) struct Admission {
    /// Those for which this process may speak: the cluster's for it when it started, and the one in its own file.
    addresses: Vec<String>,
    next_request: SteadyTime,
}

impl Admission {
    pub fn new(address: &str) -> Admission {
        Admission { addresses: vec![address.into()], next_request: SteadyTime::ZERO }
    }
}

impl Node {
    /// Gives the address in this process's configuration, which the cluster may not have yet.
    pub fn set_own_address(&mut self, address: &str) {
        self.admission.addresses.push(address.into());
    }

    pub(in crate::node) fn ask_for_admission(&mut self) {
        let (cx, admission) = (&mut self.cx, &mut self.admission);
        let me = cx.cluster.member(cx.me);
        let may_ask = !me.admitted
            && cx.now >= admission.next_request
            && admission.addresses.contains(&me.spec.address);
        if may_ask && self.lags.has_heard_all(&cx.cluster) {
            admission.next_request = cx.now + RETRY_US;
            cx.emit(Output::Propose(Command::Admit { node: cx.me, address: me.spec.address.clone() }));
        }
    }

    /// The live taps that a node which is not admitted says it does not hear.
    pub(in crate::node) fn taps_awaited_by(&self, node: NodeId) -> Vec<String> {
        let cluster = &self.cx.cluster;
        let report =
            self.controller.fresh_report(node, self.cx.now).filter(|_| !cluster.member(node).admitted);
        let silent = report.into_iter().flat_map(|report| &report.lags).filter(|lag| lag.silent_us > 0);
        let taps = silent.filter_map(|lag| cluster.taps.get(usize::from(lag.tap)));
        taps.filter(|tap| tap.is_live()).map(|tap| tap.spec.name.clone()).collect()
    }
}
