//! Certificates that are renewed, are revoked or expire while the cluster runs.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use crosstap_config::{Certificate, Config, FILE_NAME, Identity};
use crosstap_net::{MAX_ADMIN_FRAME_BYTES, Service, Tls};
use crosstap_protocol::admin::{Admin, AdminCommand, AdminOutcome, AdminReply, AdminRequest, TapSpec};
use crosstap_protocol::messages::{decode, encode};
use crosstap_protocol::status::{Status, TapState};
use crosstap_timing::Micros;
use tokio::time::timeout;

use crate::clocks::ShiftedClock;
use crate::harness::capture_now;
use crate::harness::*;
use crate::live_pipe::LivePipe;
use crate::monitoring::{await_reply, values};

const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const DAY_S: i64 = 86_400;

/// A directory like another machine's, with copies of these parties' present files.
fn copy_of(rig: &Rig, name: &str, labels: &[&str]) -> PathBuf {
    let dir = rig.dir.path().join(name);
    fs::create_dir_all(dir.join("credentials")).unwrap();
    for file in labels.iter().map(|label| format!("credentials/{label}.pem")).chain([FILE_NAME.into()]) {
        fs::copy(rig.cluster.config.dir.join(&file), dir.join(&file)).unwrap();
    }
    dir
}

fn command_in(dir: &Path, words: &str) -> Command {
    let mut command = crosstap(words);
    command.current_dir(dir);
    command
}

fn renew(rig: &Rig, options: &str) {
    succeed(&mut command_in(&rig.cluster.config.dir, &format!("init --renew {options}")));
}

fn wait(rig: &mut Rig, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
    rig.cluster.wait_for(what, LIMIT, condition).unwrap()
}

