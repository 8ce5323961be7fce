//! Names the taps whose connections an answer may lack.

use std::collections::BTreeMap;

use crosstap_protocol::status::{TapState, TapStatus};
use crosstap_timing::{CaptureTime, PATIENCE};

/// Whether a tap has only just fallen silent. The shards then wait for it, so an answer trails a little more, and lacks
/// nothing. Shards that go on without it say so themselves.
pub(crate) fn is_brief_stall(state: TapState, watermark: Option<CaptureTime>, now: CaptureTime) -> bool {
    state == TapState::Silent && watermark.is_some_and(|watermark| watermark.abs_diff(now) < PATIENCE)
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_silence_that_the_shards_wait_out_is_a_brief_stall() {
        let is_brief = |state, watermark: Option<u64>| {
            is_brief_stall(state, watermark.map(CaptureTime::from_secs), CaptureTime::from_secs(100))
        };
        assert!(is_brief(TapState::Silent, Some(98)));
        // A clock that is far behind the tap's must not hide a long silence.
        assert!(![None, Some(95), Some(160)].into_iter().any(|own| is_brief(TapState::Silent, own)));
        assert!(!is_brief(TapState::Missing, Some(98)));
    }
}
