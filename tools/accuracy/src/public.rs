//! The public captures, whose packets and bytes `expected.csv` gives for each of tshark's streams.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;

use crate::{Records, table};

/// By sender and receiver.
pub type Flows = BTreeMap<(SocketAddr, SocketAddr), FlowTotals>;

/// What one endpoint sent another, over all their connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FlowTotals {
    pub sightings: u64,
    pub sighted_bytes: u64,
    pub retransmissions: u64,
    pub reordered: u64,
    pub gaps: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Expected {
    pub streams: usize,
    /// The last three counts are tshark's opinion: its `lost_segments` stand in for gaps.
    pub flows: Flows,
}

/// By file name.
pub fn expected(folder: &Path) -> Result<BTreeMap<String, Expected>> {
    let streams = table::read(&folder.join("expected.csv"), |row| {
        let flow = |side: &str| -> Result<FlowTotals> {
            let count = |column: &str| row.get(&format!("{side}_{column}"));
            Ok(FlowTotals {
                sightings: count("packets")?,
                sighted_bytes: count("payload_bytes")?,
                retransmissions: count("retransmissions")?,
                reordered: count("out_of_order")?,
                gaps: count("lost_segments")?,
            })
        };
        let (a, b) = (row.endpoint("a_addr", "a_port")?, row.endpoint("b_addr", "b_port")?);
        Ok((row.get::<String>("file")?, [((a, b), flow("a")?), ((b, a), flow("b")?)]))
    })?;
    let mut files = BTreeMap::<String, Expected>::new();
    for (file, flows) in streams {
        let file = files.entry(file).or_default();
        file.streams += 1;
        flows.into_iter().for_each(|(ends, flow)| file.flows.entry(ends).or_default().add(flow));
    }
    Ok(files)
}

pub fn flows(records: &Records) -> Flows {
    let mut flows = Flows::new();
    for record in &records.all {
        let (client, server) = (record.client, record.server);
        for (ends, direction) in [((client, server), &record.c2s), ((server, client), &record.s2c)] {
            flows.entry(ends).or_default().add(FlowTotals {
                sightings: direction.sightings,
                sighted_bytes: direction.sighted_bytes,
                retransmissions: direction.retransmissions.unwrap_or(0).into(),
                reordered: direction.reordered.unwrap_or(0).into(),
                gaps: direction.gaps.unwrap_or(0).into(),
            });
        }
    }
    flows
}

impl FlowTotals {
    fn add(&mut self, other: FlowTotals) {
        self.sightings += other.sightings;
        self.sighted_bytes += other.sighted_bytes;
        self.retransmissions += other.retransmissions;
        self.reordered += other.reordered;
        self.gaps += other.gaps;
    }

    pub fn total(flows: &Flows) -> FlowTotals {
        let mut total = FlowTotals::default();
        flows.values().for_each(|&flow| total.add(flow));
        total
    }
}

impl Expected {
    /// Whether the records have exactly the expected packets and bytes between each pair of endpoints.
    pub fn is_met_by(&self, records: &Records) -> bool {
        let volumes = |flows: &Flows| -> Vec<_> {
            flows.iter().map(|(&ends, flow)| (ends, flow.sightings, flow.sighted_bytes)).collect()
        };
        volumes(&self.flows) == volumes(&flows(records))
    }
}
