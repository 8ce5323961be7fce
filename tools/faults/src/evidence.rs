//! What a run leaves behind: a directory that can be gathered from many machines and checked anywhere.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use crosstap_agent::history::{self, HistoryEvent};
use crosstap_config::{Config, Identity};
use crosstap_conntrack::{Period, Rules, Schedule};
use crosstap_export::layout::RecordPath;
use crosstap_export::{Labels, decode_records};
use crosstap_packet::TapId;
use crosstap_protocol::status::Status;
use crosstap_record::Record;
use crosstap_slice::{Sharding, Slice, SpoolError, SpoolReader};
use crosstap_timing::{CaptureTime, Micros};
use crosstap_traffic::{Profile, Traffic};
use crosstap_verify::{Closings, Deadline};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const VERSION: u32 = 1;
/// The configuration and the administrator's credentials, which hold the hash key.
pub const CLUSTER: &str = "cluster";
/// The taps' spools, where agents put them by default.
const SPOOLS: &str = "cluster/spool";
/// The taps' `--history` files, under any names.
pub const HISTORIES: &str = "histories";
/// Each record file and summary as it first appeared in the sink.
pub const ARRIVED: &str = "arrived";
pub const NOTES: &str = "notes.jsonl";
pub const ARRIVALS: &str = "arrivals.jsonl";
pub const STATUSES: &str = "statuses.jsonl";

/// The wall clock, as capture time. The taps of a run are live and on right clocks, so all evidence shares one time line.
pub fn now() -> CaptureTime {
    crosstap_agent::wall_time().as_capture()
}

