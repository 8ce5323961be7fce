//! Merges the nodes' answers, and works out what they leave open.

use std::collections::BTreeMap;

use crosstap_export::Labels;
use crosstap_export::columns::Vocabulary;
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::status::TapStatus;
use crosstap_record::{NatLeg, Record};
use crosstap_report::{OpenPieces, StillOpen};
use crosstap_timing::CaptureTime;

use crate::taps::{Lack, LackingTaps};
use crate::{NodeAnswer, ShardAnswer};

/// A message names so many runs of shards at most.
const RUNS_LISTED: usize = 32;

/// What the cluster has said to one question.
#[derive(Default)]
pub struct Survey {
    pub pieces: OpenPieces,
    /// The capture time that the figures of all answering shards reach. `None` before any packet.
    pub position: Option<CaptureTime>,
    /// Whether more connections match than were sent.
    pub has_more: bool,
    /// Why connections or figures may be missing otherwise.
    pub doubts: Vec<String>,
}

impl Survey {
    /// How many connections to ask each node for, to rank those of a link.
    pub const RANKED: usize = 20_000;

    /// A ranking goes on without the nodes, and says what it lacks.
    pub fn for_ranking(survey: anyhow::Result<Survey>) -> StillOpen {
        let (pieces, doubts) = match survey {
            Ok(Survey { pieces, has_more, mut doubts, .. }) => {
                doubts.extend(has_more.then(|| "more match than the nodes send at once".into()));
                (Some(pieces), doubts)
            }
            Err(error) => (None, vec![format!("{error:#}")]),
        };
        let note = |doubt| format!("Open connections may be missing from these rows: {doubt}.");
        StillOpen { pieces, doubts: doubts.into_iter().map(note).collect() }
    }

    /// Takes in the answer to a second question, for the other legs of this one's.
    pub fn add_other_legs(&mut self, other: Survey) {
        let is_added = self.pieces.add_other_legs(other.pieces);
        self.position = self.position.min(other.position);
        self.doubts.extend(
            (other.has_more || !is_added)
                .then(|| "too many legs of a NAT match to join them all. Narrow the search".into()),
        );
        self.doubts
            .extend(Vec::from_iter(other.doubts.into_iter().filter(|doubt| !self.doubts.contains(doubt))));
    }

    /// Each of `answers` is a node's, or says why that node gave none. The first `shard_count` shards should answer.
    pub fn of(shard_count: u16, states: &[TapStatus], answers: Vec<Result<NodeAnswer, String>>) -> Survey {
        let (mut all, mut failures) = (NodeAnswer::default(), Vec::new());
        for answer in answers {
            let Ok(answer) = answer.map_err(|failure| failures.push(failure)) else { continue };
            // A tap keeps its id, so the longest list has all the others' names.
            all.taps = std::cmp::max_by_key(all.taps, answer.taps, Vec::len);
            all.shards.extend(answer.shards);
            all.with_gaps.extend(answer.with_gaps);
            all.has_more |= answer.has_more;
            all.has_more_to_join |= answer.has_more_to_join;
            all.is_sink_behind |= answer.is_sink_behind;
        }
        // Two nodes may answer for a shard that is moving. The one that has got further replaces the other.
        all.shards.sort_by_key(|answer| answer.position);
        let shards: BTreeMap<ShardId, ShardAnswer> =
            all.shards.into_iter().map(|answer| (answer.shard, answer)).collect();
        let silent: Vec<u16> = (0..shard_count).filter(|&id| !shards.contains_key(&ShardId(id))).collect();
        let doubts = [
            (!silent.is_empty()).then(|| describe_silence(&silent, shard_count, &failures)),
            all.has_more_to_join.then(|| {
                "too many connections have resumed to join them all, so some that match only by an earlier piece \
                 may be missing. An address or a port narrows the search"
                    .into()
            }),
            all.is_sink_behind.then(|| {
                "the sink has yet to get the latest records, so connections that have ended may be neither here nor \
                 there, and those that resumed may lack pieces".into()
            }),
        ];
        let mut lacking = LackingTaps::of_states(states);
        let owing = shards.values().flat_map(|answer| &answer.owing).map(|&tap| (tap, Lack::Behind));
        for (tap, lack) in owing.chain(all.with_gaps.iter().map(|&tap| (tap, Lack::Gap))) {
            lacking.add(all.taps.get(usize::from(tap)).map_or("?", String::as_str), lack);
        }
        let taps = all.taps.into_iter().map(|name| (name, String::new())).collect();
        let mut labels = Labels::new(taps, Default::default());
        Survey {
            position: shards
                .values()
                .map(|answer| answer.position)
                .min()
                .filter(|&time| time > CaptureTime::ZERO),
            pieces: OpenPieces {
                records: shards.into_values().flat_map(|answer| records_of(answer, &mut labels)).collect(),
                other_legs: Vec::new(),
                labels,
            },
            has_more: all.has_more,
            doubts: doubts.into_iter().flatten().chain(lacking.doubts()).collect(),
        }
    }
}

