//! A normal bad day, with real TCP, live taps and the default timing: faults on links show in the reports
//! within 30 s, at the right place and in the right minute, while one tap is down and another drops packets.

mod network;
mod scripted;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use crosstap_config::Config;
use crosstap_export::layout::minute_start;
use crosstap_protocol::status::{Status, TapState};
use crosstap_report::text::Value;
use crosstap_testkit::{add_tun, enter_namespace};
use crosstap_timing::{CaptureTime, MINUTE, Micros, SECOND};
use rustix::process::Signal;

use self::network::{Delays, EXTRA_DELAY, Fault, Load, Network, Route, Switches, Truths};
use crate::harness::capture_now;
use crate::harness::*;

const DEADLINE: Duration = Duration::from_secs(30);
/// Long enough to raise a false alarm, and for stalled transfers to find the backup.
const FAULTS_LAST: Duration = Duration::from_secs(32);
/// Only a tap that has been busy for 3 s can go dark, and the links can be in the reports sooner than that.
const BUSY_AFTER: Duration = Duration::from_secs(5);
const OVERFLOW_EVERY: Duration = Duration::from_secs(5);

const ROUTES: &[Route] = &[
    Route { tap: "loss-long", fault: Fault::Loss, load: Load::OneTransfer },
    Route { tap: "loss-short", fault: Fault::Loss, load: Load::ShortConnections },
    Route { tap: "dead", fault: Fault::Dead, load: Load::Mixed },
    Route { tap: "failed-over", fault: Fault::Failover, load: Load::Mixed },
    Route { tap: "drained", fault: Fault::Drain { to_backup: true }, load: Load::Mixed },
    Route { tap: "drained-unseen", fault: Fault::Drain { to_backup: false }, load: Load::Mixed },
    Route { tap: "delay-long", fault: Fault::Delay, load: Load::OneTransfer },
    Route { tap: "delay-short", fault: Fault::Delay, load: Load::ShortConnections },
    Route { tap: "dark-long", fault: Fault::DarkMirror, load: Load::OneTransfer },
    Route { tap: "sound-short", fault: Fault::None, load: Load::ShortConnections },
];

type Row = BTreeMap<String, String>;

#[test]
fn loss_a_dead_link_and_delay_show_within_30_s_while_other_taps_fail() {
    let Some(network) = enter_namespace().then(|| Network::new(ROUTES)).flatten() else { return };
    let (_down, flooded) = (add_tun("down"), add_tun("dropping").unwrap());
    let names: Vec<_> = ["down", "dropping", "up", "core", "backup"]
        .into_iter()
        .chain(ROUTES.iter().map(|route| route.tap))
        .collect();
    let mut rig = Rig::with_settings(3, &names, Config::default());
    let start = |tap: &&str| {
        let ring = if *tap == "dropping" { "4MiB" } else { "32MiB" };
        Job::start(
            &mut rig
                .command(&format!("tap --name {tap} --interface {tap} --ring-size {ring} --buffer 64MiB")),
        )
    };
    let mut taps: Vec<_> = names.iter().map(start).collect();
    let all_live = |status: &Status| status.taps.iter().all(|tap| tap.state == TapState::Live);
    rig.cluster.wait_for("hear its taps", LIMIT, all_live).unwrap();
    taps[0].process.kill().unwrap();
    // A connection that begins any sooner may have had packets before its taps started.
    thread::sleep(rig.cluster.config.idle_timeout + Duration::from_secs(2));

    let switches = Switches::default();
    thread::scope(|scope| {
        let _stop = StopOnDrop(&switches);
        // Without these, the taps would go dark when the traffic stops.
        let (_until_the_end, ended) = mpsc::channel::<()>();
        let network = &network;
        scope.spawn(move || {
            while ended.recv_timeout(Duration::from_millis(500)) == Err(mpsc::RecvTimeoutError::Timeout) {
                network.say_hello();
            }
        });
        let running = scope.spawn(|| network.run(&switches));
        scope.spawn(|| keep_overflowing(&mut taps[1], &flooded, &switches));
        spoil_links(&rig, &switches);
        switches.stop.store(true, Relaxed);
        let (stop, (truths, delays)) = (capture_now(), running.join().unwrap());
        check_counts(&rig, &truths);
        check_places(&rig, &delays);
        check_other_taps(&rig, stop);
    });
}

/// Ends the other threads also if the test fails.
struct StopOnDrop<'a>(&'a Switches);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.stop.store(true, Relaxed);
    }
}

