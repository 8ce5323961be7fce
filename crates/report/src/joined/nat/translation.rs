//! What a row says of the NAT that its connection passes.

use std::net::SocketAddr;

use crosstap_export::Labels;
use crosstap_record::Record;

use super::rule::{Unpaired, far_end, is_inbound};
use crate::text::Value;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Translation {
    /// The client and the server of the outside leg, if the row has it.
    pub outside: Option<[SocketAddr; 2]>,
    /// How many of the client's segments the NAT has lost, and of the server's.
    pub lost: [Option<i64>; 2],
    /// Why the row has only one leg.
    pub unpaired: Option<Unpaired>,
    /// Then, the translated endpoint of each leg that may be the other one.
    pub candidates: Vec<SocketAddr>,
}

impl Unpaired {
    fn as_str(self) -> &'static str {
        match self {
            Unpaired::NoHandshake => "no_handshake",
            Unpaired::NoOtherLeg => "no_other_leg",
            Unpaired::Rivals => "rivals",
        }
    }

    fn in_words(self) -> &'static str {
        match self {
            Unpaired::NoHandshake => "it does not show the sequence numbers with which both sides began",
            Unpaired::NoOtherLeg => {
                "none has its sequence numbers. No tap saw it, it bypassed the NAT, or the NAT rewrites them"
            }
            Unpaired::Rivals => "other connections had the same sequence numbers at the time",
        }
    }
}

impl Translation {
    pub const COLUMNS: [&str; 7] = [
        "public_ip",
        "public_port",
        "nat64_ip",
        "c2s_lost_in_nat",
        "s2c_lost_in_nat",
        "unpaired",
        "candidates",
    ];

    /// The translated end and the other one, as the outside leg has them.
    fn ends(&self, row: &Record) -> Option<(SocketAddr, SocketAddr)> {
        self.outside.map(|[client, server]| if is_inbound(row) { (server, client) } else { (client, server) })
    }

    /// One for each of [`Translation::COLUMNS`].
    pub fn values(own: Option<&Translation>, row: &Record) -> [Value; 7] {
        let Some(own) = own else { return [const { Value::Null }; 7] };
        let (public, far) = own.ends(row).unzip();
        let address = |end: SocketAddr| Value::Text(end.ip().to_string());
        [
            public.map(address),
            public.map(|end| Value::Number(end.port().into())),
            far.filter(|far| far.ip() != far_end(row).ip()).map(address),
            own.lost[0].map(Value::Number),
            own.lost[1].map(Value::Number),
            own.unpaired.map(|why| Value::Text(why.as_str().into())),
            (!own.candidates.is_empty()).then(|| Value::List(own.listed_candidates())),
        ]
        .map(|value| value.unwrap_or(Value::Null))
    }

    fn listed_candidates(&self) -> Vec<String> {
        let mut texts = Vec::from_iter(self.candidates.iter().map(SocketAddr::to_string));
        texts.sort_unstable();
        texts
    }

    pub(crate) fn sentences(&self, row: &Record, labels: &Labels) -> Vec<String> {
        let name = row.nat.map_or("", |leg| labels.nat_name(leg.nat));
        let Some((public, far)) = self.ends(row).filter(|_| self.unpaired.is_none()) else {
            let (own, other) =
                if self.outside.is_some() { ("outside", "inside") } else { ("inside", "outside") };
            let why = self.unpaired.map_or("", Unpaired::in_words);
            let candidates = self.listed_candidates().join(" or ");
            let first =
                format!("This is only the leg {own} {name}. The leg {other} is unknown, since {why}.");
            let second =
                (!candidates.is_empty()).then(|| format!("It may be {candidates}, which is not proved."));
            return [first].into_iter().chain(second).collect();
        };
        let mut sentences = vec![format!("Outside {name} it ran between {public} and {far}.")];
        for (lost, receiver) in self.lost.into_iter().zip(["server", "client"]).rev() {
            sentences.extend(match lost {
                None => Some(format!("The taps do not show whether it lost segments to the {receiver}.")),
                Some(0) => None,
                Some(lost) => Some(format!("It lost {lost} of the segments to the {receiver}.")),
            });
        }
        sentences
    }
}
