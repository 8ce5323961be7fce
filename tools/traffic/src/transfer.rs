//! One window of data: its burst, the receiver's ACKs, and the repair of whatever was lost.

use std::hint::{cold_path, select_unpredictable};

use crosstap_packet::Flags;

use crate::nanos::{MS, US};
use crate::random::Chance;
use crate::routes::Route;
use crate::wire::{CLIENT, Delivery, Observer, Outgoing, SERVER, Wire};

const DELAYED_ACK_NS: i64 = 40 * MS;
/// A segment is lost at most this often, which bounds the silence that timeouts make.
const MOST_LOSSES: u8 = 2;

/// How a connection's hosts send and acknowledge data.
#[derive(Clone, Debug, Default)]
pub struct Habits {
    /// The time that the bottleneck takes for one full segment.
    pub spacing_ns: u32,
    pub reorder: Chance,
    /// How many segments in 256 are shorter than the MSS.
    pub short_in_256: u8,
    pub ack_every: u8,
}

/// What to send.
#[derive(Clone, Copy)]
pub struct Window {
    pub sender: usize,
    pub at_ns: i64,
    pub segments: u32,
    /// Whether it ends the sender's message.
    pub last: bool,
    /// Whether the receiver is about to answer that message.
    pub awaits_reply: bool,
}

pub struct Outcome {
    /// When the sender may send more, or, if it awaits a reply, when the receiver has everything.
    pub next_ns: i64,
    pub lost_any: bool,
}

#[derive(Clone, Copy, Default)]
struct DataSegment {
    seq: u32,
    len: u16,
    sends: u8,
    received: bool,
}

impl DataSegment {
    #[inline(always)]
    fn end_seq(&self) -> u32 {
        self.seq.wrapping_add(self.len.into())
    }
}

/// A segment that has reached the receiver.
#[derive(Clone, Copy, Default)]
struct Arrived {
    at_ns: i64,
    ts_val: u32,
    index: u32,
}

/// Buffers that every window of a thread reuses.
#[derive(Default)]
pub struct Scratch {
    segments: Vec<DataSegment>,
    arrivals: Vec<Arrived>,
}

/// Sends a window, and repairs it until the receiver has all of it.
///
/// Most of the generator's time is spent here. All of [`Flight`] is inlined into this function, since only for a
/// function's arguments does the compiler know that they do not overlap, and can keep their fields in registers.
#[inline(never)]
pub fn send_window(
    wire: &mut Wire,
    habits: &Habits,
    route: &Route,
    observer: &mut impl Observer,
    scratch: &mut Scratch,
    window: Window,
) -> Outcome {
    let count = window.segments as usize;
    if scratch.segments.len() < count {
        scratch.segments.resize(count, DataSegment::default());
        scratch.arrivals.resize(count, Arrived::default());
    }
    // With the sender a constant, each host's fields lie at fixed places.
    match window.sender {
        CLIENT => {
            Flight::new(wire, habits, route, observer, scratch, Window { sender: CLIENT, ..window }).run()
        }
        _ => Flight::new(wire, habits, route, observer, scratch, Window { sender: SERVER, ..window }).run(),
    }
}

/// A window in progress.
struct Flight<'a, O> {
    wire: &'a mut Wire,
    habits: &'a Habits,
    route: &'a Route,
    observer: &'a mut O,
    segments: &'a mut [DataSegment],
    /// The first `arrived` are those of the latest burst or repair.
    arrivals: &'a mut [Arrived],
    arrived: usize,
    window: Window,
    /// The receiver has every segment below this.
    in_order: usize,
    /// The highest run of segments that the receiver holds.
    highest: std::ops::Range<usize>,
    /// The first and the latest ACK that reached the sender.
    first_ack: Option<Delivery>,
    last_ack: Option<Delivery>,
}

impl<'a, O: Observer> Flight<'a, O> {
    #[inline(always)]
    fn new(
        wire: &'a mut Wire,
        habits: &'a Habits,
        route: &'a Route,
        observer: &'a mut O,
        scratch: &'a mut Scratch,
        window: Window,
    ) -> Self {
        Flight {
            wire,
            habits,
            route,
            observer,
            segments: &mut scratch.segments[..window.segments as usize],
            arrivals: &mut scratch.arrivals[..window.segments as usize],
            arrived: 0,
            window,
            in_order: 0,
            highest: 0..0,
            first_ack: None,
            last_ack: None,
        }
    }

