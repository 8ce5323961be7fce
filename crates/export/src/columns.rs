//! The record's columns: their names, types and order, for Parquet and text alike.

use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;

use crosstap_packet::TapId;
use crosstap_record::{
    Direction, End, Ending, Handshake, Inferred, Leg, NatLeg, PartialReason, PartialReasons, PartialScope,
    Path, Record, TakenBack, Taps, Visibility,
};
use crosstap_timing::CaptureTime;

use crate::Labels;

/// One column's value in one record.
#[derive(Clone, Copy)]
pub enum Cell<'a> {
    Address(IpAddr),
    Flag(Option<bool>),
    Number(Option<i64>),
    Time(Option<i64>),
    Word(Vocabulary, Option<u16>),
    /// A set of taps, which is shown sorted by name.
    Taps(&'a [TapId]),
    /// Two taps, which are shown in this order.
    TapPair(Option<(TapId, TapId)>),
    Reasons(PartialReasons),
}

/// What a column holds. Its lists and words are text taken from a [`Vocabulary`].
#[derive(Clone, Copy, PartialEq)]
pub enum ColumnKind {
    Address,
    Flag,
    Number,
    Time,
    Word(Vocabulary),
    List(Vocabulary),
}

/// A numbered set of words.
#[derive(Clone, Copy, PartialEq)]
pub enum Vocabulary {
    Handshake,
    Ending,
    Path,
    Visibility,
    Reason,
    Scope,
    Tap,
    Nat,
    Leg,
    End,
}

impl Vocabulary {
    pub fn word(self, number: u16, labels: &Labels) -> &str {
        let index = usize::from(number);
        match self {
            Vocabulary::Handshake => Handshake::ALL[index].as_str(),
            Vocabulary::Ending => Ending::ALL[index].as_str(),
            Vocabulary::Path => Path::ALL[index].as_str(),
            Vocabulary::Visibility => Visibility::ALL[index].as_str(),
            Vocabulary::Reason => PartialReason::ALL[index].as_str(),
            Vocabulary::Scope => PartialScope::ALL[index].as_str(),
            Vocabulary::Tap => labels.tap_name(number),
            Vocabulary::Nat => labels.nat_name(number),
            Vocabulary::Leg => Leg::ALL[index].as_str(),
            Vocabulary::End => End::ALL[index].as_str(),
        }
    }

    /// The inverse of [`Vocabulary::word`]. Taps and NATs that `labels` lacks are added to it.
    pub fn number(self, word: &str, labels: &mut Labels) -> Option<u16> {
        let count = match self {
            Vocabulary::Handshake => Handshake::ALL.len(),
            Vocabulary::Ending => Ending::ALL.len(),
            Vocabulary::Path => Path::ALL.len(),
            Vocabulary::Visibility => Visibility::ALL.len(),
            Vocabulary::Reason => PartialReason::ALL.len(),
            Vocabulary::Scope => PartialScope::ALL.len(),
            Vocabulary::Tap => return labels.find_or_add(word),
            Vocabulary::Nat => return labels.find_or_add_nat(word),
            Vocabulary::Leg => Leg::ALL.len(),
            Vocabulary::End => End::ALL.len(),
        };
        (0..count as u16).find(|&number| self.word(number, labels) == word)
    }
}

pub struct RecordColumn {
    pub name: String,
    pub kind: ColumnKind,
    /// Whether a record can lack this value.
    pub is_nullable: bool,
}

pub const COLUMN_COUNT: usize = 68;
/// New columns go last, so version 1 has the first of today's.
pub const VERSION_1_COLUMN_COUNT: usize = 63;
/// Versions 2 to 4 have so many.
pub const VERSION_2_COLUMN_COUNT: usize = 65;

pub static COLUMNS: LazyLock<Vec<RecordColumn>> = LazyLock::new(|| {
    struct Collect(Vec<RecordColumn>);
    impl Visitor for Collect {
        fn cell(&mut self, prefix: &str, name: &str, cell: Cell) {
            let kind = match cell {
                Cell::Address(_) => ColumnKind::Address,
                Cell::Flag(_) => ColumnKind::Flag,
                Cell::Number(_) => ColumnKind::Number,
                Cell::Time(_) => ColumnKind::Time,
                Cell::Word(vocabulary, _) => ColumnKind::Word(vocabulary),
                Cell::Taps(_) | Cell::TapPair(_) => ColumnKind::List(Vocabulary::Tap),
                Cell::Reasons(_) => ColumnKind::List(Vocabulary::Reason),
            };
            let is_nullable = matches!(
                cell,
                Cell::Flag(None)
                    | Cell::Number(None)
                    | Cell::Time(None)
                    | Cell::Word(_, None)
                    | Cell::TapPair(None)
            );
            self.0.push(RecordColumn { name: format!("{prefix}{name}"), kind, is_nullable });
        }
    }
    let mut columns = Collect(Vec::new());
    visit(&assemble(&mut Blank), &mut columns);
    assert_eq!(columns.0.len(), COLUMN_COUNT);
    columns.0
});

pub trait Visitor {
    fn cell(&mut self, prefix: &str, name: &str, cell: Cell);
}

