//! When a receiver's acknowledgements must be looked at one by one.

use crosstap_packet::Segment;

use crate::connection::HalfConnection;

impl HalfConnection {
    /// Whether any ordinary acknowledgement may settle a doubt, which only the general path looks for.
    #[inline(always)]
    pub fn has_telling_acks(&self) -> bool {
        self.stream.loss.boxed().is_some() && (self.may_answer_syn_ack_again() || self.awaits_whole_sack())
    }

    /// Whether some of them may, as [`tells_of_frame`](Self::tells_of_frame) says.
    #[inline(always)]
    pub fn awaits_frame(&self) -> bool {
        self.awaited_frame().is_some()
    }

    /// Whether this one covers the resent frame that it awaits, or shows that its segments have shrunk.
    #[inline(always)]
    pub fn tells_of_frame(&self, ack: &Segment) -> bool {
        self.awaited_frame().is_some_and(|frame| frame.is_covered_by(ack) || frame.has_shrunk_at(ack))
    }
}