    #[inline(always)]
    fn run(mut self) -> Outcome {
        let (sender, count) = (self.window.sender, self.segments.len());
        let reordered = self.burst();
        let lost_any = self.arrived < count;
        let mut timeouts = 0;
        let received_ns = loop {
            let received_ns = self.receive();
            if self.in_order == count {
                break received_ns;
            }
            cold_path();
            let sent_ns = self.wire.hosts[sender].sent_ns;
            let acked_ns = self.last_ack.map_or(sent_ns, |ack| self.take_ack(ack)).max(sent_ns);
            // SACK blocks reveal the holes below them. Only a timeout reveals a lost tail, or a lost repair.
            let (end, wait_ns) = if self.highest.start > self.in_order && self.arrived > 0 {
                (self.highest.start, 50 * US)
            } else {
                timeouts += 1;
                (count, self.wire.rto_ns() << (timeouts - 1))
            };
            self.resend(end, acked_ns + wait_ns);
        };
        if self.window.last && self.window.awaits_reply {
            if let Some(ack) = self.last_ack {
                self.take_ack(ack);
            }
            return Outcome { next_ns: received_ns, lost_any };
        }
        // After a clean window the first ACK already lets more data go.
        let flowing = !(lost_any || reordered || self.window.last);
        let ack = if flowing { self.first_ack } else { self.last_ack };
        let next_ns = self.take_ack(ack.expect("a window's final ACK is repeated until it arrives"));
        Outcome { next_ns: next_ns.max(self.wire.hosts[sender].sent_ns), lost_any }
    }

    #[inline(always)]
    fn take_ack(&mut self, ack: Delivery) -> i64 {
        self.wire.hosts[self.window.sender].ts_recent = ack.ts_val;
        ack.at_ns
    }

    /// Sends every segment once. Returns whether any was overtaken.
    #[inline(always)]
    fn burst(&mut self) -> bool {
        let Window { sender, segments, last, .. } = self.window;
        let full = self.wire.mss - if self.wire.timestamps { 12 } else { 0 };
        let (mut spacing_ns, longest_ns) = (i64::from(self.habits.spacing_ns), self.wire.longest_burst_ns());
        if spacing_ns * i64::from(segments) > longest_ns {
            spacing_ns = longest_ns / i64::from(segments);
        }
        let mut at_ns = self.window.at_ns.max(self.wire.hosts[sender].sent_ns);
        let mut reordered = false;
        for index in 0..self.segments.len() {
            let bits = self.wire.random.bits();
            let to_come = self.segments.len() - 1 - index;
            let short = (last & (to_come == 0)) | (((bits >> 24) as u8) < self.habits.short_in_256);
            let short_len = 24 + (((bits >> 32 & 0xffff) * u64::from(full - 24)) >> 16) as u16;
            let len = select_unpredictable(short, short_len, full);
            let mut outgoing = self.wire.bare(sender, Flags::ACK | Flags(Flags::PSH.0 * u8::from(short)));
            (outgoing.len, outgoing.losable) = (len, true);
            if self.habits.reorder.hits(bits) && to_come > 0 {
                cold_path();
                let passing = self.wire.random.between(1, 4);
                outgoing.held_ns = spacing_ns * (2 * passing + 1) / 2 + 2 * US;
                reordered = true;
            }
            self.segments[index] = DataSegment { seq: outgoing.seq, len, sends: 1, received: false };
            let delivery = self.wire.send(sender, at_ns, outgoing, self.route, self.observer);
            self.note_arrival(index, delivery);
            self.wire.hosts[sender].next_seq = outgoing.seq.wrapping_add(len.into());
            at_ns += spacing_ns / 2 + ((spacing_ns * (bits >> 48) as i64) >> 16);
        }
        if reordered {
            self.arrivals[..self.arrived].sort_by_key(|arrived| arrived.at_ns);
        }
        reordered
    }

    #[inline(always)]
    fn note_arrival(&mut self, index: usize, delivery: Option<Delivery>) {
        if let Some(Delivery { at_ns, ts_val }) = delivery {
            self.arrivals[self.arrived] = Arrived { at_ns, ts_val, index: index as u32 };
            self.arrived += 1;
        }
    }

    /// Sends the missing segments below `end` again.
    #[inline(always)]
    fn resend(&mut self, end: usize, mut at_ns: i64) {
        self.arrived = 0;
        for index in self.in_order..end {
            if !self.segments[index].received {
                let delivery = self.send_again(index, at_ns, self.segments[index].sends < MOST_LOSSES);
                self.note_arrival(index, delivery);
                at_ns += i64::from(self.habits.spacing_ns);
            }
        }
    }

    #[inline(always)]
    fn send_again(&mut self, index: usize, at_ns: i64, losable: bool) -> Option<Delivery> {
        let segment = &mut self.segments[index];
        segment.sends += 1;
        let outgoing = Outgoing {
            flags: Flags::ACK,
            seq: segment.seq,
            len: segment.len,
            resent: true,
            losable,
            ..Outgoing::default()
        };
        self.wire.send(self.window.sender, at_ns, outgoing, self.route, self.observer)
    }

