//! Two hosts and the path between them: what each packet says, and how far it gets.

use std::hint::cold_path;

use crosstap_packet::{Flags, Marks};

use crate::nanos::{MS, US};
use crate::random::{Chance, Random};
use crate::routes::Route;

pub const CLIENT: usize = 0;
pub const SERVER: usize = 1;

/// The fields of a packet, other than addresses and ports.
#[derive(Clone, Copy, Debug, Default)]
pub struct Header {
    pub seq: u32,
    pub ack: u32,
    pub ts_val: u32,
    pub ts_ecr: u32,
    pub sack: [u32; 2],
    pub len: u16,
    pub window: u16,
    pub ip_id: u16,
    pub mss: u16,
    pub ttl: u8,
    pub flags: Flags,
    /// Which of the timestamp and SACK options it has.
    pub options: Marks,
}

/// What a host means to send.
#[derive(Clone, Copy, Default)]
pub struct Outgoing {
    pub flags: Flags,
    pub seq: u32,
    pub len: u16,
    pub sack: Option<[u32; 2]>,
    pub zero_window: bool,
    pub resent: bool,
    /// Whether the path may lose it. Packets that bound a silence always arrive.
    pub losable: bool,
    /// It is lost for certain, after passing this many taps.
    pub dies: Option<u8>,
    /// How long it is held up before the first tap, while later ones pass it.
    pub held_ns: i64,
}

/// A packet and its fate.
pub struct Sent {
    pub header: Header,
    pub sender: usize,
    /// When it reaches the first tap's position.
    pub at_ns: i64,
    /// How many taps it passes.
    pub passed: u8,
    /// Which of two parallel links it takes, where there are two.
    pub link: u8,
    pub lost: bool,
    pub resent: bool,
    pub overtaken: bool,
}

/// Sees every packet of a connection. One kind renders a tap's share, the other counts the truth.
pub trait Observer {
    fn packet(&mut self, sent: &Sent);
}

/// A packet that reached the other host.
#[derive(Clone, Copy)]
pub struct Delivery {
    pub at_ns: i64,
    pub ts_val: u32,
}

/// How a host numbers its packets. Masks stand in for a branch, which could not be predicted.
#[derive(Clone, Copy, Debug, Default)]
struct IpIds {
    counted: u16,
    random: u16,
}

impl IpIds {
    const COUNTING: IpIds = IpIds { counted: !0, random: 0 };
    /// A counter that the host's other connections advance too.
    const SHARED: IpIds = IpIds { counted: !0, random: 7 };
    const ZERO: IpIds = IpIds { counted: 0, random: 0 };
    const RANDOM: IpIds = IpIds { counted: 0, random: !0 };

