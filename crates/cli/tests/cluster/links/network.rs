//! Real Linux TCP between two namespaces, over links that a thread carries and can spoil.
//!
//! ```text
//! clients --- up ------------------------------> servers
//! clients <-- ROUTE <-- (its fault) <-- core --- servers
//! clients <-- backup <----------------- core --- servers
//! ```
//!
//! Each tap is an interface that gets a copy of the packets, as from a mirror port.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use crate::harness::capture_now;

use crosstap_export::layout::minute_of;
use crosstap_testkit::{add_tun, enter_namespace, ip};
use crosstap_timing::{CaptureTime, Micros};

const LINK_DELAY: Duration = Duration::from_millis(2);
pub const EXTRA_DELAY: Duration = Duration::from_millis(50);
/// The lossy links drop one data segment in this many.
const LOSS_ONE_IN: u64 = 50;
/// A dead link's traffic moves to the backup after this time.
const FAILOVER_AFTER: Duration = Duration::from_secs(14);
/// A link is drained this long after some of its receivers have gone.
const DRAIN_AFTER: Duration = Duration::from_secs(2);

/// The last byte of a route's client addresses. Under [`Fault::Drain`], all but the first lose their coverage.
const CLIENTS: RangeInclusive<u8> = 1..=5;
const PORT: u16 = 443;
const CHUNK_BYTES: usize = 14_000;
const CHUNK_EVERY: Duration = Duration::from_millis(25);
const SHORT_CHUNKS: usize = 4;
const CONNECT_EVERY: Duration = Duration::from_millis(250);
/// Long enough for several retransmissions.
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    None,
    Loss,
    Dead,
    Delay,
    /// The link works, and the mirror at its far end shows nothing.
    DarkMirror,
    /// The link dies, and later its traffic moves to the backup.
    Failover,
    /// The link works. Receivers behind it vanish, and then its traffic moves to the backup or to a way without a tap.
    Drain {
        to_backup: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    OneTransfer,
    ShortConnections,
    /// A transfer to each client, and short connections.
    Mixed,
}

/// The way from one server to its clients, named after its own tap.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub tap: &'static str,
    pub fault: Fault,
    pub load: Load,
}

/// What entered a route's link in one minute.
#[derive(Clone, Copy, Debug, Default)]
pub struct Truth {
    pub packets: u64,
    pub lost: u64,
}

