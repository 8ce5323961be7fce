//! The stored form of vantages. A vantage's numbers are close to its direction's, so their differences are
//! stored.

use super::delay::{Probe, Timing};
use super::loss_between::LinkLoss;
use super::stall::Silence;
use super::{Extras, Vantage, Vantages};
use crate::connection::HalfConnection;
use crate::sequence::Stream;
use crate::stored::{Reader, Stored};

impl Stored for Extras {
    fn put(&self, out: &mut Vec<u8>) {
        self.links.put(out);
        self.acks.put(out);
        self.parallel_rtt.put(out);
    }

    fn get(input: &mut Reader) -> Option<Extras> {
        // Version 1 had only the settled loss, and never an empty box.
        let links = if input.version == 1 { vec![LinkLoss::get_v1(input)?] } else { Stored::get(input)? };
        Some(Extras { links, acks: input.since(2)?, parallel_rtt: input.since(2)? })
    }
}

impl Vantages {
    pub fn put(&self, sender: &HalfConnection, out: &mut Vec<u8>) {
        (self.copies, self.copied_bytes).put(out);
        self.duplicates.put(out);
        self.extras.put(out);
        (self.series_score, self.joining_packet).put(out);
        self.probe.put_near(sender.last_us, out);
        (self.list.len() as u8).put(out);
        for vantage in &self.list {
            vantage.stream.put_near(sender.stream.start, sender.stream.next, out);
            (vantage.ack.offset_from(sender.ack), vantage.since_us.offset_from(sender.last_us)).put(out);
            (vantage.fingerprint, vantage.pending_copies).put(out);
            let states = u8::from(vantage.active)
                | u8::from(vantage.has_position) << 1
                | u8::from(vantage.has_ack) << 2
                | u8::from(vantage.was_bypassed) << 3
                | vantage.silence.0 << 4;
            (vantage.tap, ((vantage.ttl, vantage.missed), (vantage.lag, states))).put(out);
            vantage.timing.put(out);
        }
    }

    pub fn get(sender: &HalfConnection, input: &mut Reader) -> Option<Vantages> {
        let (copies, copied_bytes) = Stored::get(input)?;
        let (duplicates, extras) = Stored::get(input)?;
        let (series_score, joining_packet) = Stored::get(input)?;
        let probe =
            if input.version == 1 { Probe::default() } else { Probe::get_near(sender.last_us, input)? };
        let list = (0..u8::get(input)?).map(|_| get_vantage(sender, input)).collect::<Option<_>>()?;
        Some(Vantages { copies, copied_bytes, list, duplicates, extras, series_score, joining_packet, probe })
    }
}

fn get_vantage(sender: &HalfConnection, input: &mut Reader) -> Option<Vantage> {
    let stream = Stream::get_near(sender.stream.start, sender.stream.next, input)?;
    let (ack, since_us) = Stored::get(input)?;
    let (fingerprint, pending_copies) = Stored::get(input)?;
    let (tap, ((ttl, missed), (lag, states))): (_, (_, (_, u8))) = Stored::get(input)?;
    Some(Vantage {
        stream,
        ack: sender.ack.offset_by(ack),
        fingerprint,
        since_us: sender.last_us.offset_by(since_us),
        pending_copies,
        tap,
        ttl,
        missed,
        lag,
        active: states & 1 != 0,
        has_position: states & 2 != 0,
        has_ack: states & 4 != 0,
        was_bypassed: states & 8 != 0,
        silence: Silence(states >> 4),
        timing: input.since::<Timing>(2)?,
    })
}
