//! Tries every short sequence of what operators and agents can do to three taps.
//!
//! The model knows only what was asked and what the shards go by, and none of the state's own notes about runs.

use std::collections::HashSet;

use crosstap_protocol::admin::{Admin, TapSpec};
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::messages::{FeedEnd, encode};
use crosstap_timing::{CaptureTime, SECOND};

use super::*;
use crate::state::{Command, StoredCommand, StoredState, TapChange};

const TAPS: TapId = 3;

#[derive(Clone, Copy, Debug)]
enum Step {
    Add(TapId),
    Retire(TapId),
    Feed {
        tap: TapId,
        live: bool,
    },
    /// `replay` names the tap's next feed, which may never come.
    Announce(TapId),
    FeedAnnounced {
        tap: TapId,
        live: bool,
    },
    Finish {
        tap: TapId,
        seconds: u64,
        broken: bool,
    },
    Skip,
    /// So many of the two shards go as far as the taps let them.
    Analyse(u16),
    Reset,
}

fn steps() -> Vec<Step> {
    let of_tap = |tap| {
        let feeds = [false, true].map(|live| [Step::Feed { tap, live }, Step::FeedAnnounced { tap, live }]);
        let ends = [(0, false), (1, false), (1, true)].map(|(seconds, broken)| Step::Finish {
            tap,
            seconds,
            broken,
        });
        [&[Step::Add(tap), Step::Retire(tap), Step::Announce(tap)], feeds.as_flattened(), &ends].concat()
    };
    (0..TAPS).flat_map(of_tap).chain([Step::Skip, Step::Analyse(1), Step::Analyse(2), Step::Reset]).collect()
}

fn spec(tap: TapId) -> TapSpec {
    TapSpec { name: tap.to_string(), site: String::new() }
}

#[derive(Clone)]
struct Model {
    cluster: ClusterState,
    join: fn(u64, bool) -> TapChange,
    /// Whether each tap has been fed since all traffic last came to an end.
    has_taken_part: [bool; TAPS as usize],
    announced: [Option<u64>; TAPS as usize],
    history: Vec<Step>,
}

impl Model {
    /// Two of the taps are declared.
    fn new(join: fn(u64, bool) -> TapChange) -> Model {
        let mut cluster =
            ClusterState { taps: Arc::default(), ..ClusterState::sample(&[CaptureTime::ZERO; 2]) };
        cluster.administer_now(Admin::AddTaps(vec![spec(0), spec(1)]));
        Model {
            cluster,
            join,
            has_taken_part: Default::default(),
            announced: Default::default(),
            history: Vec::new(),
        }
    }

    fn after_a_run(self) -> Model {
        let feeds = [0, 1].map(|tap| Step::Feed { tap, live: false });
        let ends = [0, 1].map(|tap| Step::Finish { tap, seconds: 1, broken: false });
        self.after(&feeds).after(&ends).after(&[Step::Analyse(2)])
    }

    fn after(mut self, steps: &[Step]) -> Model {
        steps.iter().for_each(|&step| self.take(step).unwrap());
        self
    }

    /// `None` if the step cannot be taken.
    fn take(&mut self, step: Step) -> Option<()> {
        self.history.push(step);
        let (taps, highest) = (self.cluster.taps.clone(), self.cluster.highest_position());
        let next_feed =
            |tap: TapId| taps.get(usize::from(tap)).map_or(0, |tap| 2 * u64::from(tap.incarnation));
        let cluster = &mut self.cluster;
        match step {
            Step::Add(tap) => _ = cluster.administer_now(Admin::AddTaps(vec![spec(tap)])),
            Step::Retire(tap) => _ = cluster.administer_now(Admin::RetireTap(spec(tap).name)),
            Step::Announce(tap) => {
                let is_finished = |tap: &Tap| tap.until.is_some() && !tap.broken && !tap.retired;
                let declared =
                    Vec::from_iter(taps.get(usize::from(tap)).is_none_or(is_finished).then(|| spec(tap)));
                let feed = *self.announced[usize::from(tap)].insert(next_feed(tap) + 1);
                cluster.administer_now(Admin::Replay { declared, feeds: vec![(spec(tap).name, feed)] });
            }
            Step::FeedAnnounced { tap, live } => {
                let feed = self.announced[usize::from(tap)].take()?;
                self.feed(tap, feed, live)?
            }
            Step::Feed { tap, live } => {
                self.feed(tap, next_feed(tap), live)?;
                self.assert_that_no_tap_is_forgotten();
            }
            Step::Finish { tap, seconds, broken } => {
                let running = taps.get(usize::from(tap)).filter(|tap| tap.until.is_none())?;
                let end = FeedEnd {
                    until: highest.max(running.from) + seconds * SECOND,
                    broken,
                    missing_from: None,
                };
                cluster.change_tap_now(tap, TapChange::Finish { feed: running.feed?.id, end });
            }
            Step::Skip => {
                (0..taps.len() as TapId).for_each(|tap| _ = cluster.change_tap_now(tap, TapChange::Skip))
            }
            Step::Analyse(shards) => {
                let reach = |tap: &Tap| tap.feed.map_or(tap.from, |_| tap.from.max(highest) + SECOND);
                let open = taps.iter().filter(|tap| tap.until.is_none()).map(reach).min();
                let to = open.or(taps.iter().filter_map(|tap| tap.until).max())?;
                for shard in (0..shards).map(ShardId) {
                    let position = &mut cluster.shard_mut(shard).position;
                    *position = to.max(*position);
                }
                let has_ended = |tap: &Tap| tap.feed.is_none() || tap.until.is_some_and(|until| until <= to);
                if to > highest && taps.iter().all(has_ended) {
                    self.has_taken_part = Default::default();
                }
            }
            Step::Reset => {
                let reset = Admin::ResetTime(Vec::new());
                cluster.refusal_reason(&reset).is_none().then(|| cluster.administer_now(reset))?;
                (self.has_taken_part, self.announced) = Default::default();
            }
        }
        Some(())
    }