#[track_caller]
fn await_line(job: &Job, text: &str) {
    let began = Instant::now();
    while !job.has_printed(text) {
        assert!(began.elapsed() < LIMIT, "no {text:?} in {}", job.process.output());
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn every_certificate_is_rotated_under_live_traffic_and_no_link_of_a_tap_closes() {
    let mut rig = Rig::start(3, &["a", "b"], IDLE_TIMEOUT);
    let old = copy_of(&rig, "old", &["admin", "tap-a"]);
    let mut taps =
        Job::start(&mut rig.command("tap --name a,b --live --generate demo,taps=2,pps=2k,duration=5m"));
    wait(&mut rig, "export", |status| status.totals.records > 0);
    fail_with(&mut rig.command("admin revoke tap-a"), "first renew tap-a");
    let fences = |rig: &Rig| rig.cluster.nodes[0].output().matches(" is down").count();
    let fences_before = fences(&rig);

    renew(&rig, "all");
    succeed(&mut rig.command("admin revoke all"));
    fail_with(&mut command_in(&old, "status"), "the administrator is revoked");
    let (old_agent, _pipe) = LivePipe::start(&mut command_in(&old, "tap --name a --read - --live"));
    assert!(old_agent.fails().contains("tap a is revoked"));

    let past = capture_now() + 2 * Micros::from_duration(IDLE_TIMEOUT);
    let status = wait(&mut rig, "go on", |status| status.committed > past);
    assert!(status.certificates.len() >= 6 && status.certificates.iter().all(|used| used.generation > 0));
    assert_eq!((status.totals.partial_records, status.totals.late_records), (0, 0));
    assert_eq!(fences(&rig), fences_before);
    assert!(!taps.has_printed("lost node"), "{}", taps.process.output());
    taps.terminate();
    let counters = taps.succeeds();
    assert_eq!(printed_counter(&counters, "counted"), printed_counter(&counters, "read"));
}

#[test]
fn each_kind_of_revoked_key_loses_its_open_link_and_stays_out_after_a_restart() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let config = rig.cluster.config.clone();
    succeed(&mut command_in(&config.dir, "init --issue-node n2"));
    let callers = [
        ("node-n2", Service::Control),
        ("tap-a", Service::Feed),
        ("admin", Service::Admin),
        ("console", Service::Connections),
    ]
    .map(|(label, service)| {
        (Tls::new(&config.credentials(&Identity::from_label(label).unwrap()).unwrap()).unwrap(), service)
    });
    let connect =
        async |(tls, service): &(Tls, Service)| tls.connect(&config.nodes[0].address, "n1", *service).await;
    renew(&rig, "node-n2,tap-a,admin,console");
    rig.cluster.block_on(async {
        let mut links = Vec::new();
        for caller in &callers {
            links.push(connect(caller).await.unwrap().split());
        }
        let text = succeed(&mut rig.command("admin revoke all --cut-off"));
        assert!(text.contains("still valid: node-n1"), "{text}");
        for (reader, _) in &mut links {
            let end = async { while let Ok(Some(_)) = reader.recv(1 << 20).await {} };
            timeout(LIMIT, end).await.expect("the link stays open");
        }
    });

    fs::remove_file(crosstap_config::revocations_path(&config.dir)).unwrap();
    rig.cluster.nodes[0].kill().and_then(|()| rig.cluster.nodes[0].start()).unwrap();
    wait(&mut rig, "return", |status| status.ready);
    for caller in &callers {
        assert!(rig.cluster.block_on(connect(caller)).unwrap_err().to_string().contains("is revoked"));
    }
}

#[test]
fn a_revoked_leader_is_left_by_all_and_returns_with_its_renewed_file() {
    let mut rig = Rig::start(3, &["a"], IDLE_TIMEOUT);
    let (tap, _pipe) = LivePipe::start(&mut rig.command("tap --name a --read - --live"));
    let status =
        wait(&mut rig, "hear the tap", |status| status.ready && status.taps[0].state == TapState::Live);
    let leader = status.leader.unwrap();
    let label = format!("node-{leader}");
    let office = copy_of(&rig, "office", &["admin"]);
    fs::rename(rig.cluster.config.dir.join("ca"), office.join("ca")).unwrap();
    succeed(&mut command_in(&office, &format!("init --renew {label}")));
    succeed(&mut command_in(&office, &format!("admin revoke {label} --cut-off")));

    await_line(&tap, &format!("node {leader} is revoked"));
    let is_up = |status: &Status| status.nodes.iter().any(|node| node.name == leader && node.up);
    wait(&mut rig, "go on without it", |status| status.ready && !is_up(status));
    // This client has never heard of the revocation, and asks the revoked node itself.
    let (config, node) = (&rig.cluster.config, rig.cluster.config.node(&leader).unwrap());
    let answer = block_on(crosstap_net::AdminClient::new(config).unwrap().status_of(&leader, &node.address));
    assert!(format!("{:#}", answer.unwrap_err()).contains("is revoked"));

    let file = format!("credentials/{label}.pem");
    fs::copy(office.join(&file), config.dir.join(&file)).unwrap();
    wait(&mut rig, "take it back", is_up);
}

#[test]
fn the_consoles_credentials_only_read() {
    let rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let dir = copy_of(&rig, "console", &["console"]);
    assert!(succeed(&mut command_in(&dir, "status")).contains("no certificate expires before"));
    let config = Config::load(&dir).unwrap();
    let change =
        AdminRequest::Change(AdminCommand { sequence: 0, id: 1, change: Admin::RetireTap("a".into()) });
    block_on(async {
        let tls = Tls::open(&config, &Identity::Console).unwrap();
        let (mut reader, mut writer) =
            tls.connect(&config.nodes[0].address, "n1", Service::Admin).await.unwrap().split();
        for request in [change, AdminRequest::Found, AdminRequest::Revoke(Vec::new())] {
            writer.send(&[encode(&request)]).await.unwrap();
            let reply = decode(&reader.recv(MAX_ADMIN_FRAME_BYTES).await.unwrap().unwrap()).unwrap();
            assert!(
                matches!(&reply, AdminReply::Decided(AdminOutcome::Refused(why)) if why.contains("only read")),
                "{reply:?}"
            );
        }
    });
    let administrators = copy_of(&rig, "earlier", &["admin"]);
    fail_with(&mut command_in(&administrators, "console --config . --listen 127.0.0.1:0"), "--renew console");
}

#[test]
fn one_clock_that_is_years_ahead_locks_nobody_out() {
    let mut rig = Rig::start(3, &["a"], IDLE_TIMEOUT);
    let clock = ShiftedClock::new(1000 * DAY_S);
    let _node = clock.restart_node(&mut rig, 1);
    assert!(!await_reply(&rig, 1, "/health", "200 OK").contains("certificates"));
    assert!(succeed(&mut clock.give_to(rig.command("status"))).contains("no certificate expires before"));
}

#[test]
fn an_expiry_is_announced_and_then_opens_no_link_until_it_is_renewed() {
    let rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    renew(&rig, "admin --valid-for 59days");
    assert!(succeed(&mut rig.command("status")).contains("EXPIRY     renew admin with"));
    await_reply(&rig, 0, "/health", "warning: certificates that need renewal: 1");
    let series = "crosstap_cluster_certificate_left_seconds{party=\"admin\"}";
    let left_s = values(&await_reply(&rig, 0, "/metrics", series), series)[0];
    assert_eq!((left_s / DAY_S as f64).round(), 59.0);

    let two_days_ago = ShiftedClock::new(-2 * DAY_S);
    succeed(
        &mut two_days_ago.give_to(command_in(&rig.cluster.config.dir, "init --renew admin --valid-for 1day")),
    );
    fail_with(&mut rig.command("status"), "has expired; renew it with `crosstap init --renew admin`");
    renew(&rig, "admin");
    assert!(!succeed(&mut rig.command("status")).contains("EXPIRY"));
}

#[test]
fn an_expiry_closes_no_open_link() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let clock = ShiftedClock::new(-2 * DAY_S);
    succeed(&mut clock.give_to(command_in(&rig.cluster.config.dir, "init --renew console --valid-for 1day")));
    let _node = clock.restart_node(&mut rig, 0);
    // The node's clock has not reached the expiry, so it admits this caller.
    let (config, address) = (&rig.cluster.config, &rig.cluster.config.nodes[0].address);
    let tls = Tls::open(config, &Identity::Console).unwrap();
    await_reply(&rig, 0, "/health", "200 OK");
    block_on(async {
        let (mut reader, mut writer) = tls.connect(address, "n1", Service::Admin).await.unwrap().split();
        clock.set(0);
        let refusal = tls.connect(address, "n1", Service::Admin).await.unwrap_err();
        assert!(refusal.to_string().contains("has expired"), "{refusal}");
        writer.send(&[encode(&AdminRequest::Status)]).await.unwrap();
        assert!(reader.recv(MAX_ADMIN_FRAME_BYTES).await.unwrap().is_some());
    });
}