/// What the tester did, and what that excuses. Whatever no note excuses must be perfect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "note", rename_all = "snake_case")]
pub enum Note {
    /// The first note. The profile names its start.
    Traffic { version: u32, profile: String },
    /// `failover` says that every shard must answer taps again within the failover limit.
    Fault {
        what: String,
        #[serde(rename = "wall_us")]
        wall: CaptureTime,
        failover: bool,
    },
    /// The tap had no agent, or lost packets by itself.
    TapDown {
        tap: String,
        #[serde(rename = "from_us")]
        from: CaptureTime,
        #[serde(rename = "until_us")]
        until: CaptureTime,
    },
    /// The tap was stalled or cut off, and kept its packets. That excuses a gap only if it lasted for `max-lag`.
    TapSilent {
        tap: String,
        #[serde(rename = "from_us")]
        from: CaptureTime,
        #[serde(rename = "until_us")]
        until: CaptureTime,
    },
    /// The tap ran throughout, but more than `max-lag` behind the others.
    TapTooLate { tap: String },
    /// The tap was not declared before its first counted packet. `admin add-tap` ran from `from` until `until`.
    TapAdded {
        tap: String,
        #[serde(rename = "from_us")]
        from: CaptureTime,
        #[serde(rename = "until_us")]
        until: CaptureTime,
    },
    /// The tap was not declared after its last counted packet.
    TapRetired { tap: String },
    /// Nothing could be exported, because the sink or too many nodes were down.
    Outage {
        #[serde(rename = "from_us")]
        from: CaptureTime,
        #[serde(rename = "until_us")]
        until: CaptureTime,
    },
    /// Both copies of some shards were lost, and then abandoned.
    StateLost {
        #[serde(rename = "from_us")]
        from: CaptureTime,
        #[serde(rename = "until_us")]
        until: CaptureTime,
    },
    /// The nodes could not carry all the traffic, and had caught up by `until`. Shards may be paused from `from` on.
    Overload {
        #[serde(rename = "from_us")]
        from: CaptureTime,
        #[serde(rename = "until_us")]
        until: CaptureTime,
    },
    /// The nodes had too little memory for the traffic.
    MemoryShort,
    /// The traffic has connections that fall silent for longer than the idle timeout, and then go on.
    ConnectionsResume,
    /// `admin set` was run. `from` is the capture time from which `status` says that the timeouts hold.
    Set {
        #[serde(rename = "wall_us")]
        wall: CaptureTime,
        #[serde(rename = "from_us")]
        from: CaptureTime,
        #[serde(rename = "idle_timeout_us")]
        idle_timeout: Option<Micros>,
        #[serde(rename = "resume_window_us")]
        resume_window: Option<Micros>,
        #[serde(rename = "max_lag_us")]
        max_lag: Option<Micros>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub path: String,
    /// When the listing that first showed the file returned.
    #[serde(rename = "wall_us")]
    pub wall: CaptureTime,
    /// When the file was written, by the store's clock.
    #[serde(rename = "stored_us")]
    pub stored: Option<CaptureTime>,
    /// Set on a second line for a file that was gone or different at the end of the run.
    pub altered: bool,
}

impl Arrival {
    /// An outage of the sink also hides from the watcher what was stored just before it.
    fn time(&self, notes: &[Note]) -> CaptureTime {
        let hidden_from = notes.iter().filter_map(|note| match *note {
            Note::Outage { from, .. } if self.stored? <= from => Some(from),
            _ => None,
        });
        hidden_from.fold(self.wall, Ord::min)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    #[serde(rename = "wall_us")]
    pub wall: CaptureTime,
    pub status: Status,
}

/// One agent's history, from its start to the next start of the same tap.
#[derive(Clone, Debug)]
pub struct Agent {
    pub tap: TapId,
    pub events: Vec<HistoryEvent>,
}

/// A slice that an agent has kept because it was refused or dropped.
#[derive(Clone, Debug)]
pub struct Spooled {
    pub tap: TapId,
    pub step: CaptureTime,
    pub slice: Slice,
    /// Its spool warns that it may be in a record all the same.
    pub is_doubtful: bool,
}

/// Tap ids are the traffic's tap indices throughout.
#[derive(Clone)]
pub struct Evidence {
    pub config: Config,
    pub sharding: Sharding,
    pub profile: Profile,
    pub traffic: Traffic,
    pub notes: Vec<Note>,
    pub agents: Vec<Agent>,
    /// Each with the time at which its file reached the sink.
    pub records: Vec<(Record, CaptureTime)>,
    /// Each with its path and the time at which it reached the sink.
    pub summaries: Vec<(String, Vec<u8>, CaptureTime)>,
    pub closings: Closings,
    pub altered_files: Vec<String>,
    pub spooled: Vec<Spooled>,
    pub samples: Vec<Sample>,
}

impl Evidence {
    pub fn load(dir: &Path) -> anyhow::Result<Evidence> {
        let config = Config::load(&dir.join(CLUSTER))?;
        let notes: Vec<Note> = read_lines(&dir.join(NOTES))?;
        let Some(Note::Traffic { version, profile }) = notes.first() else {
            bail!("{NOTES} does not begin with the traffic");
        };
        ensure!(*version == VERSION, "{NOTES}: format version {version} is not version {VERSION}");
        let profile: Profile = profile.parse()?;
        let traffic = Traffic::new(&profile);
        let mut labels = crosstap_verify::labels(&traffic);

        let mut agents = Vec::new();
        for file in fs::read_dir(dir.join(HISTORIES)).context(HISTORIES)? {
            let mut current = BTreeMap::new();
            for line in history::read(&file?.path())? {
                let tap =
                    labels.tap_id(&line.tap).with_context(|| format!("{profile} has no {}", line.tap))?;
                if matches!(line.event, HistoryEvent::Start { .. }) {
                    current.insert(tap, agents.len());
                    agents.push(Agent { tap, events: Vec::new() });
                }
                let agent = current.get(&tap).with_context(|| format!("{} has no start", line.tap))?;
                agents[*agent].events.push(line.event);
            }
        }

        let (mut records, mut summaries, mut altered_files) = (Vec::new(), Vec::new(), Vec::new());
        let mut closings = Closings::default();
        for arrival in read_lines::<Arrival>(&dir.join(ARRIVALS))? {
            let (wall, Arrival { path, altered, .. }) = (arrival.time(&notes), arrival);
            if altered {
                altered_files.push(path);
                continue;
            }
            let bytes = fs::read(dir.join(ARRIVED).join(&path)).context(path.clone())?;
            if path.ends_with(".summary") {
                summaries.push((path, bytes, wall));
                continue;
            }
            let file = RecordPath::parse(&path).with_context(|| format!("{path} is no record file"))?;
            let keep = |record| {
                closings.add(&file, &record);
                records.push((record, wall));
            };
            decode_records(bytes.into(), &mut labels, keep).context(path)?;
        }
        let sharding = Sharding::new(config.credentials(&Identity::Admin)?.hash_key(), config.shards);
        let samples = read_lines(&dir.join(STATUSES))?;
        let spooled = read_spools(&dir.join(SPOOLS), &labels).context(SPOOLS)?;
        Ok(Evidence {
            config,
            sharding,
            profile,
            traffic,
            notes,
            agents,
            records,
            summaries,
            closings,
            altered_files,
            spooled,
            samples,
        })
    }

