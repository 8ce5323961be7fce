//! The life of a connection: handshake, exchanges of request and response, keep-alives, and its end.

mod draw;
mod silence;

use crosstap_packet::Flags;
use silence::{Silences, Waking};

use crate::address::Ends;
use crate::mix::Mix;
use crate::nanos::{MS, SECOND, US};
use crate::routes::Route;
use crate::transfer::{Habits, Scratch, Window, send_window};
use crate::wire::{CLIENT, Observer, Outgoing, SERVER, Wire};

const SYN_ACK: Flags = Flags(Flags::SYN.0 | Flags::ACK.0);
const FIN_ACK: Flags = Flags(Flags::FIN.0 | Flags::ACK.0);
const RST_ACK: Flags = Flags(Flags::RST.0 | Flags::ACK.0);

/// What happens next.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Unanswered {
        retries: u8,
    },
    Refused,
    HalfOpen {
        retries: u8,
        reset: bool,
    },
    /// `who` repeats its SYN or SYN-ACK.
    Retry {
        who: u8,
        done: u8,
        retries: u8,
    },
    Handshake,
    Exchange,
    Sending,
    KeepAlive,
    Silent(Waking),
    Close,
    Over,
}

/// The request or response that is being sent.
#[derive(Clone, Debug, Default)]
struct Message {
    segments_left: u32,
    /// The size of the response, while the request is being sent.
    reply_segments: u32,
    window: u16,
    least_window: u16,
    most_window: u16,
    sender: u8,
}

/// How a connection spends its share of the packets.
#[derive(Clone, Debug, Default)]
struct Pace {
    close_ns: i64,
    exchange_ns: i64,
    /// `credit` includes the packets earned up to this time.
    earned_ns: i64,
    credit: f32,
    packets_per_s: f32,
    period_s: f32,
    uploads: bool,
    /// After the first exchange it sends little and often, unasked.
    steady: bool,
}

#[derive(Clone, Debug)]
pub struct Connection {
    /// No packet of the next step is sent before this.
    pub wake_ns: i64,
    pub ends: Ends,
    pub route: u32,
    pub client_isn: u32,
    wire: Wire,
    habits: Habits,
    pace: Pace,
    message: Message,
    phase: Phase,
    /// How many more connections will use this key.
    successors: u8,
    silences: Option<Silences>,
}

impl Connection {
    pub fn is_over(&self) -> bool {
        matches!(self.phase, Phase::Over)
    }

    pub fn rtt_ns(&self) -> i64 {
        self.wire.rtt_ns()
    }