#[test]
fn a_node_whose_list_of_revocations_is_damaged_learns_it_again_from_the_others() {
    let mut rig = Rig::start(3, &["a"], IDLE_TIMEOUT);
    renew(&rig, "console");
    succeed(&mut rig.command("admin revoke console"));
    fs::remove_file(crosstap_config::revocations_path(&rig.cluster.config.dir)).unwrap();
    let list = rig.cluster.config.dir.join("data/n2").join(crosstap_config::REVOKED_FILE);
    let is_whole = || crosstap_config::read_revocations(&list).is_ok_and(|listed| listed.len() == 1);
    wait(&mut rig, "store the list", |_| is_whole());
    rig.cluster.nodes[1].kill().unwrap();
    fs::write(&list, "damage").unwrap();
    rig.cluster.nodes[1].start().unwrap();
    wait(&mut rig, "take n2 back", |status| status.may_restart && is_whole());
}

#[test]
fn the_only_voter_does_not_start_with_a_damaged_list_of_revocations() {
    let mut rig = Rig::start(2, &["a"], IDLE_TIMEOUT);
    rig.cluster.nodes[0].kill().unwrap();
    fs::write(rig.cluster.config.dir.join("data/n1").join(crosstap_config::REVOKED_FILE), "damage").unwrap();
    fail_with(&mut rig.command("node --name n1 --workers 1 --memory 512MiB"), "No other voter has that list");
}

#[test]
fn a_revocation_needs_most_of_the_present_voters_although_the_file_names_fewer() {
    let mut rig = Rig::start(3, &["a"], IDLE_TIMEOUT);
    renew(&rig, "console");
    let office = copy_of(&rig, "office", &["admin", "console"]);
    let text = fs::read_to_string(office.join(FILE_NAME)).unwrap();
    let (second_node, _) = text.match_indices("\n[[node]]").nth(1).unwrap();
    fs::write(office.join(FILE_NAME), &text[..second_node]).unwrap();
    rig.cluster.nodes[1..].iter_mut().for_each(|node| node.kill().unwrap());
    fail_with(&mut command_in(&office, "admin revoke console"), "most voters have not");
}

#[test]
fn a_node_that_has_missed_a_revocation_passes_no_order_of_that_key_on_once_it_meets_the_leader() {
    let mut rig = Rig::start(2, &["a"], IDLE_TIMEOUT);
    let (config, office) = (rig.cluster.config.clone(), copy_of(&rig, "office", &["admin"]));
    let old_key = Tls::open(&Config::load(&office).unwrap(), &Identity::Admin).unwrap();
    renew(&rig, "admin");
    rig.cluster.nodes[0].kill().unwrap();
    // The voter has stored the revocation, and has had no time to pass it on.
    let renewed = Certificate::parse(&config.credentials(&Identity::Admin).unwrap().certificate).unwrap();
    let list = config.dir.join("data/n1").join(crosstap_config::REVOKED_FILE);
    crosstap_config::write_revocations(&list, [renewed].iter()).unwrap();

    let change = AdminCommand {
        sequence: 0,
        id: 1,
        change: Admin::AddTaps(vec![TapSpec { name: "b".into(), site: "b".into() }]),
    };
    block_on(async {
        let link = old_key.connect(&config.nodes[1].address, "n2", Service::Admin).await;
        let (mut reader, mut writer) = link.unwrap().split();
        writer.send(&[encode(&AdminRequest::Change(change))]).await.unwrap();
        rig.cluster.nodes[0].start().unwrap();
        _ = timeout(LIMIT, reader.recv(MAX_ADMIN_FRAME_BYTES)).await.unwrap();
    });
    succeed(&mut rig.command("admin set --max-lag 9s"));
    assert!(!succeed(&mut rig.command("status --json")).contains("\"b\""), "the revoked key has added a tap");
}
