//! Names the taps whose connections an answer may lack.

use std::collections::BTreeMap;

use crosstap_protocol::status::{TapState, TapStatus};

/// Why a tap's packets are not all counted. Of several causes, the greatest is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lack {
    Gap,
    Behind,
    Unheard,
    Missing,
}

/// By the taps' names.
#[derive(Default)]
pub(crate) struct LackingTaps(BTreeMap<String, Lack>);

impl LackingTaps {
    pub fn add(&mut self, name: &str, lack: Lack) {
        let own = self.0.entry(name.to_owned()).or_insert(lack);
        *own = lack.max(*own);
    }

    /// No shard tells of a tap that it is still waiting for, but all stand still meanwhile.
    pub fn of_states(taps: &[TapStatus]) -> LackingTaps {
        let mut lacking = LackingTaps::default();
        let has_traffic = taps.iter().any(|tap| tap.state == TapState::Live);
        for tap in taps {
            match tap.state {
                TapState::Missing => lacking.add(&tap.name, Lack::Missing),
                TapState::Silent => lacking.add(&tap.name, Lack::Unheard),
                TapState::Awaited if has_traffic => lacking.add(&tap.name, Lack::Unheard),
                _ => {}
            }
        }
        lacking
    }

    /// One for each cause.
    pub fn doubts(&self) -> Vec<String> {
        let causes = [
            (Lack::Missing, ["is missing", "are missing"]),
            (Lack::Unheard, ["is not heard", "are not heard"]),
            (Lack::Behind, ["is behind", "are behind"]),
            (Lack::Gap, ["has just had a gap", "have just had gaps"]),
        ];
        let doubt = |(lack, [one, several]): (Lack, [&str; 2])| {
            let names = Vec::from_iter(self.0.iter().filter(|own| *own.1 == lack).map(|own| own.0.as_str()));
            let cause = match names[..] {
                [] => return None,
                [name] => format!("tap {name} {one}"),
                _ => format!("taps {} {several}", crosstap_config::some_of(&names)),
            };
            Some(format!(
                "{cause}, so connections that no other tap sees are unknown, and others may lack packets"
            ))
        };
        causes.into_iter().filter_map(doubt).collect()
    }
}
