//! A record in plain words. It says only what the record's columns show.

mod direction;
mod units;

use std::fmt;

use crosstap_export::Labels;
use crosstap_packet::TapId;
use crosstap_record::{Ending, Handshake, PartialReason, PartialScope, Path, Record};
use crosstap_timing::{CaptureTime, Micros, SECOND};

use self::direction::DirectionView;
pub(crate) use self::units::listed;
use self::units::time;
use crate::Translation;
use crate::text::Value;

/// This many RTT samples suggest that the whole path was timed throughout.
const MANY_SAMPLES: u32 = 20;
/// A transfer goes one way if it has over this many bytes for each that comes back.
const BYTES_PER_REPLY: u64 = 100;

#[derive(Clone, Debug, serde::Serialize)]
pub struct Explanation {
    pub title: String,
    /// Each heading with its sentences.
    pub topics: Vec<(&'static str, Vec<String>)>,
    /// The taps on the way to the server and on the way back, as lines for a table.
    pub routes: [Vec<String>; 2],
    /// What both directions carried, each byte once.
    pub payload_bytes: u64,
}

impl Explanation {
    /// `is_held` says that a node still holds the connection, so that it has not fallen silent.
    pub fn of(record: &Record, labels: &Labels, is_held: bool) -> Explanation {
        let way = |receiver, own, back| DirectionView { record, labels, receiver, own, back };
        let [out, back] = [way("server", &record.c2s, &record.s2c), way("client", &record.s2c, &record.c2s)];
        let mut topics = vec![
            ("Connection", course(record, is_held)),
            ("To the client", back.sentences()),
            ("To the server", out.sentences()),
            ("Round trip", round_trips(record)),
            ("In doubt", doubts(record, labels)),
        ];
        topics.retain(|(_, sentences)| !sentences.is_empty());
        Explanation {
            title: format!("{} → {}", record.client, record.server),
            topics,
            routes: [out.route(), back.route()],
            payload_bytes: out.data_bytes().saturating_add(back.data_bytes()),
        }
    }

    /// Adds what a joined row says of its NAT, after the first topic.
    pub fn through(mut self, nat: Option<&Translation>, record: &Record, labels: &Labels) -> Explanation {
        // Neither leg shows what the NAT lost.
        if nat.is_some_and(|nat| nat.unpaired.is_none() && nat.lost.contains(&None)) {
            self.topics.iter_mut().for_each(|(_, all)| all.retain(|sentence| sentence != direction::NO_LOSS));
        }
        self.topics.splice(1..1, nat.map(|nat| ("NAT", nat.sentences(record, labels))));
        self
    }
}

impl fmt::Display for Explanation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{}", self.title)?;
        for (heading, sentences) in &self.topics {
            let mut heading = format!("{heading}:");
            for sentence in sentences {
                writeln!(
                    out,
                    "  {:14} {}",
                    std::mem::take(&mut heading),
                    Value::Text(sentence.clone()).for_table()
                )?;
            }
        }
        Ok(())
    }
}

fn tap_names(taps: &[TapId], labels: &Labels) -> String {
    listed(&Vec::from_iter(labels.sorted_by_name(taps).into_iter().map(|tap| labels.tap_name(tap))))
}

fn moment(time: CaptureTime) -> String {
    Value::Time(time.floor(SECOND)).for_table().replace('T', " ").replace('Z', " UTC")
}

