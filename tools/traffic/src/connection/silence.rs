//! Connections that fall silent for minutes: what ends each silence, and how senders back off.

use crosstap_packet::Flags;

use super::{Connection, FIN_ACK, Phase, RST_ACK, SYN_ACK};
use crate::mix::Mix;
use crate::nanos::{MS, SECOND};
use crate::random::Random;
use crate::routes::Route;
use crate::wire::{CLIENT, Observer, Outgoing, SERVER};

/// Intervals in seconds that applications and NAT gateways use for keep-alives and timeouts.
const USUAL_TIMERS_S: [i64; 12] = [15, 18, 20, 25, 30, 45, 60, 75, 90, 120, 240, 300];
/// The milliseconds before each repeat of a SYN or SYN-ACK.
const BACK_OFFS_MS: [&[u32]; 6] = [
    &[1_000, 2_000, 4_000, 8_000, 16_000, 32_000],
    &[1_000, 2_000, 4_000, 8_000, 16_000, 32_000, 64_000, 120_000],
    &[1_000, 1_000, 1_000, 1_000, 1_000, 2_000, 4_000, 8_000, 16_000, 32_000],
    &[3_000, 6_000, 12_000, 24_000, 48_000],
    &[3_375, 6_750, 13_500, 27_000, 54_000, 60_000],
    &[6_000, 24_000],
];
const LONGEST_RTO_NS: i64 = 120 * SECOND;

/// What is left of a silent connection's life.
#[derive(Clone, Copy, Debug)]
pub struct Silences {
    /// How many more come before the one that ends it.
    left: u8,
    /// The length of each, if a timer sets it.
    timer_s: Option<u16>,
    prober: u8,
    /// Whether a keep-alive carries one old byte, or none.
    probes_with_byte: bool,
}

/// What a silent connection does when it wakes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Waking {
    /// The handshake is repeated, because the packet of `loser` gets no further than `passed` taps.
    Connect {
        schedule: u8,
        done: u8,
        retries: u8,
        loser: u8,
        passed: u8,
        succeeds: bool,
    },
    KeepAlive,
    Exchange,
    /// One segment is repeated, since it gets no further than `passed` taps.
    Outage {
        who: u8,
        passed: u8,
        done: u8,
        losses: u8,
        fin: bool,
        recovers: bool,
    },
    /// The peer has gone: keep-alives draw no answer, until the prober resets.
    ProbeInVain {
        left: u8,
    },
    /// The peer has forgotten the connection, and resets the next keep-alive.
    ProbeForgotten,
    HalfClose {
        who: u8,
    },
    FinishClosing {
        who: u8,
    },
}

impl Connection {
    /// Gives a new connection its silences, and one in five a handshake that backs off.
    pub(super) fn make_silent(&mut self, mix: &Mix) {
        let route = &mix.network.routes[self.route as usize];
        let random = &mut self.wire.random;
        let timer_s = random.percent(50).then(|| random.pick(&USUAL_TIMERS_S) as u16);
        self.silences = Some(Silences {
            left: random.pick(&[0, 0, 1, 1, 2, 3, 5, 8]),
            timer_s,
            prober: random.percent(30).into(),
            probes_with_byte: random.percent(40),
        });
        self.pace.credit = random.octaves(4, 3) as f32;
        if random.percent(20) {
            let schedule = random.between(0, BACK_OFFS_MS.len() as i64) as u8;
            let most = BACK_OFFS_MS[usize::from(schedule)].len() as i64;
            let loser = random.percent(35);
            self.phase = Phase::Silent(Waking::Connect {
                schedule,
                done: 0,
                retries: random.between(most - 2, most + 1).max(1) as u8,
                loser: loser.into(),
                passed: taps_passed(route, loser.into(), random),
                succeeds: random.percent(40),
            });
        }
    }

