use crosstap_sim::{
    FIRST_CAPTURES_SEED, FIRST_CLOCKS_SEED, FIRST_DEFAULTS_SEED, FIRST_OPERATIONS_SEED, FIRST_SETTINGS_SEED,
    FIRST_SUCCESSION_SEED, FIRST_WAITING_SEED, Scenario, run,
};
use crosstap_timing::{DEFAULT_BATCH, MILLISECOND, Micros, SECOND};

/// The default of the first two releases, which their clusters keep.
const SHORT_BATCH: Micros = Micros::from_millis(250);

#[test]
fn a_second_recording_of_one_tap_that_outlasts_all_others_ends() {
    check([1_007_000].into_iter());
}

fn check(seeds: impl Iterator<Item = u64>) {
    seeds.for_each(|seed| check_scenario(&Scenario::from_seed(seed)));
}

/// Also with short batches where a seed has the default ones, and the other way round.
fn check_both_batches(seeds: impl Iterator<Item = u64>) {
    for mut scenario in seeds.map(Scenario::from_seed) {
        check_scenario(&scenario);
        scenario.layout.step = match scenario.layout.step {
            DEFAULT_BATCH => SHORT_BATCH,
            SHORT_BATCH => DEFAULT_BATCH,
            _ => continue,
        };
        check_scenario(&scenario);
    }
}

fn check_scenario(scenario: &Scenario) {
    if let Err(violation) = run(scenario, false) {
        let (seed, batch_ms) = (scenario.seed, scenario.layout.step / MILLISECOND);
        panic!("{violation:?}\nreplay it: cargo run -p crosstap-sim -- replay {seed} --batch-ms {batch_ms}");
    }
}

#[test]
fn the_promises_hold_for_the_first_hundred_seeds() {
    check(0..100);
}

#[test]
fn the_promises_hold_for_the_second_hundred_seeds() {
    check(100..200);
}

#[test]
fn the_promises_hold_while_taps_come_and_go() {
    check(FIRST_OPERATIONS_SEED..FIRST_OPERATIONS_SEED + 60);
}

#[test]
fn the_promises_hold_while_taps_are_silent_for_long() {
    check(FIRST_WAITING_SEED..FIRST_WAITING_SEED + 20);
}

#[test]
fn one_wrong_clock_costs_only_its_own_taps_packets() {
    check(FIRST_CLOCKS_SEED..FIRST_CLOCKS_SEED + 120);
}

#[test]
fn every_frame_that_a_ring_or_a_pipe_loses_lies_in_a_gap() {
    check(FIRST_CAPTURES_SEED..FIRST_CAPTURES_SEED + 60);
}

#[test]
fn the_promises_hold_while_connections_resume_and_settings_change() {
    check(FIRST_SETTINGS_SEED..FIRST_SETTINGS_SEED + 40);
}

#[test]
fn the_promises_hold_through_long_silences_with_the_default_settings() {
    check_both_batches(FIRST_DEFAULTS_SEED..FIRST_DEFAULTS_SEED + 20);
}

#[test]
fn deadlines_hold_through_faults_in_quick_succession_and_nodes_that_are_slow_by_degrees() {
    check(FIRST_SUCCESSION_SEED..FIRST_SUCCESSION_SEED + 45);
    check([6_000_069, 6_000_082, 6_000_083, 6_000_102, 6_000_160, 6_000_192, 6_000_193].into_iter());
    check([6_001_285, 6_001_348, 6_001_390, 6_100_182].into_iter());
}

#[test]
fn seeds_that_found_bugs_pass() {
    check_both_batches([2469, 4181, 4434, 1_000_990, 1_001_699, 1_001_834, 1_003_782].into_iter());
    check_both_batches([1_000_073, 1_000_104, 1_000_147, 1_000_217, 1_000_431, 3_001_111].into_iter());
    check([4_000_928, 612, 832_106, 970_486, 1_331_433, 4_005_002, 4_340_618].into_iter());
    check([3_830_371, 3_830_553, 1_860_614, 1_710_092, 1_000_085, 1_720_034, 730_113, 4_640_180].into_iter());
    check([1_000_996, 1_000_627, 1_100_821, 1_100_985, 4_002_048, 4_501_049].into_iter());
    check_both_batches([797, 1122, 1889].into_iter());
    check_both_batches([3_000_088, 3_000_358, 3_000_899].into_iter());
    check_both_batches([4_000_003, 4_000_136, 4_000_339, 4_003_085, 4_003_663, 4_003_699].into_iter());
    check_both_batches([1075, 2_001_096, 4_000_820, 4_001_191, 4_001_944].into_iter());
    check_both_batches([4_000_957, 4_001_513, 2_000_084, 4_000_205, 1_000_271, 1_001_127].into_iter());
    check_both_batches([30, 185, 3_000_125, 3_000_181, 5_000_643].into_iter());
    check_both_batches([3_000_829, 3_501_316, 800_014, 4_800_349, 4_800_515, 4_950_750].into_iter());
    check(
        [2_010_416, 5_000_038, 5_000_064, 5_000_085, 2_000_585, 1_900_215, 4_970_109, 5_990_489].into_iter(),
    );
}

