//! What a tap remembers of its connections, to tell darkness from quiet.

use crosstap_packet::{Flags, Flow, Parsed, Row, Segment, Side};
use crosstap_timing::CaptureTime;
use fearless_simd::prelude::*;
use fearless_simd::u32x8;

use crate::both_ways::BothWays;
use crate::resumption::Resumption;
use crate::step::direction_hash;

/// When connections last had a packet, and whether they are closed. Those that share a place count as one.
///
/// A connection has three notes: of its last bare ACK, of its last SYN, and of its last other packet. So a packet costs
/// one store. A note is a time, above a bit for a FIN or RST.
#[derive(Clone)]
pub struct Activity {
    notes: [u64; 4 * CONNECTIONS],
    pub both_ways: BothWays,
    pub resumption: Resumption,
}

pub(crate) const CONNECTIONS: usize = 256;

impl Default for Activity {
    fn default() -> Activity {
        Activity { notes: [0; _], both_ways: BothWays::default(), resumption: Resumption::default() }
    }
}

impl Activity {
    #[inline(always)]
    pub fn handle_packet(&mut self, packet: &Parsed, time: CaptureTime) {
        let [kind, closes] = Activity::kind(packet);
        let place = Activity::connection(&packet.flow);
        self.note(place, kind.into(), time.as_micros() << 1 | u64::from(closes));
        self.both_ways.advance(time);
        let hash = direction_hash(packet);
        self.both_ways.note(place, hash, || {
            (&packet.flow, Segment { time, ..packet.row.segment(&packet.extra, time, Side::Low) })
        });
        if self.resumption.advance(time..=time) {
            self.resumption.note(hash, packet);
        }
    }

    /// The place of a flow's connection, which is the same for both directions.
    #[inline(always)]
    pub fn connection(flow: &Flow) -> u8 {
        let (addresses, ports) = (flow.addresses, flow.ports as u32);
        let mix = |word: u32| word.wrapping_mul(0x9e37_79b9);
        let addresses = mix(addresses.into_iter().fold(0, u32::wrapping_add));
        (mix((addresses ^ addresses >> 16).wrapping_add(ports >> 16).wrapping_add(ports & 0xffff)) >> 24)
            as u8
    }

    /// Which of its connection's notes a packet replaces, and that note's lowest bit.
    #[inline(always)]
    pub fn kind(packet: &Parsed) -> [u8; 2] {
        // By the flags FIN, SYN and RST, and above them a bit for data.
        const NOTES: [[u8; 2]; 16] = {
            let mut notes = [[0, 1]; 16];
            let syn = Flags::SYN.0 as usize;
            (notes[0], notes[8], notes[syn], notes[8 | syn]) = ([1, 0], [0, 0], [2, 0], [2, 0]);
            notes
        };
        let identity = packet.identity();
        NOTES[usize::from(identity.flags().0 & 7) | usize::from(identity.has_data()) << 3]
    }

    /// As [`kind`](Self::kind), for these words of eight rows, if their lengths are below 64 KiB.
    #[inline(always)]
    pub fn kinds<S: Simd>(sizes: u32x8<S>, control: u32x8<S>) -> [u32x8<S>; 2] {
        let flags = control & Row::flag(Flags::FIN | Flags::SYN | Flags::RST);
        let only_acknowledges = (flags | sizes & 0xffff).min(1) ^ 1;
        let kinds =
            flags.simd_eq(Row::flag(Flags::SYN)).select(u32x8::splat(sizes.simd, 2), only_acknowledges);
        [kinds, (flags & Row::flag(Flags::FIN | Flags::RST)).min(1)]
    }

    #[inline(always)]
    pub fn note(&mut self, connection: u8, kind: u32, note: u64) {
        self.notes[(4 * usize::from(connection) + kind as usize) % self.notes.len()] = note;
    }

    /// Each connection's last time, and whether it is closed.
    pub fn connections(&self) -> impl Iterator<Item = (CaptureTime, bool)> {
        let notes = self.notes.as_chunks().0.iter();
        notes.map(|&[other, ack, syn, _]| (time_of(other.max(ack).max(syn)), other.max(syn) & 1 != 0))
    }

    /// How many connections have had packets of several kinds after this time.
    pub fn gone_on_since(&self, time: CaptureTime) -> usize {
        let kinds = |notes: &[u64; 4]| notes.iter().filter(|&&note| time_of(note) > time).count();
        self.notes.as_chunks().0.iter().filter(|notes| kinds(notes) > 1).count()
    }

    /// When each connection began.
    pub fn starts(&self) -> impl Iterator<Item = CaptureTime> {
        self.notes.as_chunks().0.iter().map(|&[_, _, syn, _]| time_of(syn))
    }
}

fn time_of(note: u64) -> CaptureTime {
    CaptureTime::from_micros(note >> 1)
}

#[cfg(test)]
mod tests {
    use crosstap_packet::{Packet, vector_levels};
    use fearless_simd::dispatch;

    use super::*;

    #[test]
    fn vectors_give_the_notes_of_single_packets() {
        for (flags, len) in (0..=u8::MAX).flat_map(|flags| [0, 1, 256].map(|len| (Flags(flags), len))) {
            let segment = Segment { flags, len, ip_id: 9, window: !0, ttl: !0, ..Segment::default() };
            let packet = Parsed::from(&Packet { segment, ..Packet::default() });
            for level in vector_levels() {
                let notes = dispatch!(level, simd => {
                    let [sizes, control] = [Row::SIZES, Row::CONTROL].map(|at| u32x8::splat(simd, packet.row.0[at]));
                    Activity::kinds(sizes, control).map(|lanes| lanes[0] as u8)
                });
                assert_eq!(notes, Activity::kind(&packet), "{segment:?}");
            }
        }
    }
}
