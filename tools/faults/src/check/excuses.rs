//! The losses and delays that the injected faults allow, worked out from the run's notes. The limits here are the test's own, and do not follow the system's.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use anyhow::{Context, ensure};
use crosstap_agent::history::Event;
use crosstap_packet::TapId;
use crosstap_slice::Grid;
use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, Micros, SECOND};
use crosstap_verify::Wait;

use super::timing::CATCH_UP_US;
use crate::evidence::{Evidence, Note};

/// What was sent but not committed can be lost with a tap or a shard: a commit interval and some slack.
pub const UNCOMMITTED_US: Micros = Micros::from_secs(5);
/// How long a tap or shard may take to get back in.
const RETURN_US: Micros = Micros::from_secs(3);
/// An added tap is refused for "about 3 s": 2 to 4 s, by where in a batch the order comes.
const ADDED_US: Micros = Micros::from_secs(4);
/// How far from `max-lag` the cluster may give up: a watermark moves by batches, and the news takes time.
pub const GIVE_UP_SLACK_US: Micros = SECOND;
/// The traffic must go on for this long after a fault.
const AFTER_FAULT_US: Micros = Micros::from_secs(10);

#[derive(Default)]
pub struct Excuses {
    /// The capture time that a tap may have lost by being down.
    gaps: Vec<(TapId, Range<CaptureTime>)>,
    pub silences: Vec<Silence>,
    /// Each with the time from which its packets must be counted.
    pub added: BTreeMap<TapId, CaptureTime>,
    pub retired: Vec<TapId>,
    pub outages: Vec<Range<CaptureTime>>,
    pub lost_state: Vec<Range<CaptureTime>>,
    /// The shards that `status` showed as unreadable. No other may lose its state.
    pub unreadable_shards: HashSet<u16>,
    pub memory_short: bool,
    /// For each shard that `status` showed as paused under overload, the capture time that it may have refused.
    pub pauses: BTreeMap<u16, Spans>,
    /// A node's full link passes for slow taps.
    slowed: Vec<(TapId, Range<CaptureTime>)>,
}

/// A time in which the cluster could not hear a running tap, or only far too late.
pub struct Silence {
    pub tap: TapId,
    pub span_us: Range<CaptureTime>,
    /// Until when the cluster had to wait: to its end, or until the tap was `max-lag` behind.
    pub waited_us: CaptureTime,
    pub may_be_given_up: bool,
    pub must_be_given_up: bool,
}

impl Excuses {
    pub fn new(evidence: &Evidence) -> anyhow::Result<Excuses> {
        let labels = crosstap_verify::labels(&evidence.traffic);
        let id =
            |tap: &str| labels.tap_id(tap).with_context(|| format!("a note names the unknown tap {tap}"));
        let silence = |tap, from_us: CaptureTime, until_us: CaptureTime| {
            let due_us = from_us + evidence.max_lag_us(from_us);
            Silence {
                tap,
                span_us: from_us..until_us,
                waited_us: until_us.min(due_us + GIVE_UP_SLACK_US),
                may_be_given_up: until_us + GIVE_UP_SLACK_US > due_us,
                must_be_given_up: until_us > due_us + GIVE_UP_SLACK_US + RETURN_US,
            }
        };
        let unreadable = evidence.samples.iter().flat_map(|sample| &sample.status.unreadable_shards);
        let mut excuses = Excuses {
            unreadable_shards: unreadable.map(|(shard, _)| shard.0).collect(),
            ..Excuses::default()
        };
        for note in &evidence.notes {
            match note {
                Note::Traffic { .. } | Note::ConnectionsResume | Note::Set { .. } => {}
                Note::Fault { what, wall_us, .. } => ensure!(
                    (evidence.profile.start_us()..evidence.profile.end_us() - AFTER_FAULT_US)
                        .contains(wall_us),
                    "`{what}` did not come under load, and so tests nothing"
                ),
                Note::TapDown { tap, from_us, until_us } => {
                    excuses.gaps.push((id(tap)?, widen(*from_us, *until_us)));
                }
                Note::TapSilent { tap, from_us, until_us } => {
                    excuses.silences.push(silence(id(tap)?, *from_us, *until_us));
                }
                Note::TapTooLate { tap } => {
                    excuses.silences.push(silence(
                        id(tap)?,
                        evidence.profile.start_us(),
                        CaptureTime::ZERO + Micros::MAX / 2,
                    ));
                }
                Note::TapAdded { tap, from_us, until_us } => {
                    let tap = id(tap)?;
                    let counted_us = counted_from_us(evidence, tap, *until_us);
                    excuses.added.insert(tap, counted_us);
                    excuses.gaps.push((tap, *from_us - UNCOMMITTED_US..counted_us));
                }
                Note::TapRetired { tap } => excuses.retired.push(id(tap)?),
                Note::Outage { from_us, until_us } => excuses.outages.push(*from_us..*until_us),
                Note::StateLost { from_us, until_us } => excuses.lost_state.push(widen(*from_us, *until_us)),
                Note::Overload { from_us, until_us } => {
                    excuses.outages.push(*from_us..*until_us);
                    excuses
                        .slowed
                        .extend((0..evidence.profile.taps() as TapId).map(|tap| (tap, *from_us..*until_us)));
                    excuses.pauses = pauses(evidence, *from_us);
                }
                Note::MemoryShort => excuses.memory_short = true,
            }
        }
        Ok(excuses)
    }

