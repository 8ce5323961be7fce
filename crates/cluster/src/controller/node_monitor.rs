//! Works out one node's health from its reports over time.

use super::placement::Health;
use crosstap_protocol::messages::Report;
use crosstap_timing::{COOL_DOWN, CUT_OFF, Micros, PROBATION, STALL, STALLED_PROBATION, SteadyTime};

/// A node keeps its shards through a restart only if it had run for this long since the one before.
const STAYS_UP: Micros = Micros::from_secs(10);
/// A node that fails only while it has shards looks well without them. So each time that it loses them again within
/// `RELAPSE`, its probation is this many times as long, up to a limit.
const PROBATION_FACTOR: u64 = 4;
const MAX_PROBATION: Micros = STALLED_PROBATION;
const RELAPSE: Micros = Micros::from_secs(600);

#[derive(Default)]
pub struct NodeMonitor {
    last_report: Option<LastReport>,
    /// The epoch of the last report that had one.
    last_epoch: u64,
    longest_commit: Longest,
    longest_store: Longest,
    /// Its epoch, while it has shards.
    pub owner_in: Option<u64>,
    /// The same, but kept up to date while this node does not lead.
    followed_in: Option<u64>,
    /// When it was last seen fenced.
    pub down_at: SteadyTime,
    /// What was wrong with it at the last diagnosis, for the log.
    pub complaint: &'static str,
    cut_off_since: Option<SteadyTime>,
    out_of_date_since: Option<SteadyTime>,
    stable_from: SteadyTime,
    /// When its present process last lost its shards, and the probation that this has earned it.
    last_failure: Option<(SteadyTime, Micros)>,
    /// When its present process first reported, unless that is the first that this node has heard.
    restarted_at: Option<SteadyTime>,
    /// Whether that was soon after the restart before.
    restarted_again: bool,
}

/// The greatest age that has lately been reported.
#[derive(Default)]
struct Longest {
    age: Micros,
    at: SteadyTime,
}

impl Longest {
    fn note(&mut self, age: Micros, now: SteadyTime) {
        if age >= self.age(now) {
            *self = Longest { age, at: now };
        }
    }

    fn age(&self, now: SteadyTime) -> Micros {
        if now < self.at + COOL_DOWN { self.age } else { Micros::ZERO }
    }
}

struct LastReport {
    at: SteadyTime,
    report: Report,
}

/// What is true of a node at this instant.
pub struct Symptoms {
    /// It is fenced, or has been silent for the failure timeout.
    pub gone: bool,
    /// It reports the epoch that the cluster state gives it.
    pub booted: bool,
    /// It misses a tap that most others hear.
    pub cut_off: bool,
    /// It reports another epoch, or another number of shards, than the cluster state gives it.
    pub out_of_date: bool,
    /// Its commit has stalled, or its shards fall behind, while others' go through.
    pub slow: bool,
}

pub struct Diagnosis {
    pub health: Health,
    /// It runs, but should lose its shards if others can take them.
    pub failing: bool,
    /// It crashes over and over, which no takeover excuses.
    pub crashing: bool,
}

impl NodeMonitor {
    /// Takes the node's report. A commit's age counts only from `led_since`, since before that it waited for a leader.
    pub fn handle_report(&mut self, report: Report, led_since: Option<SteadyTime>, now: SteadyTime) {
        // A process that wakes after it was replaced at another address reports until it hears of that.
        let has_successor = self.fresh_report(now, STALL).is_some_and(|last| last.process != report.process);
        if has_successor && report.epoch.is_some_and(|epoch| epoch < self.last_epoch) {
            return;
        }
        self.last_epoch = report.epoch.unwrap_or(self.last_epoch);
        let age = led_since.map_or(Micros::ZERO, |since| report.commit_age.min(now - since));
        self.longest_commit.note(age, now);
        self.longest_store.note(report.unstored, now);
        if self.last_report.as_ref().is_some_and(|last| last.report.process != report.process) {
            self.restarted_again = self.is_newly_restarted(now);
            self.restarted_at = Some(now);
            // An operator may have mended the node.
            self.last_failure = None;
        }
        self.last_report = Some(LastReport { at: now, report });
    }

