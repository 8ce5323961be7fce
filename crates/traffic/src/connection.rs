//! The life of a connection: handshake, exchanges of request and response, keep-alives, and its end.

use crosstap_packet::Flags;

use crate::address::Ends;
use crate::mix::{Arrival, CHAIN_LENGTHS, IDLE_PERCENT, Kind, Mix, WARM_UP_NS};
use crate::profile::ELEPHANT_SEGMENT_BYTES;
use crate::random::{Chance, Random};
use crate::routes::Route;
use crate::transfer::{Flight, Habits, Scratch, Window};
use crate::wire::{CLIENT, Draft, Host, Observer, SERVER, Wire};
use crate::{MS, SECOND, US};

const SYN_ACK: Flags = Flags(Flags::SYN.0 | Flags::ACK.0);
const FIN_ACK: Flags = Flags(Flags::FIN.0 | Flags::ACK.0);
const RST_ACK: Flags = Flags(Flags::RST.0 | Flags::ACK.0);
/// How often a failing handshake is retried, if at all. The fifth retry follows 16 s of silence.
const RETRIES: [u8; 8] = [1, 1, 2, 2, 2, 3, 4, 5];
const ELEPHANT_ONE_WAY_NS: u32 = 1_500_000;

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
}

impl Connection {
    /// The first connection of an arrival. `None` if it is over before the warm-up.
    pub fn begin(arrival: Arrival, ends: Ends, mix: &Mix) -> Option<Connection> {
        let Arrival { kind, route, at_ns, mut random, .. } = arrival;
        let (mut life_ns, mut successors) = (0, 0);
        let retries = |random: &mut Random| if random.percent(30) { random.pick(&RETRIES) } else { 0 };
        let phase = match kind {
            Kind::Attempt if mix.settings.lone_syns => Phase::Unanswered { retries: 0 },
            Kind::Attempt => match random.between(0, 100) {
                0..55 => Phase::Unanswered { retries: retries(&mut random) },
                55..80 => Phase::Refused,
                80..86 => Phase::HalfOpen { retries: 0, reset: true },
                _ => Phase::HalfOpen { retries: retries(&mut random), reset: false },
            },
            Kind::Spoofed if random.unit() < mix.settings.burst_answered => {
                Phase::HalfOpen { retries: 0, reset: false }
            }
            Kind::Spoofed => Phase::Unanswered { retries: 0 },
            Kind::Chain => {
                successors = random.pick(&CHAIN_LENGTHS) - 1;
                Phase::Handshake
            }
            Kind::Data { longest_life_ns } => {
                life_ns = random.between(0, longest_life_ns);
                if at_ns + life_ns < -WARM_UP_NS {
                    return None;
                }
                Phase::Handshake
            }
            Kind::Elephant => Phase::Handshake,
        };
        let retried =
            matches!(phase, Phase::Unanswered { retries: 1.. } | Phase::HalfOpen { retries: 1.., .. });
        if kind == Kind::Attempt && at_ns < -WARM_UP_NS && !retried {
            return None;
        }
        let mut connection = Connection::new(ends, route, at_ns, phase, random, mix);
        connection.successors = successors;
        if kind == Kind::Elephant {
            connection.become_elephant(mix);
        } else if life_ns > 0 {
            connection.last_until(at_ns + life_ns, mix);
        }
        Some(connection)
    }

