//! The quality record of one connection, and what it adds to the summaries.

mod bare;
mod batch;
mod booking;
mod debt;
mod inferred;
mod late_gap;
mod nat;
mod outcome;
mod passage;
mod prefix;
mod tap_order;

use std::net::SocketAddr;

use crosstap_packet::TapId;
use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use bare::{Bare, BareShape, BareSide};
pub use batch::{Closing, RecordBatch, TrackerOutput};
pub use booking::{Booking, Opening, RttTerms, Sides, Standing, Traffic};
pub use debt::DebtNews;
pub use inferred::{Inferred, TakenBack};
pub use late_gap::LateGap;
pub use nat::{NAT64_LENGTHS, Nat, embedded_ipv4, embedded_octets};
pub use outcome::HandshakeOutcome;
pub use passage::{Detour, Fate, LinkBooking, Passage, Passages};
pub use prefix::{mask_length, parse_prefix};
pub use tap_order::TapOrder;

/// Taps without repeats, in ascending order.
pub type Taps = SmallVec<[TapId; 8]>;

/// One connection. `docs/record.md` defines the columns; `None` means "cannot be known".
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub client: SocketAddr,
    pub server: SocketAddr,
    pub roles_guessed: bool,
    pub client_isn: Option<u32>,
    pub first_seen: CaptureTime,
    pub last_seen: CaptureTime,
    pub handshake: Handshake,
    pub ending: Ending,
    pub path: Path,
    /// The record is partial unless this is empty.
    pub partial_reasons: PartialReasons,
    pub missing_taps: Taps,
    pub handshake_rtt_us: Option<u32>,
    pub rtt_min_us: Option<u32>,
    pub rtt_mean_us: Option<u32>,
    pub rtt_max_us: Option<u32>,
    pub rtt_samples: u32,
    /// Signed, because a clock offset between two taps can push one side below zero.
    pub client_rtt_us: Option<i32>,
    pub server_rtt_us: Option<i32>,
    /// Whether the two sides' RTTs were read off two taps' clocks.
    pub rtt_mixes_clocks: Option<bool>,
    /// The taps whose clocks they were read off: the client-to-server one, then the server-to-client one.
    pub rtt_taps: Option<(TapId, TapId)>,
    pub c2s: Direction,
    pub s2c: Direction,
    /// In a later piece of a connection, the `first_seen` of its first piece.
    pub resumed_from: Option<CaptureTime>,
    /// The tracker knows no NAT, and leaves it `None`. Whoever exports the record has the declarations.
    pub nat: Option<NatLeg>,
}

/// A NAT's number. Like a tap's, it is explained by labels.
pub type NatId = u16;

/// A NAT gives a connection a record on each of its sides. This says which one a record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NatLeg {
    pub nat: NatId,
    pub leg: Leg,
    /// The end that the NAT rewrites.
    pub end: End,
}

impl Record {
    /// An established connection of which only the client and the server, each direction's taps and one time are known.
    pub fn blank([client, server]: [SocketAddr; 2], taps: [Taps; 2], time: CaptureTime) -> Record {
        let [c2s, s2c] = taps.map(|taps| Direction { taps, ..Direction::default() });
        Record {
            client,
            server,
            roles_guessed: true,
            client_isn: None,
            first_seen: time,
            last_seen: time,
            handshake: Handshake::Midstream,
            ending: Ending::Idle,
            path: Path::of(&c2s.taps, &s2c.taps, true),
            partial_reasons: PartialReasons::default(),
            missing_taps: Taps::new(),
            handshake_rtt_us: None,
            rtt_min_us: None,
            rtt_mean_us: None,
            rtt_max_us: None,
            rtt_samples: 0,
            client_rtt_us: None,
            server_rtt_us: None,
            rtt_mixes_clocks: None,
            rtt_taps: None,
            c2s,
            s2c,
            resumed_from: None,
            nat: None,
        }
    }

    /// In what way the record is partial, or `None` if it is whole.
    #[inline]
    pub fn partial_scope(&self) -> Option<PartialScope> {
        self.partial_scope_under(self.partial_reasons, &self.missing_taps)
    }

    /// The scope that it would have with these `reasons` and these sorted `missing_taps`, in place of its own.
    #[inline]
    pub fn partial_scope_under(
        &self,
        reasons: PartialReasons,
        missing_taps: &[TapId],
    ) -> Option<PartialScope> {
        let is_missing = |tap| missing_taps.binary_search(tap).is_ok();
        reasons.scope(|| {
            self.c2s.taps.iter().chain(&self.s2c.taps).any(is_missing)
                && (reasons.names_gaps() || self.lacks_bytes())
        })
    }

    /// Whether the taps missed bytes that were acknowledged.
    #[inline]
    pub fn lacks_bytes(&self) -> bool {
        self.c2s.gap_bytes > Some(0) || self.s2c.gap_bytes > Some(0)
    }
}

/// What one endpoint sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Direction {
    pub sightings: u64,
    pub sighted_bytes: u64,
    pub packets: u64,
    pub bytes: u64,
    pub taps: Taps,
    pub retransmissions: Option<u32>,
    pub retransmitted_bytes: Option<u64>,
    pub spurious_retransmissions: Option<u32>,
    pub reordered: Option<u32>,
    pub unclassified: Option<u32>,
    pub gaps: Option<u32>,
    pub gap_bytes: Option<u64>,
    pub lost_before_tap: Option<u32>,
    pub lost_between_taps: Option<u32>,
    pub lost_after_tap: Option<u32>,
    /// The upstream and the downstream tap of `lost_between_taps`.
    pub lost_between: Option<(TapId, TapId)>,
    pub zero_windows: Option<u32>,
    pub first_seq: Option<u32>,
    pub last_seq: Option<u32>,
    /// What a later piece takes back of the early records before it. [`Direction::signed`] includes it.
    pub taken_back: TakenBack,
}