    /// Begins a silence after the packet at `since_ns`, and decides what will end it.
    pub(super) fn fall_silent(&mut self, mut silences: Silences, since_ns: i64, mix: &Mix) {
        let route = &mix.network.routes[self.route as usize];
        let longest_ns = mix.settings.silence.as_nanos() as i64;
        let rto_ns = self.wire.rto_ns();
        let random = &mut self.wire.random;
        let mut silence_ns = match silences.timer_s {
            Some(timer_s) => (i64::from(timer_s) * SECOND).min(longest_ns),
            None => random.between(SECOND, longest_ns),
        };
        let (last, who) = (silences.left == 0, u8::from(random.percent(50)));
        let mut outage = |random: &mut Random, fin, recovers| {
            // No tap may see the lost segments, so they count towards the silence.
            let (mut losses, wanted) = (0, random.between(6, 12) as u8);
            let mut left_ns = longest_ns;
            while losses < wanted && timeout_ns(rto_ns, losses) < left_ns {
                left_ns -= timeout_ns(rto_ns, losses);
                losses += 1;
            }
            silence_ns = if random.percent(50) { silence_ns } else { 10 * MS }.min(left_ns);
            let passed = taps_passed(route, who.into(), random);
            Phase::Silent(Waking::Outage { who, passed, done: 0, losses, fin, recovers })
        };
        self.phase = match (last, random.between(0, 100)) {
            (false, 0..75) if silences.timer_s.is_some() => Phase::Silent(Waking::KeepAlive),
            (false, 0..85) => Phase::Silent(Waking::Exchange),
            (false, _) => outage(random, false, true),
            (true, 0..55) => Phase::Close,
            (true, 55..65) => {
                silence_ns = 10 * MS;
                Phase::Silent(Waking::HalfClose { who })
            }
            (true, 65..72) => Phase::Silent(Waking::ProbeInVain { left: random.between(1, 4) as u8 }),
            (true, 72..80) => Phase::Silent(Waking::ProbeForgotten),
            (true, 80..85) => outage(random, false, false),
            (true, 85..90) => outage(random, true, false),
            (true, _) => {
                silence_ns = 0;
                Phase::Over
            }
        };
        silences.left = silences.left.saturating_sub(1);
        self.silences = Some(silences);
        self.wake_ns = since_ns + silence_ns;
    }