/// By the route's tap and the minute.
pub type Truths = BTreeMap<(&'static str, u64), Truth>;

/// By the far tap: for each packet, the bounds of its time from `core` to there.
/// On a busy machine the thread that carries the links runs late, and a sound link really is slow for a moment.
pub type Delays = BTreeMap<&'static str, Vec<RangeInclusive<Micros>>>;

#[derive(Default)]
pub struct Switches {
    pub faults: AtomicBool,
    pub stop: AtomicBool,
    /// When the links' thread, or the traffic of the link that is to die, was last held up for `STALL`, by the wall clock.
    pub stalled_us: AtomicU64,
}

/// Little more than this ends a tap's steady traffic.
const STALL: Duration = Duration::from_millis(200);

pub struct Network {
    routes: &'static [Route],
    up: File,
    core: File,
    backup: File,
    mirrors: Vec<File>,
}

impl Network {
    /// Adds the taps' interfaces to the caller's namespace.
    pub fn new(routes: &'static [Route]) -> Option<Network> {
        let mirrors = routes.iter().map(|route| add_tun(route.tap)).collect::<Option<_>>()?;
        Some(Network {
            routes,
            up: add_tun("up")?,
            core: add_tun("core")?,
            backup: add_tun("backup")?,
            mirrors,
        })
    }

    /// Sends every tap a routing protocol's hello, as a link carries even when it is drained. A dead one's far tap goes dark.
    pub fn say_hello(&self) {
        const OSPF: u8 = 89;
        let hello = [0x45, 0, 0, 20, 0, 0, 0, 0, 1, OSPF, 0, 0, 10, 6, 0, 1, 224, 0, 0, 5];
        let mirrors = self.routes.iter().zip(&self.mirrors);
        let lit = mirrors
            .filter(|(route, _)| !matches!(route.fault, Fault::DarkMirror | Fault::Dead))
            .map(|(_, mirror)| mirror);
        lit.chain([&self.up, &self.core, &self.backup]).for_each(|tap| send(tap, &hello));
    }

    /// Runs the hosts and the links until they are switched off.
    pub fn run(&self, switches: &Switches) -> (Truths, Delays) {
        thread::scope(|scope| {
            let servers = self.host(scope, 8, 7, move |scope, index| {
                for (last, is_long) in CLIENTS.map(|last| (last, true)).chain([(1, false)]) {
                    let listener = TcpListener::bind(server(index, last, is_long)).unwrap();
                    scope.spawn(move || serve(scope, &listener, is_long, chunk_bytes(last), switches));
                }
            });
            let clients = self.host(scope, 7, 8, move |scope, index| {
                scope.spawn(move || fetch(scope, index, self.routes[index].load, switches));
            });
            // A real link does not wait for a processor. If this one did, a transfer's packets could reach the second tap
            // so late that they contradict the clocks, and reports would rightly leave the transfer out.
            // On Linux this applies to the calling thread alone. Only root may do it.
            _ = rustix::process::setpriority_process(None, -20);
            self.carry(&clients, &servers, switches)
        })
    }

    /// A namespace with the addresses 10.`own`.N.* for route N, on which `start` is called. Returns its wire.
    fn host<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        own: u8,
        far: u8,
        start: impl Fn(&'s Scope<'s, '_>, usize) + Send + 's,
    ) -> File {
        let (sender, receiver) = mpsc::channel();
        scope.spawn(move || {
            assert!(enter_namespace());
            let wire = add_tun("wire").unwrap();
            for index in 0..self.routes.len() {
                for last in CLIENTS {
                    ip(&format!("addr add 10.{own}.{index}.{last} dev wire"));
                    ip(&format!("route add 10.{far}.{index}.{last} dev wire src 10.{own}.{index}.{last}"));
                }
            }
            (0..self.routes.len()).for_each(|index| start(scope, index));
            sender.send(wire).unwrap();
        });
        receiver.recv().unwrap()
    }

    fn carry(&self, clients: &File, servers: &File, switches: &Switches) -> (Truths, Delays) {
        let (mut truths, mut delays) = (Truths::new(), Delays::new());
        let mut links = vec![(0, VecDeque::new()); self.routes.len()];
        let (mut began, mut round) = (None, Instant::now());
        // When the link that is to die last had a packet. Its hosts can be held up too.
        let mut lit = round - 2 * STALL;
        // What is on a link at the end still arrives, or a sound link would have lost it.
        let take = |wire| if switches.stop.load(Relaxed) { None } else { receive(wire) };
        while !switches.stop.load(Relaxed) || links.iter().any(|(_, queue)| !queue.is_empty()) {
            if std::mem::replace(&mut round, Instant::now()).min(lit).elapsed() > STALL {
                switches.stalled_us.store(capture_now().as_micros(), Relaxed);
            }
            began = began.or(switches.faults.load(Relaxed).then(Instant::now));
            let fault_of = |route: &Route| if began.is_some() { route.fault } else { Fault::None };
            let has_lasted = |time| began.is_some_and(|began| began.elapsed() >= time);
            let has_vanished = |client: &[u8]| {
                matches!(fault_of(&self.routes[usize::from(client[2])]), Fault::Drain { .. }) && client[3] > 1
            };
            while let Some(packet) = take(clients) {
                if !has_vanished(&packet[SOURCE_AT..]) {
                    send(&self.up, &packet);
                    send(servers, &packet);
                }
            }
            while let Some(mut packet) = take(servers) {
                let index = usize::from(packet[SOURCE_AT + 2]);
                let (route, (segments, queue)) = (&self.routes[index], &mut links[index]);
                let (fault, has_data) = (fault_of(route), packet.len() > HEADER_BYTES);
                if route.fault == Fault::Dead {
                    lit = Instant::now();
                }
                let entered = send_timed(&self.core, &packet);
                *segments += u64::from(has_data);
                let backup = ("backup", &self.backup);
                let far_tap = match fault {
                    Fault::DarkMirror => None,
                    Fault::Failover if has_lasted(FAILOVER_AFTER) => Some(backup),
                    Fault::Drain { to_backup } if has_lasted(DRAIN_AFTER) => to_backup.then_some(backup),
                    _ => Some((route.tap, &self.mirrors[index])),
                };
                let is_lost = fault == Fault::Dead
                    || (fault == Fault::Failover && !has_lasted(FAILOVER_AFTER))
                    || (fault == Fault::Loss && has_data && *segments % LOSS_ONE_IN == 0);
                let truth = truths.entry((route.tap, minute_of(capture_now()))).or_default();
                (truth.packets, truth.lost) = (truth.packets + 1, truth.lost + u64::from(is_lost));
                if !is_lost {
                    pass_router(&mut packet);
                    let extra = if fault == Fault::Delay { EXTRA_DELAY } else { Duration::ZERO };
                    queue.push_back((Instant::now() + LINK_DELAY + extra, far_tap, entered, packet));
                }
            }
            for (_, queue) in &mut links {
                while queue.front().is_some_and(|(due, ..)| *due <= Instant::now()) {
                    let (_, far_tap, entered, packet) = queue.pop_front().unwrap();
                    if let Some((name, mirror)) = far_tap {
                        let left = send_timed(mirror, &packet);
                        let least = left.start().saturating_since(*entered.end());
                        delays.entry(name).or_default().push(least..=*left.end() - *entered.start());
                    }
                    if !has_vanished(&packet[DESTINATION_AT..]) {
                        send(clients, &packet);
                    }
                }
            }
            thread::sleep(Duration::from_millis(1));
        }
        (truths, delays)
    }
}

/// The port says what it serves. Of its addresses, each is reached from the client with the same last byte.
fn server(index: usize, last: u8, is_long: bool) -> SocketAddr {
    (Ipv4Addr::new(10, 8, index as u8, last), PORT + u16::from(is_long)).into()
}

/// The further clients need only be there. With full chunks for all, the links' thread would be short of time.
fn chunk_bytes(client: u8) -> usize {
    if client == 1 { CHUNK_BYTES } else { CHUNK_BYTES / 10 }
}

fn serve<'s>(
    scope: &'s Scope<'s, '_>,
    listener: &TcpListener,
    is_long: bool,
    bytes: usize,
    switches: &'s Switches,
) {
    listener.set_nonblocking(true).unwrap();
    while !switches.stop.load(Relaxed) {
        let Ok((mut stream, _)) = listener.accept() else {
            thread::sleep(CHUNK_EVERY);
            continue;
        };
        stream.set_write_timeout(Some(CONNECT_EVERY)).unwrap();
        let chunks = if is_long { usize::MAX } else { SHORT_CHUNKS };
        scope.spawn(move || {
            for _ in (0..chunks).take_while(|_| !switches.stop.load(Relaxed)) {
                // Behind a dead link it times out, and is tried again.
                _ = stream.write(&[7; CHUNK_BYTES][..bytes]);
                thread::sleep(if is_long { CHUNK_EVERY } else { Duration::ZERO });
            }
        });
    }
}

