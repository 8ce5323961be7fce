//! The stored form of lanes. A lane's numbers are close to its direction's, so their differences are stored.

use super::{Lane, Lanes, Rare};
use crate::codec::{Reader, Wire};
use crate::sender::Sender;
use crate::seq::past;
use crate::stream::Stream;

impl Wire for Rare {
    fn put(&self, out: &mut Vec<u8>) {
        (self.settled, self.acks).put(out);
        self.sprayed.put(out);
    }

    fn get(input: &mut Reader) -> Option<Rare> {
        // Version 1 had only the settled loss, and never an empty box.
        let settled = if input.version == 1 { Some(Wire::get(input)?) } else { Wire::get(input)? };
        Some(Rare { settled, acks: input.since(2)?, sprayed: input.since(2)? })
    }
}

impl Lanes {
    pub fn put(&self, sender: &Sender, out: &mut Vec<u8>) {
        (self.copies, self.copied_bytes).put(out);
        self.mirror.put(out);
        self.rare.put(out);
        (self.evidence, self.witness).put(out);
        (self.list.len() as u8).put(out);
        for lane in &self.list {
            lane.stream.put_near(sender.stream.start, sender.stream.next, out);
            (past(lane.ack, sender.ack), past(lane.since_us, sender.last_us)).put(out);
            (lane.print, lane.owed).put(out);
            let states =
                u8::from(lane.active) | u8::from(lane.has_position) << 1 | u8::from(lane.has_ack) << 2;
            (lane.tap, ((lane.ttl, lane.missed), (lane.lag, states))).put(out);
        }
    }

    pub fn get(sender: &Sender, input: &mut Reader) -> Option<Lanes> {
        let (copies, copied_bytes) = Wire::get(input)?;
        let (mirror, rare) = Wire::get(input)?;
        let (evidence, witness) = Wire::get(input)?;
        let list = (0..u8::get(input)?).map(|_| get_lane(sender, input)).collect::<Option<_>>()?;
        Some(Lanes { copies, copied_bytes, list, mirror, rare, evidence, witness })
    }
}

fn get_lane(sender: &Sender, input: &mut Reader) -> Option<Lane> {
    let stream = Stream::get_near(sender.stream.start, sender.stream.next, input)?;
    let (ack, since_us) = Wire::get(input)?;
    let (print, owed) = Wire::get(input)?;
    let (tap, ((ttl, missed), (lag, states))): (_, (_, (_, u8))) = Wire::get(input)?;
    Some(Lane {
        stream,
        ack: sender.ack.wrapping_add_signed(ack),
        print,
        since_us: sender.last_us.wrapping_add_signed(since_us),
        owed,
        tap,
        ttl,
        missed,
        lag,
        active: states & 1 != 0,
        has_position: states & 2 != 0,
        has_ack: states & 4 != 0,
    })
}
