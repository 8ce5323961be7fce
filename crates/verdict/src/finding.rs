//! What a ladder can show, and how that is said.

use crosstap_packet::TapId;
use crosstap_timing::Micros;

/// `is_from_client` names the direction whose data suffered. `since` runs from the first packet, and `lasted` is `None`
/// for a stall that never ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    NoAnswer {
        syns: usize,
        after: TapId,
    },
    Refused {
        first_seen_at: TapId,
    },
    Stalled {
        is_from_client: bool,
        since: Micros,
        lasted: Option<Micros>,
        tries: usize,
        place: Place,
        size: Size,
    },
    /// The place is on the ACKs' way.
    AcksLost {
        is_from_client: bool,
        since: Micros,
        lasted: Option<Micros>,
        tries: usize,
        place: Place,
        /// Whether the repeats were lost on the same stretch.
        is_both_ways: bool,
    },
    SlowServer {
        took: Micros,
    },
    /// The server was slow, or its first tries were lost before that tap.
    LateAnswer {
        took: Micros,
        first_seen_at: TapId,
    },
    ClosedWindow {
        is_from_client: bool,
        lasted: Micros,
    },
    SmallWindow {
        is_from_client: bool,
        bytes: u64,
    },
    Queue {
        is_from_client: bool,
        added: Micros,
        place: Place,
    },
    Loss {
        is_from_client: bool,
        lost: usize,
        segments: usize,
        place: Place,
    },
    LostSyns {
        is_from_client: bool,
        lost: usize,
        place: Place,
    },
}

/// A stretch of a packet's way. `None` is the sender, or the receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub after: Option<TapId>,
    pub before: Option<TapId>,
}

/// Whether a stall comes of its segments' size, which is given as payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    Unknown,
    /// A small packet got through afterwards.
    OnlyLargeAreLost {
        bytes: u32,
    },
    /// The path may as well have failed just then.
    NoLargeOneArrived {
        bytes: u32,
    },
}

impl Finding {
    /// The same finding in a connection that began so long before the ladder's first packet.
    pub fn begun_earlier(mut self, by: Micros) -> Finding {
        if let Finding::Stalled { since, .. } | Finding::AcksLost { since, .. } = &mut self {
            *since += by;
        }
        self
    }

    /// A name for programs.
    pub fn kind(&self) -> &'static str {
        match self {
            Finding::NoAnswer { .. } => "no_answer",
            Finding::Refused { .. } => "refused",
            Finding::Stalled { size: Size::OnlyLargeAreLost { .. }, .. } => "only_large_segments_lost",
            Finding::Stalled { .. } | Finding::AcksLost { .. } => "stalled",
            Finding::SlowServer { .. } => "slow_server",
            Finding::LateAnswer { .. } => "late_answer",
            Finding::ClosedWindow { .. } => "closed_window",
            Finding::SmallWindow { .. } => "small_window",
            Finding::Queue { .. } => "queue",
            Finding::Loss { .. } | Finding::LostSyns { .. } => "loss",
        }
    }

    pub fn describe<Name: std::fmt::Display>(&self, name: impl Fn(TapId) -> Name) -> String {
        let at = |place: Place| match (place.after.map(&name), place.before.map(&name)) {
            (Some(after), Some(before)) => format!("between {after} and {before}"),
            (Some(after), None) => format!("after {after}"),
            (None, Some(before)) => format!("before {before}"),
            (None, None) => "on the way".into(),
        };
        match *self {
            Finding::NoAnswer { syns, after } => {
                format!("No answer: {syns} SYNs got as far as {}.", name(after))
            }
            Finding::Refused { first_seen_at } => {
                format!("Refused: a reset answered the SYN, from beyond {}.", name(first_seen_at))
            }
            Finding::Stalled { is_from_client, since, lasted, tries, place, size } => {
                let size = match size {
                    Size::Unknown => String::new(),
                    Size::OnlyLargeAreLost { bytes } => {
                        format!(" Only large segments are lost ({bytes} bytes), as in an MTU black hole.")
                    }
                    Size::NoLargeOneArrived { bytes } => {
                        format!(" No segment of {bytes} bytes was ever acknowledged, so check the MTU.")
                    }
                };
                let (when, sender, place) = (stalled(since, lasted), end(is_from_client), at(place));
                format!("{when}: the {sender} sent one segment {tries} times, and it was lost {place}.{size}")
            }
            Finding::AcksLost { is_from_client, since, lasted, tries, place, is_both_ways } => {
                let what = if is_both_ways { "Its ACK and its repeats" } else { "It arrived, but its ACKs" };
                let (when, sender, place) = (stalled(since, lasted), end(is_from_client), at(place));
                format!("{when}: the {sender} sent one segment {tries} times. {what} were lost {place}.")
            }
            Finding::SlowServer { took } => format!(
                "Slow server: it acknowledged the request, and began to answer {} later.",
                seconds(took)
            ),
            Finding::LateAnswer { took, first_seen_at } => format!(
                "Late answer: it came {} after the request was acknowledged. The server was slow, or its answer was lost before {}.",
                seconds(took),
                name(first_seen_at)
            ),
            Finding::ClosedWindow { is_from_client, lasted } => {
                format!(
                    "Closed window: the {} had no room for data for {}.",
                    end(!is_from_client),
                    seconds(lasted)
                )
            }
            Finding::SmallWindow { is_from_client, bytes } => {
                format!(
                    "Small window: the {}'s window of {bytes} bytes held the {} back.",
                    end(!is_from_client),
                    end(is_from_client)
                )
            }
            Finding::Queue { is_from_client, added, place } => {
                format!(
                    "Queue: most of the {}'s segments took {} ms more than the quickest, {}.",
                    end(is_from_client),
                    added.as_millis(),
                    at(place)
                )
            }
            Finding::Loss { is_from_client, lost, segments, place } => {
                format!("Loss: {lost} of the {}'s {segments} segments, {}.", end(is_from_client), at(place))
            }
            Finding::LostSyns { is_from_client, lost, place } => {
                format!(
                    "Loss: {lost} of the {}, {}.",
                    if is_from_client { "client's SYNs" } else { "server's SYN-ACKs" },
                    at(place)
                )
            }
        }
    }
}

fn end(is_client: bool) -> &'static str {
    if is_client { "client" } else { "server" }
}

fn seconds(duration: Micros) -> String {
    format!("{:.1} s", duration.as_secs_f64())
}

fn stalled(since: Micros, lasted: Option<Micros>) -> String {
    match lasted {
        Some(lasted) => format!("Stalled for {}, from {} after its start", seconds(lasted), seconds(since)),
        None => format!("Stalled since {} after its start", seconds(since)),
    }
}
