//! `crosstap check-upgrade`: whether the next step of an upgrade is safe.
//!
//! No release speaks another's protocol. So this reads what the running release's `status --json` has printed, and the
//! notes that the new agents keep on their hosts.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use crosstap_agent::{HoldNote, wall_time};
use crosstap_config::Config;
use crosstap_protocol::certificates::{CertificateStatus, expiry_obstacle};
use crosstap_protocol::messages::FeedSettings;
use crosstap_protocol::status::TapState;
use crosstap_timing::{CaptureTime, DEFAULT_BATCH, Micros, SECOND};
use serde::Deserialize;

/// A status whose committed time is older than this is from long ago, or from a cluster that is in trouble.
const OLDEST_STATUS: Micros = Micros::from_secs(60);

#[derive(clap::Args)]
#[command(after_help = "Example:
  crosstap status --json --config cluster >status.json     # with the release that the nodes run
  for host in $TAP_HOSTS; do ssh $host 'cat /var/lib/crosstap/tap-*/.*.hold'; done >notes
  crosstap check-upgrade stop-nodes status.json notes --config cluster")]
pub struct Args {
    /// The step that is next. The exit status is 0 if it is safe
    step: UpgradeStep,
    /// What `crosstap status --json` has just printed
    status: PathBuf,
    /// The files .TAP.hold from the new agents' spool directories, fetched after the status. They may be joined
    #[arg(required = true)]
    notes: Vec<PathBuf>,
    /// The longest that it will take from now until the new nodes are ready
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = crosstap_timing::parse_duration)]
    downtime: Duration,
    /// The nodes' configuration file, or its directory. Without it, the new agents' batch and max-skew are compared only with each other
    #[arg(long, value_name = "FILE", env = "CROSSTAP_CONFIG")]
    config: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum UpgradeStep {
    /// Safe once the nodes may be restarted, and every live tap's new agent holds all that the shards have yet to commit, and has room for the downtime
    StopNodes,
    /// Safe once every new agent feeds the new nodes
    StopOldAgents,
}

/// The part of the status that every release prints alike.
#[derive(Deserialize)]
struct PrintedStatus {
    ready: bool,
    shards: u16,
    #[serde(rename = "committed_us")]
    committed: CaptureTime,
    taps: Vec<PrintedTap>,
    nodes: Vec<PrintedNode>,
    restart_obstacle: Option<String>,
    certificates: Vec<CertificateStatus>,
    outbox_files: u64,
}

#[derive(Deserialize)]
struct PrintedNode {
    name: String,
    voter: bool,
    up: bool,
}

impl PrintedStatus {
    /// Why the cluster might not come back whole if all its nodes were restarted together.
    fn obstacles_to_stopping(&self) -> Vec<String> {
        // An only voter asks all other nodes whether its disk is current.
        let has_one_voter = self.nodes.iter().filter(|node| node.voter).count() == 1;
        let awaited = self.nodes.iter().filter(|node| !node.up && (node.voter || has_one_voter));
        let mut awaited = Vec::from_iter(awaited.map(|node| {
            format!(
                "node {} is down, and the restarted nodes would wait for it; start or retire it",
                node.name
            )
        }));
        // Only an empty outbox shows that the sink has taken the last commit's files.
        if has_one_voter && self.outbox_files > 0 {
            awaited.push("files wait for the sink, and the only voter would not come back without it".into());
        }
        // That the cluster stops meanwhile is part of this step. Every release names absent voters and copies before that.
        let other = self.restart_obstacle.clone().filter(|why| !why.contains("fewer than three voters"));
        if awaited.is_empty() {
            other.or_else(|| expiry_obstacle(&self.certificates)).into_iter().collect()
        } else {
            awaited
        }
    }
}

#[derive(Deserialize)]
struct PrintedTap {
    name: String,
    state: TapState,
    feed: Option<u64>,
}

