//! Records do not depend on the order in which taps were declared.

use std::time::Duration;

use crate::harness::*;

/// Every packet is at both taps in the same microsecond.
#[test]
fn a_cluster_whose_first_tap_was_added_last_gives_the_records_that_analyze_gives() {
    let mut rig = Rig::start(1, &["b"], Duration::from_secs(4));
    let [generated, a, b, analysed] =
        ["generated", "a.pcap", "b.pcap", "analysed"].map(|name| rig.dir.path().join(name));
    succeed(
        crosstap("gen carrier,taps=1,pps=2k,established=20,duration=3s,start=1700000000 --out")
            .arg(&generated),
    );
    for file in [&a, &b] {
        std::fs::copy(&captures(&generated)[0], file).unwrap();
    }
    succeed(rig.command("replay").args([&a, &b]));
    rig.cluster.wait_until_finished().unwrap();
    succeed(crosstap("analyze --idle-timeout 4s --out").arg(&analysed).args([&a, &b]));
    assert_same_records(&rig.sink(), &analysed);
}
