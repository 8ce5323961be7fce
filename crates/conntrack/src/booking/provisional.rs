//! Remembers the loss that is booked while a tap owes time, and takes it back if that tap turns out to have seen the connection.
//!
//! The packets and the retransmissions that other taps showed stay true. But where they were lost, and what no tap saw, was
//! judged without that tap. Few bookings say anything of that, so few are remembered.

use std::net::SocketAddr;

use crosstap_packet::{FlowKey, TapId};
use crosstap_record::{
    Booking, LinkBooking, PartialScope, Passage, Record, RecordBatch, RttTerms, Taps, TrackerOutput, Traffic,
};
use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

use super::lines::next_line;
use crate::bytes::{put_with_length, take_with_length};

#[derive(Default)]
pub(crate) struct ProvisionalLoss {
    /// Each coded [`Judgement`], with the end of its booking period. No later packet bears on it.
    all: Vec<(CaptureTime, FlowKey, Box<[u8]>)>,
    coded_bytes: usize,
    /// When a delta last held all of them. Later ones hold only the last `added`.
    stored: Option<CaptureTime>,
    added: usize,
}

/// What one booking said of a connection's loss. Its fields and their order are part of the deltas' format.
#[derive(Serialize, Deserialize)]
struct Judgement {
    ends: [SocketAddr; 2],
    taps: [Taps; 2],
    /// A time in the minute that has it.
    time: CaptureTime,
    period_end: CaptureTime,
    is_partial: bool,
    /// By direction, the counts in [`Traffic::JUDGED`].
    counts: [[i64; Traffic::JUDGED.end - Traffic::JUDGED.start]; 2],
    /// The direction, the link's taps, its loss, and its lossy directions.
    links: Vec<(bool, [TapId; 2], i32, i8)>,
}

/// Passes bookings on, and shows them to the `ledger` while a tap owes time from `owed_from` on.
pub(super) struct Books<'a> {
    pub out: &'a mut dyn TrackerOutput,
    pub ledger: &'a mut ProvisionalLoss,
    pub owed_from: Option<CaptureTime>,
}

impl Books<'_> {
    fn is_provisional(&self, record: &Record, scope: Option<PartialScope>) -> bool {
        self.owed_from.is_some_and(|from| from < next_line(record.last_seen))
            && scope != Some(PartialScope::OwnTaps)
    }

    #[cold]
    fn note(&mut self, booking: &Booking) {
        let counts = booking.traffic.map(|own| std::array::from_fn(|at| own.counts[Traffic::JUDGED][at]));
        if self.is_provisional(booking.record, booking.scope) && counts.as_flattened().iter().any(|&n| n != 0)
        {
            self.ledger.add(&Judgement { counts, ..Judgement::blank(booking) });
        }
    }

    #[cold]
    fn note_links(&mut self, &LinkBooking { record, ref passages, scope, .. }: &LinkBooking) {
        for (passages, is_back) in passages.iter().zip([false, true]) {
            for own in passages.iter().filter(|own| own.lost != 0) {
                if self.is_provisional(record, scope) {
                    let time = own.lost_earlier().unwrap_or(record.last_seen);
                    self.ledger.add(&Judgement {
                        links: vec![(is_back, [own.up, own.down], own.lost, own.lossy_directions)],
                        ..Judgement::blank(&Booking { time, scope, ..Booking::blank(record) })
                    });
                }
            }
        }
    }
}

impl TrackerOutput for Books<'_> {
    fn write(&mut self, batch: &RecordBatch) {
        self.out.write(batch);
    }

    #[inline(always)]
    fn book(&mut self, booking: &Booking) {
        if self.owed_from.is_some() {
            self.note(booking);
        }
        self.out.book(booking);
    }

    #[inline(always)]
    fn book_links(&mut self, booking: &LinkBooking) {
        if self.owed_from.is_some() {
            self.note_links(booking);
        }
        self.out.book_links(booking);
    }
}

impl Judgement {
    fn blank(booking: &Booking) -> Judgement {
        Judgement {
            ends: [booking.client, booking.server],
            taps: booking.taps.map(Taps::from_slice),
            time: booking.time,
            period_end: next_line(booking.record.last_seen),
            is_partial: booking.scope.is_some(),
            counts: Default::default(),
            links: Vec::new(),
        }
    }