    /// Sends the packets of what happens at `wake_ns`, and moves `wake_ns` on.
    pub fn step(&mut self, mix: &Mix, scratch: &mut Scratch, observer: &mut impl Observer) {
        let route = &mix.network.routes[self.route as usize];
        let (wire, now_ns) = (&mut self.wire, self.wake_ns);
        match self.phase {
            Phase::Unanswered { retries } => {
                wire.deliver(CLIENT, now_ns, wire.bare(CLIENT, Flags::SYN), route, observer);
                self.retry(CLIENT, 0, retries);
            }
            Phase::Refused => {
                let at_ns = wire.deliver(CLIENT, now_ns, wire.bare(CLIENT, Flags::SYN), route, observer);
                wire.deliver(
                    SERVER,
                    at_ns,
                    Outgoing { flags: RST_ACK, ..Outgoing::default() },
                    route,
                    observer,
                );
                self.phase = Phase::Over;
            }
            Phase::HalfOpen { retries, reset } => {
                let at_ns = wire.deliver(CLIENT, now_ns, wire.bare(CLIENT, Flags::SYN), route, observer);
                let at_ns = wire.deliver(SERVER, at_ns, wire.bare(SERVER, SYN_ACK), route, observer);
                if reset {
                    let outgoing =
                        Outgoing { flags: Flags::RST, seq: wire.hosts[SERVER].ack, ..Outgoing::default() };
                    wire.deliver(CLIENT, at_ns, outgoing, route, observer);
                }
                self.retry(SERVER, 0, retries);
            }
            Phase::Retry { who, done, retries } => {
                let who = usize::from(who);
                let outgoing = Outgoing { resent: true, ..wire.bare(who, [Flags::SYN, SYN_ACK][who]) };
                wire.deliver(who, now_ns, outgoing, route, observer);
                self.retry(who, done + 1, retries);
            }
            Phase::Handshake => self.shake_hands(route, observer),
            Phase::Exchange => {
                let pace = &mut self.pace;
                pace.credit += pace.packets_per_s * (now_ns - pace.earned_ns) as f32 / 1e9;
                pace.earned_ns = now_ns;
                pace.exchange_ns =
                    now_ns + (f64::from(pace.period_s) * (0.5 + wire.random.unit()) * 1e9) as i64;
                self.begin_exchange(!self.pace.steady);
            }
            Phase::Sending => self.send_window(mix, route, scratch, observer),
            Phase::KeepAlive => {
                // Windows hosts, which use no timestamps, probe with one old byte.
                let probe = wire.keep_alive(CLIENT, !wire.timestamps);
                let at_ns = wire.deliver(CLIENT, now_ns, probe, route, observer);
                let at_ns = wire.deliver(SERVER, at_ns, wire.bare(SERVER, Flags::ACK), route, observer);
                self.rest(at_ns, mix);
            }
            Phase::Silent(waking) => self.wake(waking, mix, observer),
            Phase::Close => self.close(route, observer),
            Phase::Over => {}
        }
    }

    fn retry(&mut self, who: usize, done: u8, retries: u8) {
        self.phase =
            if done < retries { Phase::Retry { who: who as u8, done, retries } } else { Phase::Over };
        self.wake_ns = self.wire.hosts[who].sent_ns + (SECOND << done) + self.wire.random.between(0, 30 * MS);
    }

    fn shake_hands(&mut self, route: &Route, observer: &mut impl Observer) {
        let wire = &mut self.wire;
        let (mut tries, mut answers) = (0, 0);
        let answered_ns = loop {
            let at_ns = self.wake_ns + tries * SECOND;
            let syn = Outgoing { losable: tries == 0, resent: tries > 0, ..wire.bare(CLIENT, Flags::SYN) };
            tries += 1;
            let Some(at_ns) = wire.signal(CLIENT, at_ns, syn, route, observer) else { continue };
            let syn_ack =
                Outgoing { losable: syn.losable, resent: answers > 0, ..wire.bare(SERVER, SYN_ACK) };
            answers += 1;
            if let Some(at_ns) = wire.signal(SERVER, at_ns, syn_ack, route, observer) {
                break at_ns;
            }
        };
        self.finish_handshake(answered_ns, route, observer);
    }

    /// The client acknowledges the SYN-ACK, and makes its first request.
    fn finish_handshake(&mut self, answered_ns: i64, route: &Route, observer: &mut impl Observer) {
        let wire = &mut self.wire;
        wire.hosts.iter_mut().for_each(|host| host.next_seq = host.next_seq.wrapping_add(1));
        wire.deliver(CLIENT, answered_ns, wire.bare(CLIENT, Flags::ACK), route, observer);
        self.wake_ns = answered_ns + wire.random.octaves(50 * US, 6);
        self.begin_exchange(true);
    }

