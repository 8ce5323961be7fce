use crosstap_timing::{HEARTBEAT, MILLISECOND, SECOND, TICK};

use super::*;

const TAPS: u64 = 28;
const STEP_BYTES: u64 = 8 << 20;
const SITE: Site = Site { first_tap: 0, taps: 4 };

/// One of seven nodes, which is near all its taps.
struct Rig {
    budget: LinkBudget,
    now: SteadyTime,
    heard_at: Vec<SteadyTime>,
}

impl Rig {
    fn new() -> Rig {
        let mut budget = LinkBudget::new(ClusterSize { taps: TAPS, nodes: 7, step: 2 * SECOND });
        budget.set_step_bytes(STEP_BYTES);
        budget.set_commit_bytes(STEP_BYTES / 2);
        Rig { budget, now: SteadyTime::ZERO, heard_at: vec![SteadyTime::ZERO; TAPS as usize] }
    }

    /// The links of so many taps stall for the first 0.75 s of each second.
    fn run(&mut self, seconds: u64, stalling: u64) {
        for _ in 0..seconds * SECOND / TICK {
            self.now += TICK;
            self.budget.tick(self.now);
            let is_stalled = |tap| tap < stalling && self.now.since_zero() % SECOND < 750 * MILLISECOND;
            for tap in (0..TAPS).filter(|&tap| self.now.is_multiple_of(HEARTBEAT) && !is_stalled(tap)) {
                let since = std::mem::replace(&mut self.heard_at[tap as usize], self.now);
                self.budget.handle_heard(tap, since, self.now);
            }
        }
    }

    /// The bytes of all turns that taps with much to send would get at once.
    fn flying_bytes(&mut self, is_backlog: bool) -> u64 {
        let (budget, mut sum) = (&mut self.budget, 0);
        for link in 0..TAPS {
            let bytes = budget
                .turn_bytes(STEP_BYTES / TAPS)
                .filter(|_| !is_backlog || budget.full_sites(true).is_empty());
            let Some(bytes) = bytes else { break };
            budget.begin_turn(link, Flight { site: SITE, is_backlog, began_at: self.now, bytes });
            sum += bytes;
        }
        (0..TAPS).for_each(|link| budget.forget_turn(link));
        sum
    }
}

#[test]
fn a_link_whose_streams_stall_gets_a_small_part_of_a_step_at_a_time_until_it_has_been_calm_for_long() {
    let mut rig = Rig::new();
    let open_bytes = 10 * (STEP_BYTES / TAPS);
    assert_eq!((rig.flying_bytes(false), rig.budget.stripe_bytes()), (open_bytes, None));
    rig.run(5, 2);
    assert!((STEP_BYTES / 20..=STEP_BYTES / 16).contains(&rig.flying_bytes(false)));
    assert_eq!(rig.budget.stripe_bytes(), Some(STEP_BYTES / 32 / STRIPES_AT_ONCE as u64));
    assert_eq!(rig.budget.standing_bytes(), Some(STEP_BYTES / 16 / TAPS));
    rig.run(295, 0);
    assert_eq!(rig.budget.room(rig.now), LinkRoom::Tight);
    rig.run(10, 0);
    assert_eq!((rig.flying_bytes(false), rig.budget.room(rig.now)), (open_bytes, LinkRoom::Ample));
}

#[test]
fn neither_one_taps_bad_link_nor_a_pause_of_the_node_passes_for_a_tight_link() {
    let mut rig = Rig::new();
    rig.run(10, 1);
    rig.now += SECOND;
    (0..TAPS).for_each(|tap| rig.budget.handle_heard(tap, rig.heard_at[tap as usize], rig.now));
    rig.run(10, 0);
    assert_eq!(rig.budget.room(rig.now), LinkRoom::Ample);
}

#[test]
fn over_a_tight_link_commits_uploads_and_second_tries_wait_but_not_for_the_own_disk() {
    let mut rig = Rig::new();
    (0..9).for_each(|_| rig.budget.end_upload(1000, true));
    let waits = |Rig { budget, now, .. }: &mut Rig| {
        budget.begin_upload(*now);
        let commits = [SECOND, LONGEST_MERGE].map(|storing| !budget.admits_commit(storing));
        let uploads = [*now, *now + UPLOAD_GAP].map(|now| !budget.admits_upload(&[1000], 1000, now));
        (commits, uploads, [true, false].map(|is_remote| budget.store_wait(is_remote) / SECOND))
    };
    assert_eq!(waits(&mut rig), ([false; 2], [false; 2], [1, 1]));
    rig.run(5, 2);
    assert_eq!(waits(&mut rig), ([true, false], [true, false], [3, 1]));
}

#[test]
fn a_long_link_keeps_what_its_round_trips_need() {
    let mut rig = Rig::new();
    (0..200).for_each(|_| rig.budget.end_turn(0, 0, 100 * MILLISECOND, rig.now));
    rig.run(5, 2);
    assert!(rig.flying_bytes(false) > STEP_BYTES / 5);
}

#[test]
fn a_sites_backlog_gets_few_turns_and_leaves_no_room_for_moving_state() {
    let mut rig = Rig::new();
    assert_eq!(rig.budget.advance_bytes(rig.now), ADVANCE_BYTES);
    assert_eq!(rig.flying_bytes(true), 3 * (STEP_BYTES / TAPS));
    assert_eq!((rig.budget.room(rig.now), rig.budget.advance_bytes(rig.now)), (LinkRoom::Full, 0));
    rig.run(5, 2);
    assert_eq!(rig.budget.advance_bytes(rig.now), STEP_BYTES / 16);
    assert!(rig.flying_bytes(true) <= rig.flying_bytes(false) * 2 / 7);
}

#[test]
fn an_outage_leaves_one_upload_at_a_time_and_only_large_files_open_the_window_again() {
    let budget = &mut Rig::new().budget;
    let at_once = |budget: &LinkBudget| {
        (0..20).take_while(|&busy| budget.admits_upload(&vec![1000; busy], 1000, SteadyTime::ZERO)).count()
    };
    (0..20).for_each(|_| budget.end_upload(1000, true));
    assert_eq!(at_once(budget), MAX_UPLOADS);
    (0..5).for_each(|_| budget.end_upload(1000, false));
    (0..100).for_each(|_| budget.end_upload(50, true));
    assert_eq!(at_once(budget), 1);
    for expected in [1, 2, 3, 4, 5, 6, 7, 8, 8] {
        budget.end_upload(1000, true);
        assert_eq!(at_once(budget), expected);
    }
}
