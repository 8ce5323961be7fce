//! How a connection is drawn: its kind, hosts, path, size and lifetime.

use super::{Connection, Message, Pace, Phase};
use crate::address::Ends;
use crate::mix::{Arrival, CHAIN_LENGTHS, IDLE_PERCENT, Kind, Mix, SILENT_CHAIN_LENGTHS, WARM_UP_NS};
use crate::nanos::{MS, US};
use crate::profile::ELEPHANT_SEGMENT_BYTES;
use crate::random::{Chance, Random};
use crate::transfer::Habits;
use crate::wire::{CLIENT, Host, SERVER, Wire};

/// How often a failing handshake is retried, if at all. The fifth retry follows 16 s of silence.
const RETRIES: [u8; 8] = [1, 1, 2, 2, 2, 3, 4, 5];
const ELEPHANT_ONE_WAY_NS: u32 = 1_500_000;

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
            Kind::Silent => {
                successors = random.pick(&SILENT_CHAIN_LENGTHS) - 1;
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
        } else if kind == Kind::Silent {
            connection.make_silent(mix);
        } else if life_ns > 0 {
            connection.last_until(at_ns + life_ns, mix);
        }
        Some(connection)
    }

    fn new(ends: Ends, route: u32, at_ns: i64, phase: Phase, mut random: Random, mix: &Mix) -> Connection {
        let hosts = [Host::draw(CLIENT, &mut random), Host::draw(SERVER, &mut random)];
        let core_ns = mix.network.routes[route as usize].core_ns as u32;
        let mss = random.pick(&[1460, 1460, 1460, 1452, 1412, 1400, 1360, 1240])
            - if ends.is_sent_as_ipv6 { 20 } else { 0 };
        let (mut habits, mut pace, mut loss) = (Habits::default(), Pace::default(), Chance::default());
        if matches!(phase, Phase::Handshake) {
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
            silences: None,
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

    /// The connection that reuses this one's port once it is over.
    pub fn successor(&self, mix: &Mix) -> Option<Connection> {
        let successors = self.successors.checked_sub(1)?;
        let mut random = self.wire.random.clone();
        let gap_ns = if self.silences.is_some() && random.percent(80) {
            random.between(MS, mix.settings.silence.as_nanos() as i64)
        } else {
            random.octaves(MS, 11)
        };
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
        if self.silences.is_some() {
            next.make_silent(mix);
        }
        Some(next)
    }
}
