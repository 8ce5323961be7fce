use std::ops::Range;
use std::sync::Arc;

use super::*;
use crate::state::Command;

const SHARDS: u16 = 64;

/// A cluster whose running shards all move at one speed, beside a tap whose buffer holds two minutes.
struct Model {
    cluster: ClusterState,
    overload: Overload,
    position_s: f64,
    report: Report,
    /// Whether the backlog is one tap's.
    straggles: bool,
}

/// Over some time.
#[derive(Default)]
struct Worst {
    paused: u16,
    backlog_s: f64,
}

impl Model {
    fn new() -> Model {
        let cluster = ClusterState::sample(&[CaptureTime::ZERO; SHARDS as usize]);
        Model {
            cluster,
            overload: Overload::default(),
            position_s: 0.0,
            report: Report::default(),
            straggles: false,
        }
    }

    /// All shards together are `load` times what the nodes can take.
    fn play(&mut self, seconds: Range<u64>, load: f64) -> Worst {
        let mut worst = Worst::default();
        for second in seconds {
            let speed = f64::from(SHARDS) / f64::from(self.cluster.unpaused_shards()) / load;
            self.position_s = (self.position_s + speed).min(second as f64);
            let position = CaptureTime::from_micros((self.position_s * 1e6) as u64);
            let backlog_s = second as f64 - self.position_s;
            self.cluster.shards.iter_mut().for_each(|shard| Arc::make_mut(shard).position = position);
            let feeds = Feeds {
                captured: CaptureTime::from_secs(second),
                fullest_percent: (backlog_s / 1.2).min(100.0) as u8,
                straggles: if self.straggles {
                    CaptureTime::from_secs(second) - position
                } else {
                    Micros::ZERO
                },
            };
            let now = SteadyTime::from_secs(second);
            let shards = self.overload.review(&self.cluster, Some(feeds), &[&self.report], now);
            self.cluster
                .apply(&Command::Pause { changed_version: self.cluster.pause.changed_version, shards });
            worst = Worst { paused: worst.paused.max(shards), backlog_s: worst.backlog_s.max(backlog_s) };
        }
        worst
    }
}

#[test]
fn half_too_much_load_pauses_under_half_in_time_and_failed_returns_make_nothing_late() {
    let mut model = Model::new();
    assert_eq!(model.play(1..170, 1.5).paused, 0, "the buffer has room yet");
    assert!(model.play(170..500, 1.5).backlog_s < 65.0);
    let settled = model.play(500..3600, 1.5);
    assert!(settled.paused < SHARDS / 2 && settled.backlog_s < 5.0);
    model.play(3600..3900, 0.7);
    assert_eq!(model.cluster.pause.shards, 0);
}

#[test]
fn slight_overload_pauses_only_when_the_buffer_is_nearly_full() {
    let mut model = Model::new();
    assert_eq!(model.play(1..2200, 1.05).paused, 0);
    let later = model.play(2200..3000, 1.05);
    assert!(later.paused > 0 && later.backlog_s < 120.0);
}

#[test]
fn more_shards_are_paused_if_the_load_grows_but_never_all() {
    let mut model = Model::new();
    model.play(1..500, 1.5);
    assert!(model.play(500..700, 3.0).paused > SHARDS * 2 / 3);
    assert_eq!(model.play(700..1500, 100.0).paused, SHARDS - 4);
}

#[test]
fn a_burst_and_the_closing_of_its_records_pause_nothing_however_high() {
    for load in [2.0, 5.0, 50.0] {
        let mut model = Model::new();
        for (seconds, load) in [(1..200, 0.9), (200..278, load), (278..900, 0.9)] {
            assert_eq!(model.play(seconds, load).paused, 0);
        }
    }
}

#[test]
fn nothing_is_paused_once_the_commits_catch_up() {
    let mut model = Model { straggles: true, ..Model::new() };
    model.play(1..400, 20.0);
    model.straggles = false;
    assert_eq!(model.play(400..505, 20.0).paused, 0, "the overload has not lasted yet");
    assert_eq!(model.play(505..900, 0.3).paused, 0);
}

#[test]
fn a_slow_sink_or_one_slow_tap_pauses_nothing() {
    let slow_sink = Model { report: Report { awaits_sink: true, ..Report::default() }, ..Model::new() };
    for mut model in [slow_sink, Model { straggles: true, ..Model::new() }] {
        assert_eq!(model.play(1..900, 1.5).paused, 0);
    }
}
