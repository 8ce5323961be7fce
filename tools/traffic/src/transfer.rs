//! One window of data: its burst, the receiver's ACKs, and the repair of whatever was lost.

use std::hint::select_unpredictable;

use crosstap_packet::Flags;

use crate::random::Chance;
use crate::routes::Route;
use crate::wire::{Delivery, Observer, Outgoing, Wire};
use crate::{MS, US};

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

struct DataSegment {
    seq: u32,
    len: u16,
    sends: u8,
    received: bool,
}

/// Buffers that every window of a thread reuses.
#[derive(Default)]
pub struct Scratch {
    segments: Vec<DataSegment>,
    arrivals: Vec<(Delivery, usize)>,
}

/// A window in progress.
pub struct Flight<'a, O> {
    wire: &'a mut Wire,
    habits: &'a Habits,
    route: &'a Route,
    observer: &'a mut O,
    scratch: &'a mut Scratch,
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
    pub fn new(
        wire: &'a mut Wire,
        habits: &'a Habits,
        route: &'a Route,
        observer: &'a mut O,
        scratch: &'a mut Scratch,
        window: Window,
    ) -> Self {
        let (first_ack, last_ack) = (None, None);
        Flight {
            wire,
            habits,
            route,
            observer,
            scratch,
            window,
            in_order: 0,
            highest: 0..0,
            first_ack,
            last_ack,
        }
    }

    pub fn run(mut self) -> Outcome {
        let (sender, count) = (self.window.sender, self.window.segments as usize);
        let reordered = self.burst();
        let lost_any = self.scratch.arrivals.len() < count;
        let mut received_ns = self.receive();
        let mut timeout_ns = self.wire.rto_ns();
        while self.in_order < count {
            let sent_ns = self.wire.hosts[sender].sent_ns;
            let acked_ns = self.last_ack.map_or(sent_ns, |ack| self.take_ack(ack)).max(sent_ns);
            // SACK blocks reveal the holes below them. Only a timeout reveals a lost tail, or a lost repair.
            if self.highest.start > self.in_order && !self.scratch.arrivals.is_empty() {
                self.resend(self.highest.start, acked_ns + 50 * US);
            } else {
                self.resend(count, acked_ns + timeout_ns);
                timeout_ns *= 2;
            }
            received_ns = self.receive();
        }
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

    fn take_ack(&mut self, ack: Delivery) -> i64 {
        self.wire.hosts[self.window.sender].ts_recent = ack.ts_val;
        ack.at_ns
    }

    /// Sends every segment once. Returns whether any was overtaken.
    fn burst(&mut self) -> bool {
        let Window { sender, segments, last, .. } = self.window;
        let full = self.wire.mss - if self.wire.timestamps { 12 } else { 0 };
        let spacing_ns =
            i64::from(self.habits.spacing_ns).min(self.wire.longest_burst_ns() / i64::from(segments));
        let mut at_ns = self.window.at_ns.max(self.wire.hosts[sender].sent_ns);
        let mut reordered = false;
        self.scratch.segments.clear();
        self.scratch.arrivals.clear();
        for index in 0..segments {
            let bits = self.wire.random.bits();
            let to_come = segments - 1 - index;
            let short = (last & (to_come == 0)) | (((bits >> 24) as u8) < self.habits.short_in_256);
            let short_len = 24 + (((bits >> 32 & 0xffff) * u64::from(full - 24)) >> 16) as u16;
            let len = select_unpredictable(short, short_len, full);
            let mut outgoing = self.wire.bare(sender, Flags::ACK | Flags(Flags::PSH.0 * u8::from(short)));
            (outgoing.len, outgoing.losable) = (len, true);
            if to_come > 0 && self.habits.reorder.hits(bits) {
                let passing = self.wire.random.between(1, 4);
                outgoing.held_ns = spacing_ns * (2 * passing + 1) / 2 + 2 * US;
                reordered = true;
            }
            if let Some(delivery) = self.wire.send(sender, at_ns, outgoing, self.route, self.observer) {
                self.scratch.arrivals.push((delivery, index as usize));
            }
            self.scratch.segments.push(DataSegment { seq: outgoing.seq, len, sends: 1, received: false });
            self.wire.hosts[sender].next_seq = outgoing.seq.wrapping_add(len.into());
            at_ns += spacing_ns / 2 + ((spacing_ns * (bits >> 48) as i64) >> 16);
        }
        if reordered {
            self.scratch.arrivals.sort_by_key(|(delivery, _)| delivery.at_ns);
        }
        reordered
    }

    /// Sends the missing segments below `end` again.
    fn resend(&mut self, end: usize, mut at_ns: i64) {
        self.scratch.arrivals.clear();
        for index in self.in_order..end {
            if !self.scratch.segments[index].received {
                let delivery =
                    self.send_again(index, at_ns, self.scratch.segments[index].sends < MOST_LOSSES);
                self.scratch.arrivals.extend(delivery.map(|delivery| (delivery, index)));
                at_ns += i64::from(self.habits.spacing_ns);
            }
        }
    }

    fn send_again(&mut self, index: usize, at_ns: i64, losable: bool) -> Option<Delivery> {
        let segment = &mut self.scratch.segments[index];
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
    fn receive(&mut self) -> i64 {
        let receiver = 1 - self.window.sender;
        let count = self.scratch.arrivals.len();
        // Queues near the receiver add to this window's round trip.
        let queue_ns = 10 * US + self.wire.random.octaves(self.wire.rtt_ns() >> 9, 7);
        let (mut unacked, mut at_ns) = (0, i64::MIN);
        for position in 0..count {
            let (delivery, index) = self.scratch.arrivals[position];
            at_ns = delivery.at_ns + queue_ns;
            let had_holes = self.highest.end > self.in_order;
            let advanced = index == self.in_order;
            let sack = self.accept(index);
            if advanced && unacked == 0 {
                self.wire.hosts[receiver].ts_recent = delivery.ts_val;
            }
            unacked += 1;
            let prompt = had_holes || !advanced || unacked >= self.habits.ack_every;
            let mut ack = Outgoing { sack, ..self.wire.bare(receiver, Flags::ACK) };
            if self.in_order == self.scratch.segments.len() {
                self.acknowledge_all(at_ns, prompt);
            } else if prompt || position + 1 == count {
                ack.losable = position + 1 < count;
                self.acknowledge(at_ns, ack, advanced);
                unacked = 0;
            }
        }
        at_ns
    }

    /// Gives a segment to the receiver. Returns the SACK block that its ACK would carry.
    #[inline]
    fn accept(&mut self, index: usize) -> Option<[u32; 2]> {
        let segments = &mut self.scratch.segments;
        segments[index].received = true;
        let run_end =
            |from: usize| from + segments[from..].iter().take_while(|segment| segment.received).count();
        let end_seq = |end: usize| segments[end - 1].seq.wrapping_add(segments[end - 1].len.into());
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
        let changed = (*window + (bits >> 8) as u16 % 8).saturating_sub(3).min(60_000);
        *window = select_unpredictable(advanced & (bits & 3 == 0), changed, *window);
        let jitter_ns = ((bits >> 48) as i64 * i64::from(self.habits.spacing_ns.min(100_000))) >> 17;
        let delivery = self.wire.send(receiver, at_ns + jitter_ns, ack, self.route, self.observer);
        self.first_ack = self.first_ack.or(delivery);
        self.last_ack = delivery.or(self.last_ack);
        delivery.is_some()
    }

    /// The ACK that completes the window: carried by the reply, delayed, closing the window, or lost.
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
            let index = self.scratch.segments.len() - 1;
            let acked_ns = self.last_ack.map_or(i64::MIN, |ack| self.take_ack(ack));
            let timeout_ns = acked_ns.max(self.wire.hosts[sender].sent_ns) + self.wire.rto_ns();
            let delivery = self.send_again(index, timeout_ns, false).expect("it is not losable");
            let DataSegment { seq, len, .. } = self.scratch.segments[index];
            self.wire.hosts[1 - sender].ts_recent = delivery.ts_val;
            let sack = Some([seq, seq.wrapping_add(len.into())]);
            self.acknowledge(delivery.at_ns + 30 * US, Outgoing { sack, ..plain }, false);
        }
    }
}
