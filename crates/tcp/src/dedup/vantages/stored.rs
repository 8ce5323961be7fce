//! The stored form of vantages. A vantage's numbers are close to its direction's, so their differences are
//! stored.

use crosstap_packet::set_bits;

use super::Vantages;
use super::delay::{Probe, Timing};
use super::extras::{Extras, LinkLoss};
use super::near::NearTiming;
use super::series_score::SeriesScore;
use super::set::VantageSet;
use super::vantage::{SilenceBits, Vantage};
use crate::connection::HalfConnection;
use crate::dedup::same_tap::Fingerprint;
use crate::seq::Timestamp;
use crate::sequence::{LossLanes, SequenceCounters, Stream};
use crate::stored::flat::{COMMON_GROUPS, FlatReader, FlatState, LaneGroup, join, split};
use crate::stored::{StateReader, Stored, unzigzag, unzigzag_micros, zigzag};

/// The parts that not all vantages have.
const HAS_DUPLICATES: u8 = 1;
const HAS_EXTRAS: u8 = 2;
const HAS_JOINING_PACKET: u8 = 4;
const HAS_HIGH_HALVES: u8 = 8;
const HAS_RESENDS: u8 = 16;
const HAS_EARLIER_PROBE: u8 = 32;
const HAS_NEAR_TIMING: u8 = 64;
const HAS_RECOUNT: u8 = 128;

impl Stored for Extras {
    /// A number's bits say which parts follow, since few have more than one.
    fn put(&self, out: &mut Vec<u8>) {
        self.parts().put(out);
        for part in set_bits(self.parts().into()) {
            match part {
                0 => self.links.put(out),
                1 => self.acks.put(out),
                2 => self.parallel_rtt.put(out),
                3 => self.repeats.put(out),
                4 => self.join.put(out),
                5 => self.unplaced.put(out),
                6 => self.former_ttls.to_vec().put(out),
                _ => self.overlap.put(out),
            }
        }
    }

    fn get(input: &mut StateReader) -> Option<Extras> {
        fn part<T: Stored + Default>(present: &mut u32, input: &mut StateReader) -> Option<T> {
            let is_present = std::mem::replace(present, *present >> 1) & 1 != 0;
            if is_present { T::get(input) } else { Some(T::default()) }
        }
        let present = &mut match input.version {
            // Version 1 had only the settled loss, and never an empty box.
            1 => return Some(Extras { links: vec![LinkLoss::get_v1(input)?], ..Extras::default() }),
            2 => 0b111,
            3 => 0b11_1111,
            4 | 5 => u8::get(input)?.into(),
            _ => u32::get(input)?,
        };
        Some(Extras {
            links: part(present, input)?,
            acks: part(present, input)?,
            parallel_rtt: part(present, input)?,
            repeats: part(present, input)?,
            join: part(present, input)?,
            unplaced: part(present, input)?,
            former_ttls: part::<Vec<_>>(present, input)?.into(),
            overlap: part(present, input)?,
        })
    }
}

impl Vantages {
    /// Appends a group for each direction's copies, and then the groups of all vantages.
    pub fn flatten_both(halves: &[HalfConnection; 2], flat: &mut FlatState) {
        flat.groups.extend([LaneGroup::default(); 2]);
        for (at, sender) in (COMMON_GROUPS..).zip(halves) {
            let Some(vantages) = &sender.vantages else { continue };
            flat.groups[at] = vantages.copies_group(sender, &mut flat.rare);
            for vantage in vantages.list.iter() {
                flat.groups.extend(vantage.groups(sender, &mut flat.rare));
            }
        }
    }

    #[inline(always)]
    fn copies_group(&self, sender: &HalfConnection, rare: &mut Vec<u8>) -> LaneGroup {
        let lacking =
            |copies: u64, all: u64| in_series(self.list.len(), all.wrapping_sub(copies)).wrapping_sub(copies);
        let (copies, copies_high) = split_signed(lacking(self.copies, sender.sightings));
        let (bytes, bytes_high) = split_signed(lacking(self.copied_bytes, sender.sighted_bytes));
        let [mark, age] = self.probe.lanes(sender.last);
        let is_large = copies_high | bytes_high != 0;
        let parts = (u8::from(self.duplicates.is_some()) * HAS_DUPLICATES)
            | (u8::from(self.extras.is_some()) * HAS_EXTRAS)
            | (u8::from(self.joining_packet.is_some()) * HAS_JOINING_PACKET)
            | (u8::from(is_large) * HAS_HIGH_HALVES)
            | (u8::from(self.resends.is_some()) * HAS_RESENDS)
            | (u8::from(self.probe.earlier().is_some()) * HAS_EARLIER_PROBE)
            | (u8::from(self.near != NearTiming::default()) * HAS_NEAR_TIMING)
            | (u8::from(self.recount.is_some()) * HAS_RECOUNT);
        let shape = u32::from_le_bytes([
            self.list.len() as u8,
            self.series_score.0.cast_unsigned(),
            parts,
            self.skippers.0,
        ]);
        is_large.then(|| (copies_high, bytes_high).put(rare));
        self.duplicates.iter().for_each(|duplicates| duplicates.put(rare));
        self.extras.iter().for_each(|extras| extras.put(rare));
        self.resends.iter().for_each(|resends| resends.put(rare));
        self.recount.iter().for_each(|recount| recount.put(rare));
        self.probe.earlier().iter().for_each(|earlier| earlier.put(rare));
        (parts & HAS_NEAR_TIMING != 0).then(|| self.near.put(rare));
        [
            copies,
            bytes,
            self.segments,
            self.disordered.0.into(),
            mark,
            age,
            shape,
            self.joining_packet.map_or(0, Fingerprint::bits),
        ]
    }

