//! Which taps `report links` takes for neighbours.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_report::ReportKind;

use crate::build::*;

const DOWNLOADS: u16 = 400;
const NAMES: [&str; 3] = ["a", "b", "c"];
const TTL: usize = 22;

/// Each listed link with its loss.
type Listed = BTreeMap<String, Option<i64>>;
/// How many records name each link.
type Named = BTreeMap<(u16, u16), u16>;

/// Downloads through c, b and a, which are 300 µs apart. Each loses a segment just before a.
struct Series {
    /// Whether routers stand between the taps.
    is_routed: bool,
    segments: u32,
    /// How late a tap stamps a packet, given a number that is random for it and below 1,000.
    late_us: Box<dyn Fn(usize, i64) -> i64>,
    /// Whether b shows a download's packet, given such a number.
    middle_shows: fn(u16, i64) -> bool,
    /// Whether b misses a frame all the same.
    middle_misses: fn(&Frame, i64) -> bool,
}

impl Series {
    fn new(is_routed: bool) -> Series {
        Series {
            is_routed,
            segments: 3,
            late_us: Box::new(|_, _| 0),
            middle_shows: |_, _| true,
            middle_misses: |_, _| false,
        }
    }

    fn frames(&self, place: usize) -> Vec<Frame> {
        let mix = |bits: u64| (bits ^ bits >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let dice = |frame: &Frame| (mix(mix(frame.time_us.cast_unsigned())) >> 32).cast_signed() % 1_000;
        let one = |at: u16| {
            let mut frames = download(20_000 + at, i64::from(at) * 99_700, self.segments, 300_000);
            let mut lost = frames.iter().find(|frame| frame.wire_len > 1000).unwrap().clone();
            (lost.time_us, lost.data[18]) = (lost.time_us - 250_000, 0xff);
            frames.extend((place > 0).then_some(lost));
            frames.retain(|frame| place != 1 || (self.middle_shows)(at, dice(frame)));
            frames.retain(|frame| place != 1 || !(self.middle_misses)(frame, dice(frame)));
            frames
        };
        let mut frames = Vec::from_iter((0..DOWNLOADS).flat_map(one));
        for frame in &mut frames {
            let hops = if frame.is_clients { place } else { 2 - place } as u8;
            frame.data[TTL] -= hops * u8::from(self.is_routed);
            frame.time_us += i64::from(hops) * 300 + (self.late_us)(place, dice(frame));
        }
        frames.sort_by_key(|frame| frame.time_us);
        frames
    }

    fn folder(&self) -> Folder {
        Folder::of(&[0, 1, 2].map(|place| (NAMES[place], pcap(&self.frames(place)))))
    }

    /// Asserts that the records have all the loss.
    fn losses(&self) -> (Listed, Named) {
        let folder = self.folder();
        let (records, mut named) = (folder.run("a b c").records, BTreeMap::new());
        let lost = records.iter().filter_map(|record| record.s2c.lost_between_taps).sum::<u32>();
        assert_eq!(lost, u32::from(DOWNLOADS));
        let links = records.iter().filter_map(|record| record.s2c.lost_between);
        links.for_each(|link| *named.entry(link).or_default() += 1);
        let row = |row: &serde_json::Value| (link_of(row), row["lost_between_taps"].as_i64());
        (folder.links(&NAMES).unwrap().iter().map(row).collect(), named)
    }
}

fn link_of(row: &serde_json::Value) -> String {
    ["upstream_tap", "downstream_tap"].map(|end| row[end].as_str().unwrap()).concat()
}

fn rows<const N: usize>(rows: [(&str, i64); N]) -> Listed {
    rows.into_iter().map(|(link, lost)| (link.to_owned(), Some(lost))).collect()
}

fn truth() -> (Listed, Named) {
    (rows([("ab", 0), ("ba", 400), ("bc", 0), ("cb", 0)]), [((1, 0), DOWNLOADS)].into())
}

/// One tap stamps up to `most_us` late.
fn jittering(is_routed: bool, tap: usize, most_us: i64) -> Series {
    let late_us = move |own, dice| if own == tap { dice * most_us / 1_000 } else { 0 };
    Series { late_us: Box::new(late_us), ..Series::new(is_routed) }
}

#[test]
fn routers_order_taps_whose_stamps_cross_even_in_handshakes() {
    for tap in 0..3 {
        assert_eq!(jittering(true, tap, 4_000).losses(), truth(), "{tap}");
    }
}

#[test]
fn stamps_that_jitter_by_less_than_a_links_delay_order_taps_with_one_ttl() {
    for tap in 0..3 {
        assert_eq!(jittering(false, tap, 150).losses(), truth(), "{tap}");
    }
}

#[test]
fn taps_with_one_ttl_whose_stamps_cross_have_no_false_link() {
    let (truth, _) = truth();
    for (tap, most_us) in (0..3).flat_map(|tap| [500, 1_000, 4_000].map(|most_us| (tap, most_us))) {
        let (listed, named) = jittering(false, tap, most_us).losses();
        for (link, lost) in &listed {
            let right = truth.get(link).copied().flatten();
            let is_near = |right: i64| lost.is_none_or(|lost| (right * 9 / 10..=right).contains(&lost));
            assert!(right.is_some_and(is_near), "{tap}, {most_us}: {listed:?}");
        }
        assert!(named.keys().all(|&(_, down)| down == 0), "the loss lies elsewhere: {named:?}");
    }
}

#[test]
fn a_sampled_mirrors_neighbours_are_no_link_and_its_own_links_have_no_wrong_loss() {
    let samples: [fn(u16, i64) -> bool; 2] = [|_, dice| dice < 500, |_, dice| dice < 100];
    for (middle_shows, segments) in
        samples.into_iter().flat_map(|own| [3, 10].map(|segments| (own, segments)))
    {
        let (listed, _) = Series { segments, middle_shows, ..Series::new(true) }.losses();
        let (truth, _) = truth();
        assert!(listed.keys().eq(truth.keys()), "{segments}: {listed:?}");
        assert!(
            listed.iter().all(|(link, lost)| [None, truth[link]].contains(lost)),
            "{segments}: {listed:?}"
        );
    }
}

#[test]
fn a_route_that_goes_round_the_middle_tap_is_a_link() {
    let expected = rows([("ab", 0), ("ba", 300), ("bc", 0), ("cb", 0), ("ac", 0), ("ca", 100)]);
    for is_routed in [true, false] {
        let series = Series { middle_shows: |at, _| at % 4 != 0, ..jittering(is_routed, 1, 150) };
        assert_eq!(series.losses().0, expected);
    }
}

/// The middle mirror drops about 1, 5, 9 or 17% of the data, which is too little for a sampled one.
fn leaky() -> [Series; 4] {
    fn drops<const PERMILLE: i64>(frame: &Frame, dice: i64) -> bool {
        frame.wire_len > 1000 && dice < PERMILLE
    }
    let all = [drops::<10>, drops::<50>, drops::<90>, drops::<170>];
    all.map(|middle_misses| Series { segments: 40, middle_misses, ..Series::new(true) })
}

#[test]
fn records_name_no_sound_link_before_a_mirror_that_drops_a_few_packets() {
    let (_, named) = leaky()[3].losses();
    assert!(named.keys().all(|&(_, down)| down == 0), "a sound link is named: {named:?}");
    assert!(named[&(1, 0)] > named[&(2, 0)], "most name the lossy link itself: {named:?}");
}

#[test]
fn a_sound_link_has_no_loss_before_a_mirror_that_drops_a_few_packets() {
    for (listed, _) in leaky().iter().map(Series::losses) {
        assert!([None, Some(0)].contains(&listed["cb"]), "a sound link has loss: {listed:?}");
        assert!(listed["ba"].is_none_or(|lost| (360..=400).contains(&lost)), "{listed:?}");
    }
}

#[test]
fn only_the_link_behind_a_mirror_that_drops_a_few_packets_is_called_lossy() {
    let rows = leaky()[1].folder().rows(ReportKind::Loss, &NAMES).unwrap();
    let named = BTreeSet::from_iter(
        rows.iter().flat_map(|row| row["lossy_links"].as_array().unwrap()).map(|link| link.as_str()),
    );
    assert_eq!(named, [Some("b>a")].into());
}

#[test]
fn a_mirror_that_drops_a_hundredth_leaves_the_next_link_its_loss() {
    let (listed, _) = leaky()[0].losses();
    assert!(listed["ba"].is_some_and(|lost| lost >= 390), "{listed:?}");
    assert_eq!([listed["ab"], listed["bc"]], [Some(0); 2]);
}

/// The route goes round b for 400 ms of every 800.
fn flapping() -> Series {
    Series { segments: 10, middle_misses: |frame, _| frame.time_us / 400_000 % 2 == 0, ..Series::new(true) }
}

/// The taps show just what they would if the middle mirror paused, so nothing proves a bypass.
#[test]
fn a_route_that_flaps_round_the_middle_tap_gives_no_link_a_wrong_loss() {
    let (listed, named) = flapping().losses();
    let mut expected = rows([("ab", 0), ("bc", 0)]);
    expected.extend(["ba", "cb"].map(|link| (link.to_owned(), None)));
    assert_eq!(listed, expected);
    assert!(named.keys().all(|&(_, down)| down == 0), "a sound link is named: {named:?}");
}

#[test]
fn a_route_that_takes_only_the_retry_round_the_middle_tap_leaves_the_loss_behind_it() {
    // The second IP ID of a server.
    let middle_misses = |frame: &Frame, _| !frame.is_clients && frame.data[18..20] == [0, 2];
    assert_eq!(Series { middle_misses, ..Series::new(true) }.losses(), truth());
}

/// The rows if the packets that b misses pass so many more routers, and take so much longer.
fn with_bypass(series: &Series, more_routers: i8, longer_us: i64) -> BTreeMap<String, serde_json::Value> {
    // Its IP ID, ports and numbers.
    let name = |frame: &Frame| [&frame.data[18..20], &frame.data[34..46]].concat();
    let shown = BTreeSet::from_iter(series.frames(1).iter().map(name));
    let capture = |place: usize| {
        let mut frames = series.frames(place);
        let is_behind = |frame: &Frame| place == if frame.is_clients { 2 } else { 0 };
        for frame in frames.iter_mut().filter(|frame| is_behind(frame) && !shown.contains(&name(frame))) {
            frame.data[TTL] = frame.data[TTL].wrapping_add_signed(-more_routers);
            frame.time_us += longer_us;
        }
        frames.sort_by_key(|frame| frame.time_us);
        (NAMES[place], pcap(&frames))
    };
    let folder = Folder::of(&[0, 1, 2].map(capture));
    folder.run("a b c");
    folder.links(&NAMES).unwrap().into_iter().map(|row| (link_of(&row), row)).collect()
}

/// A mirror that pauses changes no TTL and no delay behind it.
#[track_caller]
fn assert_bypass_is_listed(series: &Series, expected: &[&str], unshared: &[&str]) {
    for way @ (more_routers, longer_us) in [(-1, 0), (2, 0), (0, -250), (0, 2_000)] {
        let rows = with_bypass(series, more_routers, longer_us);
        assert!(rows.keys().eq(expected), "{way:?}: {:?}", rows.keys());
        for (link, row) in &rows {
            let delay_us = if link.contains('b') { 300 } else { 600 + longer_us };
            assert_eq!([&row["delay_min_us"], &row["delay_max_us"]], [delay_us; 2], "{way:?}, {link}");
            assert_eq!(row["packets"].is_null(), !unshared.contains(&&**link), "{way:?}, {link}");
            // Only the downloads lose anything, and on either way.
            let is_download = ["ba", "ca", "cb"].contains(&&**link);
            assert_eq!(row["lost_between_taps"].as_i64(), (!is_download).then_some(0), "{way:?}, {link}");
        }
    }
}

#[test]
fn a_route_that_flaps_round_the_middle_tap_is_a_link_if_it_has_another_length() {
    assert_bypass_is_listed(&flapping(), &["ab", "ac", "ba", "bc", "ca", "cb"], &[]);
}

#[test]
fn a_bypass_is_a_link_although_no_connection_stays_on_it() {
    let middle_misses = |frame: &Frame, dice| frame.wire_len > 1000 && dice < 500;
    assert_bypass_is_listed(
        &Series { middle_misses, ..flapping() },
        &["ab", "ba", "bc", "ca", "cb"],
        &["ab", "bc"],
    );
}

#[test]
fn a_mirror_that_pauses_has_no_bypass_although_stamps_jitter_and_a_clock_is_off() {
    for tap in 0..3 {
        let late_us = move |own, dice| if own == tap { dice + 5_000 } else { 0 };
        let (listed, _) = Series { late_us: Box::new(late_us), ..flapping() }.losses();
        assert!(listed.keys().eq(["ab", "ba", "bc", "cb"]), "{tap}: {listed:?}");
    }
}
