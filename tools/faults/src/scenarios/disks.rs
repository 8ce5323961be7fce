//! Disks that are slow, empty, old, damaged, unreadable, full or gone, and sinks that are down or wrong.

use std::fs::{self, File};
use std::io;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use crosstap_config::FILE_NAME;
use crosstap_local::Process;
use crosstap_protocol::status::Status;
use crosstap_timing::SECOND;

use super::nodes::{kill, kill_all_and, kill_now};
use super::steps::{FAULT_AT, Role, await_return, pick};
use crate::evidence::{Note, now};
use crate::rig::command::run;
use crate::rig::network::TAPS;
use crate::rig::pause::Pause;
use crate::rig::{Rig, TAP};

/// Holds up every `fdatasync` for 25 s. Nodes sync their own files that way, and the sink's with `fsync`.
pub fn slow(rig: &mut Rig, role: Role, delay: &str) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let node = pick(rig, role)?;
    rig.fault(&format!("each sync of {node} ({role:?}) takes {delay}"))?;
    hold_up(rig, &node, "fdatasync", delay, FAULT_AT + 25)?;
    await_return(rig, &node)
}

/// Delays each of a node's system `calls` until that second. They must include `fdatasync`.
pub fn hold_up(rig: &mut Rig, node: &str, calls: &str, delay: &str, until: u64) -> anyhow::Result<()> {
    let mut strace = tamper(rig, node, calls, &format!("delay_enter={delay}"))?;
    rig.at(until);
    strace.crash()?;
    ensure!(strace.output().contains("fdatasync("), "no sync was held up");
    Ok(())
}

/// Does this to a node's system `calls`, in the words of `strace -e inject`, until the returned process ends.
fn tamper(rig: &mut Rig, node: &str, calls: &str, how: &str) -> anyhow::Result<Process> {
    let mut strace = Command::new("strace");
    strace.args(["-f", "-y", "-e", &format!("trace={calls}"), "-e", &format!("inject={calls}:{how}")]);
    strace.arg(format!("--attach={}", rig.process(node).pid().context("the node is not running")?));
    Process::spawn("process", "strace", strace, rig.dir.join("strace.log"))
}

/// One of three disks keeps spoiling reads. The operator wants to replace another, and goes only by `status`.
pub fn bad_reads(rig: &mut Rig, how: &str) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let (bad, other) = (pick(rig, Role::Follower)?, pick(rig, Role::Leader)?);
    rig.fault(&format!("the reads of {bad} (Follower) get {how}"))?;
    let _strace = tamper(rig, &bad, "pread64", how)?;
    rig.at(FAULT_AT + 10);
    let is_allowed = rig.await_go_ahead_for(Duration::from_secs(20)).is_ok();
    ensure!(!is_allowed, "status allows a restart that would leave one sound disk");
    let may_go =
        |why: &String| why.contains(&format!("the disk of node {bad}")) && why.contains("only that node may");
    rig.wait_for("let the bad disk go", |status| status.restart_obstacle.as_ref().is_some_and(may_go))?;
    replace(rig, &bad)?;
    rig.await_go_ahead()?;
    replace(rig, &other)?;
    await_return(rig, &other)?;
    ensure!(now() < rig.profile.end(), "the traffic ended before the disks were replaced");
    Ok(())
}

fn replace(rig: &mut Rig, node: &str) -> anyhow::Result<()> {
    rig.fault(&format!("kill {node}, and start it on an empty disk"))?;
    rig.process(node).crash()?;
    fs::remove_dir_all(rig.data_dir(node))?;
    rig.process(node).start()
}

pub fn empty(rig: &mut Rig) -> anyhow::Result<()> {
    let node = kill(rig, Role::Leader)?;
    fs::remove_dir_all(rig.data_dir(&node))?;
    rig.process(&node).start()?;
    rely_on(rig, &node)
}

/// Twice over, and each as soon as `status` allows.
pub fn replaced_in_turn(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    for node in [rig.nodes(), rig.nodes()].concat() {
        rig.await_go_ahead()?;
        replace(rig, &node)?;
    }
    rig.await_go_ahead()?;
    ensure!(now() < rig.profile.end(), "the traffic ended before all disks were replaced");
    Ok(())
}