/// Shows `visitor` every cell of `record`, in column order. Once inlined, each call sees a constant variant.
#[inline(always)]
pub fn visit(record: &Record, visitor: &mut impl Visitor) {
    visit_as(record, record.nat, visitor);
}

/// Like [`visit`], with `nat` in place of the record's own.
#[inline(always)]
pub(crate) fn visit_as(record: &Record, nat: Option<NatLeg>, visitor: &mut impl Visitor) {
    let (r, v) = (record, visitor);
    v.cell("", "client_ip", Cell::Address(r.client.ip()));
    v.cell("", "client_port", number(Some(r.client.port())));
    v.cell("", "server_ip", Cell::Address(r.server.ip()));
    v.cell("", "server_port", number(Some(r.server.port())));
    v.cell("", "roles_guessed", Cell::Flag(Some(r.roles_guessed)));
    v.cell("", "client_isn", number(r.client_isn));
    v.cell("", "first_seen", Cell::Time(Some(signed(r.first_seen.as_micros()))));
    v.cell("", "last_seen", Cell::Time(Some(signed(r.last_seen.as_micros()))));
    v.cell("", "handshake", Cell::Word(Vocabulary::Handshake, Some(r.handshake as u16)));
    v.cell("", "ending", Cell::Word(Vocabulary::Ending, Some(r.ending as u16)));
    v.cell("", "path", Cell::Word(Vocabulary::Path, Some(r.path as u16)));
    v.cell("", "partial", Cell::Flag(Some(!r.partial_reasons.is_empty())));
    v.cell("", "partial_reasons", Cell::Reasons(r.partial_reasons));
    v.cell("", "missing_taps", Cell::Taps(&r.missing_taps));
    v.cell("", "handshake_rtt_us", number(r.handshake_rtt_us));
    v.cell("", "rtt_min_us", number(r.rtt_min_us));
    v.cell("", "rtt_mean_us", number(r.rtt_mean_us));
    v.cell("", "rtt_max_us", number(r.rtt_max_us));
    v.cell("", "rtt_samples", number(Some(r.rtt_samples)));
    v.cell("", "client_rtt_us", number(r.client_rtt_us));
    v.cell("", "server_rtt_us", number(r.server_rtt_us));
    v.cell("", "rtt_mixes_clocks", Cell::Flag(r.rtt_mixes_clocks));
    v.cell("", "rtt_taps", Cell::TapPair(r.rtt_taps));
    visit_direction("c2s_", &r.c2s, v);
    visit_direction("s2c_", &r.s2c, v);
    v.cell("", "resumed_from", Cell::Time(r.resumed_from.map(CaptureTime::as_micros).map(signed)));
    v.cell("", "partial_scope", Cell::Word(Vocabulary::Scope, r.partial_scope().map(|scope| scope as u16)));
    v.cell("", "nat", Cell::Word(Vocabulary::Nat, nat.map(|own| own.nat)));
    v.cell("", "leg", Cell::Word(Vocabulary::Leg, nat.map(|own| own.leg as u16)));
    v.cell("", "nat_end", Cell::Word(Vocabulary::End, nat.map(|own| own.end as u16)));
}

#[inline(always)]
fn visit_direction(prefix: &str, d: &Direction, v: &mut impl Visitor) {
    v.cell(prefix, "sightings", number(Some(signed(d.sightings))));
    v.cell(prefix, "sighted_bytes", number(Some(signed(d.sighted_bytes))));
    v.cell(prefix, "packets", Cell::Number(d.signed(Inferred::Packets)));
    v.cell(prefix, "bytes", Cell::Number(d.signed(Inferred::Bytes)));
    v.cell(prefix, "taps", Cell::Taps(&d.taps));
    v.cell(prefix, "visibility", Cell::Word(Vocabulary::Visibility, Some(d.visibility() as u16)));
    v.cell(prefix, "retransmissions", Cell::Number(d.signed(Inferred::Retransmissions)));
    v.cell(prefix, "retransmitted_bytes", Cell::Number(d.signed(Inferred::RetransmittedBytes)));
    v.cell(prefix, "spurious_retransmissions", Cell::Number(d.signed(Inferred::SpuriousRetransmissions)));
    v.cell(prefix, "reordered", Cell::Number(d.signed(Inferred::Reordered)));
    v.cell(prefix, "unclassified", Cell::Number(d.signed(Inferred::Unclassified)));
    v.cell(prefix, "gaps", Cell::Number(d.signed(Inferred::Gaps)));
    v.cell(prefix, "gap_bytes", Cell::Number(d.signed(Inferred::GapBytes)));
    v.cell(prefix, "lost_before_tap", Cell::Number(d.signed(Inferred::LostBeforeTap)));
    v.cell(prefix, "lost_between_taps", Cell::Number(d.signed(Inferred::LostBetweenTaps)));
    v.cell(prefix, "lost_after_tap", Cell::Number(d.signed(Inferred::LostAfterTap)));
    v.cell(prefix, "lost_between", Cell::TapPair(d.lost_between));
    v.cell(prefix, "zero_windows", Cell::Number(d.signed(Inferred::ZeroWindows)));
    v.cell(prefix, "first_seq", number(d.first_seq));
    v.cell(prefix, "last_seq", number(d.last_seq));
}