    pub fn step(&self) -> Micros {
        Micros::from_duration(self.config.batch)
    }

    /// The `max-lag` that was last set before `time`.
    pub fn max_lag(&self, time: CaptureTime) -> Micros {
        let set = self.notes.iter().rev().find_map(|note| match *note {
            Note::Set { wall, max_lag, .. } if wall < time => max_lag,
            _ => None,
        });
        set.unwrap_or(Micros::from_duration(self.config.max_lag))
    }

    pub fn deadline(&self) -> Deadline {
        let mut deadline = Deadline::default();
        for note in &self.notes {
            if let Note::Set { from, idle_timeout: Some(idle), .. } = *note {
                deadline.order_idle_timeout(from, idle);
            }
        }
        deadline
    }

    /// The configuration's timeouts, and those that were set since.
    pub fn schedule(&self) -> Schedule {
        let Config { idle_timeout, resume_window, max_skew, .. } = self.config;
        let [idle, window, max_skew] = [idle_timeout, resume_window, max_skew].map(Micros::from_duration);
        let mut schedule = Schedule::from(Rules { idle_timeout: idle, resume_window: window, max_skew });
        for note in &self.notes {
            if let Note::Set { from, idle_timeout: idle, resume_window: window, .. } = *note {
                let old = schedule.latest();
                schedule.change(Period {
                    from,
                    idle_timeout: idle.unwrap_or(old.idle_timeout),
                    resume_window: window.unwrap_or(old.resume_window),
                });
            }
        }
        schedule
    }
}

fn read_spools(dir: &Path, labels: &Labels) -> anyhow::Result<Vec<Spooled>> {
    let mut spooled = Vec::new();
    for file in fs::read_dir(dir)? {
        let file = file?;
        let name = file.file_name().to_string_lossy().into_owned();
        let doubtful = name.strip_suffix(".doubtful.spool");
        let (stem, is_doubtful) = (doubtful.or(name.strip_suffix(".lost.spool")), doubtful.is_some());
        let Some((tap, _time)) = stem.and_then(|stem| stem.rsplit_once('.')) else {
            continue;
        };
        let tap = labels.tap_id(tap).with_context(|| format!("{name} is of no tap"))?;
        let mut read = || {
            let mut reader = SpoolReader::new(File::open(file.path())?)?;
            while let Some(entry) = reader.next_entry()? {
                let slices = reader.read(&entry)?.slices.into_iter();
                spooled.extend(slices.map(|slice| Spooled { tap, step: entry.from, slice, is_doubtful }));
            }
            Ok(())
        };
        match read() {
            // Its agent was killed as it wrote. What that cost is for the checks to find.
            Err(SpoolError::Truncated(_)) => {}
            read => read.context(name)?,
        }
    }
    Ok(spooled)
}

pub fn append_line(path: &Path, line: &impl Serialize) -> anyhow::Result<()> {
    let text = serde_json::to_string(line)? + "\n";
    let file = File::options().create(true).append(true).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes())).with_context(|| path.display().to_string())
}

fn read_lines<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Vec<T>> {
    let named = || path.display().to_string();
    let text = fs::read_to_string(path).with_context(named)?;
    serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>().with_context(named)
}
