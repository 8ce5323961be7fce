//! Real Linux TCP between two namespaces, over links that a thread carries and can spoil.
//!
//! ```text
//! clients --- up ------------------------------> servers
//! clients <-- ROUTE <-- (its fault) <-- core --- servers
//! ```
//!
//! Each tap is an interface that gets a copy of the packets, as from a mirror port.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use crosstap_agent::wall_us;
use crosstap_export::layout::minute_of;
use crosstap_testkit::{add_tun, enter_namespace, ip};

const LINK_DELAY: Duration = Duration::from_millis(2);
pub const EXTRA_DELAY: Duration = Duration::from_millis(50);
/// The lossy links drop one data segment in this many.
const LOSS_ONE_IN: u64 = 50;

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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    OneTransfer,
    ShortConnections,
}

/// The way from one server to one client, named after its own tap.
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

#[derive(Default)]
pub struct Switches {
    pub faults: AtomicBool,
    pub stop: AtomicBool,
}

pub struct Network {
    routes: &'static [Route],
    up: File,
    core: File,
    mirrors: Vec<File>,
}

impl Network {
    /// Adds the taps' interfaces to the caller's namespace.
    pub fn new(routes: &'static [Route]) -> Option<Network> {
        let mirrors = routes.iter().map(|route| add_tun(route.tap)).collect::<Option<_>>()?;
        Some(Network { routes, up: add_tun("up")?, core: add_tun("core")?, mirrors })
    }

    /// Runs the hosts and the links until they are switched off.
    pub fn run(&self, switches: &Switches) -> Truths {
        thread::scope(|scope| {
            let servers = self.host(scope, 8, 7, move |scope, index| {
                let listener = TcpListener::bind(server(index)).unwrap();
                scope.spawn(move || serve(scope, &listener, self.routes[index].load, switches));
            });
            let clients = self.host(scope, 7, 8, move |scope, index| {
                scope.spawn(move || fetch(scope, index, self.routes[index].load, switches));
            });
            self.carry(&clients, &servers, switches)
        })
    }

    /// A namespace with the address 10.`own`.N.1 for route N, on which `start` is called. Returns its wire.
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
                ip(&format!("addr add 10.{own}.{index}.1 dev wire"));
                ip(&format!("route add 10.{far}.{index}.1 dev wire src 10.{own}.{index}.1"));
            }
            (0..self.routes.len()).for_each(|index| start(scope, index));
            sender.send(wire).unwrap();
        });
        receiver.recv().unwrap()
    }

    fn carry(&self, clients: &File, servers: &File, switches: &Switches) -> Truths {
        let mut truths = Truths::new();
        let mut links = vec![(0, VecDeque::new()); self.routes.len()];
        while !switches.stop.load(Relaxed) {
            let fault_of =
                |route: &Route| if switches.faults.load(Relaxed) { route.fault } else { Fault::None };
            while let Some(packet) = receive(clients) {
                send(&self.up, &packet);
                send(servers, &packet);
            }
            while let Some(mut packet) = receive(servers) {
                let index = usize::from(packet[SOURCE_AT + 2]);
                let (route, (segments, queue)) = (&self.routes[index], &mut links[index]);
                let (fault, has_data) = (fault_of(route), packet.len() > HEADER_BYTES);
                send(&self.core, &packet);
                *segments += u64::from(has_data);
                let is_lost = fault == Fault::Dead
                    || (fault == Fault::Loss && has_data && *segments % LOSS_ONE_IN == 0);
                let truth = truths.entry((route.tap, minute_of(wall_us()))).or_default();
                (truth.packets, truth.lost) = (truth.packets + 1, truth.lost + u64::from(is_lost));
                if !is_lost {
                    pass_router(&mut packet);
                    let extra = if fault == Fault::Delay { EXTRA_DELAY } else { Duration::ZERO };
                    queue.push_back((Instant::now() + LINK_DELAY + extra, packet));
                }
            }
            for ((_, queue), (route, mirror)) in links.iter_mut().zip(self.routes.iter().zip(&self.mirrors)) {
                while queue.front().is_some_and(|(due, _)| *due <= Instant::now()) {
                    let (_, packet) = queue.pop_front().unwrap();
                    if fault_of(route) != Fault::DarkMirror {
                        send(mirror, &packet);
                    }
                    send(clients, &packet);
                }
            }
            thread::sleep(Duration::from_millis(1));
        }
        truths
    }
}

fn server(index: usize) -> SocketAddr {
    (Ipv4Addr::new(10, 8, index as u8, 1), PORT).into()
}

fn serve<'s>(scope: &'s Scope<'s, '_>, listener: &TcpListener, load: Load, switches: &'s Switches) {
    listener.set_nonblocking(true).unwrap();
    while !switches.stop.load(Relaxed) {
        let Ok((mut stream, _)) = listener.accept() else {
            thread::sleep(CHUNK_EVERY);
            continue;
        };
        stream.set_write_timeout(Some(CONNECT_EVERY)).unwrap();
        let chunks = if load == Load::OneTransfer { usize::MAX } else { SHORT_CHUNKS };
        scope.spawn(move || {
            for _ in (0..chunks).take_while(|_| !switches.stop.load(Relaxed)) {
                // Behind a dead link it times out, and is tried again.
                _ = stream.write(&[7; CHUNK_BYTES]);
                thread::sleep(if load == Load::OneTransfer { CHUNK_EVERY } else { Duration::ZERO });
            }
        });
    }
}

fn fetch<'s>(scope: &'s Scope<'s, '_>, index: usize, load: Load, switches: &'s Switches) {
    let download = move || {
        let Ok(mut stream) = TcpStream::connect_timeout(&server(index), PATIENCE) else { return };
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
        return download();
    }
    while !switches.stop.load(Relaxed) {
        scope.spawn(download);
        thread::sleep(CONNECT_EVERY);
    }
}

const TTL_AT: usize = 8;
const CHECKSUM_AT: usize = 10;
const SOURCE_AT: usize = 12;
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

/// Takes one off the TTL, and updates the header's checksum (RFC 1624).
fn pass_router(packet: &mut [u8]) {
    packet[TTL_AT] -= 1;
    let (sum, carry) =
        u16::from_be_bytes([packet[CHECKSUM_AT], packet[CHECKSUM_AT + 1]]).overflowing_add(0x100);
    packet[CHECKSUM_AT..][..2].copy_from_slice(&(sum + u16::from(carry)).to_be_bytes());
}