#[inline(always)]
fn number(value: Option<impl Into<i64>>) -> Cell<'static> {
    Cell::Number(value.map(Into::into))
}

#[inline(always)]
fn signed(value: u64) -> i64 {
    value.try_into().unwrap_or(i64::MAX)
}

/// Yields one row's cells in column order.
pub trait CellSource {
    fn address(&mut self) -> IpAddr;
    /// A number, time, flag, or the number of a word. Null in a column that the file lacks.
    fn scalar(&mut self) -> Option<i64>;
    /// The numbers of a list's words.
    fn list(&mut self) -> Taps;
}

/// The inverse of [`visit`].
#[inline(always)]
pub fn assemble(row: &mut impl CellSource) -> Record {
    Record {
        client: SocketAddr::new(row.address(), required(row)),
        server: SocketAddr::new(row.address(), required(row)),
        roles_guessed: row.scalar() == Some(1),
        client_isn: optional(row),
        first_seen: CaptureTime::from_micros(required(row)),
        last_seen: CaptureTime::from_micros(required(row)),
        handshake: Handshake::ALL[required::<usize>(row)],
        ending: Ending::ALL[required::<usize>(row)],
        path: Path::ALL[required::<usize>(row)],
        partial_reasons: {
            let _partial = row.scalar();
            PartialReasons(row.list().iter().fold(0, |set, reason| set | 1 << reason))
        },
        missing_taps: tap_set(row),
        handshake_rtt_us: optional(row),
        rtt_min_us: optional(row),
        rtt_mean_us: optional(row),
        rtt_max_us: optional(row),
        rtt_samples: required(row),
        client_rtt_us: optional(row),
        server_rtt_us: optional(row),
        rtt_mixes_clocks: row.scalar().map(|flag| flag == 1),
        rtt_taps: tap_pair(row),
        c2s: assemble_direction(row),
        s2c: assemble_direction(row),
        resumed_from: optional(row).map(CaptureTime::from_micros),
        nat: {
            let _partial_scope = row.scalar();
            nat_leg(row)
        },
    }
}

#[inline(always)]
fn nat_leg(row: &mut impl CellSource) -> Option<NatLeg> {
    let (nat, leg, end) = (optional(row), optional::<usize>(row), optional::<usize>(row));
    Some(NatLeg { nat: nat?, leg: Leg::ALL[leg?], end: End::ALL[end?] })
}

#[inline(always)]
fn assemble_direction(row: &mut impl CellSource) -> Direction {
    let mut taken_back = TakenBack::default();
    Direction {
        sightings: required(row),
        sighted_bytes: required(row),
        packets: taken_back.split(Inferred::Packets, row.scalar()).unwrap_or(0),
        bytes: taken_back.split(Inferred::Bytes, row.scalar()).unwrap_or(0),
        taps: tap_set(row),
        retransmissions: {
            let _visibility = row.scalar();
            taken_back.split(Inferred::Retransmissions, row.scalar())
        },
        retransmitted_bytes: taken_back.split(Inferred::RetransmittedBytes, row.scalar()),
        spurious_retransmissions: taken_back.split(Inferred::SpuriousRetransmissions, row.scalar()),
        reordered: taken_back.split(Inferred::Reordered, row.scalar()),
        unclassified: taken_back.split(Inferred::Unclassified, row.scalar()),
        gaps: taken_back.split(Inferred::Gaps, row.scalar()),
        gap_bytes: taken_back.split(Inferred::GapBytes, row.scalar()),
        lost_before_tap: taken_back.split(Inferred::LostBeforeTap, row.scalar()),
        lost_between_taps: taken_back.split(Inferred::LostBetweenTaps, row.scalar()),
        lost_after_tap: taken_back.split(Inferred::LostAfterTap, row.scalar()),
        lost_between: tap_pair(row),
        zero_windows: taken_back.split(Inferred::ZeroWindows, row.scalar()),
        first_seq: optional(row),
        last_seq: optional(row),
        taken_back,
    }
}

#[inline(always)]
fn optional<T: TryFrom<i64>>(row: &mut impl CellSource) -> Option<T> {
    row.scalar()?.try_into().ok()
}

#[inline(always)]
fn required<T: TryFrom<i64> + Default>(row: &mut impl CellSource) -> T {
    optional(row).unwrap_or_default()
}

#[inline(always)]
fn tap_set(row: &mut impl CellSource) -> Taps {
    let mut taps = row.list();
    taps.sort_unstable();
    taps
}

#[inline(always)]
fn tap_pair(row: &mut impl CellSource) -> Option<(TapId, TapId)> {
    match row.list()[..] {
        [first, second] => Some((first, second)),
        _ => None,
    }
}

struct Blank;

impl CellSource for Blank {
    fn address(&mut self) -> IpAddr {
        IpAddr::from([0; 4])
    }

    fn scalar(&mut self) -> Option<i64> {
        None
    }

    fn list(&mut self) -> Taps {
        Taps::new()
    }
}
