//! A mirror's lost frames are a gap although the tap gets a new agent before the next one comes.

use crosstap_protocol::messages::{BusySources, Tally, ToTap};
use crosstap_timing::{SignedMicros, SteadyTime};

use super::clocks::LiveAgent;
use super::*;

/// The agents run in these times. A session that is too light to be dark has a frame every 2 s, with this number.
/// Returns the whole seconds that are a gap, apart from those in which an agent begins or none runs.
fn gaps_s(agents_ms: &[Range<u64>], number: impl Fn(u64) -> Option<u32>) -> Vec<u64> {
    let (mut counts, mut gaps) = (Default::default(), std::collections::BTreeSet::new());
    let mut predecessors_end_ms = 0;
    for span_ms in agents_ms {
        let mut agent = LiveAgent::start(span_ms.start);
        for ms in span_ms.clone().step_by(100) {
            if ms == span_ms.start.max(predecessors_end_ms) {
                agent.feed.inherited_counts = Some(std::mem::take(&mut counts));
            }
            let frame = number(ms)
                .filter(|_| ms % 2000 == 500)
                .map(|number| ERSPAN_II(1, number, &segment(ROUTER, 1)));
            agent.round(ms, frame.map(|frame| (Micros::ZERO, frame)));
        }
        let is_inherited = |ms| agent.inherited_gaps.iter().any(|gap| gap.contains(&at(ms)));
        gaps.extend(
            (0..40)
                .filter(|s| is_inherited(1000 * s) || (1000 * s > span_ms.start && agent.is_gap(1000 * s))),
        );
        (counts, predecessors_end_ms) = (agent.counts, span_ms.end);
    }
    gaps.into_iter().collect()
}

fn losing(lost_ms: Range<u64>) -> impl Fn(u64) -> Option<u32> {
    move |ms| (!lost_ms.contains(&ms)).then_some((ms / 2000) as u32)
}

#[test]
fn frames_that_are_lost_across_a_change_of_agent_are_a_gap() {
    let whole_loss = Vec::from_iter(7..=24);
    assert_eq!(gaps_s(&[0..16_000, 11_100..30_000], losing(8000..24_000)), whole_loss, "a takeover");
    assert_eq!(gaps_s(&[0..12_500, 12_600..30_000], losing(8000..24_000)), whole_loss, "a restart");
    let three = [0..12_500, 12_600..18_500, 18_600..30_000];
    assert_eq!(gaps_s(&three, losing(8000..24_000)), whole_loss, "two restarts");
}

#[test]
fn a_switch_that_starts_over_during_a_change_of_agent_is_a_gap() {
    for before in [100, 1 << 20] {
        let number = |ms| Some(losing(8000..16_000)(ms)? + if ms < 8000 { before } else { 0 });
        assert_eq!(gaps_s(&[0..12_500, 12_600..30_000], number), Vec::from_iter(7..=16));
    }
}

#[test]
fn a_change_of_agent_in_which_no_frame_is_lost_is_no_gap() {
    for agents_ms in [[0..16_000, 10_600..30_000], [0..16_000, 10_400..30_000], [0..11_800, 11_900..30_000]] {
        assert_eq!(gaps_s(&agents_ms, losing(0..0)), [0; 0], "{agents_ms:?}");
        assert_eq!(gaps_s(&agents_ms, |_| Some(7)), [0; 0], "a switch that does not count");
        let idle = |ms: u64| {
            (!(8000..24_000).contains(&ms)).then_some((ms % 20_000 / 2000 + 2 * (ms / 20_000)) as u32)
        };
        assert_eq!(gaps_s(&agents_ms, idle), [0; 0], "an idle session");
    }
}

