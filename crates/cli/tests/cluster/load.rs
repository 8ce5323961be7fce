//! The load test's scripts, small and on one machine.

use std::path::Path;
use std::process::Command;

#[test]
fn the_load_test_holds_while_the_leader_dies_in_a_burst() {
    if ["weed", "duckdb", "python3"].into_iter().any(|name| crosstap_testkit::find_program(name).is_none()) {
        return;
    }
    let binaries = Path::new(env!("CARGO_BIN_EXE_crosstap")).parent().unwrap();
    let folder = tempfile::tempdir().unwrap();
    let output = Command::new("python3")
        .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/load/local.py"))
        .arg(folder.path().join("run"))
        .args(["--profile", "syn-burst,packets=288,scale=0.00005,burst-at=4s,burst-for=12s"])
        .args("--seconds 36 --taps 7 --sample 1 --kill-leader-at 10 --back-after 10".split(' '))
        .env("PATH", format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap()))
        .output()
        .unwrap();
    let [said, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success() && said.contains("fencing node"), "{said}{errors}");
}
