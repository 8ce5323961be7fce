//! What a shard's delta holds beside its tracker's changes.

use bytes::Bytes;

use super::{AckState, Dates, debts};
use crosstap_packet::TapId;
use crosstap_timing::CaptureTime;

/// A delta is this byte, the ack states, the [`Dates`], the end of the last pause and the debts in postcard encoding, and the tracker's
/// changes, which a frozen shard leaves out. Format 1 has no dates. Format 2 has no held batch, and format 3 at most one and no pause.
/// Format 4 does not say how far the taps had sealed. Format 5 has no debts, and two values of a wait that are no longer used.
const DELTA_FORMAT: u8 = 6;

#[derive(Default)]
pub struct EnvelopeHeader {
    pub ack_states: Vec<AckState>,
    pub dates: Dates,
    /// The end of the last step that the shard was paused in.
    pub paused_until: CaptureTime,
}

impl EnvelopeHeader {
    /// The start of a delta. The tracker's changes follow it.
    pub fn encode(&self) -> Vec<u8> {
        let head = (
            &self.ack_states,
            (&self.dates.behind, self.dates.present),
            &self.dates.least_lag,
            &self.dates.held,
            self.paused_until,
            self.dates.sealed,
            Vec::from_iter(debts(&self.ack_states)),
        );
        postcard::to_extend(&head, vec![DELTA_FORMAT]).expect("they have no unserialisable parts")
    }

    /// Gives the envelope of the last of `deltas`, and the tracker's changes in each.
    pub fn open(deltas: &[Bytes]) -> Result<(EnvelopeHeader, Vec<&[u8]>), String> {
        let (mut last, mut changes) = (EnvelopeHeader::default(), Vec::new());
        for delta in deltas {
            let Some((format @ 1..=DELTA_FORMAT, body)) = delta.split_first() else {
                return Err("its state is in a format that this release does not know".into());
            };
            changes.push(last.read(*format, body).map_err(|error| error.to_string())?);
        }
        Ok((last, changes))
    }

    fn read<'a>(&mut self, format: u8, mut rest: &'a [u8]) -> postcard::Result<&'a [u8]> {
        (self.ack_states, rest) = postcard::take_from_bytes(rest)?;
        let Dates { behind, present, least_lag, .. } = &mut self.dates;
        if format >= 6 {
            ((*behind, *present, *least_lag), rest) = postcard::take_from_bytes(rest)?;
        } else if format >= 2 {
            ((_, *behind, *present, _, *least_lag), rest) =
                postcard::take_from_bytes::<(Vec<TapId>, _, _, CaptureTime, _)>(rest)?;
        }
        self.dates.held.clear();
        // An `Option` is encoded like a list of none or one.
        if format >= 3 {
            (self.dates.held, rest) = postcard::take_from_bytes(rest)?;
        }
        if format >= 4 {
            (self.paused_until, rest) = postcard::take_from_bytes(rest)?;
        }
        if format >= 5 {
            (self.dates.sealed, rest) = postcard::take_from_bytes(rest)?;
        }
        if format >= 6 {
            let debts: Vec<(TapId, CaptureTime)>;
            (debts, rest) = postcard::take_from_bytes(rest)?;
            for (tap, from) in debts {
                let state = self.ack_states.get_mut(usize::from(tap));
                state.ok_or(postcard::Error::DeserializeBadEncoding)?.owed_from = Some(from);
            }
        }
        Ok(rest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_timing::{Micros, WallTime};

    #[test]
    fn every_envelope_gives_its_dates() {
        let open = |delta: &[u8]| EnvelopeHeader::open(&[Bytes::copy_from_slice(delta)]).unwrap().0;
        let dates = |EnvelopeHeader { dates, .. }| {
            let held = dates.held.iter().map(|(batch, start)| (batch.as_micros(), start.as_micros()));
            (dates.least_lag.map(Micros::as_micros), Vec::from_iter(held))
        };
        // No ack state, no wait, and a least lag of 9 us.
        let [second, third] = [&[2, 0, 0, 0, 0, 0, 1, 9][..], &[3, 0, 0, 0, 0, 0, 1, 9, 1, 3, 70]];
        assert_eq!(dates(open(second)), (Some(9), vec![]));
        assert_eq!(dates(open(third)), (Some(9), vec![(3, 70)]));
        let mut envelope = open(third);
        envelope.dates.held.push((CaptureTime::from_micros(5), WallTime::from_micros(90)));
        assert_eq!(dates(open(&envelope.encode())), (Some(9), vec![(3, 70), (5, 90)]));
    }

    #[test]
    fn a_wait_of_0_8_0_says_how_far_its_taps_were_behind() {
        // Tap 3 is awaited and stands at 70 us, at 100 us. The tracker's changes are one byte.
        let delta = Bytes::from_static(&[5, 0, 1, 3, 1, 3, 70, 100, 70, 0, 0, 0, 80, 42]);
        let (old, changes) = EnvelopeHeader::open(std::slice::from_ref(&delta)).unwrap();
        assert_eq!(changes, [[42]]);
        let again = EnvelopeHeader::open(&[old.encode().into()]).unwrap().0;
        for Dates { behind, present, sealed, .. } in [old.dates, again.dates] {
            assert_eq!(behind, [(3, CaptureTime::from_micros(70))]);
            assert_eq!([present, sealed].map(CaptureTime::as_micros), [100, 80]);
        }
    }
}