    fn new(ends: Ends, route: u32, at_ns: i64, phase: Phase, mut random: Random, mix: &Mix) -> Connection {
        let hosts = [Host::draw(CLIENT, &mut random), Host::draw(SERVER, &mut random)];
        let core_ns = mix.network.routes[route as usize].core_ns as u32;
        let mss =
            random.pick(&[1460, 1460, 1460, 1452, 1412, 1400, 1360, 1240]) - if ends.ipv6 { 20 } else { 0 };
        let (mut habits, mut pace, mut loss) = (Habits::default(), Pace::default(), Chance::default());
        if phase == Phase::Handshake {
            // Half of the paths lose nothing, and most do not reorder. The factors have mean 1.
            loss = Chance::of(mix.settings.loss * random.pick(&[0.0, 0.0, 0.0, 0.0, 0.5, 1.0, 2.0, 4.5]));
            habits = Habits {
                spacing_ns: random.octaves(12 * US, 7) as u32,
                reorder: Chance::of(mix.settings.reorder * random.pick(&[0.0, 0.0, 0.0, 4.0])),
                short_in_256: random.pick(&[0, 0, 12, 22, 22, 64, 128, 255]),
                ack_every: random.pick(&[1, 2, 2]),
            };
            let credit = (mix.first_packets * random.pareto()) as f32 + 6.0;
            let uploads = random.percent(15);
            pace = Pace { close_ns: at_ns, exchange_ns: i64::MAX, credit, uploads, ..Pace::default() };
        }
        let one_way_ns = hosts[CLIENT].access_ns + core_ns + hosts[SERVER].access_ns;
        let timestamps = random.percent(80);
        let client_isn = hosts[CLIENT].next_seq;
        let wire = Wire { hosts, random, one_way_ns, loss, packets: 0, mss, timestamps };
        let message = Message::default();
        Connection {
            wake_ns: at_ns,
            ends,
            route,
            client_isn,
            wire,
            habits,
            pace,
            message,
            phase,
            successors: 0,
        }
    }

    /// Keeps the connection open until `close_ns`. One that began before the warm-up skips to there.
    fn last_until(&mut self, close_ns: i64, mix: &Mix) {
        let (random, pace) = (&mut self.wire.random, &mut self.pace);
        let from_ns = self.wake_ns.max(-WARM_UP_NS);
        pace.close_ns = close_ns;
        if !random.percent(IDLE_PERCENT) {
            let packets_per_s = mix.lasting_pps * random.pareto();
            pace.steady = random.unit() < mix.settings.steady;
            let period_s = if pace.steady {
                (0.05 + 0.45 * random.unit()).max(2.5 / packets_per_s)
            } else {
                (1.0 + 9.0 * random.unit()).clamp(6.0 / packets_per_s, 600.0 / packets_per_s).max(0.5)
            };
            let period_s = period_s.min(1e6);
            (pace.packets_per_s, pace.period_s) = (packets_per_s as f32, period_s as f32);
            pace.exchange_ns = from_ns + (random.unit() * period_s * 1e9) as i64;
            pace.earned_ns = pace.exchange_ns - (period_s * 1e9) as i64;
        }
        if self.wake_ns < from_ns {
            pace.credit = 0.0;
            let quiet_since_ns = from_ns - random.between(0, mix.settings.keepalive.as_nanos() as i64);
            let skipped = [random.between(1, 1 << 20), random.between(1, 1 << 28)];
            for who in [CLIENT, SERVER] {
                let host = &mut self.wire.hosts[who];
                host.next_seq = host.next_seq.wrapping_add(skipped[who] as u32);
                let (seq, clock) = (host.next_seq, host.clock(quiet_since_ns));
                (self.wire.hosts[1 - who].ack, self.wire.hosts[1 - who].ts_recent) = (seq, clock);
            }
            self.rest(quiet_since_ns, mix);
        }
    }

    /// One endless download, paced to fill its window in each round trip.
    fn become_elephant(&mut self, mix: &Mix) {
        let wire = &mut self.wire;
        (wire.mss, wire.timestamps, wire.loss) =
            (if self.ends.ipv6 { 1440 } else { 1460 }, true, Chance::of(2e-7));
        wire.one_way_ns = ELEPHANT_ONE_WAY_NS;
        for host in &mut wire.hosts {
            (host.access_ns, host.window) = (ELEPHANT_ONE_WAY_NS / 6, 40_000);
        }
        let spacing_ns = ELEPHANT_SEGMENT_BYTES * 8e9 / mix.settings.elephant_bps;
        self.habits = Habits { spacing_ns: spacing_ns as u32, ack_every: 2, ..Habits::default() };
        self.pace.credit = f32::INFINITY;
        self.pace.uploads = false;
    }