    /// Sizes a request and its response, or one message by itself, to use up the credit.
    fn begin_exchange(&mut self, two_way: bool) {
        self.pace.credit -= std::mem::take(&mut self.wire.packets) as f32;
        let packets_per_segment = 1.04 + 1.0 / f32::from(self.habits.ack_every);
        let bulk = (((self.pace.credit - 1.0) / packets_per_segment) as u32).max(1);
        let (sender, segments_left, reply_segments) = match (self.pace.uploads, two_way) {
            (true, _) => (CLIENT as u8, bulk, two_way.into()),
            (false, true) => (CLIENT as u8, 1, bulk),
            (false, false) => (SERVER as u8, bulk, 0),
        };
        // Larger transfers get larger windows, as if on better paths, so that each ends within seconds.
        let (least_window, most_window) = if self.pace.credit.is_infinite() {
            let filling = (self.wire.longest_burst_ns() / i64::from(self.habits.spacing_ns)) as u16;
            (filling, filling)
        } else {
            let least = (bulk / 16).clamp(4, 400) as u16;
            (least, (2 * least).max(self.wire.random.octaves(12, 3) as u16))
        };
        self.message =
            Message { segments_left, reply_segments, window: 10, least_window, most_window, sender };
        self.phase = Phase::Sending;
    }

    fn send_window(&mut self, mix: &Mix, route: &Route, scratch: &mut Scratch, observer: &mut impl Observer) {
        let message = &mut self.message;
        let segments = message.segments_left.min(message.window.into());
        // The elephant's message has no end.
        if message.segments_left < u32::MAX {
            message.segments_left -= segments;
        }
        let (last, awaits_reply) = (message.segments_left == 0, message.reply_segments > 0);
        let window =
            Window { sender: message.sender.into(), at_ns: self.wake_ns, segments, last, awaits_reply };
        let outcome = send_window(&mut self.wire, &self.habits, route, observer, scratch, window);
        self.wake_ns = outcome.next_ns;
        if !last {
            message.window = if outcome.lost_any {
                (message.window / 10 * 7).max(message.least_window)
            } else {
                message.window.saturating_mul(2).min(message.most_window)
            };
        } else if awaits_reply {
            message.segments_left = std::mem::take(&mut message.reply_segments);
            (message.sender, message.window) = (SERVER as u8, 10);
            self.wake_ns += self.wire.random.octaves(250 * US, 7);
        } else {
            self.rest(outcome.next_ns, mix);
        }
    }

    /// Waits, from the last packet at `since_ns`, for the next exchange, a keep-alive or the end.
    fn rest(&mut self, since_ns: i64, mix: &Mix) {
        if let Some(silences) = self.silences {
            return self.fall_silent(silences, since_ns, mix);
        }
        let Pace { exchange_ns, close_ns, .. } = self.pace;
        let keepalive_ns = mix.settings.keepalive.as_nanos() as i64;
        let due_ns = exchange_ns.min(close_ns);
        // Lost data would lengthen the silence, so data is not used to end one that is close to the limit.
        (self.phase, self.wake_ns) = if due_ns > since_ns + keepalive_ns * 7 / 8 {
            (Phase::KeepAlive, since_ns + keepalive_ns)
        } else {
            let phase = if exchange_ns < close_ns { Phase::Exchange } else { Phase::Close };
            (phase, due_ns.max(since_ns + self.wire.random.octaves(100 * US, 8)))
        };
    }

    fn close(&mut self, route: &Route, observer: &mut impl Observer) {
        let wire = &mut self.wire;
        let first = usize::from(wire.random.percent(35));
        match wire.random.between(0, 100) {
            0..70 => {
                for who in [first, 1 - first] {
                    if who != first && wire.random.percent(40) {
                        wire.deliver(who, self.wake_ns, wire.bare(who, Flags::ACK), route, observer);
                        self.wake_ns += wire.random.octaves(100 * US, 8);
                    }
                    let fin = Outgoing { losable: true, ..wire.bare(who, FIN_ACK) };
                    self.wake_ns = wire.deliver(who, self.wake_ns, fin, route, observer);
                    wire.hosts[who].next_seq = fin.seq.wrapping_add(1);
                }
                wire.deliver(first, self.wake_ns, wire.bare(first, Flags::ACK), route, observer);
            }
            70..88 => {
                self.wake_ns = wire.deliver(first, self.wake_ns, wire.bare(first, RST_ACK), route, observer)
            }
            _ => {}
        }
        self.phase = Phase::Over;
    }
}