/// It cuts a site off for 20 s under an `idle-timeout` of 5 s. See journal/one-origin.md.
#[test]
fn a_seed_with_a_site_cut_beside_a_late_tap_keeps_a_short_deadline() {
    let mut scenario = Scenario::from_seed(4_501_049);
    scenario.layout.step = SHORT_BATCH;
    check_scenario(&scenario);
}

#[test]
fn it_does_if_max_lag_ends_the_wait_in_time() {
    let mut scenario = Scenario::from_seed(4_501_049);
    scenario.layout.step = SHORT_BATCH;
    scenario.tuning.max_lag = (5 + 6) * SECOND;
    scenario.changes.iter_mut().for_each(|(_, change)| change.max_lag = None);
    check_scenario(&scenario);
}

#[test]
fn a_seed_replays_exactly() {
    let scenario = Scenario::from_seed(7);
    assert_eq!(run(&scenario, false).unwrap(), run(&scenario, false).unwrap());
}

/// All taps are cut off and given up on. See journal/bugs/two-seeds-that-fail.md.
#[test]
fn packets_from_before_a_cut_of_all_taps_are_in_the_reports_on_time() {
    check([2_651_789].into_iter());
}

/// The cut outlasts the deadline, and not `max-lag`. See journal/bugs/refused-within-max-lag.md.
#[test]
fn a_seed_with_a_long_site_cut_keeps_its_deadlines() {
    check([2_730_157].into_iter());
}

#[test]
fn a_seed_with_a_long_site_cut_keeps_its_deadlines_with_short_batches() {
    let mut scenario = Scenario::from_seed(4_000_928);
    scenario.layout.step = SHORT_BATCH;
    check_scenario(&scenario);
}

/// A lone node's clock steps by two minutes, and it is then cut off and restarted.
#[test]
fn the_worst_delay_is_right_after_a_lone_nodes_clock_has_stepped() {
    check([3_650_108].into_iter());
}

#[test]
fn the_promises_hold_if_stores_outlast_short_cuts() {
    for seed in (200..230).chain([20_309]) {
        check_scenario(&Scenario { stores_outlast_cuts: true, ..Scenario::from_seed(seed) });
    }
}

/// For this and the next, see journal/bugs/two-seeds-that-count-too-little.md.
#[test]
fn all_late_records_are_counted_if_timeouts_are_shortened_in_a_sink_outage() {
    check([4_801_121].into_iter());
}

#[test]
fn the_worst_delay_is_right_after_a_lone_node_has_died_with_its_agents() {
    check([801_595].into_iter());
}

/// See journal/bugs/abandoned-shard-blames-a-recording.md.
#[test]
fn a_shard_that_is_abandoned_names_no_recorded_tap_as_missing() {
    check([1_001_785, 1_002_510, 1_003_563].into_iter());
}

#[test]
fn the_rarest_seeds_with_faults_in_succession_keep_their_deadlines() {
    check([6_500_676, 6_500_372, 6_500_912, 4_600_228].into_iter());
}

#[test]
#[should_panic(expected = "NeedlesslyPartial")]
fn the_rarest_seed_marks_no_record_without_need() {
    check([53_077].into_iter());
}

#[test]
fn a_minutes_loss_is_booked_rightly_after_a_very_late_tap() {
    check([843_033].into_iter());
}

#[test]
fn what_a_stalled_agent_has_on_its_disk_is_sent_by_the_one_that_replaces_it_in_an_outage() {
    check([843_160].into_iter());
}

#[test]
#[should_panic(expected = "are not the connections")]
fn late_packets_go_to_the_right_one_of_two_connections_on_a_key() {
    check([4_843_144].into_iter());
}

#[test]
fn no_tap_is_given_up_just_after_it_has_registered() {
    check([1_844_236].into_iter());
}

#[test]
fn no_round_trip_is_null_while_the_taps_clocks_stand_still() {
    check([7_650_638, 7_650_639, 3_640_117].into_iter());
}

#[test]
fn a_pipe_that_stalls_on_an_idle_link_loses_nothing_until_it_holds_a_frame() {
    check([7_640_149].into_iter());
}

#[test]
fn the_rarest_seed_has_its_worst_delay_in_the_status() {
    check([4_700_723].into_iter());
}

#[test]
fn seeds_keep_the_promises_with_three_copies() {
    for seed in (0..4).chain(FIRST_OPERATIONS_SEED..FIRST_OPERATIONS_SEED + 4) {
        check_scenario(&Scenario { copies: 3, ..Scenario::from_seed(seed) });
    }
}

/// In each, on-time packets begin a second connection before the late ones come that would have tied the two together.
#[test]
fn the_rarest_connections_with_late_packets_count_once() {
    check([5_310_022, 5_310_040, 4_310_056].into_iter());
}

/// In the first, connections are left out while their tap owes time. In the second, one with
/// late packets takes back its loss counts a minute later. See journal/counting-late.md.
#[test]
fn the_summaries_are_right_beside_what_a_late_tap_leaves_out() {
    check([920_137, 5_930_078].into_iter());
}

#[test]
fn the_worst_delay_is_right_after_a_tap_has_fallen_far_behind() {
    check([4_930_021].into_iter());
}

#[test]
fn a_late_tap_is_not_given_up_on_after_its_feed_has_ended() {
    check([1_930_065].into_iter());
}
