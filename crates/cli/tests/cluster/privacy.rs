//! What holds subscribers' addresses is closed to the machine's other users.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use crate::harness::*;

/// Runs the binary in `dir`, which is also its temporary directory.
fn run_with_umask(umask: &str, words: &str, dir: &Path) {
    let script = format!("umask {umask} && exec \"$0\" {words}");
    succeed(
        Command::new("sh")
            .args(["-c", &script])
            .arg(crosstap("").get_program())
            .current_dir(dir)
            .env("TMPDIR", dir),
    );
}

/// The modes of everything under `dir`.
fn modes(dir: &Path) -> BTreeSet<String> {
    let listing = succeed(Command::new("find").arg(dir).args(["-mindepth", "1", "-printf", "%m\n"]));
    listing.lines().map(String::from).collect()
}

#[test]
fn a_demos_directory_with_its_records_and_node_data_is_private() {
    let dir = tempfile::tempdir().unwrap();
    run_with_umask(
        "022",
        "demo --nodes 1 --generate demo,taps=2,pps=5k,established=100,duration=1s",
        dir.path(),
    );
    assert_eq!(modes(dir.path()), ["600", "700"].map(String::from).into());
}

#[test]
fn records_are_open_to_the_group_only_under_a_umask_that_closes_them_to_others() {
    let dir = tempfile::tempdir().unwrap();
    run_with_umask("022", "gen demo,taps=1,pps=5k,established=100,duration=1s --out traffic", dir.path());
    for (umask, expected) in [("022", ["600", "700"]), ("002", ["600", "700"]), ("027", ["640", "750"])] {
        run_with_umask(umask, &format!("analyze traffic/*.pcap --out {umask}"), dir.path());
        assert_eq!(modes(&dir.path().join(umask)), expected.map(String::from).into(), "{umask}");
    }
}
