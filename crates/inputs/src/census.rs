//! Tells whether a tap was missing before its first frame or after its last, from the connections of those times.
//!
//! The connections within the tap's time show what they would look like without it: which would lack bytes that were
//! acknowledged, and which taps would show their opening. Some always look like that, since not every path has a tap.
//! The tap was missing if as many more do so beyond its time.

use std::ops::Range;

use crosstap_packet::{Flags, Parsed, Parser};
use foldhash::HashMap;
use rayon::prelude::*;

use crate::coverage::{TOGETHER_US, UNUSUAL};
use crate::flows::{BUSY_DIRECTIONS, Name, STEADY_CONNECTIONS, ahead};
use crate::tap::CapturedTap;

/// What all taps together keep, and the least for one. Beyond that, all thin out the same connections.
const CONNECTIONS: usize = 1 << 15;
const MIN_CONNECTIONS: usize = 1 << 10;
/// One explanation is believed once it is this many times as likely as the other.
const ODDS: f64 = 10_000.0;

pub struct Census {
    /// Those that show one opening, within the time of the captures.
    connections: Vec<Connection>,
    /// By tap: its first and last packet, on the corrected clock.
    spans_us: Vec<(u64, u64)>,
    margin_us: u64,
}

struct Connection {
    hash: u64,
    first_us: u64,
    last_us: u64,
    sightings: Vec<(usize, [Sent; 2])>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Look {
    /// Whether a side acknowledges more than the taps together show of the other.
    Short(bool),
    /// The taps that show each side's SYN, whichever side has the lower address.
    Route([Vec<usize>; 2]),
}

/// How many of the connections within a tap's time have a look, how many more would without it, and how many beyond
/// its time have had it so far.
#[derive(Default)]
struct Tally {
    usual: f64,
    more: f64,
    beyond: f64,
}

/// What one tap shows of one side.
#[derive(Clone, Copy, Default)]
struct Sent {
    /// The sequence number of its SYN.
    syn: Option<u32>,
    /// These count a SYN and a FIN, as sequence numbers do.
    bytes: u64,
    acknowledged_bytes: u64,
    highest_ack: Option<u32>,
    next_seq: Option<u32>,
    /// When it last sent anything, and new bytes.
    last_us: u64,
    advanced_us: u64,
    /// When it began to send new bytes after its last long pause.
    advancing_from_us: u64,
}

/// What one tap shows of one use of a pair of addresses and ports.
#[derive(Default)]
struct Use {
    /// The sequence number of the client's SYN, which a SYN-ACK tells too.
    opening: Option<u32>,
    first_us: u64,
    last_us: u64,
    sides: [Sent; 2],
}

/// One tap's connections by their hashes.
struct Count {
    /// It begins in mid-capture, so a use without an opening is the rest of one, and ends at the next SYN.
    is_cut: bool,
    connections: HashMap<u64, Vec<Use>>,
    uses: usize,
    highest_hash: u64,
    span_us: Option<(u64, u64)>,
}

/// A sender that has been idle for this long has not been waiting for ACKs meanwhile.
const SENDERS_PAUSE_US: u64 = 3_000_000;

impl Sent {
    fn add(&mut self, Parsed { brief, .. }: &Parsed, time_us: u64, counts_ack: bool) {
        let flags = brief.flags();
        self.last_us = time_us;
        let next_seq = self.next_seq.get_or_insert(brief.end);
        if brief.end != brief.seq() && ahead(brief.end, *next_seq) > 0 {
            if time_us > self.advanced_us + SENDERS_PAUSE_US {
                self.advancing_from_us = time_us;
            }
            (*next_seq, self.advanced_us) = (brief.end, time_us);
        }
        if flags.any(Flags::SYN) {
            self.syn = Some(brief.seq());
        }
        self.bytes +=
            u64::from(brief.end.wrapping_sub(brief.seq())) + u64::from(flags.any(Flags::SYN | Flags::FIN));
        if flags.any(Flags::ACK) && !flags.any(Flags::RST) {
            let highest = self.highest_ack.get_or_insert(brief.ack.wrapping_sub(self.syn.is_some().into()));
            let step = ahead(brief.ack, *highest);
            *highest = highest.wrapping_add(step);
            self.acknowledged_bytes += u64::from(step) * u64::from(counts_ack);
        }
    }
}

impl Count {
    /// `None` if a tap has a long pipe.
    fn of_all(taps: &[CapturedTap], from_us: u64, acks_us: &Range<u64>) -> Option<Vec<Count>> {
        let max_connections = (CONNECTIONS / taps.len()).max(MIN_CONNECTIONS);
        let count = |tap| Count::of(tap, max_connections, from_us, acks_us);
        (!taps.iter().any(CapturedTap::has_long_pipe)).then(|| taps.par_iter().map(count).collect())
    }

