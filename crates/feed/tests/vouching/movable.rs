//! What a batch says of the packets that another agent of its tap may have timed differently.

use crosstap_slice::Movable;

use super::*;

fn batches(frames: impl Iterator<Item = (u64, Vec<u8>, FrameNotes)>) -> Vec<Batch> {
    name_ends();
    let mut feed = FeedBuilder::new(Sharding::new([0; 16], 1), STEP);
    for (us, data, notes) in frames {
        let (time, wire_len) = (CaptureTime::from_micros(us), data.len() as u32);
        push_noted(&mut feed, &Frame { time, link_type: link_type::ETHERNET, wire_len, data: &data }, notes);
    }
    let compared = CaptureTime::from_secs(4)..CaptureTime::from_secs(5);
    feed.finish().into_iter().filter(|batch| compared.contains(&batch.from)).collect()
}

#[test]
fn agents_that_take_different_delays_off_a_mirror_have_equal_counts_but_other_digests() {
    for delay_ms in [0, 8] {
        // A frame every 5 ms. The delay begins after 2 s, and the second agent after 3 s.
        let frame = |number: u32| {
            let ms = u64::from(5 * number) + if number >= 400 { delay_ms } else { 0 };
            (
                1000 * ms,
                erspan_iii(number, 50 * number, &segment(ROUTER, number as u8)),
                FrameNotes::default(),
            )
        };
        let [old, new] = [0, 600].map(|first| batches((first..1400).map(frame)));
        assert_eq!(old.len(), 4);
        for (old, new) in old.iter().zip(&new) {
            assert_eq!([old.packets(), new.packets()], [50; 2]);
            assert_eq!(old.movable.digest == new.movable.digest, delay_ms == 0);
        }
    }
}

fn movable(us: u64, has_own_stamp: bool) -> Movable {
    let notes = FrameNotes { has_own_stamp, ..FrameNotes::default() };
    batches([(us, segment(HOST, 1), notes)].into_iter()).remove(0).movable
}

#[test]
fn only_a_frame_that_its_capture_has_stamped_may_belong_to_another_time() {
    assert_eq!(movable(4_100_000, false), Default::default());
    let stamped = movable(4_100_000, true);
    assert!(stamped.digest != 0 && stamped.digest == movable(4_100_003, true).digest);
}

#[test]
fn a_frame_that_its_capture_has_stamped_can_cross_only_a_line_just_after_it() {
    let lines = CaptureTime::from_micros(4_100_001)..CaptureTime::from_micros(4_100_006);
    let notes =
        FrameNotes { has_own_stamp: true, stamp_bound_us: 6.try_into().ok(), ..FrameNotes::default() };
    assert_eq!(batches([(4_100_000, segment(HOST, 1), notes)].into_iter())[0].movable.reach, Some(lines));
}

/// The CPU was interrupted between the two rings for 100 µs.
#[test]
fn an_upgrade_is_a_gap_if_the_predecessor_stamped_a_frame_much_later() {
    let reach = movable(4_249_900, true).reach.unwrap();
    assert!(reach.contains(&CaptureTime::from_millis(4250)), "a frame that counts never is no gap");
}

#[test]
fn a_frame_that_came_late_to_the_rings_may_lie_on_either_side_of_a_line() {
    let notes = FrameNotes { restamped: true, ..FrameNotes::default() };
    let late = batches([(4_130_000, segment(ROUTER, 1), notes)].into_iter()).remove(0).movable;
    let may_cross =
        |ms| late.reach.as_ref().is_some_and(|reach| reach.contains(&CaptureTime::from_millis(ms)));
    assert!(late.digest != 0 && may_cross(4000) && may_cross(4250), "{late:?}");
}