    fn feed(&mut self, id: TapId, feed: u64, live: bool) -> Option<()> {
        self.cluster.taps.get(usize::from(id))?;
        self.cluster.change_tap_now(id, (self.join)(feed, live));
        self.cluster.taps[usize::from(id)].feed.filter(|present| present.id == feed)?;
        self.has_taken_part[usize::from(id)] = true;
        // No recording covers the time of a live tap.
        for (has_taken_part, tap) in self.has_taken_part.iter_mut().zip(&*self.cluster.taps) {
            *has_taken_part &= !live || tap.feed.is_some_and(|feed| feed.live);
        }
        Some(())
    }

    fn assert_that_no_tap_is_forgotten(&self) {
        for (tap, has_taken_part) in self.cluster.taps.iter().zip(self.has_taken_part) {
            let (is_waited_for, is_missing) = (tap.until.is_none(), tap.broken);
            assert!(
                tap.retired || is_waited_for || is_missing || has_taken_part,
                "a tap is forgotten: {} after {:?}",
                tap.spec.name,
                self.history
            );
        }
    }

    /// What tells it from other models. Of the versions only their order counts.
    fn fingerprint(&self) -> bytes::Bytes {
        let mut taps = (*self.cluster.taps).clone();
        let versions =
            Vec::from_iter(taps.iter().flat_map(|tap| [tap.declared_version, tap.changed_version]));
        let rank = |version| versions.iter().filter(|&&other| other < version).count() as u64;
        for tap in &mut taps {
            (tap.declared_version, tap.changed_version) =
                (rank(tap.declared_version), rank(tap.changed_version));
        }
        let positions = [self.cluster.lowest_position(), self.cluster.highest_position()];
        encode(&(taps, positions, self.has_taken_part, self.announced))
    }

    /// Returns the number of different states.
    fn explore(self, depth: usize) -> usize {
        let (steps, mut seen, mut frontier) = (steps(), HashSet::new(), vec![self]);
        for _ in 0..depth {
            for model in std::mem::take(&mut frontier) {
                for &step in &steps {
                    let mut next = model.clone();
                    if next.take(step).is_some() && seen.insert(next.fingerprint()) {
                        frontier.push(next);
                    }
                }
            }
        }
        seen.len()
    }

    fn waited_for(&self) -> Vec<bool> {
        self.cluster.taps.iter().map(|tap| tap.until.is_none()).collect()
    }
}

fn join(feed: u64, live: bool) -> TapChange {
    TapChange::Join { feed, live, is_vacant: false }
}

fn join_v4(feed: u64, live: bool) -> TapChange {
    TapChange::JoinV4 { feed, live, is_vacant: false }
}

#[test]
fn no_six_steps_leave_a_tap_out_without_the_users_word() {
    for model in [Model::new(join), Model::new(join).after_a_run()] {
        assert!(model.explore(6) > 10_000);
    }
}

#[test]
fn a_replay_leaves_finished_taps_out_until_another_feed_joins_it() {
    for live in [false, true] {
        let replay = [Step::Announce(2), Step::FeedAnnounced { tap: 2, live }];
        let model = Model::new(join).after_a_run().after(&replay);
        assert_eq!(model.waited_for(), [false, false, true]);
        assert_eq!(model.after(&[Step::Feed { tap: 0, live }]).waited_for(), [true; 3]);
    }
}

#[test]
fn a_tap_that_has_finished_is_not_waited_for_again_in_the_same_run() {
    for seconds in [0, 1] {
        let first = [Step::Feed { tap: 0, live: false }, Step::Finish { tap: 0, seconds, broken: false }];
        let model =
            Model::new(join).after(&first).after(&[Step::Analyse(2), Step::Feed { tap: 1, live: false }]);
        assert_eq!(model.waited_for(), [false, true]);
    }
}

#[test]
fn a_tap_that_release_0_7_0_has_forgotten_is_waited_for_from_the_next_feed_on() {
    let added = Model::new(join_v4).after_a_run().after(&[Step::Add(2)]).cluster;
    let mut stored = StoredState::V3(Box::new((&added).into()));
    let mut waited_for_after = |version: fn(Command) -> StoredCommand, change| {
        stored.apply(&version(Command::Taps { seen_version: u64::MAX, changes: vec![(2, change)] }));
        stored.current().taps.iter().filter(|tap| tap.until.is_none()).count()
    };
    assert_eq!(waited_for_after(StoredCommand::V3, join_v4(1, true)), 1);
    assert_eq!(waited_for_after(StoredCommand::V4, join(2, true)), 3);
}
