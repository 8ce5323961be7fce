//! What is remembered of a silent connection, and how a later piece of it starts from there.
//!
//! A *dormant* connection is a few dozen bytes: who its client is, when it began, and where its numbers stand at
//! each tap. It has no counts, so the *piece* that resumes it counts from zero, and yet judges its segments
//! against what came before.

mod evidence;
mod half;
mod origin;
mod outlook;
mod pieces;
mod recount;

use crosstap_packet::{FlowKey, Segment, Side, TapId};
use crosstap_record::{Outcome, PartialReasons, PartialScope, Record};

pub use self::half::{Revival, Standing};
use self::origin::Origin;
pub use self::origin::Resumed;
pub use self::outlook::{MAX_RETRY_SILENCE_US, is_retry_due, may_go_on};
pub use self::pieces::Pieces;
pub use self::recount::Recount;
use crate::connection::FullState;
use crate::rtt::Estimate;
use crate::stored::{Reader, Stored};
use crate::{Connection, Rules};

impl Connection {
    /// Appends its dormant form, in the format of [`crate::STATE_VERSION`]. `record` is its own, and was
    /// counted under `scope`.
    pub fn encode_dormant(
        &self,
        key: &FlowKey,
        record: &Record,
        scope: Option<PartialScope>,
        rules: &Rules,
        out: &mut Vec<u8>,
    ) {
        self.read(rules, |full| {
            Origin::of(key, record).put_before(full.last_us, out);
            match full.rtt.estimate() {
                Estimate::About(rtt_us) | Estimate::AtMost(rtt_us) => rtt_us.saturating_add(1).put(out),
                Estimate::Unknown => 0u32.put(out),
            }
            full.put_dormant_halves(out);
        });
        let mut taps = self.earlier_taps().to_vec();
        taps.extend(record.c2s.taps.iter().chain(&record.s2c.taps));
        taps.sort_unstable();
        taps.dedup();
        taps.put(out);
        Recount::after(record, self.recount(), scope).put(out);
        self.put_shifts(out);
    }

    /// The piece that begins with `segment`, if that proves to belong to a `dormant` connection. That one's last
    /// packet was at `last_seen_us`, and `version` is the one in which it was encoded.
    pub fn resume(
        dormant: &[u8],
        version: u8,
        last_seen_us: u64,
        (tap, segment): (TapId, &Segment),
        rules: &Rules,
    ) -> Option<Connection> {
        let input = &mut Reader { bytes: dormant, version };
        let origin = Origin::get_before(last_seen_us, input)?;
        let mut full = FullState::starting_at(segment.time_us);
        if let Some(rtt_us) = u32::get(input)?.checked_sub(1) {
            // The route may have changed, so it is not a sample.
            full.rtt.note_handshake(rtt_us, false);
        }
        let silence_us = segment.time_us.saturating_sub(last_seen_us);
        full.get_dormant_halves(silence_us, input)?;
        let positions = [Side::Low, Side::High].map(|side| full.position(side));
        let (earlier_taps, recount) = Stored::get(input)?;
        full.resumed = Some(Box::new(Resumed { origin, silence_us, positions, earlier_taps, recount }));

        let mut connection = Connection::with_shifts(full, input)?;
        let translated = connection.translate(tap, segment);
        let is_own = connection.read(rules, |full| full.is_resumed_by(tap, &translated, silence_us, rules));
        is_own.then(|| {
            connection.observe_by_general_path(tap, segment, rules);
            connection
        })
    }

    /// Why the pieces before this one were partial, apart from outages.
    pub fn inherited_reasons(&self) -> PartialReasons {
        self.resumed().map_or_else(PartialReasons::default, |resumed| resumed.origin.reasons)
    }

    /// The last packet of the piece before this one.
    #[inline]
    pub fn silent_since_us(&self) -> Option<u64> {
        Some(self.first_seen_us().saturating_sub(self.resumed()?.silence_us))
    }

    /// The taps that saw the pieces before this one.
    pub fn earlier_taps(&self) -> &[TapId] {
        self.resumed().map_or(&[], |resumed| &resumed.earlier_taps)
    }

    /// Present in a later piece, if the first one left the handshake pending.
    #[inline]
    pub fn recount(&self) -> Option<&Recount> {
        self.resumed()?.recount.as_deref()
    }

    /// Notes that the summaries now count the connection as `outcome`.
    pub fn mark_recounted(&mut self, outcome: Outcome) {
        if let Some(recount) = self.full_mut().and_then(|full| full.resumed.as_mut()?.recount.as_mut()) {
            recount.booked = Some(outcome);
        }
    }

    #[inline]
    fn resumed(&self) -> Option<&Resumed> {
        self.full().ok()?.resumed.as_deref()
    }
}
