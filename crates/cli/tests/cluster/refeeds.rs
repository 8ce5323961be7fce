//! What an agent is told of packets that an earlier one has had, or should have had.

use std::fs;
use std::time::Duration;

use crosstap_export::Labels;

use crate::harness::*;

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const PCAP_HEADER_BYTES: usize = 24;

fn word(pcap: &[u8], at: usize) -> usize {
    u32::from_le_bytes(pcap[at..at + 4].try_into().unwrap()) as usize
}

fn frame_starts(pcap: &[u8]) -> impl Iterator<Item = usize> {
    let next = |&at: &usize| Some(at + 16 + word(pcap, at + 8)).filter(|&next| next < pcap.len());
    std::iter::successors(Some(PCAP_HEADER_BYTES), next)
}

/// Writes `1.pcap` and `2.pcap` in the rig's directory. The first ends after the first frame of that second.
fn rotation(rig: &Rig, second: usize) {
    let out = tempfile::tempdir_in(&rig.dir).unwrap();
    let profile = format!("demo,taps=1,pps=4k,packets=20,established=50,seed=1,duration={}s", second + 3);
    succeed(crosstap(&format!("gen {profile} --out")).arg(out.path()));
    let bytes = fs::read(&captures(out.path())[0]).unwrap();
    let is_earlier = |&at: &usize| word(&bytes, at) != word(&bytes, PCAP_HEADER_BYTES) + second;
    let (earlier, later) = bytes.split_at(frame_starts(&bytes).skip_while(is_earlier).nth(1).unwrap());
    fs::write(rig.dir.path().join("1.pcap"), earlier).unwrap();
    fs::write(rig.dir.path().join("2.pcap"), [&bytes[..PCAP_HEADER_BYTES], later].concat()).unwrap();
}

/// How many of the rig's spools have names that end in `kind`.
fn spools(rig: &Rig, kind: &str) -> usize {
    let files = rig.dir.path().join("spool").read_dir().unwrap();
    files.filter(|file| file.as_ref().unwrap().file_name().to_str().unwrap().ends_with(kind)).count()
}

#[test]
fn what_an_earlier_agent_could_not_read_is_refused_to_one_that_can() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    rotation(&rig, 18);
    let first = rig.dir.path().join("1.pcap");
    let sound = fs::read(&first).unwrap();
    // A file is recognised by its length and first MiB.
    let mut damaged = sound.clone();
    damaged[1_100_000..].fill(0xff);
    fs::write(&first, damaged).unwrap();
    let words = "tap --name a --spool spool --read 1.pcap 2.pcap";
    let counted = printed_counter(&fail_with(&mut rig.command(words), "1.pcap"), "counted");
    rig.cluster.wait_until_finished().unwrap();
    let again = fail_with(&mut rig.command(words), "1.pcap");
    assert_eq!(["counted", "refused"].map(|word| printed_counter(&again, word)), [counted, 0]);

    fs::write(&first, sound).unwrap();
    let mended = fail_with(&mut rig.command(words), "packets were refused");
    assert!((counted / 2..=counted).contains(&printed_counter(&mended, "counted")), "{mended}");
    assert!(spools(&rig, ".lost.spool") > 0 && spools(&rig, ".doubtful.spool") > 0);
}

#[test]
fn packets_that_a_finished_feed_had_too_are_not_spooled_as_lost() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    rotation(&rig, 4);
    succeed(&mut rig.command("tap --name a --read 1.pcap"));
    rig.cluster.wait_until_finished().unwrap();
    fail_with(&mut rig.command("tap --name a --spool spool --read 1.pcap 2.pcap"), "packets were refused");
    assert!(spools(&rig, ".lost.spool") == 0 && spools(&rig, ".doubtful.spool") > 0);
}

/// An open bug: see journal/bugs/counted-packets-in-a-lost-spool.md.
#[test]
#[should_panic(expected = "a gap, though no packet is missing")]
fn a_rotation_that_has_grown_and_is_fed_again_has_no_needless_gap() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    rotation(&rig, 4);
    // The first file's last frame goes to the second, so that no batch has frames of both.
    let paths = ["1.pcap", "2.pcap"].map(|name| rig.dir.path().join(name));
    let [first, second] = paths.each_ref().map(|path| fs::read(path).unwrap());
    let (earlier, last) = first.split_at(frame_starts(&first).last().unwrap());
    let (header, later) = second.split_at(PCAP_HEADER_BYTES);
    fs::write(&paths[0], earlier).unwrap();
    fs::write(&paths[1], [header, last, later].concat()).unwrap();

    let counted = printed_counter(&succeed(&mut rig.command("tap --name a --read 1.pcap")), "counted");
    rig.cluster.wait_until_finished().unwrap();
    let again = fail_with(&mut rig.command("tap --name a --read 1.pcap 2.pcap"), "packets were refused");
    rig.cluster.wait_until_finished().unwrap();
    assert_eq!(printed_counter(&again, "refused"), counted);
    let records = read(&rig.sink(), &mut Labels::default());
    assert_eq!(sightings(&records), counted + printed_counter(&again, "counted"));
    assert!(
        records.iter().all(|record| record.missing_taps.is_empty()),
        "a gap, though no packet is missing"
    );
}

#[test]
fn a_spools_name_and_its_new_folders_are_synced() {
    let strace = || std::process::Command::new("strace");
    if strace().arg("-V").output().is_err() {
        return crosstap_testkit::skip("strace is not installed");
    }
    let rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let words = "tap --name a --spool deep/spool --generate demo,taps=1,pps=1k,duration=1s";
    succeed(&mut rig.command(&format!("{words},start=2020-02-01T00:00:00Z")));
    let late = rig.command(&format!("{words},start=2020-01-01T00:00:00Z"));
    let mut traced = strace();
    traced.args(["-fy", "-e", "trace=fsync"]).arg(late.get_program()).args(late.get_args());
    traced.envs(late.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let trace = fail_with(traced.current_dir(&rig.dir), "packets were refused");
    let spool = rig.dir.path().canonicalize().unwrap().join("deep/spool");
    for dir in spool.ancestors().take(3) {
        assert!(trace.contains(&format!("<{}>", dir.display())), "{dir:?} is not synced: {trace}");
    }
}