/// How it began and ended.
fn course(record: &Record, is_held: bool) -> Vec<String> {
    let lasted = time(record.last_seen.saturating_since(record.first_seen));
    let beginning = match (record.resumed_from, record.handshake) {
        (Some(since), _) => {
            &format!("It began at {}, and these figures are only of a later part.", moment(since))
        }
        (_, Handshake::Complete) => "The handshake completed.",
        (_, Handshake::Inferred) => "The handshake completed, though not all of it was seen.",
        (_, Handshake::Refused) => "The attempt to connect was refused with a reset.",
        (_, Handshake::Unanswered) => "The client tried to connect, and no answer was seen.",
        (_, Handshake::HalfOpen) => {
            "The server answered, and the client was not seen to complete the handshake."
        }
        (_, Handshake::Midstream) => "Its handshake was not seen.",
    };
    let ending = match record.ending {
        Ending::Reset if record.handshake == Handshake::Refused => None,
        Ending::Fin => Some("It was closed in an orderly way."),
        Ending::Reset => Some("It ended with a reset."),
        Ending::Idle if is_held => Some("It is still open, and these are its figures so far."),
        Ending::Idle => Some("It then fell silent, and may have gone on since."),
        Ending::Evicted => Some("It was not followed to its end."),
        Ending::EndOfFeed => Some("It had not ended when the capture did."),
    };
    let roles = record.roles_guessed.then_some("Which end is the server is guessed from the ports.");
    let path = match record.path {
        Path::Asymmetric => Some("Its two directions passed different taps."),
        Path::OneWay => Some("Both ends sent packets, but the taps saw only one's."),
        Path::Symmetric | Path::NoReply => None,
    };
    let seen = format!("Seen from {}, for {lasted}.", moment(record.first_seen));
    [Some(&*seen), Some(beginning), ending, roles, path].into_iter().flatten().map(String::from).collect()
}

fn round_trips(record: &Record) -> Vec<String> {
    let mut sentences = Vec::new();
    if let (Some(least), Some(mean), Some(most)) = (record.rtt_min_us, record.rtt_mean_us, record.rtt_max_us)
    {
        let [least, mean, most] = [least, mean, most].map(Micros::from_narrow).map(time);
        sentences.push(if least == most {
            format!("{mean}.")
        } else {
            format!("{mean} on average, from {least} to {most}.")
        });
    } else if let Some(least) = record.rtt_min_us {
        let least = time(Micros::from_narrow(least));
        sentences
            .push(format!("At least {least}. A sender's timestamps suggest a rise that could not be timed."));
    }
    for (side_us, end) in [(record.client_rtt_us, "client"), (record.server_rtt_us, "server")] {
        sentences.extend(side_us.map(|side_us| match u32::try_from(side_us).map(Micros::from_narrow) {
            Ok(side) => format!("From the taps to the {end} and back took {} at best.", time(side)),
            Err(_) => format!("The {end}'s side reads below zero."),
        }));
    }
    for (sender, own, receiver, back) in
        [("server", &record.s2c, "client", &record.c2s), ("client", &record.c2s, "server", &record.s2c)]
    {
        if record.rtt_samples >= MANY_SAMPLES && back.bytes < own.bytes / BYTES_PER_REPLY {
            sentences.push(format!(
                "The {receiver} sent little to time, so a rise on the {sender}'s side shows only while the {sender} \
                 sends without pauses."
            ));
        }
    }
    if record.rtt_mixes_clocks == Some(true) {
        sentences.push("Two taps' clocks timed the sides, so any offset between them is added to one and taken from the other.".into());
    }
    sentences
}

fn doubts(record: &Record, labels: &Labels) -> Vec<String> {
    let Some(scope) = record.partial_scope() else { return Vec::new() };
    let reasons = record.partial_reasons.iter().map(|reason| match reason {
        PartialReason::TapGap => "A tap's feed had a gap at the time.",
        PartialReason::EarlierTapGap => "A tap that saw an earlier part of it had a gap.",
        PartialReason::TapBehind => "A tap's feed was late.",
        PartialReason::Unwatched => "It may reach outside the time, or the direction, that a capture covers.",
        PartialReason::SkippedTunnel => {
            "The packets that it lacks may have been in a tunnel that was not read."
        }
        PartialReason::AfterGap => "It began soon after a gap.",
        PartialReason::Evicted => "It was closed early for want of memory.",
        PartialReason::AfterEviction => "An earlier part may have been closed for want of memory.",
        PartialReason::StateLost => "What the cluster knew of it before may have been given up.",
        PartialReason::Ambiguous => {
            "Its packets could not all be told from another connection's, or from copies."
        }
        PartialReason::Overflow => "It passed a limit on what is followed of one connection.",
    });
    let effect = match scope {
        PartialScope::OwnTaps => "So the figures above may be wrong.",
        PartialScope::OtherTaps => "So it may have had packets that no tap showed.",
        PartialScope::Origin => "So earlier tries to connect may be missing.",
    };
    let taps = (!record.missing_taps.is_empty())
        .then(|| format!("This concerns {}.", tap_names(&record.missing_taps, labels)));
    reasons.map(String::from).chain(taps).chain([effect.into()]).collect()
}