    /// The connections that all taps have kept, with each one's uses and their taps.
    fn joined(counts: Vec<Count>) -> HashMap<u64, Vec<(usize, Use)>> {
        let highest_hash = counts.iter().map(|count| count.highest_hash).min().unwrap_or(0);
        let mut all = HashMap::<_, Vec<_>>::default();
        for (tap, count) in counts.into_iter().enumerate() {
            let kept = count.connections.into_iter().filter(|&(hash, _)| hash <= highest_hash);
            for (hash, uses) in kept {
                all.entry(hash).or_default().extend(uses.into_iter().map(|own| (tap, own)));
            }
        }
        all
    }

    /// Takes the packets from `from_us` on, and counts the acknowledgements within `acks_us`.
    fn of(tap: &CapturedTap, max_connections: usize, from_us: u64, acks_us: &Range<u64>) -> Count {
        let mut count = Count {
            connections: HashMap::default(),
            uses: 0,
            highest_hash: u64::MAX,
            span_us: None,
            is_cut: from_us > 0,
        };
        let (mut parser, mut packet) = (Parser::default(), Parsed::default());
        for file in &tap.files {
            file.look_at_frames(&tap.interfaces, |frame| {
                let time_us = tap.corrected(frame.time_us);
                if time_us >= from_us && parser.parse_into(frame, &mut packet).is_ok() {
                    count.add(&packet, time_us, acks_us.contains(&time_us), max_connections);
                }
                true
            });
        }
        count
    }

    fn add(&mut self, packet: &Parsed, time_us: u64, counts_ack: bool, max_connections: usize) {
        self.span_us.get_or_insert((time_us, time_us)).1 = time_us;
        let Name { key_hash, sender } = Name::of(&packet.flow);
        if key_hash <= self.highest_hash {
            let (brief, uses) = (&packet.brief, self.connections.entry(key_hash).or_default());
            let is_syn = brief.flags().any(Flags::SYN);
            let is_over = |known: &Use| {
                is_syn
                    && (known.sides[sender as usize].syn.is_some_and(|syn| syn != brief.seq())
                        || (self.is_cut && known.opening.is_none()))
            };
            if uses.last().is_none_or(is_over) {
                uses.push(Use { first_us: time_us, ..Use::default() });
                self.uses += 1;
            }
            if let Some(current) = uses.last_mut() {
                let opening =
                    if brief.flags().any(Flags::ACK) { brief.ack.wrapping_sub(1) } else { brief.seq() };
                current.opening = current.opening.or(is_syn.then_some(opening));
                current.last_us = time_us;
                current.sides[sender as usize].add(packet, time_us, counts_ack);
            }
        }
        if self.uses > max_connections {
            self.highest_hash /= 2;
            self.connections.retain(|&hash, _| hash <= self.highest_hash);
            self.uses = self.connections.values().map(Vec::len).sum();
        }
    }
}

impl Connection {
    fn of(hash: u64, uses: &[(usize, Use)]) -> Connection {
        Connection {
            hash,
            first_us: uses.iter().map(|(_, own)| own.first_us).min().unwrap_or(0),
            last_us: uses.iter().map(|(_, own)| own.last_us).max().unwrap_or(0),
            sightings: uses.iter().map(|(tap, own)| (*tap, own.sides)).collect(),
        }
    }

