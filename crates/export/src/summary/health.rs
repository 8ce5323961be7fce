//! The summary files in which the leader records each feed's lag, gaps and drops.

use crosstap_timing::{CaptureTime, MINUTE, Micros, SignedMicros};
use serde::{Deserialize, Serialize};

use super::{FeedDrops, HealthSample, NO_NAME, Summary};
use crate::{ExportFile, layout};

/// How a tap's feed is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapHealth {
    pub tap: String,
    pub site: String,
    /// How far the tap's watermark is behind the other taps'.
    pub lag: Option<Micros>,
    /// The cluster's running total of capture time for which it lacks some of the tap's packets.
    pub gap: Micros,
    /// How far its clock is ahead, if that has been found to be wrong. Zero if it was found right.
    pub clock_correction: Option<SignedMicros>,
    /// A retired tap has no sample.
    pub retired: bool,
}

impl TapHealth {
    /// How often the leader takes a sample.
    pub const INTERVAL: Micros = Micros::from_secs(10);
    /// A sample this close before a minute stands for the totals that the minute began with.
    pub const REACH: Micros = TapHealth::INTERVAL.times(2);
    /// A sample reaches the sink after every earlier commit's summaries of its own minute, and of so many before it.
    pub const VOUCHED_MINUTES: u64 = 2;
}

impl HealthSample {
    /// Whether the sample only says which totals its minute began with, and was not really taken at its time.
    pub fn is_opening(&self) -> bool {
        self.time == self.time.floor(MINUTE) && self.lag.is_none()
    }
}

/// A summary file with one sample for each tap. `name` is unique to the call.
pub fn health_file(name: &str, time: CaptureTime, taps: &[TapHealth]) -> ExportFile {
    let mut summary = Summary::default();
    for health in taps {
        let &TapHealth { lag, gap, clock_correction, .. } = health;
        let tap = summary.names.id(&health.tap);
        summary.sites.insert(tap, summary.names.id(&health.site));
        if health.retired {
            summary.tables.absences.row((tap, NO_NAME)).retired = true;
            continue;
        }
        summary.clock_corrections.extend(clock_correction.map(|own| (tap, own)));
        summary.tables.health.row((tap, NO_NAME)).push(HealthSample {
            time,
            gap,
            lag,
            ..HealthSample::default()
        });
    }
    summary.health_file(name, layout::minute_of(time))
}

/// A summary file with what taps lost in a minute. `name` is unique to the call.
pub fn drops_file<'a>(
    name: &str,
    minute: u64,
    taps: impl IntoIterator<Item = (&'a TapHealth, &'a FeedDrops)>,
) -> ExportFile {
    let mut summary = Summary::default();
    for (health, drops) in taps {
        let tap = summary.names.id(&health.tap);
        summary.sites.insert(tap, summary.names.id(&health.site));
        *summary.tables.drops.row((tap, NO_NAME)) = drops.clone();
    }
    summary.health_file(name, minute)
}
