//! The stored form of vantages. A vantage's numbers are close to its direction's, so their differences are
//! stored.

use super::delay::{Probe, Timing};
use super::loss_between::LinkLoss;
use super::series_score::SeriesScore;
use super::stall::Silence;
use super::{Extras, Vantage, Vantages};
use crate::connection::HalfConnection;
use crate::dedup::same_tap::Fingerprint;
use crate::sequence::{LossLanes, Stream};
use crate::stored::flat::{FlatReader, FlatState, Group, join, split};
use crate::stored::{Reader, Stored, unzigzag, zigzag};

impl Stored for Extras {
    fn put(&self, out: &mut Vec<u8>) {
        self.links.put(out);
        self.acks.put(out);
        self.parallel_rtt.put(out);
        self.left_out.put(out);
        (self.join, self.lost_syns).put(out);
        self.former_ttls.put(out);
        self.overlap.put(out);
    }

    fn get(input: &mut Reader) -> Option<Extras> {
        // Version 1 had only the settled loss, and never an empty box.
        let links = if input.version == 1 { vec![LinkLoss::get_v1(input)?] } else { Stored::get(input)? };
        let (acks, parallel_rtt) = input.since(2)?;
        let (left_out, (join, lost_syns)) = input.since(3)?;
        let (former_ttls, overlap) = input.since(4)?;
        Some(Extras { links, left_out, join, lost_syns, acks, parallel_rtt, former_ttls, overlap })
    }
}

impl Vantages {
    pub fn flatten(&self, sender: &HalfConnection, flat: &mut FlatState) {
        let ((copies, copies_high), (bytes, bytes_high)) = (split(self.copies), split(self.copied_bytes));
        let [mark, age] = self.probe.lanes(sender.last_us);
        let parts = u8::from(self.duplicates.is_some())
            | u8::from(self.extras.is_some()) << 1
            | u8::from(self.joining_packet.is_some()) << 2
            | u8::from(copies_high != 0) << 3;
        let shape =
            u32::from_le_bytes([self.list.len() as u8, self.series_score.0.cast_unsigned(), parts, 0]);
        let joining = self.joining_packet.map_or(0, Fingerprint::bits);
        flat.groups.push([copies, bytes, self.segments, bytes_high, mark, age, shape, joining]);
        (copies_high != 0).then(|| copies_high.put(&mut flat.rare));
        self.duplicates.iter().for_each(|duplicates| duplicates.put(&mut flat.rare));
        self.extras.iter().for_each(|extras| extras.put(&mut flat.rare));
        for vantage in &self.list {
            flat.groups.extend(vantage.groups(sender, &mut flat.rare));
        }
    }

    pub fn unflatten(sender: &HalfConnection, input: &mut FlatReader) -> Option<Vantages> {
        let [copies, bytes, third, bytes_high, mark, age, shape, joining] = input.group();
        let [count, score, parts, _] = shape.to_le_bytes();
        let (copies_high, segments) = match input.rare.version {
            ..=3 => (third, 0),
            _ => (if parts & 8 != 0 { u32::get(&mut input.rare)? } else { 0 }, third),
        };
        Some(Vantages {
            segments,
            copies: join(copies, copies_high),
            copied_bytes: join(bytes, bytes_high),
            duplicates: input.rare_if(parts & 1 != 0)?,
            extras: input.rare_if(parts & 2 != 0)?,
            list: (0..count).map(|_| Vantage::unflatten(sender, input)).collect::<Option<_>>()?,
            series_score: SeriesScore(score.cast_signed()),
            joining_packet: (parts & 4 != 0).then(|| Fingerprint::from_lanes([joining >> 16, joining])),
            probe: Probe::from_lanes([mark, age], sender.last_us),
        })
    }

    /// As versions 1 and 2 stored them.
    pub fn get_old(sender: &HalfConnection, input: &mut Reader) -> Option<Vantages> {
        let (copies, copied_bytes) = Stored::get(input)?;
        let (duplicates, extras) = Stored::get(input)?;
        let (series_score, joining_packet) = Stored::get(input)?;
        let probe =
            if input.version == 1 { Probe::default() } else { Probe::get_old(sender.last_us, input)? };
        let list = (0..u8::get(input)?).map(|_| get_old_vantage(sender, input)).collect::<Option<_>>()?;
        Some(Vantages {
            copies,
            copied_bytes,
            list,
            duplicates,
            extras,
            series_score,
            joining_packet,
            probe,
            segments: 0,
        })
    }
}

