use std::ops::Range;
use std::sync::Arc;

use super::*;

const SHARDS: u16 = 64;

/// A cluster whose running shards all move at one speed, beside a tap whose buffer holds two minutes.
struct Model {
    cluster: ClusterState,
    overload: Overload,
    position_s: f64,
    report: Report,
    /// Whether the backlog is one tap's.
    straggles: bool,
    /// The part of the full load that no pause sheds.
    fixed_share: f64,
}

/// Over some time.
#[derive(Default)]
struct Worst {
    paused: u16,
    defers: bool,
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
            fixed_share: 0.0,
        }
    }

    /// All shards together are `load` times what the nodes can take.
    fn play(&mut self, seconds: Range<u64>, load: f64) -> Worst {
        let mut worst = Worst::default();
        for second in seconds {
            let running_share = f64::from(self.cluster.unpaused_shards()) / f64::from(SHARDS);
            let speed = 1.0 / (self.fixed_share + (1.0 - self.fixed_share) * running_share) / load;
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
            if let Some(command) = self.overload.review(&self.cluster, Some(feeds), &[&self.report], now) {
                self.cluster.apply(&command);
            }
            worst = Worst {
                paused: worst.paused.max(self.cluster.pause.shards),
                defers: worst.defers || self.cluster.pause.defers,
                backlog_s: worst.backlog_s.max(backlog_s),
            };
        }
        worst
    }
}

#[test]
fn half_too_much_load_pauses_under_half_in_time_and_failed_returns_make_nothing_late() {
    let mut model = Model::new();
    assert_eq!(model.play(1..120, 1.5).paused, 0, "the overload has not lasted yet");
    assert!(model.play(120..270, 1.5).backlog_s < 45.0);
    let settled = model.play(270..3600, 1.5);
    assert!(settled.paused < SHARDS / 2 && settled.backlog_s < 5.0);
    model.play(3600..3900, 0.7);
    assert_eq!(model.cluster.pause.shards, 0);
}

#[test]
fn a_majority_is_punctual_after_six_minutes_although_the_load_grows_by_a_sixth() {
    let mut model = Model::new();
    for second in 1..600 {
        let now = model.play(second..second + 1, 1.5 + 0.25 * second as f64 / 600.0);
        assert!(now.paused < SHARDS / 2 && (second < 360 || now.backlog_s < 8.0), "after {second} s");
    }
}

#[test]
fn shards_catch_up_within_seven_minutes_of_any_rise_in_the_load() {
    for load in (155..250).step_by(5).map(|percent| f64::from(percent) / 100.0) {
        let mut model = Model::new();
        assert!(model.play(1..140, 1.5).paused > 0);
        model.play(140..560, load);
        assert!(model.play(560..1500, load).backlog_s < 8.0, "at a load of {load}");
    }
}

#[test]
fn a_backlog_of_an_hour_costs_no_more_shards_than_one_of_a_minute() {
    let overload = Overload {
        running: SHARDS,
        majority: Model::new().cluster.majority_of_shards(),
        ..Overload::default()
    };
    let paused_for =
        |backlog_s| overload.paused_for(0.75, Micros::from_secs(backlog_s), Micros::from_secs(backlog_s));
    assert_eq!([paused_for(60), paused_for(3600)], [SHARDS / 2 - 1; 2]);
}

#[test]
fn a_pause_that_frees_too_little_is_deepened_as_far_as_a_bare_majority() {
    let mut model = Model { fixed_share: 0.25, ..Model::new() };
    let first = model.play(1..200, 1.35).paused;
    assert!(model.play(200..320, 1.35).paused > first);
    model.play(320..440, 1.35);
    let settled = model.play(440..1200, 1.35);
    assert!(settled.paused < SHARDS / 2 && settled.backlog_s < 8.0, "{} s", settled.backlog_s);
}

/// On a full link, commits gain ground for some seconds and then lose more.
#[test]
fn a_return_that_fails_in_fits_is_taken_back_before_records_are_late() {
    let mut model = Model::new();
    let paused = model.play(1..200, 1.5).paused;
    let returned = (200..900).find(|&second| model.play(second..second + 1, 1.5).paused < paused).unwrap();
    for second in 1..60 {
        let load = if second % 9 < 6 { 1.5 } else { f64::INFINITY };
        let now = model.play(returned + second..returned + second + 1, load);
        assert!(now.backlog_s < 5.0, "{} s behind after {second} s", now.backlog_s);
        if now.paused == paused {
            return;
        }
    }
    panic!("the return was not taken back");
}

#[test]
fn slight_overload_pauses_only_when_the_buffer_is_nearly_full() {
    let mut model = Model::new();
    assert_eq!(model.play(1..2100, 1.05).paused, 0);
    let later = model.play(2100..3000, 1.05);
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
fn shards_are_deferred_only_once_all_records_are_late_and_until_all_are_punctual() {
    let mut model = Model::new();
    assert!(!model.play(1..200, 1.06).defers);
    assert!(model.play(200..230, 1.06).defers);
    model.play(230..300, 0.7);
    assert!(!model.cluster.pause.defers);
}

#[test]
fn a_standstill_of_any_length_defers_nothing_however_slowly_commits_catch_up() {
    for end in 101..200 {
        let mut model = Model::new();
        for (seconds, load) in [(1..100, 0.9), (100..end, f64::INFINITY), (end..400, 0.99)] {
            assert!(!model.play(seconds, load).defers, "until {end} s");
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
fn the_first_commit_after_a_stall_pauses_nothing_if_the_overload_has_ended() {
    for stall_s in 1..60 {
        let mut model = Model::new();
        let end = 115 + stall_s;
        for (seconds, load) in [(1..115, 5.0), (115..end, f64::INFINITY), (end..600, 0.7)] {
            assert_eq!(model.play(seconds, load).paused, 0, "after a stall of {stall_s} s");
        }
    }
}

#[test]
fn a_slow_sink_or_one_slow_tap_pauses_nothing() {
    let slow_sink = Model { report: Report { awaits_sink: true, ..Report::default() }, ..Model::new() };
    for mut model in [slow_sink, Model { straggles: true, ..Model::new() }] {
        assert_eq!(model.play(1..900, 1.5).paused, 0);
    }
}