    /// Those of one pair of addresses and ports. Several can be told apart only if each tap shows their openings.
    fn all_of((hash, mut uses): (u64, Vec<(usize, Use)>)) -> Vec<Connection> {
        let single = Connection::of(hash, &uses);
        if single.has_one_opening() || uses.iter().any(|(_, own)| own.opening.is_none()) {
            return vec![single];
        }
        uses.sort_by_key(|(_, own)| own.opening);
        uses.chunk_by(|a, b| a.1.opening == b.1.opening).map(|uses| Connection::of(hash, uses)).collect()
    }

    fn side(&self, side: usize) -> impl Iterator<Item = (usize, &Sent)> {
        self.sightings.iter().map(move |(tap, sides)| (*tap, &sides[side]))
    }

    fn has_one_opening(&self) -> bool {
        let syns = |side| self.side(side).filter_map(|(_, sent)| sent.syn);
        let is_single = |side| syns(side).min() == syns(side).max();
        syns(0).chain(syns(1)).next().is_some() && is_single(0) && is_single(1)
    }

    /// Whether this tap shows some of it, and whether one that is not left out shows its opening.
    fn passes(&self, tap: usize, left_out: &[usize]) -> (bool, bool) {
        let shows_syn = |(other, sides): &(usize, [Sent; 2])| {
            !left_out.contains(other) && sides.iter().any(|sent| sent.syn.is_some())
        };
        (self.sightings.iter().any(|&(other, _)| other == tap), self.sightings.iter().any(shows_syn))
    }

    fn route_without(&self, left_out: &[usize]) -> Look {
        let shows_syn = |&(tap, sent): &(usize, &Sent)| !left_out.contains(&tap) && sent.syn.is_some();
        let mut route =
            [0, 1].map(|side| Vec::from_iter(self.side(side).filter(shows_syn).map(|(tap, _)| tap)));
        route.sort_unstable();
        Look::Route(route)
    }

