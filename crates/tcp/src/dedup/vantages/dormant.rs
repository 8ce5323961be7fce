//! What a dormant direction keeps of its vantages: where each one in a series stands, and whether a mirror
//! copies its packets. Vantages in parallel have nothing of their own to remember.

use super::Vantages;
use super::delay::{Probe, Timing};
use super::series_score::SeriesScore;
use super::vantage::{SilenceBits, Vantage};
use crate::connection::HalfConnection;
use crate::dedup::same_tap::DuplicateFilter;
use crate::dormant::{Revival, StreamStanding};
use crate::sequence::Stream;
use crate::stored::{StateReader, Stored};

impl Vantages {
    pub fn put_dormant(
        sender: &HalfConnection,
        peer: &HalfConnection,
        standing: StreamStanding,
        out: &mut Vec<u8>,
    ) {
        let is_needed = |vantages: &&Vantages| {
            vantages.has_duplicates() || (vantages.in_series() && vantages.on_route().count() > 1)
        };
        let Some(vantages) = sender.vantages.as_deref().filter(is_needed) else { return 0u8.put(out) };
        let is_timing = |vantage: &Vantage| (vantage.tap, vantage.ttl) == (sender.tap, sender.ttl);
        let kept = || {
            let on_route = vantages.on_route().filter(|_| vantages.in_series());
            let all = vantages.list.iter().enumerate();
            on_route.chain(all.filter(|(_, own)| own.active && !vantages.in_series() && is_timing(own)))
        };
        let count = kept().count() as u8;
        count.put(out);
        if count == 0 {
            return;
        }
        (sender.ttl, (vantages.series_score, vantages.has_duplicates())).put(out);
        let places = vantages.places(peer.vantages.as_deref());
        for (at, vantage) in kept() {
            let states = u8::from(vantage.has_position)
                | u8::from(vantage.has_ack) << 1
                | (vantage.silence.0 & 7) << 2
                | places[at] << 5;
            (vantage.tap, (vantage.ttl, (vantage.missed, states))).put(out);
            // A vantage that is alone keeps no stream of its own. A new one does not lack what was sent before it came.
            let is_new =
                !vantage.is_cut_off() && vantages.join().is_some_and(|join| join.front == sender.stream.next);
            let is_level = count == 1 || is_new || vantage.stream.next == sender.stream.next;
            let next = if is_level { standing.next } else { vantage.stream.next };
            (next.offset_from(standing.next), vantage.ack.offset_from(sender.ack)).put(out);
            vantage.stream.put_open_holes(next, standing.ack, out);
        }
        if count > 2 {
            vantages.blind_link().put(out);
        }
    }

    pub fn get_dormant(sender: &mut HalfConnection, revival: Revival, input: &mut StateReader) -> Option<()> {
        let count = u8::get(input)?;
        if count == 0 {
            return Some(());
        }
        let (ttl, (series_score, is_mirrored)): (_, (SeriesScore, bool)) = Stored::get(input)?;
        let mut get_vantage = |_| {
            let (tap, (ttl, (missed, states))): (_, (_, (_, u8))) = Stored::get(input)?;
            let (next, ack) = Stored::get(input)?;
            Some(Vantage {
                stream: Stream::get_open_holes(sender.stream.next.offset_by(next), revival, input)?,
                ack: sender.ack.offset_by(ack),
                since: revival.last,
                latest: revival.last,
                tap,
                ttl,
                missed,
                active: true,
                has_position: states & 1 != 0,
                has_ack: states & 2 != 0,
                silence: SilenceBits(states >> 2 & 7).since_earlier_piece(),
                timing: Timing::default().with_place(if input.version >= 5 { states >> 5 } else { 0 }),
                ..Vantage::default()
            })
        };
        let list = (0..count).map(&mut get_vantage).collect::<Option<_>>()?;
        let blind = if count > 2 { input.since(6)? } else { None };
        let duplicates = is_mirrored.then(|| Box::new(DuplicateFilter::with_multiplicity(2)));
        sender.ttl = ttl;
        let probe = Probe::over_by(revival.last);
        let mut vantages = Vantages { list, series_score, duplicates, probe, ..Vantages::default() };
        vantages.resume_stall(revival.last, sender.stream.next, blind);
        vantages.begin_census(sender);
        sender.vantages = Some(Box::new(vantages));
        Some(())
    }
}