struct Upgrade {
    status: PrintedStatus,
    notes: Vec<HoldNote>,
    /// Those of the nodes' file.
    settings: Option<FeedSettings>,
    now: CaptureTime,
    downtime: Micros,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let status = serde_json::from_str(&read(&args.status)?)
        .with_context(|| format!("{} is not from `crosstap status --json`", args.status.display()))?;
    let mut notes = Vec::new();
    for path in &args.notes {
        for note in serde_json::Deserializer::from_str(&read(path)?).into_iter() {
            notes.push(note.with_context(|| format!("{} is not an agent's note", path.display()))?);
        }
    }
    let settings = args.config.map(|path| Config::load(&path)).transpose()?.map(|config| FeedSettings {
        shards: config.shards,
        step: Micros::from_duration(config.batch),
        max_skew: Micros::from_duration(config.max_skew),
    });
    let upgrade = Upgrade {
        status,
        notes,
        settings,
        now: wall_time().as_capture(),
        downtime: Micros::from_duration(args.downtime),
    };
    let obstacles = upgrade.obstacles(args.step);
    ensure!(obstacles.is_empty(), "not safe:\n  {}", obstacles.join("\n  "));
    let mut out = std::io::stdout();
    for tap in upgrade.status.taps.iter().filter(|tap| tap.state == TapState::Missing) {
        writeln!(out, "tap {} is missing, and has a gap whatever you do", tap.name)?;
    }
    Ok(match args.step {
        UpgradeStep::StopNodes => {
            writeln!(out, "safe: stop the nodes now, and have them ready within {:?}", args.downtime)
        }
        UpgradeStep::StopOldAgents => writeln!(out, "safe: stop the old agents"),
    }?)
}

fn read(path: &Path) -> anyhow::Result<String> {
    std::fs::read_to_string(path).with_context(|| path.display().to_string())
}

impl Upgrade {
    fn obstacles(&self, step: UpgradeStep) -> Vec<String> {
        if !self.status.ready {
            return vec!["the cluster is not ready".into()];
        }
        let age = self.now.saturating_since(self.status.committed);
        let is_live = self.status.taps.iter().any(|tap| tap.state == TapState::Live);
        if age > OLDEST_STATUS && is_live {
            return vec![format!("the status is old, or commits trail by {} s", age / SECOND)];
        }
        let obstacle = |tap: &PrintedTap| {
            let note = self.notes.iter().filter(|note| note.tap == tap.name).max_by_key(|note| note.until);
            let reason = match (tap.state, note, step) {
                (TapState::Silent, ..) => Some("is silent, and may be given up on".into()),
                (TapState::Finished, _, UpgradeStep::StopNodes) if is_live => Some(
                    "has finished, and would be missing beside the live taps; retire it, or start its agent"
                        .into(),
                ),
                (TapState::Awaited | TapState::File | TapState::Finished | TapState::Retired, ..) => None,
                (TapState::Missing, None, _) | (TapState::Missing, _, UpgradeStep::StopNodes) => None,
                (TapState::Live, None, _) => Some("has no note from an agent with --take-over".into()),
                (TapState::Live, Some(note), UpgradeStep::StopNodes) => {
                    self.why_not_held(note).or_else(|| self.why_no_takeover(note))
                }
                (_, Some(note), UpgradeStep::StopOldAgents) => {
                    (tap.feed != Some(note.feed)).then(|| "has not been taken over by its new agent".into())
                }
            };
            Some(format!("tap {} {}", tap.name, reason?))
        };
        let mut obstacles = Vec::from_iter(self.status.taps.iter().filter_map(obstacle));
        if let UpgradeStep::StopNodes = step {
            obstacles.extend(self.status.obstacles_to_stopping());
        }
        obstacles
    }

    /// One node is enough, since it tells the agent where the others are.
    fn why_no_takeover(&self, note: &HoldNote) -> Option<String> {
        let Some(own) = note.settings else { return Some("has a new agent of an earlier release".into()) };
        if !self.status.nodes.iter().any(|node| node.up && note.reaches.contains(&node.name)) {
            return Some(
                "has a new agent that reaches no node; check the addresses in its configuration".into(),
            );
        }
        let cluster = self.settings.unwrap_or(FeedSettings { shards: self.status.shards, ..own });
        if let Some(conflict) = own.conflict_with(cluster) {
            return Some(format!("has a new agent that would be turned away: {conflict}"));
        }
        // No release's status has the other two settings.
        let mut holding = self.notes.iter().filter(|other| self.why_not_held(other).is_none());
        let other = holding.find(|other| self.settings.is_none() && other.settings != note.settings)?;
        Some(format!("has other fixed settings than tap {}; give --config to see which are right", other.tap))
    }

