//! A flight is too big for a link, and is resent in smaller parts as Linux does it.

use crosstap_packet::{Flags, Marks};
use crosstap_record::Direction;

use crate::layouts::*;
use crate::recuts::{acked, sent};
use crate::script::*;

/// The MSS, and what the link leaves of it.
const SIZES: [(u32, u32); 6] =
    [(1_460, 1_452), (1_460, 1_410), (1_440, 1_392), (1_440, 1_220), (1_412, 1_380), (1_452, 1_436)];

/// A message whose segments are sent, and later resent, `together` at a time.
struct Message {
    mss: u32,
    whole: u32,
    part: u32,
    len: u32,
    together: u32,
    has_timestamps: bool,
}

impl Message {
    /// Each has full segments and a last one that fits.
    fn all() -> Vec<Message> {
        let mut all = Vec::new();
        for ((mss, room), has_timestamps) in SIZES.into_iter().flat_map(|own| [(own, false), (own, true)]) {
            let [whole, part] = [mss, room].map(|bytes| bytes - if has_timestamps { 12 } else { 0 });
            for (count, together, tail) in [(1, 2, 372), (2, 3, 900), (3, 2, 156), (9, 10, 200)] {
                all.push(Message { mss, whole, part, len: count * whole + tail, together, has_timestamps });
            }
        }
        all
    }

    fn cut(&self, ms: f64, size: u32) -> Vec<Sighting> {
        let mut segments = Vec::new();
        for first in (0..self.len).step_by((self.together * self.whole) as usize) {
            let end = self.len.min(first + self.together * self.whole);
            for start in (first..end).step_by(size as usize) {
                segments.push(sent(ms + segments.len() as f64 / 100.0, start, size.min(end - start)));
            }
        }
        let last = &mut segments.last_mut().unwrap().segment;
        last.flags = last.flags | Flags::PSH;
        segments
    }

    fn parts(&self, ms: f64) -> Vec<Sighting> {
        self.cut(ms, self.part)
    }

    /// The parts come `delay_ms` after the flight and have its timestamp. The `rest` of the story follows.
    fn laid_out(
        &self,
        delay_ms: f64,
        rest: &[Sighting],
    ) -> impl Iterator<Item = (Layout, Stack, Vec<Sighting>)> {
        let mut opening = opening();
        opening[..2].iter_mut().for_each(|syn| syn.segment.mss = self.mss as u16);
        let mut flight = self.cut(100.0, self.whole);
        flight.iter_mut().filter(|own| own.segment.len > self.part).for_each(|own| own.tap = LOST);
        let all = Vec::from_iter(laid_out(&[&opening, &flight, &self.parts(100.0 + delay_ms), rest]));
        all.into_iter().filter(|own| own.1.has_timestamps == self.has_timestamps).map(move |mut own| {
            for part in own.2.iter_mut().filter(|part| (100.0..101.0).contains(&(part.ms() - delay_ms))) {
                part.segment.ts_val = part.segment.ts_val.saturating_sub(delay_ms as u32);
            }
            own
        })
    }

    /// The tail has arrived twice.
    fn answer(&self, ms: f64) -> Sighting {
        acked(ms, self.len).sacking(7_000 + self.len - self.len % self.whole, 7_000 + self.len, Marks::DSACK)
    }

    fn name(&self) -> String {
        format!("{} bytes from {} to {}", self.len, self.whole, self.part)
    }
}

#[test]
fn each_packet_that_was_too_big_is_one_loss_and_each_part_a_retransmission() {
    for (message, delay_ms) in Message::all().iter().flat_map(|own| [(own, 2.0), (own, 26.0)]) {
        let (parts, too_big) = (message.parts(0.0), message.len / message.whole);
        let needless = parts.iter().filter(|own| own.segment.seq >= 7_000 + too_big * message.whole).count();
        for (layout, stack, shown) in message.laid_out(delay_ms, &[message.answer(160.0)]) {
            let (s2c, name) = (record(&shown).s2c, format!("{} {layout:?} {stack:?}", message.name()));
            assert_eq!(outcome(&s2c), [parts.len() as u32, needless as u32, too_big].map(Some), "{name}");
            assert_eq!((s2c.reordered, s2c.lost_before_tap), (Some(0), Some(0)), "{name}");
            assert_eq!(s2c.lost_between_taps, (layout == Layout::InSeries).then_some(too_big), "{name}");
        }
    }
}

