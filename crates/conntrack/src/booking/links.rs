//! Books a connection's packets, loss and delay for each link between two taps that it crosses.

use crosstap_packet::Side;
use crosstap_record::{
    Booking, Direction, LinkBooking, PartialScope, Passage, Passages, Record, RttTerms, TrackerOutput,
    Traffic,
};
use crosstap_tcp::{BookedDirection, Connection, Rules};
use crosstap_timing::{BOOKING_PERIOD, CaptureTime};

use crate::marks::FeedMarks;

/// What a connection has booked for its links in one period. It is large, so it is filled in place.
#[derive(Default)]
pub(super) struct BookedLinks {
    /// `None` if nothing has been booked.
    client: Option<Side>,
    /// Client to server, then server to client.
    passages: [Passages; 2],
}

impl BookedLinks {
    /// Books the links of the period whose traffic is in `period`, and takes out of that the loss that it has booked
    /// in another row. `line` is the line up to which the other connections have been booked.
    pub fn book(
        &mut self,
        connection: &Connection,
        record: &Record,
        period: &mut Booking,
        [line, now]: [CaptureTime; 2],
        (rules, marks): (&Rules, &FeedMarks),
        out: &mut dyn TrackerOutput,
    ) {
        let client = if record.client < record.server { Side::Low } else { Side::High };
        let is_left_out = period.scope == Some(PartialScope::OwnTaps);
        let had_gap = &|tap, since| marks.has_gap(tap, record, since..now);
        let is_behind = &|tap, since| marks.is_behind(tap, record, since..now);
        let direction = |sender, own: &Direction, traffic: &Traffic| {
            let packets = if record.is_attempt() { 0 } else { traffic.packets().max(0).cast_unsigned() };
            let counts_loss = own.lost_between_taps.is_some();
            let new_loss = traffic.counts[Traffic::LOST_BETWEEN_TAPS].try_into().unwrap_or(0);
            BookedDirection {
                sender,
                packets,
                counts_loss,
                new_loss,
                is_left_out,
                had_gap,
                is_behind,
                open_after: line,
                now,
            }
        };
        let mut booking = LinkBooking {
            record,
            passages: [
                connection.passages(direction(client, &record.c2s, &period.traffic[0]), rules),
                connection.passages(direction(client.other(), &record.s2c, &period.traffic[1]), rules),
            ],
            rtt: period.rtt,
            scope: period.scope,
        };
        for passage in booking.passages.iter_mut().flatten().filter(|own| own.missed_bytes != [0; 2]) {
            // Late packets come out of turn, so a tap can seem to have skipped bytes, and that can show at any later time.
            if !is_left_out && marks.had_late_packets(record, record.first_seen) {
                passage.missed_bytes = [0; 2];
            }
        }
        if booking.passages.iter().flatten().any(Passage::is_news) {
            let time =
                record.first_seen.max(record.last_seen.saturating_sub(BOOKING_PERIOD))..record.last_seen;
            let is_in_order = |at: usize, own: &Passage| {
                let (sender, link) = ([client, client.other()][at], (own.up, own.down));
                let is_skipped = |tap| own.lost != 0 && connection.may_stand_between(sender, tap, link);
                !(marks.clock_moves.disorder(link, &time, now)
                    || marks.clock_moves.displaced(record, now).any(is_skipped))
            };
            if (0..2).all(|at| booking.passages[at].iter().all(|own| is_in_order(at, own))) {
                out.book_links(&booking);
            } else {
                let passages = [0, 1].map(|at| {
                    let new = period.traffic[at].counts[Traffic::LOST_BETWEEN_TAPS];
                    // The clock may also have taken its tap out from between two others.
                    let has_third_tap = booking.passages[at].len() > 1;
                    let told = |own: &Passage| {
                        let told =
                            if own.is_of_stall() || is_in_order(at, own) { *own } else { doubted(own, new) };
                        Passage { is_unsure: has_third_tap, ..told }
                    };
                    booking.passages[at].iter().map(told).collect()
                });
                out.book_links(&LinkBooking { passages, ..booking });
            }
            book_stalls(&booking.passages, period, out);
        }
        if is_left_out {
            // The last period counted, or it would have held nothing back. So what it held back counts too.
            let new = |at: usize| period.traffic[at].counts[Traffic::LOST_BETWEEN_TAPS];
            let passages = [0, 1].map(|at| held_back(&booking.passages[at], new(at)));
            if passages.iter().any(|passages| !passages.is_empty()) {
                out.book_links(&LinkBooking { record, passages, rtt: RttTerms::default(), scope: None });
            }
        }
        self.client = Some(client);
        if booking.passages.iter().any(|passages| !passages.is_empty()) {
            self.passages = booking.passages;
        }
    }

    pub fn mark_booked(&self, connection: &mut Connection) {
        let Some(client) = self.client else { return };
        connection.mark_booked(client, &self.passages[0]);
        connection.mark_booked(client.other(), &self.passages[1]);
    }
}

/// What is left of a passage while a clock at one of its ends is out of order. Any of its direction's `new` loss may be its own.
fn doubted(passage: &Passage, new: i64) -> Passage {
    let &Passage { up, down, packets, segments, is_guessed, may_be_sampled, lost, maybe_lost, .. } = passage;
    let unplaced = lost.saturating_abs().max(new.try_into().unwrap_or(i32::MAX));
    let maybe_lost = maybe_lost.saturating_add(unplaced);
    Passage { packets, segments, is_guessed, may_be_sampled, maybe_lost, ..Passage::between(up, down) }
}

/// Books the loss of stalls in the totals as the links have it: in the minute of the fault, and whatever the gaps.
fn book_stalls(passages: &[Passages; 2], period: &mut Booking, out: &mut dyn TrackerOutput) {
    for (at, passages) in passages.iter().enumerate() {
        for passage in passages.iter().filter(|passage| passage.is_of_stall() && passage.lost != 0) {
            period.traffic[at].counts[Traffic::LOST_BETWEEN_TAPS] -=
                i64::from(passage.lost + passage.set_aside);
            let time = passage.lost_earlier().unwrap_or(period.time);
            // What a gap had kept from the link was left out of the totals too.
            let scopes = [period.scope.map(|_| PartialScope::OtherTaps), Some(PartialScope::OwnTaps)];
            for (scope, lost) in
                scopes.into_iter().zip([passage.lost, passage.set_aside]).filter(|own| own.1 != 0)
            {
                let mut traffic = [Traffic::default(); 2];
                traffic[at].known = 1 << Traffic::LOST_BETWEEN_TAPS;
                traffic[at].counts[Traffic::LOST_BETWEEN_TAPS] = lost.into();
                out.book(&Booking {
                    time,
                    scope,
                    traffic,
                    counted: None,
                    rtt: RttTerms::default(),
                    ..*period
                });
            }
        }
    }
}

/// What `passages` have lost beyond the `new` loss of their period, which is what the last line held back.
fn held_back(passages: &[Passage], new: i64) -> Passages {
    let flowing = || passages.iter().filter(|passage| !passage.is_of_stall());
    let mut rest = flowing().map(|passage| i64::from(passage.lost)).sum::<i64>() - new;
    let share = |passage: &Passage| {
        let lost = rest.min(passage.lost.into());
        (lost > 0).then(|| {
            rest -= lost;
            let lossy_directions = passage.lossy_directions;
            Passage { lost: lost as i32, lossy_directions, ..Passage::between(passage.up, passage.down) }
        })
    };
    flowing().filter_map(share).collect()
}