    fn shortness_without(&self, left_out: &[usize]) -> Look {
        let side = |side| self.side(side).filter(|(tap, _)| !left_out.contains(tap)).map(|(_, sent)| sent);
        Look::Short([(0, 1), (1, 0)].into_iter().any(|(own, other)| {
            let shown_bytes: u64 = side(own).map(|sent| sent.bytes).sum();
            side(other).any(|sent| sent.acknowledged_bytes > shown_bytes)
        }))
    }
}

/// What the taps together lack after one has ended.
pub struct Lack {
    /// A connection lacks bytes that were acknowledged.
    pub bytes: bool,
    /// Several go on sending new bytes long after the last of their ACKs, which had passed that tap.
    pub acks: bool,
}

/// Reads all files once more. `None` if one is a long pipe.
pub fn lack_after(taps: &[CapturedTap], ended: usize, margin_us: u64) -> Option<Lack> {
    let end_us = taps[ended].last_us().unwrap_or(0);
    let until_us = taps.iter().filter_map(CapturedTap::last_us).max().unwrap_or(0).saturating_sub(margin_us);
    let is_shown = |uses: &Vec<(usize, Use)>| {
        [(0, 1), (1, 0)].into_iter().all(|(own, other)| {
            let by_tap = || uses.chunk_by(|a, b| a.0 == b.0);
            let shown = |uses: &[(usize, Use)]| uses.iter().map(|(_, of)| of.sides[own].bytes).sum::<u64>();
            let acknowledged = |uses: &[(usize, Use)]| {
                uses.iter().map(|(_, of)| of.sides[other].acknowledged_bytes).sum::<u64>()
            };
            // Taps in series must not add up.
            let before: u64 = by_tap().filter(|uses| uses[0].0 == ended).map(shown).sum();
            let after = by_tap().filter(|uses| uses[0].0 != ended).map(shown).max().unwrap_or(0);
            by_tap().all(|uses| acknowledged(uses) <= before + after)
        })
    };
    let lacks_acks = |uses: &&Vec<(usize, Use)>| {
        [(0, 1), (1, 0)].into_iter().any(|(own, other)| {
            let sides = uses.iter().map(|(_, of)| &of.sides[own]);
            let (advanced_us, from_us) =
                sides.map(|sent| (sent.advanced_us, sent.advancing_from_us)).max().unwrap_or_default();
            let last_answer = uses.iter().map(|(tap, of)| (of.sides[other].last_us, *tap)).max();
            // If the tap that has shown them last ends too, its own end is judged.
            let is_unanswered = |(answered_us, tap): (u64, usize)| {
                advanced_us.min(taps[tap].last_us().unwrap_or(0))
                    > answered_us.max(from_us) + UNUSUAL * margin_us
            };
            uses.iter().any(|(tap, of)| *tap == ended && of.sides[other].highest_ack.is_some())
                && last_answer.is_some_and(is_unanswered)
        })
    };
    let all = Count::joined(Count::of_all(taps, end_us.saturating_sub(2 * margin_us), &(end_us..until_us))?);
    Some(Lack {
        bytes: !all.values().all(is_shown),
        acks: all.values().filter(lacks_acks).count() >= BUSY_DIRECTIONS,
    })
}

impl Census {
    /// Reads all files once more. `None` if one is a long pipe.
    pub fn take(taps: &[CapturedTap], margin_us: u64) -> Option<Census> {
        let counts = Count::of_all(taps, 0, &(0..u64::MAX))?;
        let spans_us = Vec::from_iter(counts.iter().map(|count| count.span_us.unwrap_or((u64::MAX, 0))));
        let all = Count::joined(counts);
        // Sound captures cut off the connections at their own edges too. One that is alone there cuts only handshakes in two.
        let (firsts_us, lasts_us): (Vec<_>, Vec<_>) = spans_us.iter().copied().unzip();
        let edge_us = |all_us: &[u64], at_us: u64| {
            let is_alone = all_us.iter().filter(|us| us.abs_diff(at_us) <= margin_us).count() == 1;
            if is_alone { TOGETHER_US } else { margin_us }
        };
        let (first_us, last_us) = (*firsts_us.iter().min()?, *lasts_us.iter().max()?);
        let from_us = first_us.saturating_add(edge_us(&firsts_us, first_us));
        let until_us = last_us.saturating_sub(edge_us(&lasts_us, last_us));
        let is_kept =
            |own: &Connection| from_us <= own.first_us && own.last_us <= until_us && own.has_one_opening();
        Some(Census {
            connections: all.into_iter().flat_map(Connection::all_of).filter(is_kept).collect(),
            spans_us,
            margin_us,
        })
    }

    pub fn starts_late(&self, tap: usize) -> bool {
        self.is_missing(tap, |first_us, _| self.spans_us[tap].0.saturating_sub(first_us))
    }

    pub fn ends_early(&self, tap: usize) -> bool {
        self.is_missing(tap, |_, last_us| last_us.saturating_sub(self.spans_us[tap].1))
    }

    /// `beyond_us` says how far a span of time reaches beyond the tap's, on the side in question.
    fn is_missing(&self, tap: usize, beyond_us: impl Fn(u64, u64) -> u64) -> bool {
        let shows = |left_out: &[usize]| {
            self.connections.iter().any(|connection| connection.passes(tap, left_out) == (true, true))
                && (self.shows(tap, left_out, &beyond_us, |own| own.last_us, Connection::shortness_without)
                    || self.shows(tap, left_out, &beyond_us, |own| own.first_us, Connection::route_without))
        };
        // Taps in series that are absent together must not stand in for each other.
        let is_absent =
            |&other: &usize| beyond_us(self.spans_us[other].0, self.spans_us[other].1) <= self.margin_us;
        let absent = Vec::from_iter((0..self.spans_us.len()).filter(is_absent));
        shows(&[tap]) || (absent.len() > 1 && shows(&absent))
    }

