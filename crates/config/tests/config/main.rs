mod nats;
mod renewal;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use crosstap_config::{
    Config, DEFAULT_VALIDITY, FILE_NAME, Identity, NodeEntry, TapEntry, check_address, check_name, create,
    issue,
};
use tempfile::TempDir;

const NODE: &str = "[[node]]\nname = \"n1\"\naddress = \"a:1\"\nvoter = true\n";

/// One node in each of the sites, which are single letters.
fn config(sites: &str) -> Config {
    let node = |(at, site): (usize, char)| NodeEntry {
        name: format!("n{at}"),
        site: site.into(),
        address: format!("host-{at}.example:7400"),
        voter: false,
        metrics: None,
    };
    let mut config = Config { nodes: sites.chars().enumerate().map(node).collect(), ..Config::default() };
    config.choose_voters();
    config
}

fn load(text: &str) -> Result<Config, String> {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join(FILE_NAME), text).unwrap();
    let without_path = |error: String| error.split_once(FILE_NAME).unwrap().1.to_owned();
    Config::load(dir.path()).map_err(|error| without_path(error.to_string()))
}

#[test]
fn a_large_cluster_is_read_back_as_it_was_created() {
    let dir = TempDir::new().unwrap();
    let mut written = Config {
        dir: dir.path().into(),
        shards: 7,
        batch: Duration::from_micros(1500),
        idle_timeout: Duration::from_secs(3 * 86_400 + 61),
        max_skew: Duration::ZERO,
        sink: "/a \"quoted\" \\ dir".into(),
        prefix_groups: Some("/etc/prefixes".into()),
        keep_records: Some(Duration::from_secs(36 * 3600)),
        keep_summaries: Some(Duration::from_secs(400 * 86_400)),
        memory: Some((64 << 20) + 1),
        taps: (0..1200).map(|at| TapEntry { name: format!("Tap_{at}"), site: "a".into() }).collect(),
        ..config(&"abcdefg".repeat(30))
    };
    written.nodes[3].metrics = Some("[::]:9100".into());
    create(dir.path(), &written).unwrap();
    written.taps.sort_by(|a, b| a.name.cmp(&b.name));
    assert_eq!(Config::load(&dir.path().join(FILE_NAME)).unwrap(), written);
}

#[test]
fn missing_settings_have_defaults_and_paths_start_at_the_file() {
    let config = load(&format!("\u{feff}prefix-groups = 'p.txt'\r\n{NODE}")).unwrap();
    assert_eq!(config.sink, config.dir.join("records").to_str().unwrap());
    assert_eq!(config.prefix_groups, Some(config.dir.join("p.txt")));
    assert_eq!(
        (config.shards, config.idle_timeout.as_secs(), config.nodes[0].site.as_str()),
        (1024, 18, "main")
    );
    assert_eq!(config.max_lag.as_secs(), 24);
}

#[test]
fn a_fault_is_named_with_its_line() {
    let settings = [
        ("idle_timeout = '1s'", "unknown field `idle_timeout`"),
        ("version = 2\nnew-key = 1", "reads only version 1"),
        ("idle-timeout = 18", "idle-timeout: 18 is not a duration"),
        ("idle-timeout = '18'", "is not a duration"),
        ("batch = '0s'", "batch: 0s is not from 1ms to 10s"),
        ("batch = '1000001ns'", "whole number of microseconds"),
        ("max-lag = '100ms'", "batch (250ms) must be shorter than max-lag (100ms)"),
        ("max-lag = '600ms'", "shorter than max-lag (600ms) by over 500ms"),
        ("failure-timeout = '100ms'", "failure-timeout: 100ms is not from 400ms to 10m"),
        ("idle-timeout = '100ms'", "max-skew (250ms) must be shorter than idle-timeout"),
        ("shards = 70000", "shards: 70000 is not from 1"),
        ("keep-records = '6m'", "6m is not from 1h to 100years"),
        ("keep-summaries = 0", "is not a duration"),
        ("memory = '24'", "less than 32.0 MiB"),
        ("memory = 'lots'", "is not a size"),
        ("sink = 'http://host/x'", "neither a directory nor s3://"),
        ("sink = ''", "neither a directory nor s3://"),
        ("sink = s3", "quoted"),
        ("shards =\u{a0}8", "in \"shards =\\u{a0}8\""),
    ];
    let members = [
        ("[[node]]\naddress = 'b:1'\nname = 'n1'", "\"n1\" is given twice"),
        ("[[node]]\nname = 'n2'\naddress = 'a:1'", "\"a:1\" is given twice"),
        ("[[node]]\nname = 'n2'\naddress = 'b'", "is not HOST:PORT"),
        ("[[tap]]\nsite = 'a'\nname = '../x'", "not a valid name"),
        ("site = 'east'\n[[tap]]\nsite = 'East'\nname = 't'", "\"East\" is also spelled \"east\""),
        ("[[tap]]\nname = 't'\nsink = 'x'", "unknown field `sink`"),
    ];
    let settings = settings.map(|(text, message)| (format!("# one\n{text}\n{NODE}"), ":2: ", message));
    let members = members.map(|(text, message)| (format!("{NODE}{text}"), ":7: ", message));
    for (text, line, message) in settings.into_iter().chain(members) {
        let error = load(&text).unwrap_err();
        assert!(error.starts_with(line) && error.contains(message), "{text}\n{error}");
    }
    assert_eq!(load("").unwrap_err(), ": a cluster needs at least one [[node]]");
}