fn behind_the_link(mut shown: Vec<Sighting>) -> Direction {
    shown.retain(|own| own.tap == A);
    record(&shown).s2c
}

#[test]
fn behind_the_link_the_parts_are_no_late_originals() {
    for message in Message::all() {
        let answer = [message.answer(160.0)];
        let all = message.laid_out(2.0, &answer).filter(|own| own.0 == Layout::InSeries);
        for (_, stack, shown) in all {
            let s2c = behind_the_link(shown);
            assert_eq!(
                [s2c.retransmissions, s2c.reordered, s2c.lost_before_tap, s2c.lost_after_tap],
                [message.parts(0.0).len() as u32, 0, message.len / message.whole, 0].map(Some),
                "{} {stack:?}",
                message.name()
            );
        }
    }
}

#[test]
fn a_rest_that_is_resent_in_its_turn_is_lost_or_needless_like_any_segment() {
    let message =
        Message { mss: 1_440, whole: 1_428, part: 1_380, len: 3_000, together: 2, has_timestamps: true };
    let (again, answer) = (sent(400.0, 2_760, 96), acked(430.0, 3_000));
    let tail = acked(160.0, 2_760).sacking(9_856, 10_000, Marks::DSACK);
    for (answer, needless) in [(answer, 0), (answer.sacking(9_760, 9_856, Marks::DSACK), 1)] {
        for (layout, stack, shown) in message.laid_out(26.0, &[tail, again, answer]) {
            assert_eq!(
                outcome(&record(&shown).s2c),
                [5, 1 + needless, 3 - needless].map(Some),
                "{layout:?} {stack:?}"
            );
        }
    }
}

#[test]
fn later_losses_count_in_the_new_size() {
    let message =
        Message { mss: 1_440, whole: 1_428, part: 1_208, len: 1_800, together: 2, has_timestamps: true };
    let flight = |ms: f64| {
        (0..8).map(move |at| {
            sent(ms + f64::from(at) / 10.0, 1_800 + at * 1_208, if at < 7 { 1_208 } else { 100 })
        })
    };
    let later =
        flight(200.0).map(|own| own.at(LOST)).chain(flight(500.0)).chain([acked(540.0, 1_900 + 7 * 1_208)]);
    for (layout, stack, shown) in
        message.laid_out(26.0, &Vec::from_iter(later.chain([message.answer(160.0)])))
    {
        assert_eq!(outcome(&record(&shown).s2c), [10, 0, 9].map(Some), "{layout:?} {stack:?}");
    }
}

#[test]
fn an_overtaken_full_segment_and_its_short_successor_stay_reordered() {
    let earlier = [sent(90.0, 0, 1_380), acked(95.0, 1_380)];
    let flight =
        [sent(100.0, 2_808, 300), sent(100.2, 1_380, 1_380), sent(100.3, 2_760, 48), acked(131.0, 3_108)];
    for (layout, stack, shown) in laid_out(&[&opening(), &earlier, &flight]).filter(|own| !own.1.has_ids) {
        let s2c = record(&shown).s2c;
        assert_eq!([s2c.retransmissions, s2c.reordered], [Some(0), Some(2)], "{layout:?} {stack:?}");
    }
}

/// Each tap joins a message's segments into frames, up to a short one.
fn merged(mut shown: Vec<Sighting>) -> Vec<Sighting> {
    let mut frames = Vec::<(Sighting, u32)>::new();
    shown.sort_by_key(|own| own.segment.time);
    for own in shown {
        let Sighting { tap, segment, .. } = own;
        match frames.iter_mut().rfind(|(frame, _)| frame.tap == tap && frame.segment.len > 0) {
            Some((Sighting { segment: frame, .. }, size))
                if frame.seq + frame.len == segment.seq
                    && (1..=*size).contains(&segment.len)
                    && frame.len.is_multiple_of(*size) =>
            {
                (frame.len, frame.flags) = (frame.len + segment.len, segment.flags);
            }
            _ => frames.push((own, segment.len)),
        }
    }
    frames.into_iter().map(|(frame, _)| frame).collect()
}

