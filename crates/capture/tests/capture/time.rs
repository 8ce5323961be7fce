//! Timestamps that step backwards or far ahead.

use crosstap_capture::{CaptureFile, Interfaces};
use crosstap_timing::{CaptureTime, DAY, MICROSECOND, MILLISECOND, Micros, SECOND};

use crate::build::*;

const NO_FRAMES: [usize; 0] = [];
const DECADES_US: Micros = DAY.times(40 * 365);

/// A frame every millisecond, long enough for the reader to stop holding frames back in between events.
fn steady(from_us: CaptureTime, count: u64) -> Vec<CaptureTime> {
    (0..count).map(|index| from_us + index * MILLISECOND).collect()
}

/// Each frame's time and whether it is a stand-in, by position in the file.
fn by_position(frames: Vec<Seen>) -> Vec<(CaptureTime, bool)> {
    assert!(frames.is_sorted_by_key(|frame| frame.time_us));
    let mut times = vec![None; frames.len()];
    for frame in frames {
        times[u32::from_le_bytes(frame.data.try_into().unwrap()) as usize] =
            Some((frame.time_us, frame.restamped));
    }
    times.into_iter().map(Option::unwrap).collect()
}

fn from_file(stamps_us: &[CaptureTime]) -> Vec<(CaptureTime, bool)> {
    by_position(whole(read_file(&LITTLE.pcap(stamps_us))))
}

fn from_pipe(stamps_us: &[CaptureTime]) -> Vec<(CaptureTime, bool)> {
    by_position(whole(read_pipe(&LITTLE.pcap(stamps_us))))
}

/// The positions of the frames that did not keep their own times. Each must be marked.
fn changed(stamps_us: &[CaptureTime], times: &[(CaptureTime, bool)]) -> Vec<usize> {
    assert_eq!(stamps_us.len(), times.len());
    let positions: Vec<_> = (0..times.len()).filter(|&at| times[at] != (stamps_us[at], false)).collect();
    assert!(positions.iter().all(|&at| times[at].1), "{positions:?}");
    positions
}

#[test]
fn a_reading_that_trusts_the_start_says_if_it_should_not_have() {
    let is_calm = |stamps_us: &[CaptureTime]| {
        let bytes = Box::new(std::io::Cursor::new(LITTLE.pcap(stamps_us)));
        let mut file = CaptureFile::sorting("", bytes, Interfaces::All).unwrap();
        file.trust_start();
        while file.next_frame().unwrap().is_some() {}
        file.starts_calmly()
    };
    assert!(is_calm(&steady(START_US, 5000)));
    for at in [0, 1, 500, 1024] {
        for stamp_us in [CaptureTime::ZERO, START_US - 2 * SECOND, START_US + DECADES_US] {
            let mut stamps_us = steady(START_US, 2000);
            stamps_us[at] = stamp_us;
            assert!(!is_calm(&stamps_us), "{at} {stamp_us:?}");
        }
    }
}

#[test]
fn silences_are_kept() {
    let stamps_us = [
        vec![CaptureTime::from_micros(5)],
        steady(START_US, 3000),
        vec![START_US + 908 * SECOND],
        steady(START_US + DECADES_US, 3000),
        vec![START_US + 2 * DECADES_US],
    ]
    .concat();
    assert_eq!(changed(&stamps_us, &from_file(&stamps_us)), NO_FRAMES);
    assert_eq!(changed(&stamps_us, &from_pipe(&stamps_us)), NO_FRAMES);
}

#[test]
fn two_interfaces_written_in_turns_are_sorted() {
    let turn =
        |index: u64| steady(START_US + Micros::from_micros(index / 2 * 250_000 + index % 2 * 500), 250);
    let stamps_us: Vec<_> = (0..40).flat_map(turn).collect();
    assert_eq!(changed(&stamps_us, &from_file(&stamps_us)), NO_FRAMES);
}

#[test]
fn equal_times_keep_their_order() {
    let stamps_us = [9, 5, 9, 5, 7, 5].map(|us| START_US + us * MICROSECOND);
    let order: Vec<u8> =
        whole(read_file(&LITTLE.pcap(&stamps_us))).iter().map(|frame| frame.data[0]).collect();
    assert_eq!(order, [1, 3, 5, 4, 0, 2]);
}

#[test]
fn after_a_long_ordered_stretch_only_the_first_late_frame_is_restamped() {
    let mut stamps_us = steady(START_US, 80_000);
    for at in [3000, 4000, 9000, 79_000] {
        stamps_us[at] -= Micros::from_millis(19);
    }
    assert_eq!(changed(&stamps_us, &from_file(&stamps_us)), [3000, 79_000]);
    assert_eq!(changed(&stamps_us, &from_pipe(&stamps_us)), [3000, 4000, 9000, 79_000]);
}

#[test]
fn stray_timestamps_do_not_move_the_other_frames() {
    for stray_us in [START_US + DECADES_US, START_US + 30 * SECOND, START_US - 30 * SECOND, CaptureTime::ZERO]
    {
        for strays in [1..2, 3000..3001, 3000..3010, 4998..4999] {
            let mut stamps_us = steady(START_US, 5000);
            stamps_us[strays.clone()].fill(stray_us);
            let times = from_file(&stamps_us);
            assert!(times.iter().all(|&(time_us, _)| time_us < START_US + 5 * SECOND));
            assert_eq!(changed(&stamps_us, &times), Vec::from_iter(strays), "{stray_us:?}");
        }
    }
}

#[test]
fn a_few_very_late_frames_do_not_shift_the_rest() {
    let mut stamps_us = steady(START_US, 9000);
    for late in 0..4 {
        stamps_us[6000 + late] = START_US + late as u64 * 900 * MILLISECOND;
    }
    assert_eq!(changed(&stamps_us, &from_file(&stamps_us)), [6000, 6001, 6002, 6003]);
}

#[test]
fn a_stray_first_frame_in_a_file_and_a_wild_one_in_a_pipe() {
    let mut stamps_us = steady(START_US, 100);
    stamps_us[50] += DECADES_US;
    assert_eq!(changed(&stamps_us, &from_pipe(&stamps_us)), [50]);
    stamps_us[0] += DECADES_US;
    assert_eq!(changed(&stamps_us, &from_file(&stamps_us)), [0, 50]);
}

#[test]
fn after_a_large_step_back_intervals_stay_true_until_the_clock_catches_up() {
    let (hour_ago_us, later_us) = (START_US - 3600 * SECOND, START_US + 60 * SECOND);
    let mut stamps_us = [steady(START_US, 3000), steady(hour_ago_us, 3000), steady(later_us, 3000)].concat();
    stamps_us[5000] = CaptureTime::from_micros(1);
    let (file, pipe) = (vec![3000, 5000, 6000], vec![3000, 5000, 5001, 6000]);
    for (times, restamped) in [(from_file(&stamps_us), file), (from_pipe(&stamps_us), pipe)] {
        let expected = [
            steady(START_US, 3000),
            steady(START_US + Micros::from_millis(2_999), 3000),
            steady(later_us, 3000),
        ]
        .concat();
        assert_eq!(changed(&expected, &times), restamped);
        assert!((0..9000).all(|at| at == 5000 || times[at].0 == expected[at]));
    }
}
