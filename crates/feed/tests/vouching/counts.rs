//! A mirror's lost frames are a gap although the tap gets a new agent before the next one comes.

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