#[track_caller]
fn assert_right_or_null_if_merged(message: &Message, answers: &[Sighting]) {
    for (layout, stack, shown) in message.laid_out(26.0, answers) {
        let (right, found) = (outcome(&record(&shown).s2c), outcome(&record(&merged(shown)).s2c));
        let name = format!("{} {layout:?} {stack:?}", message.name());
        assert!(found == right || found == [None; 3], "wrong counts: {found:?} for {right:?}, {name}");
    }
}

#[test]
fn merged_parts_leave_the_counts_right_or_null_if_a_dsack_shows_their_bounds() {
    for message in Message::all() {
        let tail = message.len - message.len % message.whole;
        let starts = message.parts(0.0).into_iter().map(|own| own.segment.seq - 7_000);
        let before_tail = acked(159.0, starts.filter(|&start| start < tail).max().unwrap());
        assert_right_or_null_if_merged(&message, &[before_tail, message.answer(160.0)]);
    }
}

#[test]
fn a_frame_of_parts_that_ends_short_of_its_original_makes_the_counts_null() {
    let story =
        [sent(100.0, 0, 2_880).at(LOST), sent(126.0, 0, 2_696), sent(126.1, 2_696, 184), acked(160.0, 2_880)];
    for (layout, stack, shown) in laid_out(&[&opening(), &story]) {
        assert_eq!(outcome(&record(&shown).s2c), [None; 3], "{layout:?} {stack:?}");
    }
}

#[test]
fn a_needless_repeat_behind_a_merged_frame_keeps_its_counts_although_one_ack_answers_both() {
    let answer = acked(430.0, 3_200).sacking(10_000, 10_200, Marks::DSACK);
    let story = [
        sent(100.0, 0, 3_000),
        sent(100.1, 3_000, 200),
        acked(130.0, 2_896),
        sent(400.0, 3_000, 200),
        answer,
    ];
    for (layout, stack, shown) in laid_out(&[&opening(), &story]) {
        assert_eq!(outcome(&record(&shown).s2c), [1, 1, 0].map(Some), "{layout:?} {stack:?}");
    }
}

#[test]
fn merged_parts_leave_the_counts_right_or_null_if_only_a_plain_ack_shows_their_bounds() {
    let message =
        Message { mss: 1_440, whole: 1_428, part: 1_348, len: 4_284, together: 3, has_timestamps: true };
    assert_right_or_null_if_merged(&message, &[acked(159.0, 1_348), acked(160.0, message.len)]);
}

#[test]
fn merged_parts_leave_the_counts_right_or_null_if_only_a_sack_shows_their_bounds() {
    for message in Message::all().iter().filter(|own| own.len > 2 * own.whole && own.mss != 1_412) {
        let edge = acked(159.0, 0).sacking(7_000 + message.part, 7_000 + 2 * message.part, Marks::SACK);
        assert_right_or_null_if_merged(message, &[edge, acked(160.0, message.len)]);
    }
}

#[test]
fn a_merged_frame_that_is_resent_in_its_old_size_keeps_its_counts() {
    // Ethernet's size, and sizes that only the rounded MSS, a lone segment or the flight's length shows.
    for (mss, lone, tail) in [(1_460, 100, 500), (1_380, 100, 500), (1_452, 1_452, 500), (1_452, 100, 0)] {
        let mut opening = opening();
        opening[..2].iter_mut().for_each(|syn| syn.segment.mss = mss as u16);
        let (len, end) = (2 * mss + tail, lone + 2 * mss + tail);
        let story = [
            sent(90.0, 0, lone),
            sent(100.0, lone, len).at(LOST),
            acked(120.0, lone),
            sent(400.0, lone, len),
            acked(430.0, lone + mss),
            acked(430.1, end),
        ];
        let is_ipv4_without_timestamps = |own: &(_, Stack, _)| own.1.has_ids && !own.1.has_timestamps;
        for (layout, stack, shown) in laid_out(&[&opening, &story]).filter(is_ipv4_without_timestamps) {
            let count = len.div_ceil(mss);
            assert_eq!(
                outcome(&record(&shown).s2c),
                [count, 0, count].map(Some),
                "{mss} {layout:?} {stack:?}"
            );
        }
    }
}