    pub(super) fn wake(&mut self, waking: Waking, mix: &Mix, observer: &mut impl Observer) {
        let route = &mix.network.routes[self.route as usize];
        let silences = self.silences.expect("only a silent connection wakes");
        let longest_ns = mix.settings.silence.as_nanos() as i64;
        let (wire, now_ns) = (&mut self.wire, self.wake_ns);
        let prober = usize::from(silences.prober);
        let probe = wire.keep_alive(prober, silences.probes_with_byte);
        match waking {
            Waking::Connect { schedule, done, retries, loser, passed, succeeds } => {
                let through = succeeds && done == retries;
                let fate = |who| (!through && usize::from(loser) == who).then_some(passed);
                let syn = Outgoing { resent: done > 0, dies: fate(CLIENT), ..wire.bare(CLIENT, Flags::SYN) };
                let answered_ns = wire.signal(CLIENT, now_ns, syn, route, observer).and_then(|at_ns| {
                    let resent = done > 0 && usize::from(loser) == SERVER;
                    let syn_ack = Outgoing { resent, dies: fate(SERVER), ..wire.bare(SERVER, SYN_ACK) };
                    wire.signal(SERVER, at_ns, syn_ack, route, observer)
                });
                if let Some(answered_ns) = answered_ns {
                    self.finish_handshake(answered_ns, route, observer);
                } else if done < retries {
                    let wait_ns = i64::from(BACK_OFFS_MS[usize::from(schedule)][usize::from(done)]) * MS;
                    // Kernels round long timers up, by as much as an eighth.
                    self.wake_ns += (wait_ns + wire.random.between(0, wait_ns / 8)).min(longest_ns);
                    let done = done + 1;
                    self.phase =
                        Phase::Silent(Waking::Connect { schedule, done, retries, loser, passed, succeeds });
                } else {
                    self.wake_ns += wire.rto_ns();
                    self.phase = Phase::Over;
                }
            }
            Waking::KeepAlive => {
                let at_ns = wire.deliver(prober, now_ns, probe, route, observer);
                let answer = wire.bare(1 - prober, Flags::ACK);
                let at_ns = wire.deliver(1 - prober, at_ns, answer, route, observer);
                self.rest(at_ns, mix);
            }
            Waking::Exchange => {
                wire.packets = 0;
                self.pace.credit = wire.random.octaves(2, 4) as f32;
                self.pace.uploads = wire.random.percent(30);
                let two_way = wire.random.percent(40);
                self.begin_exchange(two_way);
            }
            Waking::Outage { who, passed, done, losses, fin, recovers } => {
                let sender = usize::from(who);
                let (flags, len) = if fin { (FIN_ACK, 0) } else { (Flags::ACK | Flags::PSH, 517) };
                let dies = (done < losses || !recovers).then_some(passed);
                let segment = Outgoing { len, resent: done > 0, dies, ..wire.bare(sender, flags) };
                let end = segment.seq.wrapping_add(u32::from(len) + u32::from(fin));
                if let Some(at_ns) = wire.signal(sender, now_ns, segment, route, observer) {
                    (wire.hosts[sender].next_seq, wire.hosts[1 - sender].ack) = (end, end);
                    let ack = wire.bare(1 - sender, Flags::ACK);
                    let at_ns = wire.deliver(1 - sender, at_ns, ack, route, observer);
                    self.rest(at_ns, mix);
                } else if done < losses {
                    self.wake_ns += timeout_ns(wire.rto_ns(), done);
                    let done = done + 1;
                    self.phase = Phase::Silent(Waking::Outage { who, passed, done, losses, fin, recovers });
                } else {
                    wire.hosts[sender].next_seq = end;
                    self.wake_ns += wire.rto_ns();
                    self.phase = Phase::Over;
                }
            }
            Waking::ProbeInVain { left: 0 } => {
                self.wake_ns = wire.deliver(prober, now_ns, wire.bare(prober, RST_ACK), route, observer);
                self.phase = Phase::Over;
            }
            Waking::ProbeInVain { left } => {
                wire.deliver(prober, now_ns, probe, route, observer);
                self.wake_ns += (75 * SECOND).min(longest_ns);
                self.phase = Phase::Silent(Waking::ProbeInVain { left: left - 1 });
            }
            Waking::ProbeForgotten => {
                let at_ns = wire.deliver(prober, now_ns, probe, route, observer);
                let reset = wire.bare(1 - prober, Flags::RST);
                self.wake_ns = wire.deliver(1 - prober, at_ns, reset, route, observer);
                self.phase = Phase::Over;
            }
            Waking::HalfClose { who } => {
                let at_ns = self.close_one_side(who.into(), route, observer);
                self.wake_ns = at_ns + self.wire.random.between(SECOND, longest_ns);
                self.phase = Phase::Silent(Waking::FinishClosing { who: 1 - who });
            }
            Waking::FinishClosing { who } => {
                self.wake_ns = self.close_one_side(who.into(), route, observer);
                self.phase = Phase::Over;
            }
        }
    }

    /// Sends a FIN, and returns when its acknowledgement is back.
    fn close_one_side(&mut self, who: usize, route: &Route, observer: &mut impl Observer) -> i64 {
        let wire = &mut self.wire;
        let at_ns = wire.deliver(who, self.wake_ns, wire.bare(who, FIN_ACK), route, observer);
        wire.hosts[who].next_seq = wire.hosts[who].next_seq.wrapping_add(1);
        wire.deliver(1 - who, at_ns, wire.bare(1 - who, Flags::ACK), route, observer)
    }
}

/// Where on the path of `who` a fault lies.
fn taps_passed(route: &Route, who: usize, random: &mut Random) -> u8 {
    random.between(0, i64::from(route.legs[who].hops()) + 1) as u8
}

/// The wait after a segment's transmission number `done`, counted from 0.
fn timeout_ns(rto_ns: i64, done: u8) -> i64 {
    (rto_ns << done).min(LONGEST_RTO_NS)
}
