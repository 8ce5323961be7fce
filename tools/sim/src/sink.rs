//! The sink, and the one link to it that all nodes' uploads share equally.

use crosstap_cluster::node::Input;
use crosstap_timing::{MILLISECOND, Micros};
use rand::Rng;

use crate::Violation;
use crate::network::Party;
use crate::parts::event::{Event, Upload};
use crate::parts::sink::{Mount, ReachedSink, Transfer};
use crate::time::RandomTimes;
use crate::world::World;

/// The default of `AWS_TIMEOUT`.
const TIMEOUT: Micros = Micros::from_secs(10);

impl World<'_> {
    pub fn start_upload(&mut self, upload: Upload, allowance: Micros) {
        if self.sink_link.bytes_per_second.is_some() && self.reaches_sink(upload.from.node) {
            let (left_bytes, deadline) = (upload.bytes.len() as f64, self.now + allowance.max(TIMEOUT));
            self.sink_link.transfers.push(Transfer { upload, left_bytes, deadline });
        } else {
            self.await_answer(upload);
        }
    }

    pub fn step_sink_link(&mut self, elapsed: Micros) {
        let mut transfers = std::mem::take(&mut self.sink_link.transfers);
        let capacity = self.sink_link.bytes_per_second.unwrap_or(f64::INFINITY) * elapsed.as_secs_f64();
        let share = capacity / transfers.len() as f64;
        transfers.retain(|transfer| !self.has_died(transfer.upload.from));
        for mut transfer in transfers {
            self.sink_link.carried_bytes += share.min(transfer.left_bytes);
            transfer.left_bytes -= share;
            if transfer.left_bytes <= 0.0 {
                self.await_answer(transfer.upload);
            } else if self.now >= transfer.deadline {
                let Upload { from, request, .. } = transfer.upload;
                self.post(
                    from,
                    Micros::ZERO,
                    Input::Published { request, durable: false, held: Micros::ZERO },
                );
            } else {
                self.sink_link.transfers.push(transfer);
            }
        }
    }

    fn await_answer(&mut self, upload: Upload) {
        let delay = self.sink_link.delay + self.rng.random_duration(Micros::ZERO..200 * MILLISECOND);
        self.schedule(delay, Event::Upload(upload));
    }

    pub fn finish_upload(&mut self, upload: Upload) -> Result<(), Violation> {
        let Upload { from, request, place, path, bytes, may_be_there } = upload;
        let arrives = self.reaches_sink(from.node);
        if self.raft.cluster.sink.address(&from.node.to_string()) != Some(&place) {
            self.places.strays += usize::from(arrives);
        } else if arrives && self.sink.entry(path.clone()).or_insert((bytes.clone(), self.now)).0 != bytes {
            return Err(Violation::Duplicate(format!("{path} was published with other bytes")));
        }
        if arrives {
            self.places
                .files
                .get_mut()
                .entry(place.clone())
                .or_default()
                .insert(path.clone(), Default::default());
        }
        let is_in_use = arrives && self.place_of(from.node) == Some(place);
        let host = &mut self.hosts[from.node];
        if let Some(process) = host.process.as_mut().filter(|_| is_in_use)
            && let Some(using) = process.sink.as_ref().filter(|using| using.is_shared)
        {
            host.disk.serial_note.add_file(using.id, &path);
            process.owes_serial = true;
        }
        // An upload can succeed without its sender learning of it.
        let durable = arrives && self.rng.random_bool(0.98);
        let held =
            self.sink.get(&path).filter(|_| may_be_there).map_or(Micros::ZERO, |&(_, at)| self.now - at);
        self.post(from, Micros::ZERO, Input::Published { request, durable, held });
        Ok(())
    }

    pub fn reaches_sink(&self, node: usize) -> bool {
        self.has_link_to_sink(node) && self.places.mounts.get(&node) != Some(&Mount::Empty)
    }

    /// What a node finds at an address, whether or not that has the cluster's marker.
    pub fn unchecked_sink(&self, node: usize, address: &str) -> ReachedSink<'_> {
        let place = self.has_link_to_sink(node).then(|| self.places.place(node, address));
        ReachedSink { places: &self.places, address: address.into(), place }
    }

    fn has_link_to_sink(&self, node: usize) -> bool {
        // The only voter has no other voter to be cut off from, so the other node stands for one.
        let cut_off = (0..self.scenario.voters().max(2))
            .all(|other| other == node || !self.network.connects(Party::Node(node), Party::Node(other)));
        self.now >= self.sink_down_until
            && !(cut_off && self.scenario.nodes > 1)
            && self.sink_link.unreachable_from != Some(node)
    }
}
