//! A connection whose ports are flooded. It counts every segment on them and infers nothing more, so that a flood
//! on one key, which only one thread can take, costs less than ordinary traffic.

use crosstap_packet::{FlowKey, Segment, Side, TapId};
use crosstap_record::{Direction, Path, Record, Taps};
use crosstap_timing::{CaptureTime, Micros};

use super::{Connection, Form, FullState, SeenFlags};
use crate::stored::{StateReader, Stored};
use crate::{Bound, Packets, Rules};

/// A flood is over after a pause of this length.
const FLOOD_PAUSE: Micros = Micros::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Flooded {
    /// The state as it was when the flood was found, except for its sightings and its last time.
    pub full: FullState,
    /// The taps of each side, in order.
    taps: [Vec<TapId>; 2],
}

impl Connection {
    /// Makes the connection only count segments from this one on, and gives it the reason `overflow`.
    pub fn begin_flood(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        self.stop_analysing(rules);
        self.take(tap, segment, rules);
    }

    pub(super) fn stop_analysing(&mut self, rules: &Rules) {
        if !self.is_flooded() {
            let mut full = self.read(rules, FullState::clone);
            full.halves.iter_mut().for_each(|sender| sender.seen.insert(SeenFlags::OVERFLOW));
            let taps = full.halves.each_ref().map(|sender| sender.taps().to_vec());
            self.0 = Form::Flooded(Box::new(Flooded { full, taps }));
        }
    }

    #[inline]
    pub fn is_flooded(&self) -> bool {
        matches!(self.0, Form::Flooded(_))
    }

    /// Counts `packets` within `bound`, up to the flood's end. Only a flooded connection takes any.
    pub fn count_flood(&mut self, packets: &mut impl Packets, bound: Bound, rules: &Rules) {
        let Form::Flooded(flooded) = &mut self.0 else { return };
        packets.offer_each(bound, |tap, segment| {
            let goes_on = flood_goes_on(flooded.full.last, segment.time, rules);
            if goes_on {
                flooded.count(tap, segment);
            }
            goes_on
        });
    }
}

/// Whether a flood that was last seen at `last` takes a segment at `now`.
#[inline]
pub fn flood_goes_on(last: CaptureTime, now: CaptureTime, rules: &Rules) -> bool {
    now.saturating_since(last) < FLOOD_PAUSE && !rules.has_expired(last, now)
}

impl Flooded {
    #[inline]
    pub fn count(&mut self, tap: TapId, segment: &Segment) {
        self.full.advance_to(segment.time);
        self.full.halves[segment.sender as usize].count_sightings(1, segment.len);
        let taps = &mut self.taps[segment.sender as usize];
        if let Err(at) = taps.binary_search(&tap) {
            taps.insert(at, tap);
        }
    }

    pub fn record(&self, key: &FlowKey) -> Record {
        let mut record = self.full.record(key);
        let client = if record.client == key.endpoint(Side::Low) { Side::Low } else { Side::High };
        for (side, direction) in [(client, &mut record.c2s), (client.other(), &mut record.s2c)] {
            let Direction { sightings, sighted_bytes, packets, bytes, .. } = *direction;
            let taps = if sightings == 0 { Taps::new() } else { Taps::from_slice(&self.taps[side as usize]) };
            *direction = Direction { sightings, sighted_bytes, packets, bytes, taps, ..Direction::default() };
        }
        record.path = Path::of(&record.c2s.taps, &record.s2c.taps, record.path != Path::NoReply);
        record
    }

    pub fn heap_bytes(&self) -> usize {
        let taps: usize = self.taps.iter().map(Vec::capacity).sum();
        size_of::<Flooded>() + self.full.heap_bytes() + taps * size_of::<TapId>()
    }

    /// Appends what it has beside its full state.
    pub fn put_beside(&self, out: &mut Vec<u8>) {
        self.taps.iter().for_each(|taps| taps.put(out));
    }

    pub fn get_beside(full: FullState, input: &mut StateReader) -> Option<Flooded> {
        Some(Flooded { full, taps: [Stored::get(input)?, Stored::get(input)?] })
    }
}
