//! Describes the cluster as this node sees it.

use super::Node;
use crate::copies::census::Census;
use crate::lateness::deadlines::Lateness;
use crate::state::{ShardMode, Tap};
use crosstap_conntrack::Period;
use crosstap_protocol::admin::{Admin, MaxLag};
use crosstap_protocol::messages::DiskState;
use crosstap_protocol::status::{
    NodeStatus, SettingsStatus, Status, StoppedShard, TapState, TapStatus, Totals,
};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND, SteadyTime};

impl Node {
    pub fn status(&self) -> Status {
        self.status_since(SteadyTime::ZERO)
    }

    /// Whether every node that is heard at all has been heard since then. A process that has died is still heard
    /// for the failure timeout.
    pub fn has_heard_all_since(&self, since: SteadyTime) -> bool {
        self.cx.cluster.nodes().all(|(node, _)| {
            self.controller.fresh_report(node, self.cx.now).is_none()
                || self.arrivals.is_heard_since(node, since)
        })
    }

    /// Why `admin` must not be proposed, by which nodes have been heard since then and what they said of their copies.
    pub fn risk_of(&self, admin: &Admin, since: SteadyTime) -> Option<String> {
        let reason = self.census(since).refusal_reason(admin).or_else(|| self.backlog_at_risk(admin))?;
        self.cx.cluster.refusal_reason(admin).or(Some(reason))
    }

    /// Whether any [risk](Self::risk_of) of `admin` will pass by itself, so that the order should be repeated and not refused.
    pub fn is_risk_passing(&self, admin: &Admin, since: SteadyTime) -> bool {
        self.cx.cluster.refusal_reason(admin).is_none()
            && self.census(since).obstacle_to(admin).is_some_and(|obstacle| obstacle.is_passing)
    }

    /// Whether this node is the only voter, and `order` must wait until another node runs whose log can take it.
    pub fn lacks_witness(&self, order: &Admin) -> bool {
        let is_heard = |node| node != self.cx.me && self.controller.fresh_report(node, self.cx.now).is_some();
        self.witness.is_needed()
            && !order.changes_nodes()
            && !self.cx.cluster.nodes().any(|(node, _)| is_heard(node))
    }

    /// Whether this node is the only voter, and another has yet to report the version of the cluster state that has `order`.
    pub fn awaits_witness(&self, version: u64, order: &Admin) -> bool {
        let is_another_up = || self.cx.cluster.nodes().any(|(node, member)| node != self.cx.me && member.up);
        !self.witness.is_safe(version) && (!order.changes_nodes() || is_another_up())
    }