fn fetch<'s>(scope: &'s Scope<'s, '_>, index: usize, load: Load, switches: &'s Switches) {
    let download = move |last, is_long| {
        let Ok(mut stream) = TcpStream::connect_timeout(&server(index, last, is_long), PATIENCE) else {
            return;
        };
        stream.set_read_timeout(Some(CONNECT_EVERY)).unwrap();
        while !switches.stop.load(Relaxed) {
            match stream.read(&mut [0; CHUNK_BYTES]) {
                Ok(1..) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                _ => return,
            }
        }
    };
    if load == Load::OneTransfer {
        return download(1, true);
    }
    if load == Load::Mixed {
        CLIENTS.for_each(|last| _ = scope.spawn(move || download(last, true)));
    }
    while !switches.stop.load(Relaxed) {
        scope.spawn(move || download(1, false));
        thread::sleep(CONNECT_EVERY);
    }
}

const TTL_AT: usize = 8;
const CHECKSUM_AT: usize = 10;
const SOURCE_AT: usize = 12;
const DESTINATION_AT: usize = 16;
/// No packet without data is longer.
const HEADER_BYTES: usize = 80;

/// The next IPv4 packet, if one is waiting.
fn receive(mut wire: &File) -> Option<Vec<u8>> {
    let mut packet = [0; 1_500];
    loop {
        let len = wire.read(&mut packet).ok()?;
        if packet[0] >> 4 == 4 {
            return Some(packet[..len].to_vec());
        }
    }
}

pub fn send(mut wire: &File, packet: &[u8]) {
    assert_eq!(wire.write(packet).unwrap(), packet.len());
}

/// Gives the time within which the kernel stamped the packet.
fn send_timed(wire: &File, packet: &[u8]) -> RangeInclusive<CaptureTime> {
    let before = capture_now();
    send(wire, packet);
    before..=capture_now()
}

/// Takes one off the TTL, and updates the header's checksum (RFC 1624).
fn pass_router(packet: &mut [u8]) {
    packet[TTL_AT] -= 1;
    let (sum, carry) =
        u16::from_be_bytes([packet[CHECKSUM_AT], packet[CHECKSUM_AT + 1]]).overflowing_add(0x100);
    packet[CHECKSUM_AT..][..2].copy_from_slice(&(sum + u16::from(carry)).to_be_bytes());
}
