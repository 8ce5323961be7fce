//! Seeded synthetic traffic with its own truth.
//!
//! A connection is a pure function of the seed and its serial number. Each tap simulates the connections
//! whose routes cross it and keeps the packets that pass it; the truth simulates the same connections and
//! counts them. Nothing here knows the tracker, reads a clock or does I/O.
//!
//! Inside the crate, times are nanoseconds from the profile's start.

mod address;
mod calendar;
mod connection;
mod frame;
mod lanes;
mod mix;
mod nanos;
mod nat;
mod profile;
mod random;
mod routes;
mod tap;
mod transfer;
mod truth;
mod wire;

use std::sync::Arc;

use crosstap_packet::TapId;
use crosstap_record::Nat;
pub use frame::{Block, SNAP_LEN};
use mix::Mix;
pub use profile::{Profile, ProfileError};
pub use tap::TapTraffic;
pub use truth::{DirectionTruth, Sample, Silence, TapSightings, Truth, TruthPart, key_hash};

/// All the traffic of a profile. Cheap to clone.
#[derive(Clone)]
pub struct Traffic {
    mix: Arc<Mix>,
    /// For each tap, the routes that cross it, and its share of all sightings.
    taps: Arc<[(Vec<u32>, f64)]>,
}

impl Traffic {
    pub fn new(profile: &Profile) -> Traffic {
        let mix = Mix::new(&profile.settings).expect("parsing a profile checks it");
        let mut taps = vec![(Vec::new(), 0.0); profile.taps()];
        let seen: f64 = mix.network.sightings_per_packet().iter().sum();
        for (index, route) in (0..).zip(&mix.network.routes) {
            for leg in &route.legs {
                for &tap in leg.taps() {
                    let (routes, share) = &mut taps[usize::from(tap)];
                    *share += route.share * f64::from(leg.hops()) / leg.taps().len() as f64 / seen;
                    if routes.last() != Some(&index) {
                        routes.push(index);
                    }
                }
            }
        }
        Traffic { mix: Arc::new(mix), taps: taps.into() }
    }

    /// Names such as `dc1-tap001`. Their order as text is the order of the taps' indices.
    pub fn tap_names(&self) -> Vec<String> {
        let digits = self.taps.len().to_string().len();
        (1..).zip(self.tap_sites()).map(|(number, site)| format!("{site}-tap{number:0digits$}")).collect()
    }

    /// Each tap's site, such as `dc1`.
    pub fn tap_sites(&self) -> Vec<String> {
        (0..self.taps.len()).map(|tap| format!("dc{}", routes::site_of(tap, self.taps.len()) + 1)).collect()
    }

    /// What an operator would declare. Without the setting `nat`, nothing.
    pub fn nats(&self) -> Vec<Nat> {
        let names = if self.mix.settings.nat > 0.0 { self.tap_names() } else { Vec::new() };
        (0..names.len()).map(|inside| nat::declaration(inside, &names)).collect()
    }

    /// The frames of one tap. Panics if there is no such tap.
    pub fn tap(&self, index: usize) -> TapTraffic {
        TapTraffic::new(Arc::clone(&self.mix), index as TapId, &self.taps[index].0, self.peak_pps(index))
    }

    fn peak_pps(&self, tap: usize) -> f64 {
        let (routes, share) = &self.taps[tap];
        let settings = &self.mix.settings;
        let elephant_pps = if routes.contains(&mix::ELEPHANT_ROUTE) { settings.elephant_pps() } else { 0.0 };
        (settings.pps + settings.silent_pps() + settings.burst) * share + elephant_pps
    }

    /// About how many frames all taps see together, without generating them.
    pub fn estimated_frames(&self) -> u64 {
        let settings = &self.mix.settings;
        let [seen, _] = self.mix.network.sightings_per_packet();
        let burst = settings.burst_syns() * seen * (1.0 + settings.burst_answered);
        ((settings.pps + settings.silent_pps() + settings.elephant_pps()) * settings.duration.as_secs_f64()
            + burst) as u64
    }

    /// About how many connections they see.
    pub fn estimated_connections(&self) -> u64 {
        let settings = &self.mix.settings;
        let new = (self.mix.connections_per_s + settings.silent * mix::MEAN_SILENT_CHAIN_LENGTH)
            * settings.duration.as_secs_f64();
        ((settings.established() + new + settings.burst_syns()) * (1.0 + settings.nat)) as u64
    }

    /// The truth in parts of bounded work, to be spread over threads.
    pub fn truth_parts(&self) -> Vec<TruthPart<'_>> {
        const ARRIVALS: u64 = 1 << 15;
        let parts = self.mix.streams.iter().flat_map(|stream| {
            (0..stream.count).step_by(ARRIVALS as usize).map(move |from| TruthPart {
                mix: &self.mix,
                stream,
                arrivals: from..stream.count.min(from + ARRIVALS),
            })
        });
        parts.collect()
    }

    /// Every connection whose key is in `sample`, in no useful order.
    pub fn truth(&self, sample: Sample) -> impl Iterator<Item = Truth> + '_ {
        self.truth_parts().into_iter().flat_map(move |part| part.keys(sample)).flatten()
    }
}