    /// Reads the vantages, and adds their copies to the `sender`'s counts, whose own lanes have left them out since version 4.
    pub fn unflatten(
        group: LaneGroup,
        sender: &mut HalfConnection,
        input: &mut FlatReader,
    ) -> Option<Vantages> {
        let [copies, bytes, third, fourth, mark, age, shape, joining] = group;
        let [count, score, parts, skippers] = shape.to_le_bytes();
        let (copies, copied_bytes, segments) = if input.rare.version <= 3 {
            (join(copies, third), join(bytes, fourth), 0)
        } else {
            let (copies_high, bytes_high) = input.rare_if(parts & HAS_HIGH_HALVES != 0)?.unwrap_or_default();
            let restore = |all: &mut u64, lacking: u64| {
                let copies = in_series(count.into(), *all).wrapping_sub(lacking);
                *all = all.wrapping_add(copies);
                copies
            };
            (
                restore(&mut sender.sightings, join_signed(copies, copies_high)),
                restore(&mut sender.sighted_bytes, join_signed(bytes, bytes_high)),
                third,
            )
        };
        let vantages = Vantages {
            segments,
            skippers: VantageSet(skippers),
            disordered: VantageSet(if input.rare.version <= 3 { u8::MAX } else { fourth as u8 }),
            copies,
            copied_bytes,
            duplicates: input.rare_if(parts & HAS_DUPLICATES != 0)?,
            extras: input.rare_if(parts & HAS_EXTRAS != 0)?,
            resends: input.rare_if(parts & HAS_RESENDS != 0)?,
            recount: input.rare_if(parts & HAS_RECOUNT != 0)?,
            probe: Probe::from_lanes([mark, age], sender.last)
                .with_earlier(input.rare_if(parts & HAS_EARLIER_PROBE != 0)?.unwrap_or_default()),
            near: input.rare_if(parts & HAS_NEAR_TIMING != 0)?.unwrap_or_default(),
            list: (0..count).map(|_| Vantage::unflatten(sender, input)).collect::<Option<_>>()?,
            series_score: SeriesScore(score.cast_signed()),
            joining_packet: (parts & HAS_JOINING_PACKET != 0)
                .then(|| Fingerprint::from_lanes([joining >> 16, joining])),
        };
        Some(vantages.upgraded(sender, input.rare.version))
    }

    /// Makes unknown what an earlier version did not keep.
    fn upgraded(mut self, sender: &HalfConnection, version: u8) -> Vantages {
        if version <= 3 {
            let trailing = self.list.iter_mut().filter(|own| own.fingerprint != sender.fingerprint);
            trailing.for_each(|own| own.ts_val = Timestamp(0));
        }
        if version <= 4 && self.in_series() && sender.stream.counters() != SequenceCounters::default() {
            self.resends.get_or_insert_default().restart(&mut self.list, sender.stream.next);
        }
        self
    }

    /// Reads the form that versions 1 and 2 stored.
    pub fn get_old(sender: &HalfConnection, input: &mut StateReader) -> Option<Vantages> {
        let (copies, copied_bytes) = Stored::get(input)?;
        let (duplicates, extras) = Stored::get(input)?;
        let (series_score, joining_packet) = Stored::get(input)?;
        let probe = if input.version == 1 { Probe::default() } else { Probe::get_old(sender.last, input)? };
        let list = (0..u8::get(input)?).map(|_| get_old_vantage(sender, input)).collect::<Option<_>>()?;
        let vantages = Vantages {
            copies,
            copied_bytes,
            list,
            duplicates,
            extras,
            resends: None,
            recount: None,
            series_score,
            joining_packet,
            probe,
            near: NearTiming::default(),
            segments: 0,
            skippers: VantageSet::default(),
            disordered: VantageSet(u8::MAX),
        };
        Some(vantages.upgraded(sender, input.version))
    }
}

