//! What follows a row in the summary files of later versions.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Aggregate, Bursts, Count, Established, LegBalance, LinkStats, Merge, Segments, Unsure};

/// A row that later versions store as version 3 did, with more after it.
pub(super) trait Extended: Merge + Serialize + DeserializeOwned {
    type More: Serialize + DeserializeOwned;
    /// What follows `More` since version 6.
    type Newest: Serialize + DeserializeOwned;
    /// What follows that since version 7.
    type Last: Serialize + DeserializeOwned;

    fn more(&self) -> (Self::More, Self::Newest, Self::Last);

    fn with_last(self, last: Self::Last) -> Self;

    /// Completes the row with what is stored after it. `more` and `newest` are `None` for a row of an earlier version.
    fn with(self, more: Option<Self::More>, newest: Option<Self::Newest>) -> Self;

    /// Reads what follows the row in a file of `version`. Returns the whole row, and the rest of the bytes.
    fn completed(self, bytes: &[u8], version: u8) -> postcard::Result<(Self, &[u8])> {
        Ok(match version {
            7.. => postcard::take_from_bytes(bytes).map(|((more, newest, last), rest)| {
                (self.with(Some(more), Some(newest)).with_last(last), rest)
            })?,
            6 => postcard::take_from_bytes(bytes)
                .map(|((more, newest), rest)| (self.with(Some(more), Some(newest)), rest))?,
            4.. => {
                postcard::take_from_bytes(bytes).map(|(more, rest)| (self.with(Some(more), None), rest))?
            }
            _ => (self.with(None, None), bytes),
        })
    }
}

impl Extended for Aggregate {
    type More = (Count, Established);
    type Newest = (Unsure, Option<Box<LegBalance>>, Bursts);
    type Last = Count;

    fn more(&self) -> (Self::More, Self::Newest, Count) {
        let left_out = self.legs.as_ref().map_or(Count(0), |legs| legs.left_out);
        ((self.may_be_two_way, self.established), (self.unsure, self.legs.clone(), self.bursts), left_out)
    }

    fn with_last(mut self, left_out: Count) -> Aggregate {
        self.legs.iter_mut().for_each(|legs| legs.left_out = left_out);
        self
    }

    fn with(self, more: Option<Self::More>, newest: Option<Self::Newest>) -> Aggregate {
        let (may_be_two_way, established) = more.unwrap_or((Count(0), Established::unknown()));
        let (unsure, legs, bursts) = newest.unwrap_or_default();
        Aggregate { may_be_two_way, established, unsure, legs, bursts, ..self }
    }
}

impl Extended for LinkStats {
    type More = (Segments, BTreeMap<u8, u32>, Option<i32>);
    type Newest = (super::links::LinkDoubts, Bursts);
    type Last = ();

    fn more(&self) -> (Self::More, Self::Newest, ()) {
        ((self.segments, self.unseen.clone(), self.least_known_delay_us), (self.doubts, self.bursts), ())
    }

    fn with_last(self, (): ()) -> LinkStats {
        self
    }

    fn with(self, more: Option<Self::More>, newest: Option<Self::Newest>) -> LinkStats {
        let packets =
            Segments { all: self.packets, guessed: self.guessed_packets, has_acks: self.packets.0 > 0 };
        let (segments, unseen, least_known_delay_us) = more.unwrap_or((packets, BTreeMap::new(), None));
        let (doubts, bursts) = newest.unwrap_or_default();
        LinkStats { segments, unseen, least_known_delay_us, doubts, bursts, ..self }
    }
}
