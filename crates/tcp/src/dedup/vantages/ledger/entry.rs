//! The headers by which a ledger knows a packet again.

use crosstap_packet::{Marks, Segment};

use crate::dedup::same_tap::MAX_IDS_APART;
use crate::seq::{SegmentExt, SeqNumber, ShortTime, Timestamp};
use crate::stored::{StateReader, Stored, stored_struct};

/// What routers leave alone. A missing timestamp or IP ID is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Headers {
    pub(super) end: SeqNumber,
    pub(super) len: u32,
    pub(super) ack: SeqNumber,
    pub(super) ts_val: Timestamp,
    pub(super) ip_id: u16,
    /// A hash of the first SACK block, the echo and the window.
    rest: u16,
}

stored_struct!(Headers { end, len, ack, ts_val, ip_id, rest });

impl Headers {
    pub(super) fn of(segment: &Segment) -> Headers {
        let rest = [segment.sack_start, segment.sack_end_or_zero(), segment.ts_ecr, segment.window.into()];
        let rest =
            rest.into_iter().fold(0u32, |hash, own| (hash.rotate_left(15) ^ own).wrapping_mul(0x9e37_79b1));
        Headers {
            end: segment.end(),
            len: segment.seq_len(),
            ack: segment.ack(),
            ts_val: if segment.marks.any(Marks::TIMESTAMPS) { segment.ts_val() } else { Timestamp(0) },
            ip_id: segment.ip_id,
            rest: (rest >> u16::BITS) as u16,
        }
    }

    /// Those of the newest packet that has these numbers.
    pub(super) fn at(end: SeqNumber, ack: SeqNumber, ts_val: Timestamp, ip_id: u16) -> Headers {
        Headers { end, ack, ts_val, ip_id, ..Headers::default() }
    }

    pub(super) fn start(&self) -> SeqNumber {
        self.end - self.len
    }

    pub(super) fn is_bare(&self) -> bool {
        self.ip_id == 0 && self.ts_val.0 == 0
    }

    /// Whether no other packet can have them. Duplicate ACKs can share a timestamp.
    pub(super) fn is_unique(&self) -> bool {
        self.ip_id != 0 || (self.len > 0 && !self.is_bare())
    }

    /// Whether both are one packet's. An IP ID says so even if a device has changed the options.
    pub(super) fn is_same_packet(&self, other: &Headers) -> bool {
        self == other || (self.ip_id != 0 && self.ip_id == other.ip_id && self.has_numbers_of(other))
    }

    pub(super) fn has_numbers_of(&self, other: &Headers) -> bool {
        (self.end, self.len, self.ack) == (other.end, other.len, other.ack)
    }

    /// Whether they share bytes, but not all.
    pub(super) fn is_cut_otherwise(&self, other: &Headers) -> bool {
        (self.end.is_after(other.start()) && other.end.is_after(self.start()))
            && (self.len > 0 && other.len > 0)
            && (self.end, self.len) != (other.end, other.len)
    }

    /// Whether any number shows that this packet was sent after `other`.
    pub(super) fn is_after(&self, other: &Headers, ids_count: bool) -> bool {
        self.end.is_after(other.end)
            || self.ack.is_after(other.ack)
            || match ids_count
                && self.ip_id != 0
                && other.ip_id != 0
                && self.ip_id.wrapping_sub(other.ip_id).cast_signed().unsigned_abs() <= MAX_IDS_APART
            {
                true => self.has_id_after(other),
                false => self.ts_val.0 != 0 && other.ts_val.0 != 0 && self.ts_val.is_after(other.ts_val),
            }
    }

    fn has_id_after(&self, other: &Headers) -> bool {
        self.ip_id != 0
            && other.ip_id != 0
            && (1..=MAX_IDS_APART).contains(&self.ip_id.wrapping_sub(other.ip_id))
    }

    /// The newer of each number.
    pub(super) fn later(&self, other: &Headers) -> Headers {
        let ts_val = if self.ts_val.0 == 0 { other.ts_val } else { self.ts_val.later(other.ts_val) };
        let ip_id = if self.has_id_after(other) { self.ip_id } else { other.ip_id };
        Headers::at(self.end.later(other.end), self.ack.later(other.ack), ts_val, ip_id)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) headers: Headers,
    /// Of its first sighting.
    pub(super) time: ShortTime,
    /// A bit for each lane.
    pub(super) shown_by: u16,
    /// If it was taken for a copy of an unlisted packet, the lanes that must have shown that one.
    pub(super) spared: u16,
}

/// Oldest first. Each is stored as its distance from the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Entries(pub(super) std::collections::VecDeque<Entry>);

impl Entries {
    /// With their places, at least those that have the numbers of `headers` or share bytes with them.
    #[inline(always)]
    pub(super) fn like(&self, headers: &Headers) -> impl Iterator<Item = (usize, &Entry)> {
        let ((front, back), start, mut next) = (self.0.as_slices(), headers.start(), 0);
        let search = move |entries: &[Entry]| match headers.len {
            0 => entries.iter().position(|own| own.headers.ack == headers.ack),
            _ => entries.iter().position(|own| own.headers.end.is_after(start)),
        };
        std::iter::from_fn(
            #[inline(always)]
            move || {
                let in_back = next.max(front.len());
                let at = match search(front.get(next..).unwrap_or_default()) {
                    Some(at) => next + at,
                    None => in_back + search(&back[in_back - front.len()..])?,
                };
                next = at + 1;
                Some((at, &self.0[at]))
            },
        )
    }
}

impl Stored for Entries {
    fn put(&self, out: &mut Vec<u8>) {
        (self.0.len() as u32).put(out);
        let mut earlier = Entry::default();
        for entry @ Entry { headers: own, time, shown_by, spared } in &self.0 {
            let before = earlier.headers;
            (own.start().offset_from(before.end), (own.len, own.ack.offset_from(before.ack))).put(out);
            (
                own.ts_val.offset_from(before.ts_val),
                (*time - earlier.time, u32::from(*spared) << u16::BITS | u32::from(*shown_by)),
            )
                .put(out);
            (i32::from(own.ip_id.wrapping_sub(before.ip_id).cast_signed()), own.rest).put(out);
            earlier = *entry;
        }
    }

    fn get(input: &mut StateReader) -> Option<Entries> {
        let (count, mut earlier) = (u32::get(input)?, Entry::default());
        let get_entry = |_| {
            let (start, (len, ack)): (_, (u32, _)) = Stored::get(input)?;
            let (ts_val, (age, shown_by)): (_, (_, u32)) = Stored::get(input)?;
            let (ip_id, rest): (i32, _) = Stored::get(input)?;
            let before = earlier.headers;
            let headers = Headers {
                end: before.end.offset_by(start) + len,
                len,
                ack: before.ack.offset_by(ack),
                ts_val: before.ts_val.offset_by(ts_val),
                ip_id: before.ip_id.wrapping_add(ip_id as u16),
                rest,
            };
            earlier = Entry {
                headers,
                time: earlier.time + age,
                shown_by: shown_by as u16,
                spared: (shown_by >> u16::BITS) as u16,
            };
            Some(earlier)
        };
        (0..count).map(get_entry).collect::<Option<_>>().map(Entries)
    }
}
