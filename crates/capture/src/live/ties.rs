//! Orders frames with equal timestamps that lie in several rings.
//!
//! The kernel may cut a large segment up after it has stamped it. If the flow spills into another ring just then, only
//! the pieces' sequence numbers tell their order.

use crosstap_packet::{Packet, Parser};

use super::round::WaitingFrame;

/// `frames` are in time order.
pub(super) fn order_pieces(
    frames: &mut [WaitingFrame],
    parse: impl Fn(&mut Parser, &WaitingFrame) -> Option<Packet>,
) {
    for equals in frames.chunk_by_mut(|a, b| a.time_ns == b.time_ns) {
        if equals[0].ring == equals[equals.len() - 1].ring || equals.iter().any(|frame| frame.notes.restamped)
        {
            continue;
        }
        let mut parser = Parser::default();
        let Some(first) = parse(&mut parser, &equals[0]) else { continue };
        let with_place = |frame: &WaitingFrame| {
            let Packet { key, segment, .. } = parse(&mut parser, frame)?;
            let is_piece = (key, segment.sender) == (first.key, first.segment.sender) && segment.len > 0;
            is_piece.then_some((segment.seq.wrapping_sub(first.segment.seq) as i32, *frame))
        };
        if let Some(mut pieces) = equals.iter().map(with_place).collect::<Option<Vec<_>>>() {
            pieces.sort_by_key(|&(place, _)| place);
            equals.iter_mut().zip(pieces).for_each(|(frame, (_, piece))| *frame = piece);
        }
    }
}