    fn why_not_held(&self, note: &HoldNote) -> Option<String> {
        let committed = self.status.committed;
        // The nodes may commit a batch just before the note has it.
        let is_current = note.until.saturating_add(DEFAULT_BATCH) >= committed;
        let Some(from) = note.from.filter(|_| is_current) else {
            return Some(
                "has no new agent that holds all its packets, or that agent's note is older than the status"
                    .into(),
            );
        };
        if from >= committed {
            return Some("has a new agent whose packets do not reach back before the committed time".into());
        }
        let needed = self.now.saturating_since(committed).saturating_add(self.downtime);
        note.lasts.filter(|&lasts| lasts < needed).map(|lasts| {
            let [lasts_s, needed_s] = [lasts / SECOND, needed.div_ceil(SECOND)];
            format!("has to hold {needed_s} s, but its new agent's --buffer lasts for {lasts_s} s")
        })
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::MICROSECOND;

    use super::*;

    const SETTINGS: FeedSettings = FeedSettings { shards: 8, step: SECOND, max_skew: SECOND };

    /// The one obstacle, if any, after a change to an upgrade in which the nodes may be stopped.
    fn obstacle(step: UpgradeStep, change: fn(&mut Upgrade)) -> String {
        let taps = vec![PrintedTap { name: "a".into(), state: TapState::Live, feed: Some(1) }];
        let (from, lasts) = (Some(CaptureTime::from_secs(98)), Some(34 * SECOND));
        let node = |number| PrintedNode { name: format!("n{number}"), voter: number < 4, up: true };
        let mut upgrade = Upgrade {
            status: PrintedStatus {
                ready: true,
                shards: 8,
                committed: CaptureTime::from_secs(100),
                taps,
                nodes: (1..=4).map(node).collect(),
                restart_obstacle: None,
                certificates: Vec::new(),
                outbox_files: 0,
            },
            notes: vec![HoldNote {
                tap: "a".into(),
                feed: 2,
                from,
                until: CaptureTime::from_secs(102),
                lasts,
                reaches: vec!["n1".into()],
                settings: Some(SETTINGS),
            }],
            settings: None,
            now: CaptureTime::from_secs(104),
            downtime: 30 * SECOND,
        };
        change(&mut upgrade);
        upgrade.obstacles(step).concat()
    }

    #[test]
    fn nodes_may_stop_only_while_every_live_tap_is_held_with_room_to_spare() {
        let obstacle = |change| obstacle(UpgradeStep::StopNodes, change);
        assert_eq!(obstacle(|_| {}), "");
        assert!(
            obstacle(|it| it.notes[0].from = Some(CaptureTime::from_secs(100))).contains("do not reach back")
        );
        assert!(obstacle(|it| it.downtime += MICROSECOND).contains("lasts for 34 s"));
        assert!(obstacle(|it| it.notes[0].until = CaptureTime::from_secs(96)).contains("no new agent"));
        assert!(obstacle(|it| it.notes[0].from = None).contains("no new agent"));
        assert!(obstacle(|it| it.notes[0].tap = "b".into()).contains("no note"));
        assert!(obstacle(|it| it.status.taps[0].state = TapState::Silent).contains("silent"));
        assert!(obstacle(|it| it.status.ready = false).contains("not ready"));
        assert!(obstacle(|it| it.now += 60 * SECOND).contains("status is old"));
        assert_eq!(obstacle(|it| (it.status.taps[0].state, it.notes) = (TapState::Missing, Vec::new())), "");
    }

    #[test]
    fn nodes_may_stop_only_if_the_cluster_would_come_back() {
        let obstacle = |change| obstacle(UpgradeStep::StopNodes, change);
        assert!(obstacle(|it| it.status.nodes[2].up = false).contains("node n3 is down"));
        assert_eq!(obstacle(|it| it.status.nodes[3].up = false), "");
        let beside_the_only_voter = |it: &mut Upgrade| {
            it.status.nodes.drain(..2);
            it.status.nodes[1].up = false;
        };
        assert!(obstacle(beside_the_only_voter).contains("node n4 is down"));
        assert_eq!(
            obstacle(|it| it.status.restart_obstacle = Some("a change of voters".into())),
            "a change of voters"
        );
        assert_eq!(
            obstacle(|it| it.status.restart_obstacle = Some("with fewer than three voters, it stops".into())),
            ""
        );
    }

    #[test]
    fn an_only_voter_may_not_stop_while_its_sink_is_away() {
        fn lose_sink(it: &mut Upgrade) {
            it.status.outbox_files = 16;
        }
        assert_eq!(obstacle(UpgradeStep::StopNodes, lose_sink), "");
        let with_one_voter = |it: &mut Upgrade| {
            it.status.nodes.truncate(1);
            lose_sink(it);
        };
        assert!(obstacle(UpgradeStep::StopNodes, with_one_voter).contains("wait for the sink"));
        assert_eq!(obstacle(UpgradeStep::StopNodes, |it| it.status.nodes.truncate(1)), "");
    }

    #[test]
    fn nor_may_it_in_the_first_seconds_of_an_outage() {
        let status = r#"{"certificates": [], "overdue_records": 0, "outcomes": {}, "ready": true, "shards": 8, "committed_us": 0, "taps": [], "outbox_files": 7,
            "nodes": [{"name": "n1", "voter": true, "up": true}]}"#;
        let status: PrintedStatus = serde_json::from_str(status).unwrap();
        assert!(!status.obstacles_to_stopping().is_empty(), "it is called safe");
    }

