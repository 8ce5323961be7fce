//! What each established connection proves of the clocks of the taps that it passes.
//!
//! Only packets count that no proxy, retransmission or change of route can put in the wrong order.

use std::collections::BTreeMap;

use crosstap_packet::TapId;
use crosstap_timing::{CaptureTime, SignedMicros};
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use crate::matching::{Groups, Located, TapSample};
use crate::moves::{Delay, Delays};
use crate::sieve::{HashRole, HashSighting};

/// Why one sighting must have come before another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Proof {
    /// Both taps saw a segment and its acknowledgement. The one that waited longer is nearer to the sender.
    RoundTrip,
    /// Both saw one packet, and the second with a lower TTL.
    Ttl,
    /// The first saw a segment, and only the second its acknowledgement.
    Answer,
}

/// A connection's packets at tap `from` caused some at tap `to`, which were stamped `delay` later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precedence {
    pub from: TapId,
    pub to: TapId,
    pub proof: Proof,
    /// Those that share it count as one: in a cluster a client's network, and in files a connection.
    pub witness: u32,
    pub connection: u32,
    pub time: CaptureTime,
    pub delay: SignedMicros,
}

impl Precedence {
    /// Every such precedence of the samples, which are numbered as their taps are.
    pub fn all(samples: &[impl AsRef<TapSample>]) -> Vec<Precedence> {
        let sightings = samples.iter().flat_map(|sample| &sample.as_ref().sightings);
        let established: HashSet<_> =
            sightings.filter(|own| own.is_plain_ack).map(|own| own.connection).collect();
        let (mut all, mut handshakes) = (Vec::new(), Vec::new());
        for group in Groups::of(samples).iter() {
            let group = Vec::from_iter(group);
            let (_, any) = group[0];
            if established.contains(&any.connection)
                && !group.iter().any(|(_, own)| own.is_repeated || own.is_timestamp)
            {
                prove(&group, &mut |proof, (from, cause), (to, effect)| {
                    let (time, delay) = (cause.time, effect.time.signed_since(cause.time));
                    let [from, to] = [from, to].map(|tap| tap as TapId);
                    let is_handshake = proof == Proof::Answer && !effect.is_plain_ack;
                    let kind = if is_handshake { &mut handshakes } else { &mut all };
                    let connection = cause.connection;
                    kind.push(Precedence { from, to, proof, witness: connection, connection, time, delay });
                });
            }
        }
        // A SYN proxy answers before it replays the SYN. It also shifts the server's numbers, so nothing matches the other way.
        let ways: HashSet<_> = all.iter().map(|own| (own.witness, own.from, own.to)).collect();
        all.extend(handshakes.into_iter().filter(|own| ways.contains(&(own.witness, own.to, own.from))));
        all
    }

    /// One for each connection and way: the median of copies, and the lower quartile of answers. A mirror's drop can make a delay too short.
    pub fn by_connection(mut all: Vec<Precedence>) -> Vec<Precedence> {
        let way = |own: &Precedence| (own.from, own.to, own.proof, own.witness);
        all.sort_unstable_by_key(|own| (way(own), own.delay, own.time));
        let typical =
            |alike: &[Precedence]| alike[alike.len() / if alike[0].proof == Proof::Answer { 4 } else { 2 }];
        all.chunk_by(|a, b| way(a) == way(b)).map(typical).collect()
    }
}

/// Gives `each` the causes and effects among sightings of one number.
fn prove<'a>(group: &[Located<'a>], each: &mut impl FnMut(Proof, Located<'a>, Located<'a>)) {
    let with = |role| group.iter().copied().filter(move |(_, own)| own.role == role);
    let at = |role, tap| with(role).find(|own| own.0 == tap);
    for a in with(HashRole::Itself) {
        let is_copy = |b: &Located| a.1.ttl > b.1.ttl && is_one_sending(a.1, b.1);
        with(HashRole::Itself).filter(is_copy).for_each(|b| each(Proof::Ttl, a, b));
    }
    let Some((_, first)) = with(HashRole::Question).next() else { return };
    if !with(HashRole::Question).skip(1).all(|(_, own)| is_one_sending(first, own)) {
        return;
    }
    for question in with(HashRole::Question) {
        for answer in with(HashRole::Answer).filter(|answer| answer.0 != question.0) {
            match (at(HashRole::Question, answer.0), at(HashRole::Answer, question.0)) {
                (None, None) => each(Proof::Answer, question, answer),
                (Some(passed), Some(back)) if answer.1.sending == back.1.sending => {
                    let waited =
                        |question: Located, answer: Located| answer.1.time.signed_since(question.1.time);
                    let (cause, effect) = match waited(question, back) >= waited(passed, answer) {
                        true => (question, passed),
                        false => (back, answer),
                    };
                    each(Proof::RoundTrip, cause, effect);
                }
                // A proxy between the two may have answered.
                _ => {}
            }
        }
    }
}

/// Without an IP ID or a timestamp, what is resent past another tap looks like a copy.
fn is_one_sending(a: &HashSighting, b: &HashSighting) -> bool {
    match a.is_distinct {
        true => a.sending == b.sending,
        false => !b.is_distinct && a.is_original && b.is_original && !a.is_bare,
    }
}

/// What some connections have shown within a short time, as a node tells the leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    pub precedences: Vec<Precedence>,
    pub levels: Vec<Level>,
}

/// The least delay in one of the series of [`Delays`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Level {
    pub(crate) from: TapId,
    pub(crate) to: TapId,
    pub(crate) connection: u32,
    pub(crate) witness: u32,
    pub(crate) series: u32,
    pub(crate) delay: Delay,
}

impl Evidence {
    /// Adds what some taps' samples of one connection show.
    pub(crate) fn add(&mut self, witness: u32, samples: BTreeMap<TapId, TapSample>) {
        let (taps, samples): (Vec<_>, Vec<_>) = samples.into_iter().unzip();
        let Some(&HashSighting { connection, .. }) = samples.iter().find_map(|own| own.sightings.first())
        else {
            return;
        };
        let precedences = Precedence::all(&samples);
        for ((from, to), all) in Delays::of(&samples, &precedences).0 {
            for (series, delays) in all {
                let level =
                    |delay| Level { from: taps[from], to: taps[to], connection, witness, series, delay };
                self.levels.extend(delays.into_iter().reduce(Delay::least).map(level));
            }
        }
        self.precedences.extend(Precedence::by_connection(precedences).into_iter().map(|own| {
            let [from, to] = [own.from, own.to].map(|at| taps[usize::from(at)]);
            Precedence { from, to, witness, ..own }
        }));
    }

    pub fn is_empty(&self) -> bool {
        self.precedences.is_empty() && self.levels.is_empty()
    }

    pub fn merge(&mut self, other: Evidence) {
        self.precedences.extend(other.precedences);
        self.levels.extend(other.levels);
    }
}