    /// The capture time that each tap may have lost.
    pub fn gaps_us(&self) -> impl Iterator<Item = (TapId, Range<CaptureTime>)> {
        let silences = self.silences.iter().filter(|silence| silence.may_be_given_up);
        let given_up = silences.map(|Silence { tap, span_us, .. }| (*tap, widen(span_us.start, span_us.end)));
        self.gaps.iter().cloned().chain(given_up)
    }

    /// The times in which a tap held the cluster up. One that is down does until it is given up on.
    pub fn waits(&self) -> Vec<Wait> {
        let silences = self.silences.iter().map(|silence| (silence.tap, silence.span_us.clone()));
        let wait = |(tap, span_us): (TapId, Range<CaptureTime>)| {
            let outages = self.outages.iter().filter(|outage| overlap(outage, &span_us));
            let all_us = outages.fold(span_us.clone(), |all_us, outage| {
                all_us.start.min(outage.start)..all_us.end.max(outage.end)
            });
            Wait { tap, span_us, backlog_us: all_us.start - UNCOMMITTED_US..all_us.end + CATCH_UP_US }
        };
        silences.chain(self.gaps.iter().chain(&self.slowed).cloned()).map(wait).collect()
    }

    pub fn allows_gap(&self, tap: TapId, window: &Range<CaptureTime>) -> bool {
        self.gaps_us().any(|(of, gap)| of == tap && overlap(&gap, window))
    }

    pub fn was_down(&self, tap: TapId, window: &Range<CaptureTime>) -> bool {
        self.gaps.iter().any(|(down, gap)| *down == tap && overlap(gap, window))
    }

    pub fn was_paused(&self, shard: u16, window: &Range<CaptureTime>) -> bool {
        self.pauses.get(&shard).is_some_and(|spans| spans.within(window.clone()).next().is_some())
    }

    pub fn allows_lost_state(&self, shard: u16, window: &Range<CaptureTime>) -> bool {
        self.unreadable_shards.contains(&shard) && self.lost_state.iter().any(|lost| overlap(lost, window))
    }
}

/// A paused shard refuses all that is not committed, and goes on until its taps have heard of its return.
fn pauses(evidence: &Evidence, from_us: CaptureTime) -> BTreeMap<u16, Spans> {
    let mut pauses = BTreeMap::<_, Spans>::new();
    for pair in evidence.samples.windows(2).filter(|pair| pair[0].wall_us >= from_us) {
        let status = &pair[1].status;
        for shard in status.shards - status.paused_shards..status.shards {
            pauses.entry(shard).or_default().insert(pair[0].status.committed_us..pair[1].wall_us + RETURN_US);
        }
    }
    pauses
}

/// From when all packets of a tap must be counted that was added by `added_us`. Its agent may start later than that.
fn counted_from_us(evidence: &Evidence, tap: TapId, added_us: CaptureTime) -> CaptureTime {
    let events = evidence.agents.iter().filter(|agent| agent.tap == tap).flat_map(|agent| &agent.events);
    let whole_batches_us = events.filter_map(|event| match *event {
        Event::Pushed { from_us, lossy: false, .. } => Some(from_us),
        _ => None,
    });
    let promised_us = Grid::new(evidence.step_us()).floor(added_us + ADDED_US);
    whole_batches_us.min().unwrap_or(CaptureTime::ZERO).max(promised_us)
}

fn widen(from_us: CaptureTime, until_us: CaptureTime) -> Range<CaptureTime> {
    from_us - UNCOMMITTED_US..until_us + RETURN_US
}

pub fn overlap(a: &Range<CaptureTime>, b: &Range<CaptureTime>) -> bool {
    a.start < b.end && b.start < a.end
}