    #[inline]
    fn after(self, last: u16, bits: u16) -> u16 {
        (last.wrapping_add(1) & self.counted).wrapping_add(bits & self.random)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Host {
    /// When it last sent. It sends in time order.
    pub sent_ns: i64,
    pub next_seq: u32,
    /// The next sequence number that it expects.
    pub ack: u32,
    pub ts_recent: u32,
    ts_offset: u32,
    /// The one-way delay to the carrier's network.
    pub access_ns: u32,
    /// It fits 16 bits, but a narrow store stalls the wider load that the compiler follows it with.
    pub window: u32,
    ip_id: u16,
    ip_ids: IpIds,
    ttl: u8,
}

impl Host {
    pub fn draw(who: usize, random: &mut Random) -> Host {
        let access_ns = if who == CLIENT { random.octaves(MS, 5) } else { random.octaves(250 * US, 7) };
        let (numbers, more) = (random.bits(), random.bits());
        let (counting, zero) = (IpIds::COUNTING, IpIds::ZERO);
        Host {
            sent_ns: i64::MIN,
            next_seq: numbers as u32,
            ack: 0,
            ts_recent: 0,
            ts_offset: (numbers >> 32) as u32,
            access_ns: access_ns as u32,
            window: 2048 + u32::from(more as u16 >> 2),
            ip_id: (more >> 16) as u16,
            ip_ids: [counting, counting, counting, counting, IpIds::SHARED, zero, zero, IpIds::RANDOM]
                [(more >> 32) as usize % 8],
            ttl: [64, 64, 128, 255][(more >> 40) as usize % 4] - 2 - (more >> 48) as u8 % 16,
        }
    }

    #[inline]
    pub fn clock(&self, at_ns: i64) -> u32 {
        // Whole turns of the clock make the time positive, which is quicker to divide.
        const TURNS_NS: i64 = MS << 40;
        self.ts_offset.wrapping_add(((at_ns + TURNS_NS) as u64 / MS as u64) as u32)
    }
}

#[derive(Clone, Debug)]
pub struct Wire {
    pub hosts: [Host; 2],
    pub random: Random,
    pub one_way_ns: u32,
    pub loss: Chance,
    /// Packets sent so far.
    pub packets: u32,
    pub mss: u16,
    pub timestamps: bool,
}

impl Wire {
    pub fn rtt_ns(&self) -> i64 {
        2 * i64::from(self.one_way_ns)
    }

    /// A window is sent within a round trip, its queues included.
    pub fn longest_burst_ns(&self) -> i64 {
        self.rtt_ns() * 21 / 16
    }

    pub fn rto_ns(&self) -> i64 {
        200 * MS + self.rtt_ns()
    }

    /// A packet without payload at `who`'s next sequence number.
    #[inline]
    pub fn bare(&self, who: usize, flags: Flags) -> Outgoing {
        Outgoing { flags, seq: self.hosts[who].next_seq, ..Outgoing::default() }
    }

    /// A probe one below `who`'s next sequence number, with that old byte or without.
    pub fn keep_alive(&self, who: usize, with_byte: bool) -> Outgoing {
        let bare = self.bare(who, Flags::ACK);
        Outgoing { seq: bare.seq.wrapping_sub(1), len: with_byte.into(), ..bare }
    }

    /// Sends `outgoing` at `at_ns`, or as soon after as `who` is free. `None` if the path loses it.
    #[inline(always)]
    pub fn send(
        &mut self,
        who: usize,
        at_ns: i64,
        outgoing: Outgoing,
        route: &Route,
        observer: &mut impl Observer,
    ) -> Option<Delivery> {
        let bits = self.random.bits();
        let (host, leg) = (&mut self.hosts[who], &route.legs[who]);
        self.packets = self.packets.wrapping_add(1);
        host.sent_ns = host.sent_ns.max(at_ns);
        host.ip_id = host.ip_ids.after(host.ip_id, (bits >> 48) as u16);
        let syn = outgoing.flags.any(Flags::SYN);
        let timestamps = self.timestamps && !outgoing.flags.any(Flags::RST);
        let header = Header {
            seq: outgoing.seq,
            ack: if outgoing.flags.any(Flags::ACK) { host.ack } else { 0 },
            ts_val: host.clock(host.sent_ns),
            ts_ecr: host.ts_recent,
            sack: outgoing.sack.unwrap_or_default(),
            len: outgoing.len,
            window: match () {
                _ if outgoing.zero_window || outgoing.flags.any(Flags::RST) => 0,
                _ if syn => 64_240,
                _ => host.window as u16,
            },
            ip_id: host.ip_id,
            mss: self.mss,
            ttl: host.ttl,
            flags: outgoing.flags,
            options: if timestamps { Marks::TIMESTAMPS } else { Marks::default() }
                | if outgoing.sack.is_some() { Marks::SACK } else { Marks::default() },
        };
        let (lost, passed) = if let Some(passed) = outgoing.dies {
            (true, passed)
        } else if outgoing.losable && self.loss.hits(bits) {
            cold_path();
            (true, self.random.between(0, i64::from(leg.hops()) + 1) as u8)
        } else if outgoing.losable && leg.pair_loss.hits(bits >> 24) {
            cold_path();
            (true, 1)
        } else {
            (false, leg.hops())
        };
        let left_ns = host.sent_ns + outgoing.held_ns;
        observer.packet(&Sent {
            header,
            sender: who,
            at_ns: left_ns + i64::from(host.access_ns),
            passed,
            link: (bits >> 47) as u8 & 1,
            lost,
            resent: outgoing.resent,
            overtaken: outgoing.held_ns > 0,
        });
        (!lost).then_some(Delivery { at_ns: left_ns + i64::from(self.one_way_ns), ts_val: header.ts_val })
    }

    /// Sends a packet without payload and has the other host take it in. Returns when that host is ready to
    /// answer, or `None` if the packet is lost.
    pub fn signal(
        &mut self,
        who: usize,
        at_ns: i64,
        outgoing: Outgoing,
        route: &Route,
        observer: &mut impl Observer,
    ) -> Option<i64> {
        let delivery = self.send(who, at_ns, outgoing, route, observer)?;
        let peer = &mut self.hosts[1 - who];
        peer.ts_recent = delivery.ts_val;
        if outgoing.flags.any(Flags::SYN | Flags::FIN) {
            peer.ack = outgoing.seq.wrapping_add(1);
        }
        Some(delivery.at_ns + self.random.octaves(20 * US, 4))
    }

    /// Like `signal`, with one repeat after a timeout if the packet is lost.
    pub fn deliver(
        &mut self,
        who: usize,
        at_ns: i64,
        outgoing: Outgoing,
        route: &Route,
        observer: &mut impl Observer,
    ) -> i64 {
        self.signal(who, at_ns, outgoing, route, observer).unwrap_or_else(|| {
            let again = Outgoing { resent: true, losable: false, ..outgoing };
            self.deliver(who, self.hosts[who].sent_ns + self.rto_ns(), again, route, observer)
        })
    }
}