    /// Goes through the connections beyond the tap's time, the nearest first, until their `look` shows that it is missing
    /// or that it is not. That is Wald's sequential probability ratio test. A look is settled by `settled_us`.
    fn shows(
        &self,
        tap: usize,
        left_out: &[usize],
        beyond_us: impl Fn(u64, u64) -> u64,
        settled_us: fn(&Connection) -> u64,
        look: fn(&Connection, &[usize]) -> Look,
    ) -> bool {
        let (mut tallies, mut beyond) = (HashMap::<Look, Tally>::default(), Vec::new());
        // All within its time, those that would look different without it, and those that would be seen even so.
        let (mut within, mut own, mut changed) = (0.0, 0.0, 0.0);
        let (first_us, last_us) = self.spans_us[tap];
        for connection in &self.connections {
            if let beyond_us @ 1.. = beyond_us(connection.first_us, settled_us(connection)) {
                beyond.push((beyond_us, connection));
            } else if first_us <= connection.first_us && settled_us(connection) <= last_us {
                let (with, (is_own, is_shared)) = (look(connection, &[]), connection.passes(tap, left_out));
                within += 1.0;
                if is_own
                    && let without = look(connection, left_out)
                    && without != with
                {
                    own += 1.0;
                    changed += f64::from(is_shared);
                    tallies.entry(without).or_default().more += f64::from(is_shared);
                }
                tallies.entry(with).or_default().usual += 1.0;
            }
        }
        beyond.sort_unstable_by_key(|&(beyond_us, connection)| (beyond_us, connection.hash));
        // A route is new about as often as one has been unique (Good and Turing), unless the tap's traffic has moved.
        let unique = tallies.values().filter(|tally| tally.usual + tally.more == 1.0).count() as f64;
        // The logarithm of the odds that it is missing, and the part of that which chance in the tallies may explain.
        let (mut evidence, mut doubt, mut witnesses, mut stretch) = (0.0, 0.0, 0, 0.0);
        let (mut previous_us, mut paused_us) = (0, 0);
        for (&(beyond_us, connection), passed) in beyond.iter().zip(1usize..).filter(|_| changed > 0.0) {
            // A silence that is unusual among the next connections is a pause of all traffic.
            let next_us = beyond.get(passed + STEADY_CONNECTIONS as usize).map(|next| next.0 - beyond_us);
            let silence_us = beyond_us - std::mem::replace(&mut previous_us, beyond_us);
            paused_us += next_us.map_or(0, |next_us| silence_us.saturating_sub(next_us / UNUSUAL));
            // How far it has come, as a multiple of the tap's time. By connections, a rise in all traffic is no evidence,
            // and by time, neither is a rise in the share of some because the tap's own has ceased.
            let reached_by = |us: u64| (passed as f64 / within).max(us as f64 / (last_us - first_us) as f64);
            let reached = reached_by(beyond_us);
            // Traffic varies, so half as many more will do.
            evidence -= (reached - std::mem::replace(&mut stretch, reached)) * changed / 2.0;
            let look = look(connection, &[]);
            let is_route = matches!(look, Look::Route(_));
            let Tally { usual, more, beyond } = tallies.entry(look).or_default();
            *beyond += 1.0;
            let known = *usual + *more;
            if is_route && (known == 0.0 || *beyond > 2.0 * known * stretch + BUSY_DIRECTIONS as f64) {
                evidence -= (own / 2.0 / (unique + 1.0)).ln_1p();
            } else {
                let weight = |usual: f64| (*more / 2.0 / usual).ln_1p();
                evidence += weight(usual.max(1.0));
                doubt += weight(usual.max(1.0)) - weight(*usual + usual.sqrt() + 1.0);
                witnesses += usize::from(*more > 0.0);
            }
            // Pauses count against it, but do not end the test before the traffic after them has been seen.
            if evidence + (reached - reached_by(beyond_us - paused_us)) * changed / 2.0 < -ODDS.ln() {
                return false;
            } else if evidence - doubt > ODDS.ln() && witnesses >= BUSY_DIRECTIONS {
                return true;
            }
        }
        // Steady traffic does not cease by chance, so then the likelier explanation will do.
        own * stretch >= STEADY_CONNECTIONS as f64
            && (changed * stretch).min(witnesses as f64) >= BUSY_DIRECTIONS as f64
            && evidence > 0.0
    }
}
