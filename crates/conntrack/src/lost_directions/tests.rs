//! Two processes with a shard each, whose counts are made up.

use super::whole::Whereabouts;
use super::*;

const LOST_AT: CaptureTime = CaptureTime::from_secs(1000);

#[derive(Default)]
struct Cluster {
    verdicts: Verdicts,
    processes: [LostDirections; 2],
    missing: BTreeSet<TapId>,
    /// Otherwise the tap showed half of its connections both ways.
    was_symmetric: bool,
}

impl Cluster {
    /// Each shard moves on to so many seconds after the loss, with so many connections elsewhere and nowhere.
    fn step(&mut self, second: u64, counts: [(u64, u64); 2]) -> [Vec<(TapId, Range<CaptureTime>)>; 2] {
        let to = LOST_AT + second * SECOND;
        for (shard, (process, (elsewhere, nowhere))) in (0..).zip(self.processes.iter_mut().zip(counts)) {
            process.handle_loss(
                7,
                &LostDirection {
                    span: LOST_AT..to,
                    both_ways_percent: Some(if self.was_symmetric { 100 } else { 50 }),
                },
            );
            for Question { loss, window, .. } in process.questions(shard, to) {
                let whole = Whereabouts { elsewhere, nowhere, ..Whereabouts::default() };
                let mut tally = Tally { whole, ..Tally::default() };
                tally.part.newer.missing = self.missing.clone();
                process.handle_answer(Answer { loss, due: window.end, tally }, (shard, 1));
            }
            // The network may repeat any message.
            for count in process.take_counts().iter().flat_map(|count| [count; 2]) {
                self.verdicts.handle_count(shard, count, 2);
            }
        }
        [0, 1].map(|shard| {
            let process = &mut self.processes[usize::from(shard)];
            process.verdicts = Arc::new(self.verdicts.clone());
            process.gaps(shard, to - SECOND..to)
        })
    }

    /// When in these seconds both shards are first given a gap, and in which second that begins.
    fn first_gap(&mut self, mut seconds: Range<u64>, counts: [(u64, u64); 2]) -> Option<(u64, u64)> {
        seconds.find_map(|second| {
            let [first, second_shards] = self.step(second, counts);
            assert_eq!(first, second_shards);
            first.first().map(|(_, gap)| (second, (gap.start - LOST_AT).as_secs()))
        })
    }
}

#[test]
fn many_connections_decide_at_once() {
    assert_eq!(Cluster::default().first_gap(0..100, [(10, 10); 2]), Some((3, 0)));
    assert_eq!(Cluster::default().first_gap(0..100, [(18, 2); 2]), None);
}

#[test]
fn a_few_connections_at_another_tap_prove_no_change_of_route() {
    let mut cluster = Cluster::default();
    assert_eq!(cluster.first_gap(0..20, [(2, 0); 2]), None);
    assert!(matches!(cluster.first_gap(20..100, [(1, 2); 2]), Some((20..=32, 0))));
    assert_eq!(Cluster::default().first_gap(0..100, [(2, 0); 2]), None);
}

#[test]
fn a_node_that_sees_no_damage_itself_marks_what_the_others_do() {
    assert_eq!(Cluster::default().first_gap(0..100, [(2, 0), (0, 9)]), Some((3, 0)));
}

#[test]
fn a_loss_without_any_evidence_is_a_gap() {
    assert_eq!(Cluster::default().first_gap(0..100, [(0, 0); 2]), Some((12, 0)));
}

#[test]
fn a_verdict_stands_without_traffic_and_through_a_restart_of_all_nodes() {
    for (counts, is_lost) in [((20, 0), false), ((0, 20), true)] {
        let mut cluster = Cluster::default();
        (0..20).for_each(|second| _ = cluster.step(second, [counts; 2]));
        cluster.processes = Default::default();
        for second in 2000..2100 {
            assert_eq!(cluster.step(second, [(0, 0); 2]).map(|gaps| !gaps.is_empty()), [is_lost; 2]);
        }
    }
}

#[test]
fn a_change_shows_within_two_counts_however_old_the_loss_is() {
    const DAY: u64 = 86_400;
    let mut cluster = Cluster::default();
    (0..DAY).step_by(600).for_each(|second| _ = cluster.step(second, [(0, 20); 2]));
    (DAY..DAY + 8).for_each(|second| _ = cluster.step(second, [(20, 0); 2]));
    assert_eq!(cluster.first_gap(DAY + 8..DAY + 102, [(20, 0); 2]), None);
    assert_eq!(cluster.first_gap(DAY + 102..DAY + 200, [(0, 20); 2]), Some((DAY + 104, DAY + 96)));
}

#[test]
fn a_stall_of_the_tap_to_which_a_direction_has_moved_is_no_gap_of_the_first() {
    let mut cluster = Cluster::default();
    assert_eq!(cluster.first_gap(0..20, [(20, 0); 2]), None);
    cluster.missing.insert(3);
    assert_eq!(cluster.first_gap(20..30, [(0, 20); 2]), None);
    cluster.missing.clear();
    assert_eq!(cluster.first_gap(30..50, [(20, 0); 2]), None);
    assert_eq!(cluster.first_gap(50..60, [(0, 20); 2]), Some((52, 44)));
}

#[test]
fn one_way_traffic_that_grows_after_a_change_of_route_is_no_gap_and_a_failure_beside_it_is() {
    let mut cluster = Cluster { was_symmetric: true, ..Cluster::default() };
    for (nowhere, from) in [(0, 0), (20, 100), (40, 200)] {
        assert_eq!(cluster.first_gap(from..from + 100, [(100 - nowhere, nowhere); 2]), None);
    }
    assert_eq!(cluster.first_gap(300..400, [(20, 80); 2]), Some((300, 292)));
}

#[test]
fn a_lull_in_the_traffic_that_lacks_a_direction_ends_no_gap() {
    let mut cluster = Cluster::default();
    assert_eq!(cluster.first_gap(0..20, [(60, 40); 2]), Some((3, 0)));
    assert!((4..100).all(|second| !cluster.step(second, [(90, 10); 2])[0].is_empty()));
}

#[test]
#[should_panic(expected = "it is not marked")]
fn a_small_part_of_a_moved_route_that_returns_to_a_failed_mirror_is_a_gap() {
    let mut cluster = Cluster::default();
    assert_eq!(cluster.first_gap(0..20, [(100, 0); 2]), None);
    assert!(cluster.first_gap(20..100, [(90, 10); 2]).is_some(), "it is not marked");
}

#[test]
fn a_gap_reaches_back_to_its_start_although_a_backlog_has_outrun_the_verdict() {
    let (mut process, mut verdicts) = (LostDirections::default(), Verdicts::default());
    let at = |second: u64| LOST_AT + second * SECOND;
    for second in 1..200 {
        process.handle_loss(7, &LostDirection { span: LOST_AT..at(second), both_ways_percent: Some(50) });
        assert_eq!(process.gaps(0, at(second - 1)..at(second)), []);
        for Question { loss, window, .. } in process.questions(0, at(second)) {
            let tally =
                Tally { whole: Whereabouts { nowhere: 20, ..Whereabouts::default() }, ..Tally::default() };
            process.handle_answer(Answer { loss, due: window.end, tally }, (0, 1));
        }
    }
    // The first counts have found no leader.
    process.take_counts().iter().skip(30).for_each(|count| verdicts.handle_count(0, count, 1));
    process.verdicts = Arc::new(verdicts);
    assert_eq!(process.gaps(0, at(199)..at(200)), [(7, LOST_AT..at(199))]);
}