/// Every few seconds, gives a tap more packets than its capture rings hold while it cannot read them.
fn keep_overflowing(tap: &mut Job, interface: &File, switches: &Switches) {
    let mut packet = crate::live::pcap_syn(CaptureTime::ZERO, 1)[16..].to_vec();
    packet.resize(200, 0);
    while !switches.stop.load(Relaxed) {
        tap.process.signal(Signal::STOP).unwrap();
        (0..30_000).for_each(|_| network::send(interface, &packet));
        tap.process.signal(Signal::CONT).unwrap();
        thread::sleep(OVERFLOW_EVERY);
    }
}

/// Starts all faults at once in mid-minute, and waits until each has shown.
fn spoil_links(rig: &Rig, switches: &Switches) {
    let began = Instant::now();
    while report(&rig.sink(), "rtt --by link").iter().filter(|row| !row["delay_mean_us"].is_empty()).count()
        < ROUTES.len()
    {
        assert!(
            began.elapsed() < DEADLINE,
            "links are missing from {:#?}",
            report(&rig.sink(), "rtt --by link")
        );
        thread::sleep(Duration::from_secs(1));
    }
    assert_eq!(report(&rig.sink(), "loss --by link"), []);
    thread::sleep(BUSY_AFTER.saturating_sub(began.elapsed()));
    // The faults' first minute must hold enough of them to be judged, and a stall of the links ends the taps' busy time.
    while !(2..50).contains(&(capture_now().since_zero() % MINUTE / SECOND))
        || capture_now()
            < CaptureTime::from_micros(switches.stalled_us.load(Relaxed)) + Micros::from_duration(BUSY_AFTER)
    {
        assert!(began.elapsed() < 2 * LIMIT, "the links' thread keeps stalling");
        thread::sleep(Duration::from_millis(300));
    }
    switches.faults.store(true, Relaxed);
    let (began, fault) = (Instant::now(), capture_now());
    let mut unseen: Vec<_> = ROUTES
        .iter()
        .filter(|route| !matches!(route.fault, Fault::None | Fault::DarkMirror | Fault::Drain { .. }))
        .collect();
    while !unseen.is_empty() {
        thread::sleep(Duration::from_secs(1));
        unseen.retain(|route| {
            let (has_shown, elapsed) = (has_shown(rig, route, fault), began.elapsed());
            assert!(elapsed < DEADLINE, "{route:?} shows too late: {:#?}", minutes(rig, "loss", route));
            if has_shown {
                eprintln!("{}: shown after {elapsed:.1?}", route.tap);
            }
            !has_shown
        });
    }
    thread::sleep(FAULTS_LAST.saturating_sub(began.elapsed()));
}

/// Whether the row of the minute in which the fault began shows it.
fn has_shown(rig: &Rig, route: &Route, fault: CaptureTime) -> bool {
    let kind = if route.fault == Fault::Delay { "rtt" } else { "loss" };
    minutes(rig, kind, route).get(&time(fault.floor(MINUTE))).is_some_and(|row| match route.fault {
        Fault::Dead | Fault::Failover => {
            (0..=2).any(|late| row["dead_since"] == time(fault.floor(SECOND) + SECOND - late * SECOND))
        }
        Fault::Delay => number(row, "delay_max_us") >= EXTRA_DELAY.as_micros() as f64,
        _ => number(row, "lost_between_taps") > 0.0,
    })
}

/// Each fault is on its own link and on no other.
fn check_places(rig: &Rig, delays: &Delays) {
    let routes_with = |faults: &[Fault]| {
        let mut taps: Vec<_> =
            ROUTES.iter().filter(|route| faults.contains(&route.fault)).map(link).collect();
        taps.sort();
        taps
    };
    let links_where = |question: &str, holds: &dyn Fn(&Row) -> bool| {
        let name = |row: &Row| format!("{}>{}", row["upstream_tap"], row["downstream_tap"]);
        let mut links: Vec<_> =
            report(&rig.sink(), question).iter().filter(|row| holds(row)).map(name).collect();
        links.sort();
        links
    };
    assert_eq!(
        links_where("loss --by link", &|row| !row["dead_since"].is_empty()),
        routes_with(&[Fault::Dead, Fault::Failover])
    );
    assert_eq!(
        links_where("loss --by link", &|row| !row["dead_until"].is_empty()),
        routes_with(&[Fault::Failover])
    );
    assert_eq!(
        links_where("loss --by link", &|row| number(row, "lost_between_taps") > 0.0),
        routes_with(&[Fault::Loss, Fault::Dead, Fault::Failover])
    );
    assert_eq!(links_where("rtt --by link", &|row| row["upstream_tap"] != "core"), [""; 0]);
    assert_eq!(links_where("rtt --by link", &|row| row["downstream_tap"] == "backup"), ["core>backup"]);
    assert_eq!(
        links_where("loss --by link", &|row| row["dead_since"].is_empty()),
        routes_with(&[Fault::Loss])
    );
    let rows = report(&rig.sink(), "rtt --by link");
    assert_eq!(rows.len(), delays.len(), "{rows:#?}");
    rows.iter().for_each(|row| check_delay(row, &delays[&*row["downstream_tap"]]));
    let total = &report(&rig.sink(), "loss --by total")[0];
    for name in routes_with(&[Fault::Dead]) {
        assert!(total["dead_links"].contains(&name), "{total:#?}");
    }
}

