//! Timestamps that step backwards or far ahead.

use crosstap_capture::{CaptureFile, Interfaces};
use crosstap_timing::{CaptureTime, DAY, MICROSECOND, MILLISECOND, Micros, SECOND};

use crate::build::*;

const NO_FRAMES: [usize; 0] = [];
const DECADES: Micros = DAY.times(40 * 365);

/// A frame every millisecond, long enough for the reader to stop holding frames back in between events.
fn steady(from: CaptureTime, count: u64) -> Vec<CaptureTime> {
    (0..count).map(|index| from + index * MILLISECOND).collect()
}

/// Each frame's time and whether it is a stand-in, by position in the file.
fn by_position(frames: Vec<Seen>) -> Vec<(CaptureTime, bool)> {
    assert!(frames.is_sorted_by_key(|frame| frame.time));
    let mut times = vec![None; frames.len()];
    for frame in frames {
        times[u32::from_le_bytes(frame.data.try_into().unwrap()) as usize] =
            Some((frame.time, frame.restamped));
    }
    times.into_iter().map(Option::unwrap).collect()
}

fn from_file(stamps: &[CaptureTime]) -> Vec<(CaptureTime, bool)> {
    by_position(whole(read_file(&LITTLE.pcap(stamps))))
}

fn from_pipe(stamps: &[CaptureTime]) -> Vec<(CaptureTime, bool)> {
    by_position(whole(read_pipe(&LITTLE.pcap(stamps))))
}

/// The positions of the frames that did not keep their own times. Each must be marked.
fn changed(stamps: &[CaptureTime], times: &[(CaptureTime, bool)]) -> Vec<usize> {
    assert_eq!(stamps.len(), times.len());
    let positions: Vec<_> = (0..times.len()).filter(|&at| times[at] != (stamps[at], false)).collect();
    assert!(positions.iter().all(|&at| times[at].1), "{positions:?}");
    positions
}

#[test]
fn a_reading_that_trusts_the_start_says_if_it_should_not_have() {
    let is_calm = |stamps: &[CaptureTime]| {
        let bytes = Box::new(std::io::Cursor::new(LITTLE.pcap(stamps)));
        let mut file = CaptureFile::sorting("", bytes, Interfaces::All).unwrap();
        file.trust_start();
        while file.next_frame().unwrap().is_some() {}
        file.starts_calmly()
    };
    assert!(is_calm(&steady(START, 5000)));
    for at in [0, 1, 500, 1024] {
        for stamp in [CaptureTime::ZERO, START - 2 * SECOND, START + DECADES] {
            let mut stamps = steady(START, 2000);
            stamps[at] = stamp;
            assert!(!is_calm(&stamps), "{at} {stamp:?}");
        }
    }
}

#[test]
fn silences_are_kept() {
    let stamps = [
        vec![CaptureTime::from_micros(5)],
        steady(START, 3000),
        vec![START + 908 * SECOND],
        steady(START + DECADES, 3000),
        vec![START + 2 * DECADES],
    ]
    .concat();
    assert_eq!(changed(&stamps, &from_file(&stamps)), NO_FRAMES);
    assert_eq!(changed(&stamps, &from_pipe(&stamps)), NO_FRAMES);
}

#[test]
fn two_interfaces_written_in_turns_are_sorted() {
    let turn = |index: u64| steady(START + Micros::from_micros(index / 2 * 250_000 + index % 2 * 500), 250);
    let stamps: Vec<_> = (0..40).flat_map(turn).collect();
    assert_eq!(changed(&stamps, &from_file(&stamps)), NO_FRAMES);
}

#[test]
fn equal_times_keep_their_order() {
    let stamps = [9, 5, 9, 5, 7, 5].map(|us| START + us * MICROSECOND);
    let order: Vec<u8> = whole(read_file(&LITTLE.pcap(&stamps))).iter().map(|frame| frame.data[0]).collect();
    assert_eq!(order, [1, 3, 5, 4, 0, 2]);
}