    /// Moves its counts to what is left out. A link keeps its loss as a doubt, since it may be that link's after all.
    fn take_back(&self, out: &mut dyn TrackerOutput) {
        let record = &Record::blank(self.ends, self.taps.clone(), self.time);
        let scope = self.is_partial.then_some(PartialScope::OtherTaps);
        if self.links.is_empty() {
            for (scope, sign) in [(scope, -1), (Some(PartialScope::OwnTaps), 1)] {
                let traffic = self.counts.map(|counts| {
                    let mut traffic = Traffic::default();
                    for (at, count) in Traffic::JUDGED.zip(counts).filter(|&(_, count)| count != 0) {
                        (traffic.counts[at], traffic.known) =
                            (count.saturating_mul(sign), traffic.known | 1 << at);
                    }
                    traffic
                });
                out.book(&Booking { scope, traffic, ..Booking::blank(record) });
            }
        }
        for &(is_back, [up, down], lost, directions) in &self.links {
            let mut booking =
                LinkBooking { record, passages: Default::default(), rtt: RttTerms::default(), scope };
            booking.passages[usize::from(is_back)].push(Passage {
                lost: lost.saturating_neg(),
                maybe_lost: lost,
                lossy_directions: directions.saturating_neg(),
                ..Passage::between(up, down)
            });
            out.book_links(&booking);
        }
    }
}

impl ProvisionalLoss {
    fn add(&mut self, judgement: &Judgement) {
        self.push(judgement, postcard::to_stdvec(judgement).expect("it has only numbers").into());
        self.added += 1;
    }

    fn push(&mut self, &Judgement { ends: [client, server], period_end, .. }: &Judgement, coded: Box<[u8]>) {
        if let Some((key, _)) = FlowKey::of(client, server) {
            self.coded_bytes += coded.len();
            self.all.push((period_end, key, coded));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Takes back what late packets from `time` on bear on, for the keys that `have_some`.
    pub fn take_back(
        &mut self,
        time: CaptureTime,
        have_some: impl Fn(&FlowKey) -> bool,
        out: &mut dyn TrackerOutput,
    ) {
        self.remove(
            |period_end, key| time < period_end && have_some(key),
            |coded| postcard::from_bytes::<Judgement>(coded).expect("it has been read before").take_back(out),
        );
    }

    /// Lets stand what no packet from `settled` on bears on.
    #[inline]
    pub fn forget(&mut self, settled: CaptureTime) {
        if !self.all.is_empty() {
            self.remove(|period_end, _| period_end <= settled, |_| {});
        }
    }

    fn remove(&mut self, is_gone: impl Fn(CaptureTime, &FlowKey) -> bool, mut visit: impl FnMut(&[u8])) {
        for (.., coded) in self.all.extract_if(.., |(period_end, key, _)| is_gone(*period_end, key)) {
            visit(&coded);
            (self.coded_bytes, self.stored) = (self.coded_bytes - coded.len(), None);
        }
        if self.stored.is_none() {
            self.all.shrink_to_fit();
        }
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.all.capacity() * size_of::<(CaptureTime, FlowKey, Box<[u8]>)>() + self.coded_bytes
    }

    fn is_due_whole(&self, needed_from: CaptureTime) -> bool {
        self.stored.is_none_or(|stored| stored < needed_from)
    }

    pub fn delta_bytes_estimate(&self, needed_from: CaptureTime) -> usize {
        let count = if self.is_due_whole(needed_from) { self.all.len() } else { self.added };
        2 + count * (1 + self.coded_bytes.div_ceil(self.all.len().max(1)))
    }

    /// Appends its part of the delta at `horizon`, which makes those before `needed_from` needless: whether it is whole,
    /// and a list.
    pub fn put(&mut self, needed_from: CaptureTime, horizon: CaptureTime, out: &mut Vec<u8>) {
        let (is_whole, added) = (self.is_due_whole(needed_from), std::mem::take(&mut self.added));
        if is_whole {
            self.stored = Some(horizon);
        }
        let due = self.all.iter().rev().take(if is_whole { usize::MAX } else { added });
        out.push(is_whole.into());
        put_with_length(out, |out| {
            due.for_each(|(.., coded)| put_with_length(out, |out| out.extend_from_slice(coded)))
        });
    }

    /// Reads its part of the delta that was `taken` then. Deltas come newest first, and none before a whole one counts.
    pub fn load(&mut self, input: &mut &[u8], taken: CaptureTime) -> Option<()> {
        let (is_whole, list) = (*input.split_off_first()? != 0, &mut take_with_length(input)?);
        if self.stored.is_none() {
            while !list.is_empty() {
                let coded = take_with_length(list)?;
                self.push(&postcard::from_bytes(coded).ok()?, coded.into());
            }
            self.stored = is_whole.then_some(taken);
        }
        Some(())
    }
}