fn is_slow(row: &Row) -> bool {
    number(row, "delay_mean_us") > EXTRA_DELAY.as_micros() as f64 / 4.0
}

/// The report's extremes are times that packets really took, and a link is slow only if it really was.
fn check_delay(row: &Row, delays: &[RangeInclusive<Micros>]) {
    let [min, mean, max] = ["delay_min_us", "delay_mean_us", "delay_max_us"]
        .map(|column| Micros::from_micros(number(row, column) as u64));
    let true_mean = delays.iter().map(|bounds| *bounds.end()).sum::<Micros>() / delays.len() as u64;
    eprintln!("{}: delay {min:?} to {max:?}, mean {mean:?}, truly {true_mean:?}", row["downstream_tap"]);
    let is_true = |duration| delays.iter().any(|bounds| bounds.contains(&duration));
    assert!(is_true(min) && is_true(max), "no packet took so long: {row:#?}");
    assert!((min..=max).contains(&mean), "{row:#?}");
    let route = ROUTES.iter().find(|route| route.tap == row["downstream_tap"]);
    // A transfer is timed once in 10 s, so one late packet, which is its maximum, can make its mean.
    let may_be_slow = route.is_some_and(|route| route.load == Load::OneTransfer)
        || true_mean > Micros::from_duration(EXTRA_DELAY) / 8;
    match route.is_some_and(|route| route.fault == Fault::Delay) {
        true => assert!(is_slow(row), "it shows no delay: {row:#?}"),
        false => assert!(!is_slow(row) || may_be_slow, "it shows a delay: {row:#?}"),
    }
}

/// They really were failing until the faults ended, and no other was.
fn check_other_taps(rig: &Rig, stop: CaptureTime) {
    let gaps = report(&rig.sink(), "gaps");
    for before_end in [2 * OVERFLOW_EVERY, DEADLINE] {
        let since = time(stop - Micros::from_duration(before_end));
        let failing: BTreeSet<_> =
            gaps.iter().filter(|gap| gap["to"] > since).map(|gap| &*gap["tap"]).collect();
        assert_eq!(failing, ["dead", "down", "dropping"].into(), "since {since}: {gaps:#?}");
    }
}

/// Waits until the last seconds are booked, and the counts are the network's own, minute by minute.
fn check_counts(rig: &Rig, truths: &Truths) {
    let began = Instant::now();
    for route in ROUTES.iter().filter(|route| matches!(route.fault, Fault::None | Fault::Loss | Fault::Delay))
    {
        for (&(_, minute), truth) in truths.iter().filter(|((tap, _), _)| *tap == route.tap) {
            // What is in flight as a minute or the run ends may fall on either side.
            let is_right = |row: &Row| {
                (number(row, "packets") - truth.packets as f64).abs() <= 100.0
                    && (number(row, "lost_between_taps") - truth.lost as f64).abs() <= 3.0
            };
            let row = loop {
                let row = minutes(rig, "loss", route).remove(&time(minute_start(minute)));
                if row.as_ref().map_or(truth.packets <= 100, is_right) {
                    break row.unwrap_or_default();
                }
                assert!(began.elapsed() < DEADLINE, "{route:?} had {truth:?}, and shows {row:#?}");
                thread::sleep(Duration::from_secs(1));
            };
            eprintln!(
                "{}: {truth:?} is {:?}",
                route.tap,
                ["packets", "lost_between_taps"].map(|column| row.get(column))
            );
        }
    }
}

fn link(route: &Route) -> String {
    format!("core>{}", route.tap)
}

fn minutes(rig: &Rig, kind: &str, route: &Route) -> BTreeMap<String, Row> {
    let rows = report(&rig.sink(), &format!("{kind} --link {} --by minute", link(route)));
    rows.into_iter().map(|row| (row["minute"].clone(), row)).collect()
}

fn report(sink: &Path, question: &str) -> Vec<Row> {
    let output = crosstap(&format!("report {question} --format csv")).arg(sink).output().unwrap();
    let rows = csv::Reader::from_reader(&output.stdout[..]).into_deserialize().collect::<Result<_, _>>();
    assert!(!output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    rows.unwrap()
}

/// Zero if it is not known.
fn number(row: &Row, column: &str) -> f64 {
    row[column].parse().unwrap_or(0.0)
}

fn time(time: CaptureTime) -> String {
    serde_json::to_value(Value::Time(time)).unwrap().as_str().unwrap().to_owned()
}