impl Vantage {
    #[inline(always)]
    fn groups(&self, sender: &HalfConnection, rare: &mut Vec<u8>) -> [LaneGroup; 2] {
        let LossLanes([counts, refilled, repeated, rare_counts]) =
            unseen(sender, self.stream.loss_lanes(rare));
        let [start, next, ack, ts_val, since, latest] = [
            self.stream.start.offset_from(sender.stream.start),
            self.stream.next.offset_from(sender.stream.next),
            self.ack.offset_from(sender.ack),
            self.ts_val.offset_from(sender.ts_val),
            self.since.offset_from(sender.last).as_micros(),
            self.latest.offset_from(self.since).as_micros(),
        ]
        .map(zigzag);
        let [after, timing_flags] = self.timing.lanes();
        let states = u8::from(self.active)
            | u8::from(self.has_position) << 1
            | u8::from(self.has_ack) << 2
            | self.silence.0 << 3;
        let states = u32::from_le_bytes([states, self.lag, self.missed_repeats, self.timing.order_bits()]);
        let (missed, fingerprint) = (
            u32::from(self.timing.shown_seconds()) << 10 | u32::from(self.missed) << 2 | timing_flags,
            self.fingerprint.bits() ^ sender.fingerprint.bits(),
        );
        [
            [counts, rare_counts, refilled, repeated, since, after, missed, self.pending_copies],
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
        let [counts, rare_counts, refilled, repeated, since, after, missed, pending_copies] = input.group();
        let [first @ .., latest, next, ack, fingerprint, states] = input.group();
        let [tap, ttl, start, ts_val] = match (input.rare.version, first) {
            (..=3, [tap, ttl, start]) => [tap, ttl, start, 0],
            (_, [place, start, ts_val]) => [place >> 8, place & 0xff, start, ts_val],
        };
        let ([states, lag, missed_repeats, order], fingerprint) =
            (states.to_le_bytes(), fingerprint ^ sender.fingerprint.bits());
        let (start, next) =
            (sender.stream.start.offset_by(unzigzag(start)), sender.stream.next.offset_by(unzigzag(next)));
        let loss = unseen(sender, LossLanes([counts, refilled, repeated, rare_counts]));
        let since_time = sender.last.offset_by(unzigzag_micros(since));
        Some(Vantage {
            stream: Stream::from_lanes(start, next, loss, input)?,
            ack: sender.ack.offset_by(unzigzag(ack)),
            ts_val: sender.ts_val.offset_by(unzigzag(ts_val)),
            fingerprint: Fingerprint::from_lanes([fingerprint >> 16, fingerprint]),
            since: since_time,
            latest: since_time.offset_by(unzigzag_micros(latest)),
            pending_copies,
            tap: tap.try_into().ok()?,
            ttl: ttl.try_into().ok()?,
            missed: (missed >> 2) as u8,

            lag,
            active: states & 1 != 0,
            has_position: states & 2 != 0,
            has_ack: states & 4 != 0,
            silence: SilenceBits(states >> 3 & 15),
            missed_repeats,
            timing: Timing::from_lanes(
                [after, missed],
                if input.rare.version <= 4 { u16::MAX } else { (missed >> 10) as u16 },
            )
            .with_order_bits(order),
        })
    }
}

/// The copies of so many `originals`, if each of the `vantages` has seen them all.
#[inline(always)]
fn in_series(vantages: usize, originals: u64) -> u64 {
    originals.wrapping_mul((vantages as u64).wrapping_sub(1))
}

/// As [`split`], but a small negative number has no high half either.
#[inline(always)]
fn split_signed(number: u64) -> (u32, u32) {
    let (low, high) = split(number);
    (low, high.wrapping_add(low >> 31))
}

fn join_signed(low: u32, high: u32) -> u64 {
    join(low, high.wrapping_sub(low >> 31))
}

/// The direction's counts less a vantage's, and the other way round. In series, the direction has the highest.
#[inline(always)]
fn unseen(sender: &HalfConnection, LossLanes(own): LossLanes) -> LossLanes {
    let LossLanes(all) = sender.stream.inline_loss_lanes();
    LossLanes(std::array::from_fn(|lane| all[lane].wrapping_sub(own[lane])))
}

fn get_old_vantage(sender: &HalfConnection, input: &mut StateReader) -> Option<Vantage> {
    let stream = Stream::get_old_near(sender.stream.start, sender.stream.next, input)?;
    let (ack, since_offset) = Stored::get(input)?;
    let (fingerprint, pending_copies) = Stored::get(input)?;
    let (tap, ((ttl, missed), (lag, states))): (_, (_, (_, u8))) = Stored::get(input)?;
    Some(Vantage {
        stream,
        ack: sender.ack.offset_by(ack),
        ts_val: sender.ts_val,
        fingerprint,
        since: sender.last.offset_by(since_offset),
        latest: sender.last.offset_by(since_offset),
        pending_copies,
        tap,
        ttl,
        missed,
        lag,
        active: states & 1 != 0,
        has_position: states & 2 != 0,
        has_ack: states & 4 != 0,
        missed_repeats: 0,

        silence: SilenceBits(states >> 4),
        timing: if input.version == 1 { Timing::default() } else { Timing::get_old(input)? },
    })
}