pub fn rolled_back(rig: &mut Rig) -> anyhow::Result<()> {
    let node = back_up_leader(rig)?;
    rig.at(FAULT_AT);
    rig.failure(&format!("kill {node}, and start it on its disk of 10 s ago"))?;
    rig.process(&node).crash()?;
    restore(rig, &node)?;
    rig.process(&node).start()?;
    rely_on(rig, &node)
}

/// No leader is there to tell the voter what it has forgotten.
pub fn rolled_back_in_power_cut(rig: &mut Rig) -> anyhow::Result<()> {
    let node = back_up_leader(rig)?;
    kill_all_and(rig, |rig| restore(rig, &node))
}

fn back_up_leader(rig: &mut Rig) -> anyhow::Result<String> {
    rig.at(FAULT_AT - 10);
    let node = pick(rig, Role::Leader)?;
    let pause = rig.pause(&node)?;
    run(Command::new("cp").arg("-a").arg(rig.data_dir(&node)).arg(rig.dir.join("backup")))?;
    pause.end().map(|()| node)
}

fn restore(rig: &Rig, node: &str) -> anyhow::Result<()> {
    fs::remove_dir_all(rig.data_dir(node))?;
    Ok(fs::rename(rig.dir.join("backup"), rig.data_dir(node))?)
}

/// Flips a bit in every thousandth byte of the second half of each file in `folder`.
pub fn damaged(rig: &mut Rig, folder: &str) -> anyhow::Result<()> {
    let node = kill(rig, Role::Follower)?;
    for file in fs::read_dir(rig.data_dir(&node).join(folder))? {
        let path = file?.path();
        let mut bytes = fs::read(&path)?;
        let half = bytes.len() / 2;
        bytes[half..].iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes)?;
    }
    rig.process(&node).start()?;
    rely_on(rig, &node)
}

/// The node may stop, as long as it says why and can start again.
pub fn full(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let node = pick(rig, Role::Leader)?;
    rig.fault(&format!("the disk of {node} (Leader) is full for 15 s"))?;
    let path = rig.data_dir(&node).join("ballast");
    let mut ballast = File::create(&path)?;
    for round in 1..=15 {
        let full = io::copy(&mut io::repeat(0), &mut ballast).err().context("the disk has no end")?;
        ensure!(full.kind() == io::ErrorKind::StorageFull, full);
        rig.at(FAULT_AT + round);
    }
    drop(ballast);
    fs::remove_file(path)?;
    let process = rig.process(&node);
    if !process.is_running() {
        ensure!(process.last_line().contains("No space left"), process.last_line());
        process.start()?;
    }
    await_return(rig, &node)
}

/// Kills another voter, after which the cluster needs this node's vote and its copies.
fn rely_on(rig: &mut Rig, node: &str) -> anyhow::Result<()> {
    await_return(rig, node)?;
    rig.at(FAULT_AT + 10);
    let role = if pick(rig, Role::Leader)? == node { Role::Follower } else { Role::Leader };
    kill_now(rig, role).map(drop)
}

/// The two members are in different sites, so each has second copies of the other's shards.
pub fn both_copies_lost(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let members = members(rig);
    let from = rig
        .fault(&format!("kill {} for good, retire them, and abandon their shards", members.join(" and ")))?;
    members.iter().try_for_each(|node| rig.process(node).crash())?;
    rig.wait_for("say that shards have stopped", |status| !status.unreadable_shards.is_empty())?;
    rig.at(FAULT_AT + 12);
    ensure!(rig.operate(&["admin", "abandon"]).is_err(), "shards were abandoned without --lose-data");
    for node in &members {
        let is_refused = rig.operate(&["admin", "abandon", "--lose-data"]).is_err();
        ensure!(is_refused, "shards were abandoned that {node} may have");
        rig.operate(&["admin", "retire-node", node, "--lose-data"])?;
    }
    rig.operate(&["admin", "abandon", "--lose-data"])?;
    let until = now();
    rig.note(Note::StateLost { from, until })
}

/// The taps get no acks for the last commits of the lost shards.
pub fn both_copies_lost_unanswered(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT - 2);
    rig.network.cut(&[(&members(rig), &[TAPS.into(), TAP.into()])])?;
    both_copies_lost(rig)
}

fn members(rig: &Rig) -> Vec<String> {
    rig.config.nodes.iter().filter(|node| !node.voter).map(|node| node.name.clone()).collect()
}

