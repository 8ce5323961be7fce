//! The losses and delays that the injected faults allow, worked out from the run's notes. The limits here are the test's own, and do not follow the system's.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use anyhow::{Context, ensure};
use crosstap_agent::history::HistoryEvent;
use crosstap_conntrack::Schedule;
use crosstap_packet::TapId;
use crosstap_slice::Grid;
use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, Micros, SECOND};
use crosstap_verify::{LateTaps, Wait};

use super::timing::CATCH_UP;
use crate::evidence::{Evidence, Note};

/// What was sent but not committed can be lost with a tap or a shard: a commit interval and some slack.
pub const UNCOMMITTED: Micros = Micros::from_secs(5);
/// How long a tap or shard may take to get back in.
const RETURN: Micros = Micros::from_secs(3);
/// An added tap is refused for "about 3 s": 2 to 4 s, by where in a batch the order comes.
const ADDED: Micros = Micros::from_secs(4);
/// How far from `max-lag` the cluster may give up: a watermark moves by batches, and the news takes time.
pub const GIVE_UP_SLACK: Micros = SECOND;
/// The traffic must go on for this long after a fault.
const AFTER_FAULT: Micros = Micros::from_secs(10);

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
    pub span: Range<CaptureTime>,
    /// Until when the cluster had to wait: to its end, or until the tap was `max-lag` behind.
    pub waited: CaptureTime,
    pub may_be_given_up: bool,
    pub must_be_given_up: bool,
}

impl Excuses {
    pub fn new(evidence: &Evidence) -> anyhow::Result<Excuses> {
        let labels = crosstap_verify::labels(&evidence.traffic);
        let id =
            |tap: &str| labels.tap_id(tap).with_context(|| format!("a note names the unknown tap {tap}"));
        let silence = |tap, from: CaptureTime, until: CaptureTime| {
            let due = from + evidence.max_lag(from);
            Silence {
                tap,
                span: from..until,
                waited: until.min(due + GIVE_UP_SLACK),
                may_be_given_up: until + GIVE_UP_SLACK > due,
                must_be_given_up: until > due + GIVE_UP_SLACK + RETURN,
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
                Note::Fault { what, wall, .. } => ensure!(
                    (evidence.profile.start()..evidence.profile.end() - AFTER_FAULT).contains(wall),
                    "`{what}` did not come under load, and so tests nothing"
                ),
                Note::TapDown { tap, from, until } => {
                    excuses.gaps.push((id(tap)?, widen(*from, *until)));
                }
                Note::TapSilent { tap, from, until } => {
                    excuses.silences.push(silence(id(tap)?, *from, *until));
                }
                Note::TapTooLate { tap } => {
                    excuses.silences.push(silence(
                        id(tap)?,
                        evidence.profile.start(),
                        CaptureTime::ZERO + Micros::MAX / 2,
                    ));
                }
                Note::TapAdded { tap, from, until } => {
                    let tap = id(tap)?;
                    let counted = counted_from(evidence, tap, *until);
                    excuses.added.insert(tap, counted);
                    excuses.gaps.push((tap, *from - UNCOMMITTED..counted));
                }
                Note::TapRetired { tap } => excuses.retired.push(id(tap)?),
                Note::Outage { from, until } => excuses.outages.push(*from..*until),
                Note::StateLost { from, until } => excuses.lost_state.push(widen(*from, *until)),
                Note::Overload { from, until } => {
                    excuses.outages.push(*from..*until);
                    excuses
                        .slowed
                        .extend((0..evidence.profile.taps() as TapId).map(|tap| (tap, *from..*until)));
                    excuses.pauses = pauses(evidence, *from);
                }
                Note::MemoryShort => excuses.memory_short = true,
            }
        }
        Ok(excuses)
    }

    /// The capture time that each tap may have lost.
    pub fn gaps(&self) -> impl Iterator<Item = (TapId, Range<CaptureTime>)> {
        let silences = self.silences.iter().filter(|silence| silence.may_be_given_up);
        let given_up = silences.map(|Silence { tap, span, .. }| (*tap, widen(span.start, span.end)));
        self.gaps.iter().cloned().chain(given_up)
    }

    /// The times in which a tap held the cluster up. One that is down does until it is given up on.
    pub fn late_taps(&self, schedule: Schedule) -> LateTaps {
        let silences = self.silences.iter().map(|one| ((one.tap, one.span.clone()), !one.must_be_given_up));
        let wait = |((tap, span), is_silence): ((TapId, Range<CaptureTime>), bool)| {
            let outages = self.outages.iter().filter(|outage| overlap(outage, &span));
            let all = outages
                .fold(span.clone(), |all, outage| all.start.min(outage.start)..all.end.max(outage.end));
            Wait { tap, span, backlog: all.start - UNCOMMITTED..all.end + CATCH_UP, is_silence }
        };
        let others = self.gaps.iter().chain(&self.slowed).map(|wait| (wait.clone(), false));
        LateTaps {
            waits: silences.chain(others).map(wait).collect(),
            schedule,
            is_memory_short: self.memory_short,
        }
    }

    pub fn allows_gap(&self, tap: TapId, window: &Range<CaptureTime>) -> bool {
        self.gaps().any(|(of, gap)| of == tap && overlap(&gap, window))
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
fn pauses(evidence: &Evidence, from: CaptureTime) -> BTreeMap<u16, Spans> {
    let mut pauses = BTreeMap::<_, Spans>::new();
    for pair in evidence.samples.windows(2).filter(|pair| pair[0].wall >= from) {
        let status = &pair[1].status;
        for shard in status.shards - status.paused_shards..status.shards {
            pauses.entry(shard).or_default().insert(pair[0].status.committed..pair[1].wall + RETURN);
        }
    }
    pauses
}

/// From when all packets of a tap must be counted that was added by `added`. Its agent may start later than that.
fn counted_from(evidence: &Evidence, tap: TapId, added: CaptureTime) -> CaptureTime {
    let events = evidence.agents.iter().filter(|agent| agent.tap == tap).flat_map(|agent| &agent.events);
    let whole_batches = events.filter_map(|event| match *event {
        HistoryEvent::Pushed { from, lossy: false, .. } => Some(from),
        _ => None,
    });
    let promised = Grid::new(evidence.step()).floor(added + ADDED);
    whole_batches.min().unwrap_or(CaptureTime::ZERO).max(promised)
}

fn widen(from: CaptureTime, until: CaptureTime) -> Range<CaptureTime> {
    from - UNCOMMITTED..until + RETURN
}

pub fn overlap(a: &Range<CaptureTime>, b: &Range<CaptureTime>) -> bool {
    a.start < b.end && b.start < a.end
}
