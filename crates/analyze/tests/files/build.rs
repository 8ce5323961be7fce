//! Small captures, and their records.

use std::cell::Cell;
use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use crosstap_analyze::{Analysis, AnalysisSettings, Rules, open_taps};
use crosstap_export::{Labels, PrefixGroups};
use crosstap_inputs::Options;
use crosstap_record::{PartialReason, PartialScope, Record};
use crosstap_report::text::TextFormat;
use crosstap_report::{Query, ReportKind, report};
use crosstap_sink::Sink;
use crosstap_timing::Micros;
use crosstap_traffic::{Block, Traffic};
use tempfile::TempDir;

pub const SECOND: i64 = 1_000_000;
pub const START_US: i64 = 1_767_225_600 * SECOND;
pub const RULES: Rules = Rules {
    idle_timeout: Micros::from_secs(18),
    resume_window: Micros::from_secs(600),
    max_skew: Micros::from_millis(250),
};

#[derive(Clone)]
pub struct Frame {
    pub time_us: i64,
    pub is_clients: bool,
    pub wire_len: u32,
    pub data: Vec<u8>,
}

/// A clean download of 1,000 bytes every `every_us`, with a round trip of 20 ms.
pub fn download(port: u16, start_us: i64, segments: u32, every_us: i64) -> Vec<Frame> {
    const FIN: u8 = 1;
    const SYN: u8 = 2;
    const ACK: u8 = 16;
    let (mut frames, mut ids) = (Vec::new(), [0u16; 2]);
    let mut send = |time_us, is_clients: bool, seq: u32, ack: u32, flags: u8, len: u16| {
        let mut ends = [([10, 0, 0, 1], port), ([192, 0, 2, 1], 443)];
        ends.rotate_left(usize::from(!is_clients));
        let id = &mut ids[usize::from(is_clients)];
        *id += 1;
        let data = [
            &[0; 12][..],
            &[8, 0, 0x45, 0],
            &(40 + len).to_be_bytes(),
            &id.to_be_bytes(),
            &[0x40, 0, 64, 6, 0, 0],
            &ends[0].0,
            &ends[1].0,
            &ends[0].1.to_be_bytes(),
            &ends[1].1.to_be_bytes(),
            &seq.to_be_bytes(),
            &ack.to_be_bytes(),
            &[0x50, flags, 0xff, 0xff, 0, 0, 0, 0],
        ];
        frames.push(Frame { time_us, is_clients, wire_len: 54 + u32::from(len), data: data.concat() });
    };
    let (client, mut server, mut now_us) = (1000, 500_000, START_US + start_us);
    send(now_us, true, client - 1, 0, SYN, 0);
    send(now_us + 10_000, false, server - 1, client, SYN | ACK, 0);
    now_us += 20_000;
    send(now_us, true, client, server, ACK, 0);
    for _ in 0..segments {
        now_us += every_us;
        send(now_us, false, server, client, ACK, 1000);
        server += 1000;
        send(now_us + 10_000, true, client, server, ACK, 0);
    }
    now_us += 20_000;
    send(now_us, false, server, client, FIN | ACK, 0);
    send(now_us + 10_000, true, client, server + 1, FIN | ACK, 0);
    send(now_us + 20_000, false, server + 1, client + 1, ACK, 0);
    frames.sort_by_key(|frame| frame.time_us);
    frames
}

/// Each tap's frames of a generated profile.
pub fn generated(profile: &str) -> Vec<Vec<Frame>> {
    let traffic = Traffic::new(&profile.parse().unwrap());
    let frames = |index| {
        let (mut tap, mut block, mut frames, mut more) =
            (traffic.tap(index), Block::default(), Vec::new(), true);
        while more {
            more = tap.fill(&mut block);
            frames.extend(block.frames().map(|frame| Frame {
                time_us: frame.time.as_micros() as i64,
                is_clients: false,
                wire_len: frame.wire_len,
                data: frame.data.into(),
            }));
        }
        frames
    };
    (0..traffic.tap_names().len()).map(frames).collect()
}

/// The client's frames and the server's.
pub fn split(frames: &[Frame]) -> (Vec<Frame>, Vec<Frame>) {
    frames.iter().cloned().partition(|frame| frame.is_clients)
}

/// As IPv6 has none.
pub fn without_ip_ids(mut frames: Vec<Frame>) -> Vec<Frame> {
    frames.iter_mut().for_each(|frame| frame.data[18..20].fill(0));
    frames
}

/// Gives a [`download`] TCP timestamps that count milliseconds.
pub fn with_timestamps(mut frames: Vec<Frame>) -> Vec<Frame> {
    for Frame { time_us, wire_len, data, .. } in &mut frames {
        *wire_len += 12;
        data[16..18].copy_from_slice(&(*wire_len as u16 - 14).to_be_bytes());
        data[46] = 0x80;
        data.extend([[1, 1, 8, 10], ((*time_us / 1000) as u32).to_be_bytes(), [0; 4]].concat());
    }
    frames
}

