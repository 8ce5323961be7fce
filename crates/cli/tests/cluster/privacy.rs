//! What holds subscribers' addresses is closed to the machine's other users, and look-ups of them are logged.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use crate::harness::*;
use crate::shipping::wait_for;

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

#[test]
fn a_look_up_is_answered_only_once_it_is_in_the_log_whatever_the_level() {
    /// Of `proxy:a long password`.
    const AUTHORIZATION: &str = "Basic cHJveHk6YSBsb25nIHBhc3N3b3Jk";
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir_all(dir.path().join("sink/nodes")).unwrap();
    std::fs::write(dir.path().join("password"), "a long password").unwrap();
    for (log, status) in [("log", "200"), ("/dev/full", "503")] {
        let script = format!(
            "exec \"$0\" console sink --listen 127.0.0.1:0 --password-file password --user-header X-User 2>{log}"
        );
        let mut shell = Command::new("sh");
        shell.args(["-c", &script]).arg(crosstap("").get_program());
        let console = Job::start(shell.current_dir(dir.path()).env("CROSSTAP_LOG", "warn"));
        let server = wait_for("an address", || {
            Some(console.process.output().split_once("http://")?.1.split_once('/')?.0.to_owned())
        });
        let mut stream = TcpStream::connect(&server).unwrap();
        let headers =
            format!("Host: {server}\r\nAuthorization: {AUTHORIZATION}\r\nX-User: ada\r\nConnection: close");
        write!(stream, "GET /api/records?address=192.0.2.7 HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        let answer = std::io::read_to_string(stream).unwrap();
        assert_eq!(answer.split(' ').nth(1), Some(status), "{answer}");
    }
    let log = std::fs::read_to_string(dir.path().join("log")).unwrap();
    assert!(log.contains(r#"look-up user="ada" path="/api/records" filters="address=192.0.2.7""#), "{log}");
}
