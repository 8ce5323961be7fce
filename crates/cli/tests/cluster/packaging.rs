//! What can be checked of the package's files without systemd.

use std::process::{Command, Stdio};

use crate::harness::{crosstap, succeed};

fn read(path: &str) -> String {
    std::fs::read_to_string(format!("{}/../../packaging/{path}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

/// systemd reads a drop-in after its unit, and of two files of variables the later wins.
#[test]
fn a_units_own_variables_outrank_the_shared_ones() {
    for unit in ["console", "node@", "ship@", "tap@"] {
        let text = read(&format!("systemd/crosstap-{unit}.service")) + &read("systemd/hardening.conf");
        let files = Vec::from_iter(text.lines().filter_map(|line| line.strip_prefix("EnvironmentFile=")));
        assert!(
            matches!(files[..], ["-/etc/crosstap/environment", own] if own.ends_with(".env")),
            "{files:?}"
        );
    }
}

/// systemd looks at each of these paths before it runs the program, and a dead mount hangs or fails that.
#[test]
fn a_unit_may_write_to_the_sink_or_the_kept_packets_without_naming_their_mount() {
    for unit in ["node@", "ship@", "tap@"] {
        let text = read(&format!("systemd/crosstap-{unit}.service")) + &read("systemd/hardening.conf");
        let paths = Vec::from_iter(text.lines().filter_map(|line| line.strip_prefix("ReadWritePaths=")));
        assert_eq!(paths, ["-/srv"]);
    }
}

#[test]
fn a_reload_fails_if_the_new_agent_ends_at_once() {
    let unit = read("systemd/crosstap-tap@.service");
    let line = unit.lines().find_map(|line| line.strip_prefix("ExecReload=/bin/sh -c '")).unwrap();
    let script = line.split_once("' sh /usr/bin/crosstap tap ").unwrap().0.replace("$$", "$");
    let reloads = |agent: &str| {
        let mut reload = Command::new("sh");
        reload.args(["-c", &script, "sh", "sh", "-c", agent]).stdout(Stdio::null()).stderr(Stdio::null());
        reload.status().unwrap().success()
    };
    // The second lives for as long as the reload does.
    assert_eq!(["exit 2", "while kill -0 $PPID; do sleep 1; done"].map(reloads), [false, true]);
}

#[test]
fn the_packages_user_has_one_number_on_all_hosts() {
    let install_beside = |taken: &str| {
        let stand_ins = format!(
            r#"getent() {{ [ "$*" = "{taken}" ]; }}; groupadd() {{ echo "$@"; }}; useradd() {{ echo "$@"; }}; systemctl() {{ :; }}"#
        );
        succeed(Command::new("sh").args([
            "-c",
            &(stand_ins + "\n" + &read("debian/postinst")),
            "postinst",
            "configure",
        ]))
    };
    let fresh = install_beside("nothing");
    assert!(fresh.contains("--gid 7400 crosstap") && fresh.contains("--uid 7400"), "{fresh}");
    assert!(read("../Dockerfile").contains("--uid 7400"));
    assert_eq!(install_beside("passwd crosstap").trim(), "");
    for taken in ["passwd 7400", "group 7400"] {
        let said = install_beside(taken);
        assert!(
            said.contains("is taken") && said.contains("--system") && !said.contains("id 7400"),
            "{said}"
        );
    }
}

/// As under qemu-user, or a strict filter of system calls.
#[test]
fn a_refused_call_about_huge_pages_stops_nothing() {
    let dir = tempfile::tempdir().unwrap();
    succeed(crosstap("gen demo,taps=1,pps=1k,duration=1s --out captures").current_dir(&dir));
    let mut refusing = Command::new("strace");
    refusing.args("-f -o calls -e trace=prctl -e inject=prctl:error=EINVAL".split(' '));
    succeed(refusing.args([env!("CARGO_BIN_EXE_crosstap"), "analyze", "captures"]).current_dir(&dir));
    assert!(std::fs::read_to_string(dir.path().join("calls")).unwrap().contains("PR_SET_THP_DISABLE"));
}

/// The units' filter refuses the call, and nodes and agents replace their lists of revocations as this replaces a key.
#[test]
fn replacing_ones_own_file_asks_for_no_change_of_owner() {
    if Command::new("strace").arg("-V").output().is_err() {
        return crosstap_testkit::skip("strace is not installed");
    }
    let dir = tempfile::tempdir().unwrap();
    succeed(crosstap("init c --node n1=127.0.0.1:1 --tap a").current_dir(&dir));
    let renew = crosstap("init c --renew tap-a");
    let mut refusing = Command::new("strace");
    refusing.args(["-f", "-e", "trace=fchown", "-e", "inject=fchown:error=EPERM"]);
    succeed(refusing.arg(renew.get_program()).args(renew.get_args()).current_dir(&dir));
}
