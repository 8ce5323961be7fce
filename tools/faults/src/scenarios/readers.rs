//! Readers that ask throughout a run. Each answer must be right for the time that it claims, or say that it may not be whole.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use crosstap_export::Labels;
use crosstap_export::layout::{MARKER_PREFIX, RECORDS, minute_folder, minute_of};
use crosstap_record::Record;
use crosstap_sink::{Sink, read_records};
use crosstap_timing::{CaptureTime, Micros};
use serde::Serialize;

use super::nodes::kill_now;
use super::steps::{FAULT_AT, Role};
use crate::evidence::{Note, append_line, now};
use crate::rig::Rig;
use crate::rig::network::TAPS;

const ANSWERS: &str = "answers.jsonl";
const PAUSE: Duration = Duration::from_secs(1);
/// An answer that says nothing claims all that is older than this: the deadline.
const CLAIMED_AGE: Micros = Micros::from_secs(30);
const CLAIM: &str = "may not be whole from ";

type Fault = fn(&mut Rig) -> anyhow::Result<()>;

#[derive(Clone, Copy, Debug, Serialize)]
enum Question {
    Report,
    Records,
    /// Of a range that ends where the claim does.
    OldRecords,
}

#[derive(Debug, Serialize)]
struct Answer {
    question: Question,
    asked: CaptureTime,
    /// The time before which it claims to have everything. `None` if the command failed.
    claim: Option<CaptureTime>,
    has_doubt: bool,
    /// Records that were last seen before the claim, or a report's connections.
    count: u64,
    packets: u64,
    said: String,
}

/// What a run must show of doubts.
#[derive(Clone, Copy)]
pub enum Doubts {
    None,
    Any,
    /// Some answers of each kind.
    Some,
}

pub fn ask_throughout(rig: &mut Rig, doubts: Doubts, fault: Fault) -> anyhow::Result<()> {
    let mut questions =
        [Question::Report, Question::Records, Question::OldRecords].map(|kind| (kind, kind.command(rig)));
    let (running, ended) = mpsc::channel::<()>();
    let reader = std::thread::spawn(move || {
        let mut rounds = Vec::new();
        loop {
            let is_last = ended.recv_timeout(PAUSE) != Err(RecvTimeoutError::Timeout);
            let answers = questions.iter_mut().map(|(question, command)| question.ask(command));
            rounds.push(answers.collect::<anyhow::Result<Vec<_>>>()?);
            if is_last {
                return anyhow::Ok(rounds);
            }
        }
    });
    fault(rig)?;
    rig.at((rig.profile.end() - rig.profile.start()).as_secs());
    rig.wait_for("finish", |status| status.finished)?;
    drop(running);
    let rounds = reader.join().ok().context("the reader panicked")??;
    rounds.iter().flatten().try_for_each(|answer| append_line(&rig.dir.join(ANSWERS), answer))?;

    let (sink, mut records) = (Sink::open_existing(&rig.config.sink)?, Vec::new());
    rig.runtime.block_on(read_records(&sink, &mut Labels::default(), |record| records.push(record)))?;
    rounds.iter().flatten().try_for_each(|answer| answer.check(&records))?;
    for (at, last) in rounds.last().into_iter().flatten().enumerate() {
        ensure!(!last.has_doubt, "a doubt outlasts the run: {last:?}");
        match (doubts, rounds.iter().map(|round| &round[at]).find(|answer| answer.has_doubt)) {
            (Doubts::None, Some(answer)) => anyhow::bail!("a doubt without a fault: {answer:?}"),
            (Doubts::Some, None) => anyhow::bail!("the fault never showed in {:?}", last.question),
            _ => {}
        }
    }
    Ok(())
}