/// Runs an agent on a light session as above. Returns whether it has found a gap after its start.
fn finds_gap(agent: &mut LiveAgent, span_ms: Range<u64>, number: impl Fn(u64) -> Option<u32>) -> bool {
    for ms in span_ms.clone().step_by(100) {
        let frame =
            number(ms).filter(|_| ms % 2000 == 500).map(|number| ERSPAN_II(1, number, &segment(ROUTER, 1)));
        agent.round(ms, frame.map(|frame| (Micros::ZERO, frame)));
    }
    !agent.inherited_gaps.is_empty() || span_ms.step_by(100).skip(10).any(|ms| agent.is_gap(ms))
}

/// The numbers end at 8 s, the successor begins at 13 s, and its first frame comes at 14.5 s.
fn successor_finds_gap(predecessor_reached_ms: u64, lost_ms: Range<u64>) -> bool {
    let mut old = LiveAgent::start(0);
    old.feed.inherited_counts = Some(Default::default());
    assert!(!finds_gap(&mut old, 0..8000, losing(0..0)));
    let mut new = LiveAgent::start(13_000);
    new.buffer.hold(0);
    let tally = Tally { end: at(predecessor_reached_ms), packets: 0, digest: 0, taken: SignedMicros::ZERO };
    new.buffer.handle_message(0, ToTap::Tallies(vec![tally]), SteadyTime::ZERO);
    new.feed.inherited_counts = Some(old.counts);
    finds_gap(&mut new, 13_000..24_000, losing(lost_ms))
}

#[test]
fn stale_numbers_are_no_gap_if_the_predecessor_has_had_the_next_frame_too() {
    assert!(!successor_finds_gap(16_000, 0..0));
    assert!(successor_finds_gap(16_000, 12_000..18_000), "only the successor can see this loss");
}

#[test]
#[should_panic(expected = "a needless gap")]
fn stale_numbers_are_no_gap_for_a_session_that_is_silent_in_the_takeover() {
    assert!(!successor_finds_gap(14_000, 0..0), "a needless gap");
}

fn forget_mirrors(agent: &mut LiveAgent) {
    let (from, nodes) = (CaptureTime::ZERO, Vec::new());
    let welcome = ToTap::Welcome {
        took_over: false,
        has_predecessor: false,
        from,
        given_up: from,
        until: None,
        nodes,
        version: 0,
        max_lag: Micros::ZERO,
    };
    let busy = ToTap::Busy { busy: BusySources { forgotten: 1, ..BusySources::default() }, revision: 1 };
    for message in [welcome, busy] {
        agent.buffer.handle_message(0, message, SteadyTime::ZERO);
    }
}

#[test]
fn a_forgotten_sessions_id_can_be_used_again_without_a_gap() {
    let number = |ms| Some(losing(6000..24_000)(ms)? + if ms < 6000 { 5_000_000 } else { 0 });
    for (forgets, reload_ms) in
        [false, true].into_iter().flat_map(|forgets| [0, 8000, 18_000].map(|ms| (forgets, ms)))
    {
        let (mut agent, mut has_gap) = (LiveAgent::start(0), false);
        agent.feed.inherited_counts = Some(Default::default());
        for span_ms in [0..8000, 8000..12_000, 12_000..18_000, 18_000..30_000] {
            if span_ms.start == reload_ms {
                let counts = std::mem::replace(&mut agent, LiveAgent::start(reload_ms)).counts;
                agent.feed.inherited_counts = Some(counts);
            }
            if forgets && span_ms.start == 12_000 {
                forget_mirrors(&mut agent);
            }
            has_gap |= finds_gap(&mut agent, span_ms, number);
        }
        assert_eq!(has_gap, !forgets, "a new agent at {reload_ms} ms");
    }
}

#[test]
fn a_light_session_that_goes_on_still_shows_a_loss_across_forgetting() {
    let mut agent = LiveAgent::start(0);
    assert!(!finds_gap(&mut agent, 0..12_000, losing(6000..24_000)));
    forget_mirrors(&mut agent);
    assert!(finds_gap(&mut agent, 12_000..30_000, losing(6000..24_000)));
}