pub fn shifted(frames: &[Frame], by_us: i64) -> Vec<Frame> {
    frames.iter().map(|frame| Frame { time_us: frame.time_us + by_us, ..frame.clone() }).collect()
}

/// The frames in some seconds from [`START_US`].
pub fn during(frames: &[Frame], seconds: std::ops::Range<i64>) -> Vec<Frame> {
    let is_within = |frame: &&Frame| seconds.contains(&(frame.time_us - START_US).div_euclid(SECOND));
    frames.iter().filter(is_within).cloned().collect()
}

fn words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

pub fn pcap(frames: &[Frame]) -> Vec<u8> {
    let mut file = words(&[0xa1b2_c3d4, 0x0004_0002, 0, 0, 256, 1]);
    for Frame { time_us, wire_len, data, .. } in frames {
        file.extend(words(&[
            (time_us / SECOND) as u32,
            (time_us % SECOND) as u32,
            data.len() as u32,
            *wire_len,
        ]));
        file.extend(data);
    }
    file
}

/// A pcapng file, block by block.
pub struct PcapNg(pub Vec<u8>);

impl PcapNg {
    pub fn new(interfaces: usize) -> PcapNg {
        let mut file = PcapNg(Vec::new());
        file.block(0x0a0d_0d0a, words(&[0x1a2b_3c4d, 1, u32::MAX, u32::MAX]));
        (0..interfaces).for_each(|_| file.block(1, words(&[1, 0])));
        file
    }

    fn block(&mut self, kind: u32, body: Vec<u8>) {
        let len = body.len() as u32 + 12;
        self.0.extend([words(&[kind, len]), body, words(&[len])].concat());
    }

    pub fn frame(&mut self, interface: u32, frame: &Frame, dropped_before: u32) {
        let drop_count = [0x0008_0004, dropped_before, 0, 0];
        self.frame_with(interface, frame, if dropped_before > 0 { &drop_count } else { &[] });
    }

    pub fn frame_with(&mut self, interface: u32, frame: &Frame, options: &[u32]) {
        let Frame { time_us, wire_len, data, .. } = frame;
        let mut body =
            words(&[interface, (time_us >> 32) as u32, *time_us as u32, data.len() as u32, *wire_len]);
        body.extend(data);
        body.resize(body.len().next_multiple_of(4), 0);
        body.extend(words(options));
        self.block(6, body);
    }

    pub fn statistics(&mut self, interface: u32, time_us: i64, dropped: u32) {
        self.block(
            5,
            words(&[interface, (time_us >> 32) as u32, time_us as u32, 0x0008_0005, dropped, 0, 0]),
        );
    }

    /// The statistics that end a capture: when it began and ended, and how many frames it received.
    pub fn summary(&mut self, interface: u32, times_us: [i64; 2], received: usize) {
        let [start, end] = times_us.map(|us| [(us >> 32) as u32, us as u32]);
        let options = [
            [0x0008_0002, start[0], start[1]],
            [0x0008_0003, end[0], end[1]],
            [0x0008_0004, received as u32, 0],
        ];
        self.block(5, words(&[&[interface, end[0], end[1]], options.as_flattened(), &[0]].concat()));
    }
}

pub struct Folder {
    dir: TempDir,
    has_pipe: Cell<bool>,
}

#[derive(PartialEq)]
pub struct Run {
    pub taps: Vec<String>,
    pub offsets_us: Vec<i64>,
    pub records: Vec<Record>,
    pub faults: Vec<String>,
}

impl Folder {
    pub fn of(files: &[(&str, Vec<u8>)]) -> Folder {
        let folder = Folder { dir: TempDir::new().unwrap(), has_pipe: Cell::new(false) };
        for (name, bytes) in files {
            let path = folder.dir.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, bytes).unwrap();
        }
        folder
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Adds a named pipe that gives `bytes` once.
    pub fn add_pipe(&self, name: &str, bytes: Vec<u8>) {
        let path = self.make_pipe(name);
        std::thread::spawn(move || File::options().write(true).open(path)?.write_all(&bytes));
    }

    pub fn make_pipe(&self, name: &str) -> PathBuf {
        let path = self.path(name);
        self.has_pipe.set(true);
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        path
    }

