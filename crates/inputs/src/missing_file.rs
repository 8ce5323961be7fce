//! Tells a missing file in a rotation from a pause in the traffic.

use std::sync::Arc;

use crosstap_capture::{Interfaces, STEADY};
use crosstap_clocks::flows::{Flows, ahead};
use crosstap_packet::{Parsed, Parser};
use crosstap_timing::{CaptureTime, Micros};

use crate::input::{HEAD_FRAMES, InputFile};
use crate::names;

/// A silence is unusual if it is this many times as long as any other, and a sequence number or an acknowledgement leaps if it
/// advances this many times as far as any other.
const UNUSUAL: u64 = 4;

/// Files are of one length if they differ by no more than this part of it. Their first frames come a little after they begin.
const LENGTH_PARTS: u64 = 8;

/// For each of a tap's files, in time order: whether most last equally long, and one more would fit before it.
pub fn holes(files: &[Arc<InputFile>]) -> Vec<bool> {
    let starts = Vec::from_iter(files.iter().map_while(|file| file.head.first));
    let mut lengths = Vec::from_iter(starts.windows(2).map(|pair| pair[1].saturating_since(pair[0])));
    lengths.sort_unstable();
    let usual_length = lengths.get(lengths.len().saturating_sub(1) / 2).copied().unwrap_or_default();
    let usual = lengths
        .iter()
        .filter(|duration| duration.abs_diff(usual_length) < usual_length / LENGTH_PARTS)
        .count();
    let (is_even, least) =
        (usual > 1 && 2 * usual >= lengths.len(), usual_length - usual_length / LENGTH_PARTS);
    let is_hole = |at: usize| {
        let (earlier, later, idle) = (&files[at - 1], &files[at], &files[starts.len()..]);
        let last = earlier.contents.order_of(&Interfaces::All).last;
        starts[at].saturating_since(starts[at - 1]) >= 2 * least
            && starts[at].saturating_since(last) >= least
            && !idle.iter().any(|file| names::is_between(&earlier.path, &file.path, &later.path))
    };
    (0..files.len()).map(|at| is_even && (1..starts.len()).contains(&at) && is_hole(at)).collect()
}

/// Whether traffic is missing between two consecutive files. It reads `earlier` again.
///
/// If their counters say that `later` is the next, a silence alone is not enough.
pub fn is_missing_between(
    earlier: &InputFile,
    later: &InputFile,
    interfaces: &Interfaces,
    is_next: bool,
) -> bool {
    let (mut after, mut before, mut packet) = (Flows::default(), Flows::default(), Parsed::default());
    let (mut parser, mut frames, mut first_time, mut last) = (Parser::default(), 0, None, CaptureTime::ZERO);
    let later_capture = later.look_at_frames(interfaces, |frame| {
        first_time.get_or_insert(frame.time);
        if parser.parse_into(frame, &mut packet).is_ok() {
            after.add(&packet, frame.time);
        }
        frames += 1;
        frames < HEAD_FRAMES
    });
    let earlier_capture = earlier.look_at_frames(interfaces, |frame| {
        last = frame.time;
        if parser.parse_into(frame, &mut packet).is_ok() {
            before.add_shared_with(&packet, frame.time, &after);
        }
        true
    });
    let (Some(first_time), Some(_)) = (first_time, before.first()) else { return false };
    let silences = [later_capture, earlier_capture].into_iter().flatten().map(|c| c.usual_silence());
    let silence = first_time.saturating_since(last);
    let is_unusual = silence > UNUSUAL * silences.max().unwrap_or(Micros::ZERO);

    let (mut carried_on, mut skipped, mut unexplained) = (0, 0, false);
    for (id, now) in after.directions.iter().filter(|(_, now)| !now.opened) {
        let Some(was) = before.directions.get(id) else {
            unexplained |= now.has_data;
            continue;
        };
        let longest_skip = u64::from(was.longest_skip.max(now.longest_skip));
        // A keep-alive without payload stands one before the next byte.
        let may_be_probes = was.lowest_seq == was.next_seq;
        let next_seq = was.next_seq.wrapping_add(may_be_probes.into());
        let skips = u64::from(ahead(now.lowest_seq, next_seq)) > UNUSUAL * longest_skip;
        if skips || now.has_data {
            (carried_on, skipped) = (carried_on + 1, skipped + u32::from(skips));
        }
        let longest_step = u64::from(was.longest_ack_step.max(now.longest_ack_step));
        unexplained |= skips
            || was.acks.zip(now.acks).is_some_and(|((_, highest), (first, _))| {
                longest_step > 0 && u64::from(ahead(first, highest)) > UNUSUAL * longest_step
            });
    }
    let is_steady = before.improbable_silence(STEADY).is_some_and(|improbable| silence > improbable);
    // One connection in a few may skip bytes that the network has just lost.
    (skipped > 0 && 2 * skipped >= carried_on) || (is_unusual && (unexplained || (is_steady && !is_next)))
}