/// A node that dies meanwhile leaves files that only its second copies can publish.
pub fn sink_outage(rig: &mut Rig, dying: Option<Role>) -> anyhow::Result<()> {
    let server = rig.s3.as_ref().context("the sink is not on S3")?.process_id();
    rig.at(FAULT_AT);
    let from = rig.fault("pause the S3 server for 25 s")?;
    let pause = Pause::begin(server)?;
    rig.at(FAULT_AT + 12);
    dying.map(|role| kill_now(rig, role)).transpose()?;
    rig.at(FAULT_AT + 25);
    pause.end()?;
    rig.note(Note::Outage { from, until: now() })
}

pub fn sink_read_only(rig: &mut Rig) -> anyhow::Result<()> {
    sink_read_only_and(rig, |_| Ok(()))
}

/// An empty file system over the sink looks like its bare mount point, and what is written there is lost.
pub fn sink_unmounted(rig: &mut Rig) -> anyhow::Result<()> {
    let sink = rig.config.sink.clone();
    rig.at(FAULT_AT);
    let from = rig.fault("the sink's directory is empty for 25 s")?;
    run(Command::new("mount").args(["-t", "tmpfs", "bare", &sink]))?;
    rig.at(FAULT_AT + 8);
    let node = kill_now(rig, Role::Follower)?;
    rig.process(&node).start()?;
    rig.at(FAULT_AT + 25);
    let written = fs::read_dir(&sink)?.count();
    run(Command::new("umount").args(["--lazy", &sink]))?;
    rig.note(Note::Outage { from, until: now() })?;
    ensure!(written == 0, "nodes wrote under the bare mount point");
    await_return(rig, &node)
}

/// A node takes its outbox's limit from the space that is free when it starts.
pub fn outbox_full(rig: &mut Rig) -> anyhow::Result<()> {
    let resize = |rig: &Rig, node: &str, size: &str| {
        run(Command::new("mount").args(["-o", &format!("remount,size={size}")]).arg(rig.data_dir(node)))
    };
    for node in rig.nodes() {
        rig.process(&node).stop()?;
        resize(rig, &node, "4m")?;
    }
    for node in rig.nodes() {
        rig.process(&node).start()?;
    }
    std::thread::sleep(Duration::from_secs(1));
    rig.nodes().iter().try_for_each(|node| resize(rig, node, "256m"))?;
    sink_read_only_and(rig, |rig| {
        let is_held = |status: &Status| status.outbox_files > 0 && status.committed + 6 * SECOND < now();
        rig.wait_for("push back on its taps", is_held).map(drop)
    })
}

fn sink_read_only_and(rig: &Rig, meanwhile: impl FnOnce(&Rig) -> anyhow::Result<()>) -> anyhow::Result<()> {
    let sink = &rig.config.sink;
    rig.at(FAULT_AT);
    let from = rig.fault("the sink's directory is read-only for 25 s")?;
    run(Command::new("mount").args(["-o", "bind,ro", sink, sink]))?;
    meanwhile(rig)?;
    rig.at(FAULT_AT + 25);
    run(Command::new("umount").args(["--lazy", sink]))?;
    rig.note(Note::Outage { from, until: now() })
}

pub fn other_sink(rig: &mut Rig) -> anyhow::Result<()> {
    let node = kill(rig, Role::Follower)?;
    // The sink's path is relative to the configuration file.
    let elsewhere = rig.dir.join("elsewhere");
    fs::create_dir(&elsewhere)?;
    fs::copy(rig.config.dir.join(FILE_NAME), elsewhere.join(FILE_NAME))?;
    std::os::unix::fs::symlink(rig.config.dir.join("credentials"), elsewhere.join("credentials"))?;
    let mut misconfigured = Process::spawn(
        "node",
        &node,
        rig.node_command(&node, &elsewhere),
        rig.dir.join("misconfigured.log"),
    )?;
    let refused = misconfigured.wait(Duration::from_secs(15))?.is_some_and(|status| !status.success());
    ensure!(
        refused && misconfigured.last_line().contains("elsewhere"),
        "no clear refusal: {}",
        misconfigured.last_line()
    );
    rig.process(&node).start()?;
    await_return(rig, &node)
}