    /// The receiver takes in the arrivals and acknowledges them. Returns when it had the last.
    #[inline(always)]
    fn receive(&mut self) -> i64 {
        let receiver = 1 - self.window.sender;
        let count = self.arrived;
        // Queues near the receiver add to this window's round trip.
        let queue_ns = 10 * US + self.wire.random.octaves(self.wire.rtt_ns() >> 9, 7);
        let (mut unacked, mut at_ns) = (0, i64::MIN);
        for position in 0..count {
            let delivery = self.arrivals[position];
            let index = delivery.index as usize;
            at_ns = delivery.at_ns + queue_ns;
            let had_holes = self.highest.end > self.in_order;
            let advanced = index == self.in_order;
            let sack = if advanced && !had_holes {
                self.in_order += 1;
                self.wire.hosts[receiver].ack = self.segments[index].end_seq();
                None
            } else {
                cold_path();
                self.accept_among_holes(index)
            };
            if advanced && unacked == 0 {
                self.wire.hosts[receiver].ts_recent = delivery.ts_val;
            }
            unacked += 1;
            let prompt = had_holes || !advanced || unacked >= self.habits.ack_every;
            let mut ack = Outgoing { sack, ..self.wire.bare(receiver, Flags::ACK) };
            if self.in_order == self.segments.len() {
                self.acknowledge_all(at_ns, prompt);
                break;
            }
            if prompt || position + 1 == count {
                ack.losable = position + 1 < count;
                self.acknowledge(at_ns, ack, advanced);
                unacked = 0;
            }
        }
        at_ns
    }

    /// Gives a segment to the receiver. Returns the SACK block that its ACK would carry.
    #[inline(always)]
    fn accept_among_holes(&mut self, index: usize) -> Option<[u32; 2]> {
        let segments = &mut *self.segments;
        segments[index].received = true;
        let run_end =
            |from: usize| from + segments[from..].iter().take_while(|segment| segment.received).count();
        let end_seq = |end: usize| segments[end - 1].end_seq();
        let block = if index == self.in_order {
            self.in_order = run_end(index);
            self.wire.hosts[1 - self.window.sender].ack = end_seq(self.in_order);
            Some(self.highest.clone()).filter(|highest| highest.end > self.in_order)?
        } else if index == self.highest.end {
            self.highest.end += 1;
            self.highest.clone()
        } else {
            let start = index - segments[..index].iter().rev().take_while(|segment| segment.received).count();
            let run = start..run_end(index);
            if run.end >= self.highest.end {
                self.highest = run.clone();
            }
            run
        };
        Some([segments[block.start].seq, end_seq(block.end)])
    }

    #[inline(always)]
    fn acknowledge(&mut self, at_ns: i64, ack: Outgoing, advanced: bool) -> bool {
        let receiver = 1 - self.window.sender;
        let bits = self.wire.random.bits();
        // The application reads in fits and starts. A duplicate ACK must repeat the window.
        let window = &mut self.wire.hosts[receiver].window;
        let changed = (*window + (bits >> 8) as u32 % 8).saturating_sub(3).min(60_000);
        *window = select_unpredictable(advanced & (bits & 3 == 0), changed, *window);
        let jitter_ns = ((bits >> 48) as i64 * i64::from(self.habits.spacing_ns.min(100_000))) >> 17;
        let delivery = self.wire.send(receiver, at_ns + jitter_ns, ack, self.route, self.observer);
        self.first_ack = self.first_ack.or(delivery);
        self.last_ack = delivery.or(self.last_ack);
        delivery.is_some()
    }

    /// The ACK that completes the window: carried by the reply, delayed, closing the window, or lost.
    #[inline(always)]
    fn acknowledge_all(&mut self, mut at_ns: i64, prompt: bool) {
        let Window { sender, last, awaits_reply, .. } = self.window;
        let plain = self.wire.bare(1 - sender, Flags::ACK);
        if last && awaits_reply {
            if prompt {
                self.acknowledge(at_ns, plain, true);
            }
            return;
        }
        if last && !prompt {
            at_ns += DELAYED_ACK_NS;
        }
        if last && self.wire.random.between(0, 400) == 0 {
            self.acknowledge(at_ns, Outgoing { zero_window: true, ..plain }, true);
            let stall_ns = self.wire.random.octaves(20 * MS, 3);
            self.acknowledge(at_ns + stall_ns, plain, true);
        } else if !self.acknowledge(at_ns, Outgoing { losable: last, ..plain }, true) {
            // The sender times out, and repeats a segment that had arrived. The answer is a D-SACK.
            let index = self.segments.len() - 1;
            let acked_ns = self.last_ack.map_or(i64::MIN, |ack| self.take_ack(ack));
            let timeout_ns = acked_ns.max(self.wire.hosts[sender].sent_ns) + self.wire.rto_ns();
            let delivery = self.send_again(index, timeout_ns, false).expect("it is not losable");
            self.wire.hosts[1 - sender].ts_recent = delivery.ts_val;
            let sack = Some([self.segments[index].seq, self.segments[index].end_seq()]);
            self.acknowledge(delivery.at_ns + 30 * US, Outgoing { sack, ..plain }, false);
        }
    }
}
