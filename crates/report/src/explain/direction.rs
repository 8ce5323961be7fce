//! What a record shows of the packets to one of its endpoints.

use crosstap_export::Labels;
use crosstap_packet::TapId;
use crosstap_record::{Direction, Ending, Handshake, PartialScope, Record};
use crosstap_timing::Micros;

use super::tap_names;
use super::units::{bytes, counted, number, rate};

pub const NO_LOSS: &str = "No loss seen.";

/// A transfer is long from this many round trips on. In a shorter one, the handshake and slow start set the pace.
const LEAST_ROUND_TRIPS: f64 = 20.0;
/// A window that is open has room for about a segment (RFC 9293, section 3.8.6.2.2).
const LEAST_WINDOW_BYTES: u64 = 1_000;

pub struct DirectionView<'a> {
    pub record: &'a Record,
    pub labels: &'a Labels,
    /// "client" or "server".
    pub receiver: &'a str,
    pub own: &'a Direction,
    /// The receiver's own packets, which carry its window.
    pub back: &'a Direction,
}

impl DirectionView<'_> {
    pub fn sentences(&self) -> Vec<String> {
        if self.own.taps.is_empty() {
            return vec!["No tap saw a packet.".into()];
        }
        let Direction { spurious_retransmissions, reordered, gap_bytes, .. } = *self.own;
        let any = |count: Option<u32>| count.filter(|&count| count > 0);
        let resent = any(self.own.retransmissions).map(|count| {
            let needless =
                any(spurious_retransmissions).map(|count| format!(", {} needlessly", number(count)));
            format!("{} sent again{}.", counted(count, "segment"), needless.unwrap_or_default())
        });
        let reordered =
            any(reordered).map(|count| format!("{} came out of order.", counted(count, "segment")));
        let missed = gap_bytes.filter(|&missed| missed > 0).map(|missed| {
            format!(
                "{} arrived that no tap showed, which is the capture's loss and not the network's.",
                bytes(missed)
            )
        });
        let rest = [resent, Some(self.volume()), self.window(), reordered, missed, Some(self.taps())];
        self.loss().into_iter().chain(rest.into_iter().flatten()).collect()
    }

    fn loss(&self) -> Vec<String> {
        let Direction { lost_before_tap, lost_between_taps, lost_after_tap, lost_between, .. } = *self.own;
        let name = |tap| self.labels.tap_name(tap);
        let [first, last] = match (&self.own.taps[..], self.order()) {
            (&[only], _) => [name(only); 2],
            ([_, _], Some(order)) => order,
            _ => ["the first tap", "the last tap"],
        };
        let between = match lost_between {
            Some((up, down)) if self.own.taps.len() <= 2 => {
                format!("between {} and {}", name(up), name(down))
            }
            Some((up, down)) => format!("between taps (the most between {} and {})", name(up), name(down)),
            None => "between taps".into(),
        };
        let places = [
            (lost_before_tap, format!("before {first}")),
            (lost_between_taps, between),
            (lost_after_tap, format!("after {last}")),
        ];
        let phrase = |(lost, place): (Option<u32>, String)| {
            Some(format!("{} lost {place}.", number(lost.filter(|&lost| lost > 0)?)))
        };
        let mut sentences = Vec::from_iter(places.into_iter().filter_map(phrase));
        match (sentences.is_empty(), lost_before_tap, lost_after_tap) {
            _ if self.record.is_attempt() => {}
            (true, None, _) => sentences.push("Loss cannot be told.".into()),
            (_, _, None) => sentences.push(format!("Loss after {last} cannot be told.")),
            (true, ..) => sentences.push(self.without_counted_loss(first)),
            (false, ..) => {}
        }
        sentences
    }

    /// Loss shows only once a later segment or a retransmission reaches a tap, so counts of zero do not rule it out.
    fn without_counted_loss(&self, first: &str) -> String {
        match (self.unshown_bytes(), self.own.unclassified) {
            (unshown @ 1.., _) => format!(
                "{} were sent that no tap showed, and were not seen to arrive. They may have been lost before {first}.",
                bytes(unshown.into())
            ),
            (_, Some(count @ 1..)) => format!("Loss cannot be told for {}.", counted(count, "segment")),
            _ if self.record.ending == Ending::Fin => NO_LOSS.into(),
            _ => format!(
                "No loss up to the last packet seen. Whether later ones were lost before {first} cannot be told without an \
                 orderly close."
            ),
        }
    }

    /// What the sequence numbers span beyond the payload that was shown or acknowledged.
    fn unshown_bytes(&self) -> u32 {
        const SYN_AND_FIN: u32 = 2;
        let span = self.own.first_seq.zip(self.own.last_seq).map(|(first, last)| last.wrapping_sub(first));
        let unshown = span.map_or(0, |span| span.wrapping_sub(self.data_bytes() as u32).cast_signed());
        let has_syn = self.record.handshake != Handshake::Midstream;
        u32::try_from(unshown).ok().filter(|&own| own > SYN_AND_FIN).map_or(0, |own| own - u32::from(has_syn))
    }

    /// The payload without retransmissions, with what only the taps missed.
    pub fn data_bytes(&self) -> u64 {
        let Direction { bytes, retransmitted_bytes, gap_bytes, first_seq, last_seq, .. } = *self.own;
        let most = bytes.saturating_add(gap_bytes.unwrap_or(0));
        let estimate = most - retransmitted_bytes.unwrap_or(0).min(bytes);
        // A retransmission whose original no tap saw is in `bytes` only once. The sequence numbers tell how much that is.
        let ends = first_seq.zip(last_seq).filter(|_| self.own.lost_before_tap != Some(0));
        let Some((first, last)) = ends else { return estimate };
        let syn_and_fin = u32::from(self.record.handshake != Handshake::Midstream)
            + u32::from(self.record.ending == Ending::Fin);
        let more = last.wrapping_sub(first).wrapping_sub(syn_and_fin).wrapping_sub(estimate as u32);
        let least = if retransmitted_bytes.is_some() { estimate } else { 0 };
        estimate.saturating_add_signed(more.cast_signed().into()).clamp(least, most)
    }

    fn lasted(&self) -> Micros {
        self.record.last_seen.saturating_since(self.record.first_seen)
    }

    /// What the direction carried in an average round trip, if the transfer is long.
    fn flight_bytes(&self) -> Option<u64> {
        let round_trips = self.lasted().as_micros() as f64 / f64::from(self.record.rtt_mean_us?.max(1));
        let flight_bytes = (self.data_bytes() as f64 / round_trips) as u64;
        (round_trips >= LEAST_ROUND_TRIPS && flight_bytes >= LEAST_WINDOW_BYTES).then_some(flight_bytes)
    }

    fn volume(&self) -> String {
        let packets = counted(self.own.packets, "packet");
        let data = self.data_bytes();
        match (data, self.lasted()) {
            (0, _) => format!("{packets} without data."),
            (_, Micros::ZERO) => format!("{} in {packets}.", bytes(data)),
            (_, time) => format!("{} in {packets}, at {} on average.", bytes(data), rate(data, time)),
        }
    }

    /// A record counts only windows of zero, so one that was merely small does not show.
    fn window(&self) -> Option<String> {
        let receiver = self.receiver;
        match self.back.zero_windows {
            Some(count @ 1..) => Some(format!(
                "The {receiver}'s window held the sender back: it had no room for more data, as it said in {}.",
                counted(count, "packet")
            )),
            _ if self.own.bytes == 0 => None,
            Some(0) => Some(match self.flight_bytes().map(bytes) {
                Some(flight) => format!(
                    "The {receiver}'s window never closed. It set the pace throughout only if it was about {flight}, \
                     the data of an average round trip."
                ),
                None => format!("The {receiver}'s window never closed."),
            }),
            None => Some(format!("The {receiver}'s window was not seen.")),
        }
    }

    /// The direction's taps, one on each line. If their order is known, all but the first begin with "then".
    pub fn route(&self) -> Vec<String> {
        match self.order().filter(|_| self.own.taps.len() == 2) {
            Some([up, down]) => vec![up.into(), format!("then {down}")],
            None => {
                let taps = self.labels.sorted_by_name(&self.own.taps);
                taps.into_iter().map(|tap| self.labels.tap_name(tap).into()).collect()
            }
        }
    }

    fn taps(&self) -> String {
        let all = tap_names(&self.own.taps, self.labels);
        match (self.own.taps.len(), self.order()) {
            (1, _) => format!("Seen at {all}."),
            (2, Some([up, down])) => format!("Seen at {up}, then at {down}."),
            (_, Some([up, down])) => format!("Seen at {all}, with {up} before {down}."),
            // Without a count of loss between them, they may have shared the packets out.
            (_, None) if self.own.lost_between_taps.is_none() => format!("Seen at {all}."),
            (_, None) => format!("Seen at {all}, in an order that the record does not show."),
        }
    }

    /// Two of its taps, the upstream one first. A record has their order where something was lost between them. If
    /// that was on the way back and this direction crossed the same taps in series, it met them the other way round.
    fn order(&self) -> Option<[&str; 2]> {
        let is_mirrored = self.own.lost_between_taps.is_some() && self.own.taps == self.back.taps;
        let turned = self.back.lost_between.filter(|_| is_mirrored).map(|(up, down)| (down, up));
        let pair = self.own.lost_between.or(turned).or_else(|| self.order_of_handshake());
        pair.map(|(up, down)| [up, down].map(|tap| self.labels.tap_name(tap)))
    }

    /// If both directions crossed the same taps in series, the one that first showed a direction is nearer to its sender.
    /// A wrong clock cannot swap the two, but only makes one tap the first of both.
    fn order_of_handshake(&self) -> Option<(TapId, TapId)> {
        let Record { handshake, rtt_taps, c2s, s2c, .. } = self.record;
        // Some packet then passed them all, so they are not the taps of two routes.
        let is_in_series = |own: &Direction| {
            own.lost_between_taps.is_some()
                && own.sightings > own.packets.saturating_mul(own.taps.len().saturating_sub(1) as u64)
        };
        let is_shown = *handshake == Handshake::Complete
            && self.record.partial_scope() != Some(PartialScope::OwnTaps)
            && c2s.taps == s2c.taps
            && [c2s, s2c].into_iter().all(is_in_series);
        let (of_client, of_server) = rtt_taps.filter(|(first, second)| is_shown && first != second)?;
        Some(if std::ptr::eq(self.own, c2s) { (of_client, of_server) } else { (of_server, of_client) })
    }
}
