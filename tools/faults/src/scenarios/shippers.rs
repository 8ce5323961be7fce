//! Retention beside a shipper, while that and the nodes fail. Nothing may go before it is delivered, and all old files must go after.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use crosstap_config::FILE_NAME;
use crosstap_export::layout::{minute_of, minute_start};
use crosstap_export::{Exporter, Labels, seal};
use crosstap_sink::{Expired, FileKind, Sink};
use crosstap_testkit::{PushWhole, RecordMaker};

use super::nodes::kill_now;
use super::steps::Role;
use crate::rig::Rig;
use crate::rig::network::TAPS;

const CURSOR: &str = "shippers/archive";
/// The sink begins with a file in each of so many earlier minutes. Retention keeps 122.
const OLD_MINUTES: u64 = 170;
/// So many of those files expire for certain.
const EXPIRING: usize = 40;
const TIMEOUT: Duration = Duration::from_secs(90);

/// What befalls the shipper while half of the old files are undelivered.
#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    Killed,
    Paused,
    /// Both copies of its registration vanish, and every receipt is damaged.
    KilledAndDamaged,
}

pub fn expire_beside(rig: &mut Rig, mishap: Mishap) -> anyhow::Result<()> {
    let sink = Sink::open_existing(&rig.config.sink)?;
    let old = add_old_files(rig, &sink)?;
    let left =
        || old[..EXPIRING].iter().filter(|path| fs::exists(sink.location(path)).unwrap_or(true)).count();
    let mut expected = records(rig)?;
    launch_share(rig, 1)?;
    wait_until("the first share delivers", || Ok(delivered(rig).len() > OLD_MINUTES as usize / 3))?;

    rig.at(4);
    rig.fault(&format!("the shipper is {mishap:?}"))?;
    let pause = match mishap {
        Mishap::Paused => Some(rig.pause("share-1")?),
        Mishap::Killed | Mishap::KilledAndDamaged => rig.process("share-1").crash().map(|()| None)?,
    };
    let registration = rig.runtime.block_on(sink.entries(CURSOR))?.files;
    if let Mishap::KilledAndDamaged = mishap {
        rig.runtime.block_on(sink.list(CURSOR))?.iter().try_for_each(|path| damage(&sink.location(path)))?;
        registration.iter().try_for_each(|path| fs::remove_file(sink.location(path)))?;
    }
    begin_retention(rig)?;
    let has_swept = || Ok(rig.runtime.block_on(Expired::read(&sink))?.before(FileKind::Records).is_some());
    wait_until("retention sweeps", has_swept)?;
    if !matches!(mishap, Mishap::KilledAndDamaged) {
        wait_until("the delivered half begins to go", || Ok(left() < EXPIRING))?;
    }

    // A sweep that deletes too much has had the time for it.
    std::thread::sleep(Duration::from_secs(3));
    // The operator confirms the pseudonyms, as the shipper asks.
    for mark in registration.iter().filter(|path| path.ends_with(".registered")) {
        fs::write(sink.location(mark), "")?;
    }
    match pause {
        Some(pause) => pause.end()?,
        None => rig.process("share-1").start()?,
    }
    launch_share(rig, 2)?;
    wait_until("the old records are delivered", || Ok(delivered(rig).is_superset(&expected)))?;
    replace_leader(rig)?;
    wait_until("the old files are gone", || Ok(left() == 0))?;

    rig.at((rig.profile.end() - rig.profile.start()).as_secs());
    rig.wait_for("finish", |status| status.finished)?;
    expected.extend(records(rig)?);
    wait_until("just the sink's records are delivered", || Ok(delivered(rig) == expected))
}

/// Returns the record files, oldest first.
fn add_old_files(rig: &Rig, sink: &Sink) -> anyhow::Result<Vec<String>> {
    let (mut maker, mut paths) = (RecordMaker::new(1, 4), Vec::new());
    let labels = Arc::new(Labels::new(maker.tap_names_and_sites(), Default::default()));
    for age in (2..OLD_MINUTES + 2).rev() {
        maker.time = minute_start(minute_of(rig.profile.start()) - age);
        let mut exporter = Exporter::new(labels.clone());
        maker.by_ref().take(1).for_each(|record| exporter.push_whole(&record));
        let files = seal(&format!("analyze-0-{age}"), vec![exporter.cut()]);
        paths.push(files[0].path.clone());
        rig.runtime.block_on(sink.put_all(files))?;
    }
    Ok(paths)
}

/// A period holds once every node has started with it, and a new leader sweeps at once.
fn begin_retention(rig: &mut Rig) -> anyhow::Result<()> {
    let path = rig.config.dir.join(FILE_NAME);
    fs::write(&path, format!("keep-records = \"1h\"\n{}", fs::read_to_string(&path)?))?;
    for node in rig.nodes() {
        rig.await_go_ahead()?;
        rig.failure(&format!("restart {node} with keep-records"))?;
        rig.process(&node).crash().and_then(|()| rig.process(&node).start())?;
    }
    let notes =
        Vec::from_iter(rig.nodes().iter().map(|node| format!("{}/nodes/{node}.keep", rig.config.sink)));
    wait_until("all announce their periods", || {
        Ok(notes.iter().all(|path| fs::exists(path).unwrap_or(false)))
    })
}

fn replace_leader(rig: &mut Rig) -> anyhow::Result<()> {
    rig.await_go_ahead()?;
    let leader = kill_now(rig, Role::Leader)?;
    rig.process(&leader).start()
}

fn launch_share(rig: &mut Rig, number: u8) -> anyhow::Result<()> {
    let mut command = rig.crosstap(TAPS);
    command.args(["ship", &rig.config.sink, "--to=-", "--name=archive", &format!("--share={number}/2")]);
    // Its two streams share a file.
    command.env("CROSSTAP_LOG", "off");
    rig.launch(&format!("share-{number}"), command)
}

fn damage(path: &str) -> std::io::Result<()> {
    let mut bytes = fs::read(path)?;
    bytes.iter_mut().rev().take(1).for_each(|byte| *byte ^= 4);
    fs::write(path, bytes)
}

/// A kill can cut a line short, and the next run then goes on in that line.
fn whole_lines(text: &str) -> BTreeSet<String> {
    let lines = text.lines().filter(|line| line.ends_with('}'));
    lines.filter_map(|line| Some(line[line.rfind('{')?..].to_owned())).collect()
}

fn records(rig: &Rig) -> anyhow::Result<BTreeSet<String>> {
    let output = rig.crosstap(TAPS).args(["records", &rig.config.sink, "--format=jsonl"]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(whole_lines(&String::from_utf8(output.stdout)?))
}

fn delivered(rig: &Rig) -> BTreeSet<String> {
    let logs =
        ["share-1.log", "share-2.log"].map(|name| fs::read_to_string(rig.dir.join(name)).unwrap_or_default());
    whole_lines(&logs.join("\n"))
}

fn wait_until(what: &str, holds: impl Fn() -> anyhow::Result<bool>) -> anyhow::Result<()> {
    let began = Instant::now();
    while !holds()? {
        ensure!(began.elapsed() < TIMEOUT, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(500));
    }
    Ok(())
}