    fn is_newly_restarted(&self, now: SteadyTime) -> bool {
        self.restarted_at.is_some_and(|at| now < at + STAYS_UP)
    }

    pub fn heard_at(&self) -> SteadyTime {
        self.last_report.as_ref().map_or(SteadyTime::ZERO, |last_report| last_report.at)
    }

    /// A node's boot may reach the leader before its first report does, so silence counts only from then.
    pub fn silent_since(&self, awake_since: SteadyTime) -> SteadyTime {
        self.heard_at().max(self.down_at).max(awake_since)
    }

    /// How long its commits have lately taken. The one in flight alone would say too little: it may have just begun, and
    /// a node that waits for slices on a full link has none.
    pub fn longest_commit(&self, now: SteadyTime) -> Micros {
        let in_flight = self.last_report.as_ref().map_or(Micros::ZERO, |last| last.report.commit_age);
        in_flight.max(self.longest_commit.age(now))
    }

    /// How long its commits have lately taken to get their copies.
    pub fn longest_store(&self, now: SteadyTime) -> Micros {
        self.longest_store.age(now)
    }

    pub fn fresh_report(&self, now: SteadyTime, timeout: Micros) -> Option<&Report> {
        self.last_report
            .as_ref()
            .filter(|last_report| now - last_report.at < timeout)
            .map(|last_report| &last_report.report)
    }

    /// Notes from the cluster state when it has been fenced, and its shards have gone to others.
    pub fn follow(&mut self, epoch: u64, has_shards: bool, now: SteadyTime) {
        let was_owner_in = std::mem::replace(&mut self.followed_in, has_shards.then_some(epoch));
        if has_shards || was_owner_in.is_none_or(|before| before == epoch) {
            return;
        }
        let earlier = self.earned_probation(now);
        let probation = earlier.map_or(PROBATION, |duration| MAX_PROBATION.min(duration * PROBATION_FACTOR));
        self.last_failure = Some((now, probation));
        self.stable_from = self.stable_from.max(now + probation);
    }

    fn earned_probation(&self, now: SteadyTime) -> Option<Micros> {
        self.last_failure.filter(|&(at, _)| now < at + RELAPSE).map(|(_, probation)| probation)
    }

    pub fn forget_symptoms(&mut self) {
        (self.cut_off_since, self.out_of_date_since) = (None, None);
    }

