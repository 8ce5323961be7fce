//! Every fault, as a script for a [`Rig`].

mod disks;
mod half_working;
mod nodes;
mod overload;
mod partitions;
mod readers;
mod series;
mod settings;
mod shippers;
mod steps;
mod strangers;
mod succession;
mod takeovers;
mod taps;

use std::time::Duration;

use anyhow::Context;
use crosstap_timing::{DEFAULT_FAILURE_TIMEOUT, DEFAULT_MAX_LAG};
use partitions::Cut;
use readers::{Doubts, ask_throughout};
use shippers::{Mishap, expire_beside};
use steps::Role::{Follower, Leader, Member};
use steps::leave_alone;

use crate::evidence::Note;
use crate::rig::{ON_TIME, Rig, Setup};

/// Five nodes in three sites, three of them voters. The run outlasts a gap by more than the idle timeout.
const USUAL: Setup = Setup {
    seconds: 70,
    traffic: "",
    nodes: 5,
    memory: "1GiB",
    isolated: false,
    uses_cubic: false,
    s3: false,
    last_tap: Some(ON_TIME),
    tap_site: false,
    max_lag: DEFAULT_MAX_LAG.to_duration(),
    failure_timeout: DEFAULT_FAILURE_TIMEOUT.to_duration(),
};
const LONG: Setup = Setup { seconds: 105, ..USUAL };
const THREE: Setup = Setup { nodes: 3, ..LONG };
const ISOLATED: Setup = Setup { isolated: true, ..USUAL };
/// A node that has stalled gets shards back 30 s after it is well again.
const HALF: Setup = Setup { isolated: true, ..LONG };
const SITE: Setup = Setup { tap_site: true, seconds: 85, ..ISOLATED };
const SITE_AWAY: Setup = Setup { seconds: 125, ..SITE };
const SERIES: Setup = Setup { seconds: series::SECONDS, ..ISOLATED };
/// 100 connections a second fall silent, each time for up to 50 s.
const SILENCES: Setup = Setup { traffic: ",silent=100,silence=50s", ..LONG };
/// The budget leaves the tables about 15 MiB.
const SYN_BURST: Setup =
    Setup { nodes: 3, memory: "88MiB", traffic: ",burst=60k,burst-at=5s,burst-for=20s", ..USUAL };
const ONE_KEY_FLOOD: Setup = Setup { traffic: ",burst=2M,burst-at=22s,burst-for=8s,burst-keys=one", ..USUAL };
/// The last tap's buffer holds about 90 s.
const OVERLOAD: Setup = Setup {
    seconds: overload::SECONDS,
    traffic: overload::TRAFFIC,
    nodes: 3,
    memory: "256MiB",
    last_tap: Some("--buffer=52MiB"),
    max_lag: Duration::from_secs(60),
    // On so narrow a link, one stream can stall for seconds.
    failure_timeout: Duration::from_secs(4),
    uses_cubic: true,
    ..ISOLATED
};

pub struct Scenario {
    pub name: &'static str,
    pub setup: Setup,
    pub script: fn(&mut Rig) -> anyhow::Result<()>,
}

const fn scenario(name: &'static str, setup: Setup, script: fn(&mut Rig) -> anyhow::Result<()>) -> Scenario {
    Scenario { name, setup, script }
}