    pub fn is_over(&self) -> bool {
        self.phase == Phase::Over
    }

    pub fn rtt_ns(&self) -> i64 {
        self.wire.rtt_ns()
    }

    /// The connection that reuses this one's port once it is over.
    pub fn successor(&self, mix: &Mix) -> Option<Connection> {
        let successors = self.successors.checked_sub(1)?;
        let mut random = self.wire.random.clone();
        let gap_ns = random.octaves(MS, 11);
        let nearby = random.percent(25);
        let mut next =
            Connection::new(self.ends, self.route, self.wake_ns + gap_ns, Phase::Handshake, random, mix);
        next.successors = successors;
        // Another subscriber reaches the same server.
        let (server, drawn) = (&self.wire.hosts[SERVER], &mut next.wire.hosts[SERVER]);
        next.wire.one_way_ns = next.wire.one_way_ns + server.access_ns - drawn.access_ns;
        let isn = drawn.next_seq;
        *drawn = server.clone();
        drawn.next_seq = isn;
        if nearby {
            // Both hosts take their ISNs from a clock that ticks every 4 µs, just above the old sequence space.
            for (host, old) in next.wire.hosts.iter_mut().zip(&self.wire.hosts) {
                host.next_seq = old.next_seq.wrapping_add(1000 + (gap_ns / (4 * US)) as u32);
            }
            next.client_isn = next.wire.hosts[CLIENT].next_seq;
        }
        Some(next)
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
                wire.deliver(SERVER, at_ns, Draft { flags: RST_ACK, ..Draft::default() }, route, observer);
                self.phase = Phase::Over;
            }
            Phase::HalfOpen { retries, reset } => {
                let at_ns = wire.deliver(CLIENT, now_ns, wire.bare(CLIENT, Flags::SYN), route, observer);
                let at_ns = wire.deliver(SERVER, at_ns, wire.bare(SERVER, SYN_ACK), route, observer);
                if reset {
                    let draft = Draft { flags: Flags::RST, seq: wire.hosts[SERVER].ack, ..Draft::default() };
                    wire.deliver(CLIENT, at_ns, draft, route, observer);
                }
                self.retry(SERVER, 0, retries);
            }
            Phase::Retry { who, done, retries } => {
                let who = usize::from(who);
                let draft = Draft { resent: true, ..wire.bare(who, [Flags::SYN, SYN_ACK][who]) };
                wire.deliver(who, now_ns, draft, route, observer);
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
                let mut probe = wire.bare(CLIENT, Flags::ACK);
                // Windows hosts, which use no timestamps, probe with one old byte.
                (probe.seq, probe.len) = (probe.seq.wrapping_sub(1), u16::from(!wire.timestamps));
                let at_ns = wire.deliver(CLIENT, now_ns, probe, route, observer);
                let at_ns = wire.deliver(SERVER, at_ns, wire.bare(SERVER, Flags::ACK), route, observer);
                self.rest(at_ns, mix);
            }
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
            let syn = Draft { losable: tries == 0, resent: tries > 0, ..wire.bare(CLIENT, Flags::SYN) };
            tries += 1;
            let Some(at_ns) = wire.signal(CLIENT, at_ns, syn, route, observer) else { continue };
            let syn_ack = Draft { losable: syn.losable, resent: answers > 0, ..wire.bare(SERVER, SYN_ACK) };
            answers += 1;
            if let Some(at_ns) = wire.signal(SERVER, at_ns, syn_ack, route, observer) {
                break at_ns;
            }
        };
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
        let outcome = Flight::new(&mut self.wire, &self.habits, route, observer, scratch, window).run();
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
        let Pace { exchange_ns, close_ns, .. } = self.pace;
        let keepalive_ns = mix.settings.keepalive.as_nanos() as i64;
        let due_ns = exchange_ns.min(close_ns);
        // Data can be lost and so lengthen a silence: it is not trusted to end one that is nearly too long.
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
                    let fin = Draft { losable: true, ..wire.bare(who, FIN_ACK) };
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
