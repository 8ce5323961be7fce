//! Retiring and declaring all taps of a site at once.

use std::fs;
use std::time::Duration;

use crosstap_protocol::status::{Status, TapState};

use crate::harness::*;

#[test]
fn a_sites_taps_are_retired_and_declared_together_and_no_others() {
    let mut rig = Rig::start(1, &["a"], Duration::from_secs(1));
    let (path, east) = (
        rig.cluster.config_path(),
        ["e1", "e2"].map(|name| format!("\n[[tap]]\nname = '{name}'\nsite = 'east'\n")),
    );
    fs::write(&path, fs::read_to_string(&path).unwrap() + &east.concat()).unwrap();
    let retired =
        |status: Status| Vec::from_iter(status.taps.iter().map(|tap| tap.state == TapState::Retired));
    for (words, error) in [
        ("retire-tap --site west", "the cluster has no tap at site west, only at lab"),
        ("add-tap --site west", "the configuration has no tap at site west, only at east, lab"),
        ("retire-tap a nobody", "there is no tap nobody"),
    ] {
        fail_with(&mut rig.command(&format!("admin {words}")), error);
    }
    for (action, is_retired) in [("add-tap", false), ("retire-tap", true), ("add-tap", false)] {
        succeed(&mut rig.command(&format!("admin {action} --site east")));
        let status =
            rig.cluster.wait_for(action, LIMIT, |status| retired(status.clone()).get(1) == Some(&is_retired));
        assert_eq!(retired(status.unwrap()), [false, is_retired, is_retired]);
    }
}