pub const ALL: &[Scenario] = &[
    scenario("overload", OVERLOAD, overload::narrow_links),
    scenario("series-leader", SERIES, |rig| series::play(rig, Leader)),
    scenario("series-follower", SERIES, |rig| series::play(rig, Follower)),
    scenario("series-member", SERIES, |rig| series::play(rig, Member)),
    scenario("site-away-leader", SITE_AWAY, |rig| partitions::cut_site_with_taps(rig, Leader, 70)),
    scenario("site-away-follower", SITE_AWAY, |rig| partitions::cut_site_with_taps(rig, Follower, 70)),
    scenario("site-20s-leader", SITE, |rig| partitions::cut_site_with_taps(rig, Leader, 20)),
    scenario("site-20s-follower", SITE, |rig| partitions::cut_site_with_taps(rig, Follower, 20)),
    scenario("tap-stalled-45s", LONG, |rig| taps::stall(rig, 45)),
    scenario("tap-stalled-and-restart", LONG, taps::stall_through_restart),
    scenario("tap-stalled-and-short-cuts", Setup { nodes: 3, ..ISOLATED }, partitions::short_cuts_in_a_stall),
    scenario("tap-stalled-28s", LONG, |rig| taps::stall(rig, 28)),
    scenario("tap-stalled-28s-waited-for", Setup { max_lag: Duration::from_secs(30), ..LONG }, |rig| {
        taps::stall(rig, 28)
    }),
    scenario("set-max-lag-longer", Setup { max_lag: Duration::from_secs(10), ..USUAL }, |rig| {
        settings::max_lag(rig, "40s", 25)
    }),
    scenario("set-max-lag-shorter", USUAL, |rig| settings::max_lag(rig, "8s", 20)),
    scenario("set-timeouts-longer", SILENCES, |rig| settings::timeouts(rig, [["40s", "5s"], ["45s", "10m"]])),
    scenario("set-timeouts-shorter", SILENCES, |rig| settings::timeouts(rig, [["5s", "20s"], ["2s", "0s"]])),
    scenario("resume-and-kill", SILENCES, nodes::kill_while_dormant),
    scenario("resume-after-gap", SILENCES, |rig| {
        rig.note(Note::ConnectionsResume).and_then(|()| taps::die_with(rig, Leader))
    }),
    scenario("resume-window-passes", SILENCES, settings::resume_window_and_gap),
    scenario(
        "resume-after-eviction",
        Setup {
            traffic: ",silent=100,silence=50s,burst=60k,burst-at=25s,burst-for=20s",
            seconds: 105,
            ..SYN_BURST
        },
        |rig| rig.note(Note::MemoryShort).and_then(|()| nodes::kill_while_dormant(rig)),
    ),
    scenario("half-blocked-port-leader", HALF, |rig| half_working::blocked_port(rig, Leader)),
    scenario("half-blocked-port-follower", HALF, |rig| half_working::blocked_port(rig, Follower)),
    scenario("half-cut-leader", HALF, |rig| half_working::cut_from_some(rig, Leader)),
    scenario("half-cut-follower", HALF, |rig| half_working::cut_from_some(rig, Follower)),
    scenario("half-cut-member", HALF, |rig| half_working::cut_from_some(rig, Member)),
    scenario("half-narrow-leader", HALF, |rig| half_working::narrow_uplink(rig, Leader)),
    scenario("half-narrow-follower", HALF, |rig| half_working::narrow_uplink(rig, Follower)),
    scenario("half-lossy-leader", HALF, |rig| half_working::lossy_link(rig, Leader)),
    scenario("half-lossy-follower", HALF, |rig| half_working::lossy_link(rig, Follower)),
    scenario("half-crash-loop-leader", HALF, |rig| half_working::crash_loop(rig, Leader)),
    scenario("half-crash-loop-follower", HALF, |rig| half_working::crash_loop(rig, Follower)),
    scenario("half-hung-disk-leader", HALF, |rig| half_working::hung_disk(rig, Leader)),
    scenario("half-hung-disk-follower", HALF, |rig| half_working::hung_disk(rig, Follower)),
    scenario("degrees-crawl-3ms-follower", HALF, |rig| half_working::crawl(rig, Follower, 3)),
    scenario("degrees-crawl-10ms-follower", HALF, |rig| half_working::crawl(rig, Follower, 10)),
    scenario("degrees-crawl-10ms-leader", HALF, |rig| half_working::crawl(rig, Leader, 10)),
    scenario("degrees-crawl-40ms-follower", HALF, |rig| half_working::crawl(rig, Follower, 40)),
    scenario("degrees-crawl-200ms-leader", HALF, |rig| half_working::crawl(rig, Leader, 200)),
    scenario("degrees-disk-300ms-leader", HALF, |rig| half_working::slow_disk(rig, Leader, "300ms")),
    scenario("degrees-disk-900ms-leader", HALF, |rig| half_working::slow_disk(rig, Leader, "900ms")),
    scenario("degrees-disk-900ms-follower", HALF, |rig| half_working::slow_disk(rig, Follower, "900ms")),
    scenario("degrees-disk-2500ms-follower", HALF, |rig| half_working::slow_disk(rig, Follower, "2500ms")),
    scenario("succession-cuts-2s", HALF, |rig| succession::two_cuts(rig, 2000)),
    scenario("succession-cuts-4s", HALF, |rig| succession::two_cuts(rig, 4000)),
    scenario("succession-cuts-12s", HALF, |rig| succession::two_cuts(rig, 12000)),
    scenario("succession-kill-0ms", HALF, |rig| succession::cut_then_kill(rig, 0)),
    scenario("succession-kill-500ms", HALF, |rig| succession::cut_then_kill(rig, 500)),
    scenario("succession-kill-2000ms", HALF, |rig| succession::cut_then_kill(rig, 2000)),
    scenario("dead-links-10s-follower", ISOLATED, |rig| {
        succession::dead_links_in_a_stall(rig, Follower, 10_000)
    }),
    scenario("dead-links-11s-follower", ISOLATED, |rig| {
        succession::dead_links_in_a_stall(rig, Follower, 11_000)
    }),
    scenario("dead-links-10s-leader", ISOLATED, |rig| succession::dead_links_in_a_stall(rig, Leader, 10_000)),
    scenario("dead-links-11s-leader", ISOLATED, |rig| succession::dead_links_in_a_stall(rig, Leader, 11_000)),
    scenario("cut-link", Setup { tap_site: true, ..HALF }, succession::cut_link),
    scenario("all-taps-die", LONG, taps::all_die),
    scenario("pause-owner-60s", LONG, |rig| nodes::pause(rig, Follower, 60)),
    scenario("pause-leader-60s", LONG, |rig| nodes::pause(rig, Leader, 60)),
    scenario("sink-outage", Setup { s3: true, ..USUAL }, |rig| disks::sink_outage(rig, None)),
    scenario("sink-outage-and-kill", Setup { s3: true, ..USUAL }, |rig| {
        disks::sink_outage(rig, Some(Leader))
    }),
    scenario("no-fault", USUAL, leave_alone),
    scenario("kill-owner", USUAL, |rig| nodes::kill(rig, Member).map(drop)),
    scenario("kill-leader", USUAL, |rig| nodes::kill(rig, Leader).map(drop)),
    scenario("restart-owner", USUAL, |rig| nodes::restart(rig, Follower)),
    scenario("restart-leader", USUAL, |rig| nodes::restart(rig, Leader)),
    scenario("pause-owner-2s", USUAL, |rig| nodes::pause(rig, Follower, 2)),
    scenario("pause-leader-2s", USUAL, |rig| nodes::pause(rig, Leader, 2)),
    scenario("kill-two-in-turn", USUAL, nodes::kill_two_in_turn),
    scenario("kill-all", USUAL, nodes::kill_all),
    scenario("rolling-restart", USUAL, nodes::rolling_restart),
    scenario("join-drain-retire", USUAL, nodes::join_drain_retire),
    scenario("retire-leader", USUAL, |rig| nodes::drain_and_retire(rig, Leader)),
    scenario("one-key-flood", ONE_KEY_FLOOD, half_working::flood),
    scenario("evict-and-kill", SYN_BURST, nodes::evict_and_kill),
    scenario("cut-owner", ISOLATED, |rig| partitions::cut(rig, Follower, Cut::Everything)),
    scenario("cut-leader", ISOLATED, |rig| partitions::cut(rig, Leader, Cut::Everything)),
    scenario("cut-leader-from-nodes", ISOLATED, |rig| partitions::cut(rig, Leader, Cut::Nodes)),
    scenario("cut-owner-from-taps", ISOLATED, |rig| partitions::cut(rig, Follower, Cut::Taps)),
    scenario("cut-leader-from-taps", ISOLATED, |rig| partitions::cut(rig, Leader, Cut::Taps)),
    scenario("cut-owner-outbound", ISOLATED, |rig| partitions::cut(rig, Follower, Cut::Outbound)),
    scenario("cut-owner-inbound", ISOLATED, |rig| partitions::cut(rig, Follower, Cut::Inbound)),
    scenario("cut-leader-outbound", ISOLATED, |rig| partitions::cut(rig, Leader, Cut::Outbound)),
    scenario("cut-leader-inbound", ISOLATED, |rig| partitions::cut(rig, Leader, Cut::Inbound)),
    scenario("cut-owner-from-leader", ISOLATED, |rig| partitions::cut(rig, Member, Cut::Leader)),
    scenario("cut-site", ISOLATED, partitions::cut_site),
    scenario("slow-disk-owner", ISOLATED, |rig| disks::slow(rig, Follower, "1500ms")),
    scenario("slow-disk-leader", ISOLATED, |rig| disks::slow(rig, Leader, "1500ms")),
    scenario("stuck-disk-leader", ISOLATED, |rig| disks::slow(rig, Leader, "20s")),
    scenario("empty-disk", USUAL, disks::empty),
    scenario("disks-in-turn", LONG, disks::replaced_in_turn),
    scenario("disks-in-turn-of-three", THREE, disks::replaced_in_turn),
    scenario("reads-fail", THREE, |rig| disks::bad_reads(rig, "error=EIO")),
    scenario("reads-fail-at-times", THREE, |rig| disks::bad_reads(rig, "error=EUCLEAN:when=1+50")),
    scenario("reads-corrupted", THREE, |rig| disks::bad_reads(rig, "poke_exit=@arg2=5a5a5a5a")),
    scenario("rolled-back-disk", USUAL, disks::rolled_back),
    scenario("kill-all-and-roll-back", USUAL, disks::rolled_back_in_power_cut),
    scenario("damaged-pieces", USUAL, |rig| disks::damaged(rig, "pieces")),
    scenario("damaged-log", USUAL, |rig| disks::damaged(rig, "raft")),
    scenario("full-disk", ISOLATED, disks::full),
    scenario("both-copies-lost", USUAL, disks::both_copies_lost),
    scenario("both-copies-lost-unanswered", ISOLATED, disks::both_copies_lost_unanswered),
    scenario("sink-read-only", ISOLATED, disks::sink_read_only),
    scenario("sink-unmounted", ISOLATED, disks::sink_unmounted),
    scenario("outbox-full", Setup { traffic: ",burst=20k,burst-at=0s", ..ISOLATED }, disks::outbox_full),
    scenario("readers-no-fault", USUAL, |rig| ask_throughout(rig, Doubts::None, leave_alone)),
    scenario("readers-sink-out", USUAL, |rig| ask_throughout(rig, Doubts::Some, readers::out_for_the_nodes)),
    scenario("readers-records-stuck", USUAL, |rig| ask_throughout(rig, Doubts::Some, readers::records_stuck)),
    scenario("readers-read-only", ISOLATED, |rig| ask_throughout(rig, Doubts::Some, disks::sink_read_only)),
    scenario("readers-unmounted", ISOLATED, |rig| ask_throughout(rig, Doubts::Some, disks::sink_unmounted)),
    scenario("readers-failovers", USUAL, |rig| {
        ask_throughout(rig, Doubts::Any, |rig| nodes::restart(rig, Leader))
    }),
    scenario("readers-all-down", USUAL, |rig| ask_throughout(rig, Doubts::Any, nodes::kill_all)),
    scenario("shipper-killed", THREE, |rig| expire_beside(rig, Mishap::Killed)),
    scenario("shipper-paused", THREE, |rig| expire_beside(rig, Mishap::Paused)),
    scenario("shipper-damaged", THREE, |rig| expire_beside(rig, Mishap::KilledAndDamaged)),
    scenario("other-sink", USUAL, disks::other_sink),
    scenario("tap-3s-late", Setup { last_tap: Some("--lag=3s"), ..USUAL }, leave_alone),
    scenario(
        "tap-3s-late-kill-leader",
        Setup { last_tap: Some("--lag=3s"), ..USUAL },
        taps::late_and_leader_dies,
    ),
    scenario("tap-stalled-12s", USUAL, |rig| taps::stall(rig, 12)),
    scenario("tap-stalled-22s", Setup { seconds: 85, ..USUAL }, |rig| taps::stall(rig, 22)),
    scenario("tap-stalled-3s", USUAL, taps::hiccup),
    scenario("tap-9s-late", Setup { last_tap: Some("--lag=9s"), ..USUAL }, leave_alone),
    scenario(
        "tap-25s-late",
        Setup { last_tap: Some("--lag=25s"), max_lag: Duration::from_secs(30), ..USUAL },
        leave_alone,
    ),
    scenario(
        "tap-12s-late",
        Setup { last_tap: Some("--lag=12s"), max_lag: Duration::from_secs(10), ..USUAL },
        taps::too_late,
    ),
    scenario("tap-replaced", USUAL, taps::replace),
    scenario("takeovers", USUAL, takeovers::all_in_turn),
    scenario("takeover-after-leader-dies", USUAL, |rig| takeovers::kill_before(rig, Leader)),
    scenario("takeover-then-leader-dies", USUAL, |rig| takeovers::kill_after(rig, Leader)),
    scenario("takeover-then-owner-dies", USUAL, |rig| takeovers::kill_after(rig, Member)),
    scenario(
        "tap-overflows",
        Setup { last_tap: Some("--buffer=400KiB --outage-size=0"), ..USUAL },
        taps::overflow,
    ),
    scenario(
        "tap-outlasts-outage",
        Setup { last_tap: Some("--buffer=400KiB"), ..LONG },
        taps::outlast_outage,
    ),
    scenario("tap-dead", USUAL, taps::dead),
    scenario("tap-restarted", USUAL, taps::restart),
    scenario("tap-and-owner-die", USUAL, |rig| taps::die_with(rig, Follower)),
    scenario("tap-and-leader-die", USUAL, |rig| taps::die_with(rig, Leader)),
    scenario("tap-then-leader-die", USUAL, |rig| taps::dead_before_leader(rig, 4500)),
    scenario("tap-then-leader-die-sooner", USUAL, |rig| taps::dead_before_leader(rig, 2500)),
    scenario("tap-added", Setup { last_tap: None, ..USUAL }, taps::add),
    scenario("tap-retired", USUAL, taps::retire),
    scenario("strangers", USUAL, strangers::call),
];

pub fn find(name: &str) -> anyhow::Result<&'static Scenario> {
    ALL.iter().find(|scenario| scenario.name == name).with_context(|| format!("no scenario is named {name}"))
}