impl Vantage {
    #[inline(always)]
    fn groups(&self, sender: &HalfConnection, rare: &mut Vec<u8>) -> [Group; 2] {
        let LossLanes([counts, refilled, repeated, rare_counts]) =
            unseen(sender, self.stream.loss_lanes(rare));
        let [start, next, ack, ts_val, since, latest] = [
            self.stream.start.offset_from(sender.stream.start),
            self.stream.next.offset_from(sender.stream.next),
            self.ack.offset_from(sender.ack),
            self.ts_val.offset_from(sender.ts_val),
            self.since_us.offset_from(sender.last_us),
            self.latest_us.offset_from(self.since_us),
        ]
        .map(zigzag);
        let [after_us, timing_flags] = self.timing.lanes();
        let states = u8::from(self.active)
            | u8::from(self.has_position) << 1
            | u8::from(self.has_ack) << 2
            | self.silence.0 << 3;
        let states = u32::from_le_bytes([states, self.lag, self.missed_repeats, 0]);
        let (missed, fingerprint) =
            (u32::from(self.missed) << 2 | timing_flags, self.fingerprint.bits() ^ sender.fingerprint.bits());
        [
            [counts, rare_counts, refilled, repeated, since, after_us, missed, self.pending_copies],
            [
                u32::from(self.tap) << 8 | u32::from(self.ttl),
                start,
                ts_val,
                latest,
                next,
                ack,
                fingerprint,
                states,
            ],
        ]
    }

    fn unflatten(sender: &HalfConnection, input: &mut FlatReader) -> Option<Vantage> {
        let [counts, rare_counts, refilled, repeated, since, after_us, missed, pending_copies] =
            input.group();
        let [first @ .., latest, next, ack, fingerprint, states] = input.group();
        let [tap, ttl, start, ts_val] = match (input.rare.version, first) {
            (..=3, [tap, ttl, start]) => [tap, ttl, start, 0],
            (_, [place, start, ts_val]) => [place >> 8, place & 0xff, start, ts_val],
        };
        let ([states, lag, missed_repeats, _], fingerprint) =
            (states.to_le_bytes(), fingerprint ^ sender.fingerprint.bits());
        let (start, next) =
            (sender.stream.start.offset_by(unzigzag(start)), sender.stream.next.offset_by(unzigzag(next)));
        let loss = unseen(sender, LossLanes([counts, refilled, repeated, rare_counts]));
        let since_us = sender.last_us.offset_by(unzigzag(since));
        Some(Vantage {
            stream: Stream::from_lanes(start, next, loss, input)?,
            ack: sender.ack.offset_by(unzigzag(ack)),
            ts_val: sender.ts_val.offset_by(unzigzag(ts_val)),
            fingerprint: Fingerprint::from_lanes([fingerprint >> 16, fingerprint]),
            since_us,
            latest_us: since_us.offset_by(unzigzag(latest)),
            pending_copies,
            tap: tap.try_into().ok()?,
            ttl: ttl.try_into().ok()?,
            missed: (missed >> 2).try_into().ok()?,
            lag,
            active: states & 1 != 0,
            has_position: states & 2 != 0,
            has_ack: states & 4 != 0,
            silence: Silence(states >> 3 & 15),
            missed_repeats,
            timing: Timing::from_lanes([after_us, missed]),
        })
    }
}

/// The direction's counts less a vantage's, and the other way round. In series, the direction has the highest.
#[inline(always)]
fn unseen(sender: &HalfConnection, LossLanes(own): LossLanes) -> LossLanes {
    let LossLanes(all) = sender.stream.inline_loss_lanes();
    LossLanes(std::array::from_fn(|lane| all[lane].wrapping_sub(own[lane])))
}

fn get_old_vantage(sender: &HalfConnection, input: &mut Reader) -> Option<Vantage> {
    let stream = Stream::get_old_near(sender.stream.start, sender.stream.next, input)?;
    let (ack, since_us) = Stored::get(input)?;
    let (fingerprint, pending_copies) = Stored::get(input)?;
    let (tap, ((ttl, missed), (lag, states))): (_, (_, (_, u8))) = Stored::get(input)?;
    Some(Vantage {
        stream,
        ack: sender.ack.offset_by(ack),
        ts_val: sender.ts_val,
        fingerprint,
        since_us: sender.last_us.offset_by(since_us),
        latest_us: sender.last_us.offset_by(since_us),
        pending_copies,
        tap,
        ttl,
        missed,
        lag,
        active: states & 1 != 0,
        has_position: states & 2 != 0,
        has_ack: states & 4 != 0,
        missed_repeats: 0,
        silence: Silence(states >> 4),
        timing: if input.version == 1 { Timing::default() } else { Timing::get_old(input)? },
    })
}
