use super::*;
use crate::settings::SECOND;

impl Ledger {
    /// One live tap, and two nodes with a shard at each of `positions_us`: the first half on the first node.
    pub(crate) fn sample(positions_us: &[u64]) -> Ledger {
        let shards = positions_us.len() as u16;
        let layout = Layout { shards, step_us: SECOND, idle_timeout_us: 18 * SECOND, max_skew_us: 0 };
        let node = |name: &str| NodeSpec {
            name: name.into(),
            site: String::new(),
            address: name.into(),
            voter: true,
        };
        let mut ledger = Ledger::genesis(layout, vec![node("a"), node("b")], vec![tap()]);
        ledger.apply(&Command::Taps(vec![(0, TapChange::Register { feed: 1, live: true })]));
        for (id, &position_us) in (0..).zip(positions_us) {
            let shard = ledger.shard_mut(id);
            (shard.owner, shard.position_us) = (Some(id * 2 / shards), position_us);
        }
        ledger
    }
}

fn tap() -> TapSpec {
    TapSpec { name: "t".into(), site: String::new() }
}

#[test]
fn a_tap_that_is_added_again_is_waited_for_or_the_operator_is_told() {
    let mut ledger = Ledger::sample(&[10 * SECOND, 12 * SECOND]);
    ledger.apply(&Command::Admin(Admin::RetireTap("t".into())));
    let add = Admin::AddTaps(vec![tap()]);
    assert!(ledger.objection(&add).is_some(), "a shard has yet to reach the tap's end");

    ledger.shard_mut(0).position_us = 12 * SECOND;
    ledger.apply(&Command::Admin(add));
    let tap = &ledger.taps[0];
    assert_eq!((tap.retired, tap.from_us, tap.until_us), (false, 12 * SECOND, None));
}