#[test]
fn after_a_long_ordered_stretch_only_the_first_late_frame_is_restamped() {
    let mut stamps = steady(START, 80_000);
    for at in [3000, 4000, 9000, 79_000] {
        stamps[at] -= Micros::from_millis(19);
    }
    assert_eq!(changed(&stamps, &from_file(&stamps)), [3000, 79_000]);
    assert_eq!(changed(&stamps, &from_pipe(&stamps)), [3000, 4000, 9000, 79_000]);
}

#[test]
fn stray_timestamps_do_not_move_the_other_frames() {
    for stray in [START + DECADES, START + 30 * SECOND, START - 30 * SECOND, CaptureTime::ZERO] {
        for strays in [1..2, 3000..3001, 3000..3010, 4998..4999] {
            let mut stamps = steady(START, 5000);
            stamps[strays.clone()].fill(stray);
            let times = from_file(&stamps);
            assert!(times.iter().all(|&(time, _)| time < START + 5 * SECOND));
            assert_eq!(changed(&stamps, &times), Vec::from_iter(strays), "{stray:?}");
        }
    }
}

#[test]
fn a_few_very_late_frames_do_not_shift_the_rest() {
    let mut stamps = steady(START, 9000);
    for late in 0..4 {
        stamps[6000 + late] = START + late as u64 * 900 * MILLISECOND;
    }
    assert_eq!(changed(&stamps, &from_file(&stamps)), [6000, 6001, 6002, 6003]);
}

#[test]
fn a_stray_first_frame_in_a_file_and_a_wild_one_in_a_pipe() {
    let mut stamps = steady(START, 100);
    stamps[50] += DECADES;
    assert_eq!(changed(&stamps, &from_pipe(&stamps)), [50]);
    stamps[0] += DECADES;
    assert_eq!(changed(&stamps, &from_file(&stamps)), [0, 50]);
}

#[test]
fn after_a_large_step_back_intervals_stay_true_until_the_clock_catches_up() {
    let (hour_ago, later) = (START - 3600 * SECOND, START + 60 * SECOND);
    let mut stamps = [steady(START, 3000), steady(hour_ago, 3000), steady(later, 3000)].concat();
    stamps[5000] = CaptureTime::from_micros(1);
    let (file, pipe) = (vec![3000, 5000, 6000], vec![3000, 5000, 5001, 6000]);
    for (times, restamped) in [(from_file(&stamps), file), (from_pipe(&stamps), pipe)] {
        let expected =
            [steady(START, 3000), steady(START + Micros::from_millis(2_999), 3000), steady(later, 3000)]
                .concat();
        assert_eq!(changed(&expected, &times), restamped);
        assert!((0..9000).all(|at| at == 5000 || times[at].0 == expected[at]));
    }
}

#[test]
fn a_time_that_a_fetched_file_calls_a_stand_in_stays_one() {
    let (stamps, marked) = (steady(START, 5000), [0, 500, 2000, 3000, 3001, 4999]);
    let packet = |(at, time): (u64, &CaptureTime)| {
        let comment = match at {
            _ if marked.contains(&at) => "The capture's clock misbehaved, and this time is a stand-in.",
            4000 => "Look at this one.",
            _ => "",
        };
        let option = LITTLE.fields(&[(1, 2), (comment.len() as u64, 2)]);
        let option = if comment.is_empty() { Vec::new() } else { [&option, comment.as_bytes()].concat() };
        let ticks = time.as_micros();
        let fields = LITTLE.fields(&[(0, 4), (ticks >> 32, 4), (ticks, 4), (4, 4), (1500, 4), (at, 4)]);
        LITTLE.block(6, &[fields, option].concat())
    };
    let mut file = [LITTLE.section(), LITTLE.interface(1, 6, 0)].concat();
    file.extend((0..).zip(&stamps).flat_map(packet));
    let mut part = Vec::new();
    let reader = Box::new(std::io::Cursor::new(file.clone()));
    crosstap_capture::split(reader, |_, bytes| std::io::Write::write_all(&mut part, bytes)).unwrap();
    let expected = Vec::from_iter((0..).zip(&stamps).map(|(at, &time)| (time, marked.contains(&at))));
    for frames in [read_file(&file), read_pipe(&file), read_file(&part)] {
        assert!(by_position(whole(frames)) == expected);
    }
}