/// Gives each NAT its id in `labels`.
fn records_of(ShardAnswer { mut records, nats, .. }: ShardAnswer, labels: &mut Labels) -> Vec<Record> {
    let ids = Vec::from_iter(nats.iter().map(|name| Vocabulary::Nat.number(name, labels)));
    for record in &mut records {
        record.nat =
            record.nat.and_then(|own| Some(NatLeg { nat: (*ids.get(usize::from(own.nat))?)?, ..own }));
    }
    records
}

fn describe_silence(shards: &[u16], shard_count: u16, failures: &[String]) -> String {
    let mut runs = shards.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    let mut listed: Vec<_> = runs.by_ref().take(RUNS_LISTED).collect();
    listed.extend(runs.next().map(|_| "and more".into()));
    let cause = match failures {
        [] => "They are moving, loading, stopped or too busy".into(),
        _ => failures.join("; "),
    };
    let (count, listed) = (shards.len(), listed.join(", "));
    format!(
        "{count} of {shard_count} shards did not answer, so their connections are unknown: {listed}. {cause}"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> CaptureTime {
        CaptureTime::from_secs(second)
    }

    fn answer(shards: &[u16], position: CaptureTime) -> Result<NodeAnswer, String> {
        let shard = |&id| ShardAnswer {
            shard: ShardId(id),
            position,
            records: Vec::new(),
            nats: Vec::new(),
            owing: Vec::new(),
        };
        Ok(NodeAnswer { shards: shards.iter().map(shard).collect(), ..NodeAnswer::default() })
    }

    #[test]
    fn shards_without_an_answer_are_named_with_the_cause() {
        let survey = Survey::of(6, &[], vec![answer(&[0, 4], at(7)), Err("node n2: no answer".into())]);
        let doubt =
            "4 of 6 shards did not answer, so their connections are unknown: 1-3, 5. node n2: no answer";
        assert_eq!(survey.doubts, [doubt]);
    }

    #[test]
    fn a_tap_is_named_while_any_shard_awaits_its_packets_and_just_after_its_gap() {
        let doubts = |owing: &[u16], with_gaps: &[u16]| {
            let mut answer = answer(&[0, 1], at(9)).unwrap();
            answer.taps = ["a", "b", "c"].map(String::from).into();
            (answer.shards[1].owing, answer.with_gaps) = (owing.into(), with_gaps.into());
            let all = Survey::of(2, &[], vec![Ok(answer)]).doubts;
            Vec::from_iter(all.iter().map(|doubt| doubt.split_once(", so ").unwrap().0.to_owned()))
        };
        assert_eq!(doubts(&[], &[]), [""; 0]);
        assert_eq!(doubts(&[1], &[1, 2]), ["tap b is behind", "tap c has just had a gap"]);
    }

    #[test]
    fn a_moved_shard_counts_once_and_its_old_owner_is_not_missed() {
        let survey = Survey::of(
            2,
            &[],
            vec![answer(&[0, 1], at(9)), answer(&[1], at(7)), Err("node n3: no answer".into())],
        );
        assert_eq!((survey.position, survey.doubts), (Some(at(9)), vec![]));
    }
}
