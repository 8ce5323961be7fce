//! What can be checked of the package's files without systemd.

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

#[test]
#[should_panic(expected = "each host picks a number")]
fn the_packages_user_has_one_number_on_all_hosts() {
    assert!(read("debian/postinst").contains("--uid"), "each host picks a number");
}
