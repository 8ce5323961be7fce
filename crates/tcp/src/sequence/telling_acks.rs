//! When a receiver's acknowledgements must be looked at one by one.

use crate::connection::HalfConnection;

impl HalfConnection {
    /// Whether an ordinary acknowledgement may settle a doubt, which only the general path looks for.
    #[inline(always)]
    pub fn has_telling_acks(&self) -> bool {
        self.stream.loss.boxed().is_some_and(|boxed| {
            boxed.awaited_frame.is_some() || self.may_answer_syn_ack_again() || self.awaits_whole_sack()
        })
    }
}