#[test]
fn names_and_addresses() {
    for name in ["tap-A", "_x", "edge_1.fra", "7"] {
        assert_eq!(check_name(name), Ok(()));
    }
    for name in ["", ".", "..", "a/b", "-a", "a b", "tåp", "a@b", &"a".repeat(101)] {
        assert!(check_name(name).is_err(), "{name}");
    }
    for address in ["10.0.0.1:7400", "[2001:db8::1]:1", "n1.example.:65535", "localhost:80"] {
        assert_eq!(check_address(address), Ok(()));
    }
    for address in ["a:0", "a:65536", ":1", "::1:7400", "10.0.0.256:1", "0.0.0.0:1", "http://a:1", "a :1"] {
        assert!(check_address(address).is_err(), "{address}");
    }
}

#[test]
fn with_three_sites_or_more_the_chosen_voters_outlast_the_loss_of_any() {
    for sizes in (0..7usize.pow(4)).map(|n| [1, 7, 49, 343].map(|unit| n / unit % 7)) {
        let sites: String = "abcd".chars().zip(sizes).flat_map(|(site, size)| vec![site; size]).collect();
        let nodes = config(&sites).nodes;
        let voters: Vec<_> = nodes.iter().filter(|node| node.voter).map(|node| &node.site).collect();
        let is_outlasted = |lost| voters.iter().filter(|&site| site != lost).count() * 2 > voters.len();
        assert!(
            sizes.iter().filter(|&&size| size > 0).count() < 3 || voters.iter().all(is_outlasted),
            "{sites}"
        );
    }
}

#[test]
fn a_site_with_half_the_votes_is_named_if_there_are_sites_to_move_them_to() {
    let lopsided = |nodes: &[(&'static str, bool)]| crosstap_config::vote_risk(nodes.iter().copied(), 2);
    assert!(
        lopsided(&[("a", true), ("b", true), ("b", true), ("c", true)])
            .unwrap()
            .starts_with("site b has 2 of 4")
    );
    assert!(lopsided(&[("a", true), ("b", false), ("c", false)]).is_some());
    assert_eq!(lopsided(&[("a", true), ("b", true), ("b", false), ("c", true)]), None);
    assert_eq!(lopsided(&[("a", true), ("b", true), ("b", true)]), None);
}

#[test]
fn voters_are_spread_over_sites() {
    let cases = [
        ("a", "a"),
        ("ab", "a"),
        ("aaaa", "aaa"),
        ("aabbcc", "abc"),
        ("abcde", "abcde"),
        ("aaabbbccc", "aabbc"),
        ("aaaaabc", "abc"),
        ("aaaabbc", "aabbc"),
        ("aaaabcd", "aabcd"),
        ("aaabbbcccdddeeefffggg", "abcde"),
    ];
    for (sites, expected) in cases {
        let voters: String =
            config(sites).nodes.into_iter().filter(|node| node.voter).map(|node| node.site).collect();
        assert_eq!(voters, expected);
    }
}

#[test]
fn secrets_are_private_and_never_overwritten() {
    let dir = TempDir::new().unwrap();
    create(dir.path(), &config("a")).unwrap();
    let tap = Identity::Tap("late".into());
    let secrets = [issue(dir.path(), &tap, DEFAULT_VALIDITY).unwrap(), dir.path().join("ca/authority.pem")];
    let before = secrets.clone().map(|path| fs::read(path).unwrap());

    assert!(create(dir.path(), &config("abc")).unwrap_err().to_string().contains("never overwritten"));
    assert!(issue(dir.path(), &tap, DEFAULT_VALIDITY).unwrap_err().to_string().contains("never overwritten"));
    assert!(issue(dir.path(), &Identity::Tap("../x".into()), DEFAULT_VALIDITY).is_err());
    assert_eq!(secrets.clone().map(|path| fs::read(path).unwrap()), before);
    assert_eq!(secrets.map(|path| fs::metadata(path).unwrap().permissions().mode() & 0o777), [0o600; 2]);

    let config = Config::load(dir.path()).unwrap();
    assert_eq!(
        config.credentials(&tap).unwrap().hash_key(),
        config.credentials(&Identity::Admin).unwrap().hash_key()
    );
}

#[test]
fn bad_settings_create_nothing() {
    let dir = TempDir::new().unwrap();
    let error = create(&dir.path().join("new"), &Config { shards: 0, ..config("a") }).unwrap_err();
    assert_eq!(error.to_string(), "shards: 0 is not from 1 to 65535");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn credentials_cut_short_are_named() {
    let dir = TempDir::new().unwrap();
    create(dir.path(), &config("a")).unwrap();
    let config = Config::load(dir.path()).unwrap();
    let path = config.credentials_path(&Identity::Admin);
    fs::write(&path, &fs::read(&path).unwrap()[..900]).unwrap();
    assert!(config.credentials(&Identity::Admin).err().unwrap().to_string().contains("admin.pem"));
}

#[test]
fn any_number_of_voters_from_one_to_five_is_valid() {
    let node = |at, voter| format!("[[node]]\nname = 'n{at}'\naddress = 'a{at}:1'\nvoter = {voter}\n");
    for voters in 0..=6 {
        let text: String = (0..6).map(|at| node(at, at < voters)).collect();
        match load(&text) {
            Ok(_) => assert!((1..=5).contains(&voters)),
            Err(error) => assert!(matches!(voters, 0 | 6) && error.contains("1 to 5 nodes must be voters")),
        }
    }
}

#[test]
fn three_copies_are_told_to_need_five_voters_in_five_sites() {
    let risk = |sites: &'static str| crosstap_config::vote_risk(sites.split(' ').map(|site| (site, true)), 3);
    assert!(risk("a b c").unwrap().contains("two voters' disks"));
    assert!(risk("a a b b c").unwrap().contains("a site and a voter's disk"));
    assert_eq!(risk("a b c d e"), None);
}
