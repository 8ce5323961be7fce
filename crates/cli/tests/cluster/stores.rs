//! A tap's store: it outlasts an outage and the agent itself, and keeps packets if it is told to.

use std::io::Write;
use std::path::Path;
use std::process::Stdio;

use crosstap_export::Labels;
use crosstap_store::{Standing, folder_of};
use crosstap_timing::{CaptureTime, FINAL_ACK_WAIT, SECOND};

use crate::harness::*;
use crate::holding::{IDLE_TIMEOUT, spooled_packets, wait_until};
use crate::live::pcap_syn;
use crate::live_pipe::LivePipe;

const TAP: &str = "tap --name a --read - --live --spool spool";

fn files(dir: &Path, standing: Standing) -> Vec<CaptureTime> {
    let names = crosstap_store::list(&folder_of(dir, "a"), "a").unwrap();
    names.iter().filter(|name| name.standing == standing).map(|name| name.to).collect()
}

/// Sends a SYN from each port, slowly enough for many batches, and waits until the disk has them all.
fn feed(pipe: &mut LivePipe, ports: std::ops::Range<u8>, dir: &Path, standing: Standing) {
    for port in ports {
        pipe.write_all(&pcap_syn(capture_now(), port)).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    let end = capture_now();
    wait_until("the last batch's file", || files(dir, standing).last() > Some(&end));
}

#[test]
fn what_a_killed_agent_has_left_in_an_outage_is_counted_once_although_no_buffer_could_hold_it() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let [spool, kept] = ["spool", "kept"].map(|name| rig.dir.path().join(name));
    let mut first = Job::start(rig.command(&format!("{TAP} --buffer 8KiB")).stdin(Stdio::piped()));
    let mut pipe = LivePipe::new(first.process.take_stdin().unwrap());
    rig.cluster.wait_for("commit", LIMIT, |status| status.committed > CaptureTime::ZERO).unwrap();
    rig.cluster.nodes[0].kill().unwrap();
    feed(&mut pipe, 0..150, &spool, Standing::Waiting);
    first.process.crash().unwrap();

    let (_second, mut pipe) =
        LivePipe::start(&mut rig.command(&format!("{TAP} --buffer 8KiB --keep-packets kept")));
    feed(&mut pipe, 150..250, &kept, Standing::Waiting);
    let end = capture_now();
    rig.cluster.nodes[0].start().unwrap();
    rig.wait_for_export(250);
    wait_until("the files' release", || {
        files(&spool, Standing::Waiting).is_empty()
            && files(&kept, Standing::Waiting).iter().all(|&to| to > end)
    });
    let records = read(&rig.sink(), &mut Labels::default());
    assert_eq!((records.len(), sightings(&records)), (250, 250));
    drop((pipe, _second));
    assert_eq!(spooled_packets(&kept), 100);
}

#[test]
fn a_disk_for_kept_packets_that_hangs_from_the_start_or_later_costs_no_packet() {
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    for (turn, hangs_at_once) in [(0, true), (1, false)] {
        let mount = rig.dir.path().join(format!("mount{turn}"));
        let hang = || std::fs::write(mount.join("dead"), "").unwrap();
        std::fs::create_dir(&mount).unwrap();
        hangs_at_once.then(hang);
        let mut command = rig.command(&format!("{TAP} --keep-packets mount{turn}"));
        command.env("LD_PRELOAD", rig.library("dead_mount")).env("DEAD_MOUNT", &mount);
        let (_tap, mut pipe) = LivePipe::start(&mut command);
        let began = capture_now();
        rig.cluster.wait_for("commit", LIMIT, |status| status.committed > began).unwrap();
        hang();
        (0..100).for_each(|port| pipe.write_all(&pcap_syn(capture_now(), 100 * turn + port)).unwrap());
        let packets = 100 * u64::from(turn + 1);
        assert_eq!(sightings(&rig.wait_for_export(packets)), packets);
    }
}

#[test]
fn an_agent_that_is_stopped_in_an_outage_exits_soon_and_a_file_that_can_be_neither_counted_nor_spooled_stays()
{
    let mut rig = Rig::start(1, &["a"], IDLE_TIMEOUT);
    let spool = rig.dir.path().join("spool");
    let (mut first, mut pipe) = LivePipe::start(&mut rig.command(TAP));
    rig.cluster.wait_for("commit", LIMIT, |status| status.committed > CaptureTime::ZERO).unwrap();
    rig.cluster.nodes[0].kill().unwrap();
    feed(&mut pipe, 0..100, &spool, Standing::Waiting);
    first.terminate();
    first.succeeds();
    let last_batch = *files(&spool, Standing::Waiting).last().unwrap();
    assert!(capture_now() < last_batch + FINAL_ACK_WAIT - 2 * SECOND, "it has waited for answers");

    // An agent on another host makes that time a gap.
    rig.cluster.nodes[0].start().unwrap();
    let elsewhere = LivePipe::start(&mut rig.command("tap --name a --read - --live --spool other"));
    rig.cluster.wait_for("pass that time", LIMIT, |status| status.committed > last_batch).unwrap();
    drop(elsewhere);
    let next = LivePipe::start(&mut rig.command(&format!("{TAP} --spool-size 500 --outage-size 1GiB")));
    wait_until("the files' release", || files(&spool, Standing::Waiting).is_empty());
    drop(next);
    assert_eq!(spooled_packets(&spool), 100);
}