    fn census(&self, since: SteadyTime) -> Census<'_> {
        Census::new(&self.cx.cluster, &self.controller.voters, |node| {
            self.controller
                .fresh_report(node, self.cx.now)
                .filter(|_| self.arrivals.is_heard_since(node, since))
        })
    }

    /// Copies and votes count only if their nodes have been heard since then.
    pub fn status_since(&self, since: SteadyTime) -> Status {
        let census = self.census(since);
        let (cluster, now) = (&*self.cx.cluster, self.cx.now);
        let (committed, counts) = (cluster.lowest_position(), cluster.shard_counts());
        let reports = || cluster.nodes().filter_map(|(node, _)| self.controller.fresh_report(node, now));
        // Without a majority nobody can be fenced, so dead nodes are still marked as up.
        let is_up = |node| {
            cluster.member(node).up
                && (self.leader.is_some() || self.controller.fresh_report(node, now).is_some())
        };
        let nodes = cluster.nodes().map(|(node, member)| NodeStatus {
            name: member.spec.name.clone(),
            site: member.spec.site.clone(),
            address: member.spec.address.clone(),
            voter: member.spec.voter,
            up: is_up(node),
            standing: member.membership,
            drained: census.is_drained(node),
            shards: counts[node.index()],
            load: self.controller.fresh_report(node, now).map(|report| report.load),
            usage: self.controller.fresh_report(node, now).and_then(|report| report.usage),
            capacity_percent: member.capacity,
            clock_error: self.clocks.error(cluster, node, now),
            long_step: self
                .controller
                .fresh_report(node, now)
                .and_then(|report| report.long_step.as_deref().cloned()),
            admitted: member.admitted,
            awaited_taps: self.taps_awaited_by(node),
            // A node that has just started, or is not heard, has shown no fault.
            disk_fault: Some(census.disk(node))
                .filter(|&disk| disk != DiskState::Silent)
                .and_then(|disk| Some(disk.fault()?.into())),
        });
        let (front, highest) =
            (self.lags.front(cluster, self.clocks.latest(cluster, now)), cluster.highest_settled());
        let settled = cluster.lowest_settled();
        // This node may hear a tap that the shards of others go on without.
        let is_passed_over = |id: usize, tap: &Tap| {
            let mut lags = reports().flat_map(|report| &report.lags);
            tap.given_up >= settled.max(tap.recovered_from + MICROSECOND)
                && lags.any(|lag| usize::from(lag.tap) == id && lag.give_up > CaptureTime::ZERO)
        };
        let taps = cluster.taps.iter().enumerate().map(|(id, tap)| {
            let lag = self.lags.of(id);
            let state = tap_state(tap, self.lags.silence(id, now), lag.watermark(), highest);
            let dark = state == TapState::Live
                && lag.last_heartbeat().is_some_and(|beat| {
                    beat.is_dark || (beat.is_one_sided && self.outcomes.has_new_gap(id as u16, now))
                });
            TapStatus {
                name: tap.spec.name.clone(),
                site: tap.spec.site.clone(),
                state: match state {
                    TapState::Live | TapState::Silent if is_passed_over(id, tap) => TapState::Missing,
                    _ if dark => TapState::Missing,
                    state => state,
                },
                feed: tap.feed.map(|feed| feed.id),
                watermark: lag.watermark(),
                lag: front
                    .zip(lag.watermark())
                    .filter(|_| tap.until.is_none())
                    .map(|(front, own)| front.saturating_since(own)),
                waived: (tap.given_up > CaptureTime::ZERO && !tap.retired).then_some(tap.given_up),
                gap: cluster.gap(id as u16),
                books: lag.last_heartbeat().map(|beat| beat.counters.clone()),
                spool: lag.last_heartbeat().map(|beat| beat.spool),
                all_refused: self.ingest.loses_all(id as u16, now),
                dark,
                clock_offset: self.clock_offset(id).filter(|_| !tap.retired),
                clock_correction: self.applied_correction(id).map(|own| own.target),
                retired_at: tap.retired.then_some(tap.given_up),
            }
        });
        let lost_shards = cluster.shards().map(|(id, _)| id).filter(|&id| census.is_shard_lost(id));
        let unfetched_shards =
            reports().flat_map(|report| &report.unreadable_shards).filter(|&&id| !census.is_shard_lost(id));
        let lost_files = cluster.outbox().map(|file| &file.object).filter(|file| census.is_lost(file));
        let served =
            cluster.shards().all(|(_, shard)| shard.owner.is_some_and(|node| cluster.member(node).up));
        let stopped_shards = cluster.stopped.iter().map(|(&shard, stop)| StoppedShard {
            shard,
            assigned_version: cluster.shard(shard).assigned_version,
            since: stop.since,
            reason: stop.reason.clone(),
            frozen: cluster.mode(shard) == ShardMode::Frozen,
        });
        let paused_shards = cluster.layout.shards - cluster.unpaused_shards();
        let time_ahead = self.clocks.ahead(cluster, highest, now);
        let is_refused = |(id, tap): (usize, &Tap)| {
            tap.is_live()
                && self.lags.silence(id, now) <= SECOND
                && self.lags.of(id).watermark().is_some_and(|watermark| watermark < committed)
        };
        let totals = self.totals_with_overdue();
        let ready = self.epoch.is_some()
            && self.leader.is_some()
            && served
            && !(time_ahead.is_some() && cluster.taps.iter().enumerate().any(is_refused))
            && reports().all(|report| report.unreadable_shards.is_empty());
        let restart_obstacle = match self.leader {
            None => Some("there is no leader".into()),
            Some(leader) if leader != self.cx.me => Some("the leader has not answered".into()),
            Some(_) => {
                census.restart_obstacle().or_else(|| (!ready).then(|| "the cluster is not ready".into()))
            }
        };
        Status {
            node: cluster.member(self.cx.me).spec.name.clone(),
            leader: self.leader.map(|node| cluster.member(node).spec.name.clone()),
            ready,
            finished: self.epoch.is_some() && cluster.is_finished(),
            shards: cluster.layout.shards,
            settings: self.settings_status(),
            committed,
            time_ahead,
            totals,
            overdue_records: totals.late_records - cluster.totals.late_records,
            outbox_files: cluster.outbox().count(),
            outbox_bytes: cluster.outbox().map(|file| file.object.len).sum(),
            pieces_short_of_copies: census.short_of_copies(),
            unreadable_shards: lost_shards
                .map(|shard| (shard, cluster.shard(shard).assigned_version))
                .collect(),
            unreadable_files: lost_files.map(|file| file.id).collect(),
            stopped_shards: stopped_shards.collect(),
            paused_shards,
            paused_since: (paused_shards > 0).then_some(cluster.pause.since),
            nodes: nodes.collect(),
            taps: taps.collect(),
            outcomes: self.outcomes.outcomes(now),
            unfetched_shards: unfetched_shards.count(),
            may_restart: restart_obstacle.is_none(),
            restart_obstacle,
            sink: cluster.sink.address(&cluster.member(self.cx.me).spec.name).map(String::from),
            sink_obstacle: self.sink.obstacle().map(String::from),
            certificates: Vec::new(),
            abandoned: cluster.abandoned,
        }
    }

    fn settings_status(&self) -> SettingsStatus {
        let settings = &self.cx.cluster.settings;
        let Period { from, idle_timeout, resume_window } = settings.schedule.latest();
        SettingsStatus {
            idle_timeout,
            resume_window,
            from,
            max_lag: self.lags.max_lag(),
            max_lag_from_file: !matches!(settings.set.max_lag, Some(MaxLag::Micros(_))),
            copies: self.cx.cluster.copies.count,
        }
    }

    fn totals_with_overdue(&self) -> Totals {
        let (cluster, mut totals) = (&self.cx.cluster, self.cx.cluster.totals);
        let Some(wall) = self.clocks.deadline_time(self.cx.now) else { return totals };
        let waiting = cluster.outbox().map(|file| Lateness::of(file, cluster, wall));
        for Lateness { late_records, worst_delay } in waiting.filter(|file| file.late_records > 0) {
            totals.add(&Totals { late_records, worst_delay, ..Totals::default() });
        }
        totals
    }
}

fn tap_state(tap: &Tap, silence: Micros, watermark: Option<CaptureTime>, position: CaptureTime) -> TapState {
    match tap.feed {
        _ if tap.retired => TapState::Retired,
        _ if tap.broken => TapState::Missing,
        _ if tap.until.is_some() => TapState::Finished,
        _ if tap.is_given_up(watermark, position) => TapState::Missing,
        None => TapState::Awaited,
        Some(_) if silence > SECOND => TapState::Silent,
        Some(feed) if feed.live => TapState::Live,
        Some(_) => TapState::File,
    }
}