    pub fn diagnose(&mut self, symptoms: Symptoms, now: SteadyTime) -> Diagnosis {
        let lasted = |since: &mut Option<SteadyTime>, holds: bool, limit: Micros| {
            *since = holds.then(|| since.unwrap_or(now));
            since.is_some_and(|since| now >= since + limit)
        };
        let stays_cut_off = lasted(&mut self.cut_off_since, symptoms.cut_off, CUT_OFF);
        let stalled = lasted(&mut self.out_of_date_since, symptoms.out_of_date, STALL) || symptoms.slow;
        let crashing = self.restarted_again && self.is_newly_restarted(now);
        self.complaint = match symptoms {
            Symptoms { gone: true, .. } => "no report has come from it for failure-timeout",
            _ if crashing => "it has restarted twice in a row",
            Symptoms { slow: true, .. } => "its commits have stalled while others go through",
            _ if stalled => "its copy of the cluster state is out of date",
            Symptoms { cut_off: true, .. } => "it misses a tap that most nodes hear",
            _ => "",
        };
        let health = if symptoms.gone {
            Health::Gone
        } else if !symptoms.booted || symptoms.cut_off || stalled || crashing {
            Health::Suspect
        } else if now < self.stable_from {
            Health::Healthy
        } else {
            Health::Stable
        };
        if health < Health::Healthy {
            let least = if stalled { STALLED_PROBATION } else { PROBATION };
            let probation = least.max(self.earned_probation(now).unwrap_or(Micros::ZERO));
            self.stable_from = self.stable_from.max(now + probation);
        }
        Diagnosis { health, failing: stays_cut_off || stalled, crashing }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_timing::SECOND;

    /// Takes reports as (second, process, epoch), and gives whose counts in the end, and whether the node is crashing.
    fn after(reports: &[(u64, u64, Option<u64>)]) -> (u64, bool) {
        let (mut monitor, mut now) = (NodeMonitor::default(), SteadyTime::ZERO);
        for &(second, process, epoch) in reports {
            now = SteadyTime::from_secs(second);
            monitor.handle_report(Report { process, epoch, ..Report::default() }, None, now);
        }
        let symptoms =
            Symptoms { gone: false, booted: true, cut_off: false, out_of_date: false, slow: false };
        (monitor.fresh_report(now, STALL).unwrap().process, monitor.diagnose(symptoms, now).crashing)
    }

    #[test]
    fn a_replaced_process_that_wakes_is_no_restart_of_its_successor() {
        let (old, new) = (|second| (second, 1, Some(3)), |second| (second, 2, Some(5)));
        assert_eq!(after(&[old(1), new(30), old(31), new(31), old(32)]), (2, false));
        assert_eq!(after(&[new(30), old(31), (32, 3, None), old(32)]), (3, false));
    }

    /// The node is fenced at `second`, and `process` is well a second later. Gives its probation in seconds.
    fn probation_s(monitor: &mut NodeMonitor, second: u64, process: u64) -> u64 {
        let at = |after_s| SteadyTime::from_secs(second + after_s);
        let symptoms =
            |gone| Symptoms { gone, booted: true, cut_off: false, out_of_date: false, slow: false };
        monitor.follow(second, true, at(0));
        monitor.follow(second + 1, false, at(0));
        monitor.diagnose(symptoms(true), at(0));
        monitor.handle_report(Report { process, ..Report::default() }, None, at(1));
        (1..)
            .find(|&after_s| monitor.diagnose(symptoms(false), at(after_s)).health == Health::Stable)
            .unwrap()
    }

    #[test]
    fn probation_grows_while_failures_recur() {
        let monitor = &mut NodeMonitor::default();
        let seconds = [10, 20, 40, 100, 300, 900, 910];
        assert_eq!(seconds.map(|second| probation_s(monitor, second, 1)), [3, 12, 30, 30, 30, 3, 12]);
        assert_eq!([930, 970].map(|second| probation_s(monitor, second, 2)), [30, 3], "after a restart");
    }

    #[test]
    fn a_lower_epoch_counts_after_a_recovery_from_an_older_state() {
        assert_eq!(after(&[(1, 1, Some(5)), (2, 2, None), (3, 2, Some(3))]), (2, false));
        assert_eq!(after(&[(1, 1, Some(5)), (9, 2, Some(3))]), (2, false));
    }

    #[test]
    fn a_commit_that_waited_for_the_last_leader_excuses_no_slow_one_once_it_is_over() {
        let (mut monitor, at) = (NodeMonitor::default(), SteadyTime::from_secs);
        let mut longest_s = |second, age_s, led_since: Option<u64>| {
            let report = Report { commit_age: age_s * SECOND, ..Report::default() };
            monitor.handle_report(report, led_since.map(at), at(second));
            monitor.longest_commit(at(second)) / SECOND
        };
        assert_eq!(
            [longest_s(19, 7, None), longest_s(21, 9, Some(20)), longest_s(22, 0, Some(20))],
            [7, 9, 1]
        );
        assert_eq!([longest_s(28, 6, Some(20)), longest_s(29, 0, Some(20))], [6, 6]);
    }
}