/// Without their marker the nodes cannot write, and readers can still read. The leader is replaced meanwhile.
pub fn out_for_the_nodes(rig: &mut Rig) -> anyhow::Result<()> {
    let mut paths = fs::read_dir(&rig.config.sink)?.flatten();
    let marker = paths.find(|entry| entry.file_name().to_string_lossy().starts_with(MARKER_PREFIX));
    let (marker, aside) = (marker.context("the sink has no marker")?.path(), rig.dir.join("marker"));
    rig.at(FAULT_AT + 5);
    let from = rig.fault("the sink lacks its marker for 25 s")?;
    fs::rename(&marker, &aside)?;
    rig.at(FAULT_AT + 22);
    let leader = kill_now(rig, Role::Leader)?;
    rig.at(FAULT_AT + 30);
    fs::rename(&aside, &marker)?;
    rig.note(Note::Outage { from, until: now() })?;
    rig.process(&leader).start()
}

/// The sink takes every file but those with records, since plain files have the names of their folders.
pub fn records_stuck(rig: &mut Rig) -> anyhow::Result<()> {
    let minutes = minute_of(rig.profile.start())..=minute_of(rig.profile.end());
    let sink = Path::new(&rig.config.sink);
    let folders = Vec::from_iter(minutes.map(|minute| sink.join(minute_folder(RECORDS, minute))));
    for folder in &folders {
        folder.parent().map(fs::create_dir_all).transpose()?;
        fs::write(folder, "")?;
    }
    rig.at(15);
    let from = rig.fault("the sink takes no record file for 30 s")?;
    rig.at(45);
    folders.iter().try_for_each(fs::remove_file)?;
    rig.note(Note::Outage { from, until: now() })
}

impl Question {
    fn command(self, rig: &Rig) -> Command {
        let mut command = rig.crosstap(TAPS);
        match self {
            Question::Report => command.args(["report", "loss", "--by=total"]),
            Question::Records => command.args(["records", "--established"]),
            Question::OldRecords => command.args(["records", "--established", "--to=30s"]),
        };
        command.args([&rig.config.sink, "--format=jsonl"]);
        command
    }

    fn ask(self, command: &mut Command) -> anyhow::Result<Answer> {
        let (asked, output) = (now(), command.output()?);
        let said = String::from_utf8(output.stderr)?;
        let claim = match said.split_once(CLAIM) {
            _ if !output.status.success() => None,
            Some((_, rest)) => Some(parse_time(rest.split(" on:").next().unwrap_or(rest))?),
            None => (!said.contains("may not be whole")).then(|| asked - CLAIMED_AGE),
        };
        let has_doubt = claim.is_none() || said.contains(CLAIM);
        let mut answer = Answer { question: self, asked, claim, has_doubt, count: 0, packets: 0, said };
        for row in serde_json::Deserializer::from_slice(&output.stdout).into_iter::<serde_json::Value>() {
            let row = row?;
            let number = |column: &str| row[column].as_u64().unwrap_or(0);
            match row["last_seen"].as_str() {
                Some(time) => answer.count += u64::from(Some(parse_time(time)?) < claim),
                None => {
                    answer.count = number("connections") + number("partial");
                    answer.packets = number("packets") + number("left_out_packets");
                }
            }
        }
        Ok(answer)
    }
}

impl Answer {
    /// `records` are all that the run has exported.
    fn check(&self, records: &[Record]) -> anyhow::Result<()> {
        let Some(claim) = self.claim else { return Ok(()) };
        let ended = || records.iter().filter(|record| record.last_seen < claim);
        if let Question::Report = self.question {
            let begun =
                records.iter().filter(|record| record.resumed_from.is_none() && record.first_seen < claim);
            let (count, packets) =
                (begun.count() as u64, ended().map(|record| record.c2s.packets + record.s2c.packets).sum());
            ensure!(
                self.count >= count && self.packets >= packets,
                "{self:?} lacks some of {count} connections and {packets} packets"
            );
        } else {
            let count = ended().filter(|record| !record.is_attempt()).count() as u64;
            ensure!(self.count == count, "{self:?} should have {count} records");
        }
        Ok(())
    }
}

fn parse_time(text: &str) -> anyhow::Result<CaptureTime> {
    let time = humantime::parse_rfc3339_weak(text).with_context(|| format!("{text} is no time"))?;
    Ok(CaptureTime::ZERO + Micros::from_duration(time.duration_since(UNIX_EPOCH)?))
}