    #[test]
    fn an_expired_certificate_is_an_obstacle_although_the_old_release_does_not_call_it_one() {
        let expire = |it: &mut Upgrade| {
            it.status.certificates.push(CertificateStatus {
                party: "tap-a".into(),
                generation: 0,
                expires_s: 0,
                left_s: -7,
                connected: true,
            })
        };
        assert!(obstacle(UpgradeStep::StopNodes, expire).contains("certificate of tap-a"));
    }

    #[test]
    fn a_finished_tap_is_an_obstacle_only_beside_a_live_one() {
        let obstacle = |change| obstacle(UpgradeStep::StopNodes, change);
        let add = |it: &mut Upgrade| {
            it.status.taps.push(PrintedTap { name: "b".into(), state: TapState::Finished, feed: None })
        };
        assert!(obstacle(add).contains("tap b has finished"));
        assert_eq!(obstacle(|it| it.status.taps[0].state = TapState::Finished), "");
    }

    #[test]
    fn nodes_may_stop_only_if_every_new_agent_could_take_over() {
        const OTHER: FeedSettings = FeedSettings { step: MICROSECOND, ..SETTINGS };
        let obstacle = |change| obstacle(UpgradeStep::StopNodes, change);
        assert!(obstacle(|it| it.notes[0].reaches.clear()).contains("reaches no node"));
        assert!(obstacle(|it| it.notes[0].reaches = vec!["retired".into()]).contains("reaches no node"));
        assert!(obstacle(|it| it.status.shards = 9).contains("the cluster has 9 shards"));
        assert!(obstacle(|it| it.settings = Some(OTHER)).contains("turned away"));
        assert_eq!(obstacle(|it| it.settings = Some(SETTINGS)), "");
        let beside_another = |it: &mut Upgrade| {
            it.notes.push(HoldNote { tap: "b".into(), settings: Some(OTHER), ..it.notes[0].clone() });
        };
        assert!(obstacle(beside_another).contains("other fixed settings than tap b"));
    }

    #[test]
    fn old_agents_may_stop_only_once_the_new_ones_have_their_taps() {
        let obstacle = |change| obstacle(UpgradeStep::StopOldAgents, change);
        assert!(obstacle(|_| {}).contains("not been taken over"));
        assert!(obstacle(|it| it.status.taps[0].state = TapState::Missing).contains("not been taken over"));
        assert_eq!(obstacle(|it| it.status.taps[0].feed = Some(2)), "");
    }
}
