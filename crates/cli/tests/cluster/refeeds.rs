//! What an agent is told of packets that an earlier one has had, or should have had.

use std::fs;
use std::time::Duration;

use crate::harness::*;

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const PCAP_HEADER_BYTES: usize = 24;

/// Writes `1.pcap` and `2.pcap` in the rig's directory. The first ends after the first frame of that second.
fn rotation(rig: &Rig, second: usize) {
    let out = tempfile::tempdir_in(&rig.dir).unwrap();
    let profile = format!("demo,taps=1,pps=4k,packets=20,established=50,seed=1,duration={}s", second + 3);
    succeed(crosstap(&format!("gen {profile} --out")).arg(out.path()));
    let bytes = fs::read(&captures(out.path())[0]).unwrap();
    let word = |at: usize| u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap()) as usize;
    let mut frames = std::iter::successors(Some(PCAP_HEADER_BYTES), |&at| Some(at + 16 + word(at + 8)));
    let last = frames.find(|&at| word(at) == word(PCAP_HEADER_BYTES) + second).unwrap();
    let (earlier, later) = bytes.split_at(last + 16 + word(last + 8));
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