/// Defines an enum whose values are written as text in a column.
macro_rules! text_enum {
    ($(#[$doc:meta])* $name:ident { $($variant:ident = $text:literal,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum $name {
            $($variant,)*
        }

        impl $name {
            /// Every value, in the order of their discriminants.
            pub const ALL: &[$name] = &[$($name::$variant,)*];

            /// The value as users see it.
            pub fn as_str(self) -> &'static str {
                match self {
                    $($name::$variant => $text,)*
                }
            }
        }
    };
}

text_enum! {
    /// How far the three-way handshake got.
    Handshake {
        Complete = "complete",
        Inferred = "inferred",
        Refused = "refused",
        Unanswered = "unanswered",
        HalfOpen = "half_open",
        Midstream = "midstream",
    }
}

text_enum! {
    /// Why the record was closed.
    Ending {
        Fin = "fin",
        Reset = "reset",
        Idle = "idle",
        Evicted = "evicted",
        EndOfFeed = "end_of_feed",
    }
}

text_enum! {
    /// Whether the two directions crossed the same taps.
    Path {
        Symmetric = "symmetric",
        Asymmetric = "asymmetric",
        OneWay = "one_way",
        NoReply = "no_reply",
    }
}

text_enum! {
    /// How many taps saw a direction.
    Visibility {
        None = "none",
        One = "one",
        Several = "several",
    }
}

text_enum! {
    /// Why a record may not describe the whole of one connection.
    PartialReason {
        TapGap = "tap_gap",
        Evicted = "evicted",
        AfterEviction = "after_eviction",
        Overflow = "overflow",
        StateLost = "state_lost",
        Ambiguous = "ambiguous",
        EarlierTapGap = "earlier_tap_gap",
        TapBehind = "tap_behind",
        AfterGap = "after_gap",
        Unwatched = "unwatched",
        SkippedTunnel = "skipped_tunnel",
    }
}

text_enum! {
    /// Whether what makes a record partial touches its own counts, only taps that saw none of it, or only where its
    /// connection began.
    PartialScope {
        OwnTaps = "own_taps",
        OtherTaps = "other_taps",
        Origin = "origin",
    }
}

text_enum! {
    /// A side of a NAT.
    Leg {
        Inside = "inside",
        Outside = "outside",
    }
}

text_enum! {
    /// An end of a connection. Its number is that of the direction which it sends.
    End {
        Client = "client",
        Server = "server",
    }
}

impl Path {
    /// `acknowledged` says that some segment acknowledged another, which proves that both directions existed.
    #[inline]
    pub fn of(c2s: &Taps, s2c: &Taps, acknowledged: bool) -> Path {
        Path::seen(!c2s.is_empty() && !s2c.is_empty(), c2s.iter().eq(s2c), acknowledged)
    }

    #[inline(always)]
    pub fn seen(has_both_directions: bool, has_same_taps: bool, acknowledged: bool) -> Path {
        match (has_both_directions, acknowledged) {
            (false, true) => Path::OneWay,
            (false, false) => Path::NoReply,
            _ if has_same_taps => Path::Symmetric,
            _ => Path::Asymmetric,
        }
    }
}

impl Direction {
    pub fn visibility(&self) -> Visibility {
        match self.taps.len() {
            0 => Visibility::None,
            1 => Visibility::One,
            _ => Visibility::Several,
        }
    }
}

/// A set of [`PartialReason`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartialReasons(pub u16);

const _: () = assert!(PartialReason::ALL.len() <= u16::BITS as usize);

impl PartialReasons {
    pub fn insert(&mut self, reason: PartialReason) {
        self.0 |= 1 << reason as u8;
    }

    pub fn contains(self, reason: PartialReason) -> bool {
        self.0 & (1 << reason as u8) != 0
    }

    /// Whether some of a record's `missing_taps` are known to have been missing, and not merely unwatched.
    pub fn names_gaps(self) -> bool {
        self.contains(PartialReason::TapGap) || self.contains(PartialReason::TapBehind)
    }

    /// The scope of a record that has them. `misses_own_tap` says whether a tap that saw it lacked some of its packets.
    #[inline(always)]
    fn scope(self, misses_own_tap: impl FnOnce() -> bool) -> Option<PartialScope> {
        use PartialReason::{AfterGap, SkippedTunnel, TapBehind, TapGap, Unwatched};
        let sparing_counts = [TapGap, TapBehind, AfterGap, Unwatched, SkippedTunnel];
        let others = sparing_counts.into_iter().fold(self.0, |rest, reason| rest & !(1 << reason as u8));
        if self.is_empty() {
            None
        } else if others != 0 || misses_own_tap() {
            Some(PartialScope::OwnTaps)
        } else if self.contains(AfterGap) {
            Some(PartialScope::Origin)
        } else {
            Some(PartialScope::OtherTaps)
        }
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = PartialReason> {
        PartialReason::ALL.iter().copied().filter(move |&reason| self.contains(reason))
    }
}