    /// `arguments` are paths in the folder, and may begin with `--complete`.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> Run {
        self.try_run(arguments).unwrap()
    }

    /// With little memory, no file is read early. That must change nothing.
    pub fn try_run(&self, arguments: &str) -> anyhow::Result<Run> {
        let run = self.run_within(arguments, 1 << 30)?;
        if !self.has_pipe.get() {
            assert!(run == self.run_within(arguments, 0)?, "reading early made a difference");
        }
        Ok(run)
    }

    /// The rows of `report links` for these files.
    pub fn links(&self, names: &[&str]) -> anyhow::Result<Vec<serde_json::Value>> {
        self.rows(ReportKind::Links, names)
    }

    pub fn rows(&self, kind: ReportKind, names: &[&str]) -> anyhow::Result<Vec<serde_json::Value>> {
        let inside = |name: &&str| self.dir.path().join(name).display().to_string();
        let options = Options { max_skew: RULES.max_skew, threads: 2, memory_bytes: 1 << 30 };
        let inputs = crosstap_inputs::open(&Vec::from_iter(names.iter().map(inside)), options)?;
        let settings = AnalysisSettings { rules: RULES, threads: 2, memory_bytes: 1 << 30 };
        let taps = names.iter().map(|&name| (name.to_owned(), String::new())).collect();
        let labels = Labels::new(taps, PrefixGroups::default());
        Analysis::new(open_taps(inputs.with_complete(true), RULES)?, settings)?
            .export(&inside(&"out"), labels)?;
        let table = tokio::runtime::Runtime::new()?.block_on(async {
            let sink = Sink::open_for_reading(&inside(&"out")).await?;
            anyhow::Ok(report(&sink, kind, &Query::default()).await?)
        })?;
        let mut text = Vec::new();
        table.print(&mut text, TextFormat::Jsonl, None)?;
        Ok(serde_json::Deserializer::from_slice(&text).into_iter().collect::<Result<_, _>>()?)
    }

    fn run_within(&self, arguments: &str, memory_bytes: u64) -> anyhow::Result<Run> {
        let inside = |path: &str| self.dir.path().join(Path::new(path)).display().to_string();
        let argument = |word: &str| match word.split_once('=') {
            Some((name, path)) => format!("{name}={}", inside(path)),
            None => inside(word),
        };
        let paths = arguments.strip_prefix("--complete ");
        let arguments: Vec<_> = paths.unwrap_or(arguments).split(' ').map(argument).collect();
        let inputs = crosstap_inputs::open(
            &arguments,
            Options { max_skew: RULES.max_skew, threads: 2, memory_bytes },
        )?;
        let taps = open_taps(inputs.with_complete(paths.is_some()), RULES)?;
        let offsets_us = taps.iter().map(|tap| tap.clock_correction().as_micros()).collect();
        let settings = AnalysisSettings { rules: RULES, threads: 2, memory_bytes: 1 << 30 };
        let mut records = Vec::new();
        let outcome = Analysis::new(taps, settings)?.for_each(|record| {
            records.push(record.clone());
            Ok(())
        })?;
        let faults = outcome.faults.iter().map(ToString::to_string).collect();
        let taps = outcome.taps.into_iter().map(|(name, _)| name).collect();
        Ok(Run { taps, offsets_us, records, faults })
    }
}

impl Run {
    /// For each record, whether it has a gap or reports leave it out. Any short capture has records that are merely
    /// `unwatched`, so those do not count.
    pub fn partial(&self) -> Vec<bool> {
        self.records.iter().map(has_doubtful_counts).collect()
    }

    /// For each record, whether it is partial in that sense, or `unwatched`.
    pub fn marked(&self) -> Vec<bool> {
        self.records.iter().map(is_marked).collect()
    }

    /// What a small error in a corrected clock must not change.
    pub fn totals(&self) -> [u64; 5] {
        let directions = || self.records.iter().flat_map(|record| [&record.c2s, &record.s2c]);
        [
            self.records.len() as u64,
            self.partial().into_iter().filter(|&is_partial| is_partial).count() as u64,
            directions().map(|direction| direction.bytes).sum(),
            directions().map(|direction| u64::from(direction.retransmissions.unwrap_or(0))).sum(),
            directions().map(|direction| u64::from(direction.reordered.unwrap_or(0))).sum(),
        ]
    }

    /// Every record that is not marked is one of `whole`'s, and there are some of those. Some other is marked that is not
    /// so in `whole`.
    #[track_caller]
    pub fn assert_right_or_partial(&self, whole: &Run) {
        let (marked, right): (Vec<_>, Vec<_>) = self.records.iter().partition(|record| is_marked(record));
        assert!(!right.is_empty(), "all {} are partial", marked.len());
        assert!(marked.iter().any(|record| !whole.records.contains(record)), "none is partial anew");
        let whole = HashSet::<_>::from_iter(whole.records.iter().map(without_marks));
        for record in right {
            assert!(whole.contains(&without_marks(record)), "{record:?}");
        }
    }
}

pub fn without_marks(record: &Record) -> Record {
    Record { partial_reasons: Default::default(), missing_taps: Default::default(), ..record.clone() }
}

/// These captures are shorter than a handshake's back-off, so all that follows a gap in them has `after_gap`.
fn has_doubtful_counts(record: &Record) -> bool {
    record.partial_scope() == Some(PartialScope::OwnTaps)
        || record.partial_reasons.contains(PartialReason::TapGap)
}

fn is_marked(record: &Record) -> bool {
    has_doubtful_counts(record) || !record.missing_taps.is_empty()
}
