//! Hand-made frames.

pub const TCP: u8 = 6;
const UDP: u8 = 17;
const GRE: u8 = 47;

/// Wraps a frame that the sender with this number has counted so.
pub type Wrap = fn(u8, u32, &[u8]) -> Vec<u8>;

pub const PLAIN: Wrap = |_, _, frame| frame.to_vec();
pub const ERSPAN_I: Wrap = |sender, _, frame| tunnel(sender, GRE, &[&[0, 0, 0x88, 0xbe], frame].concat());
pub const ERSPAN_II: Wrap = |sender, number, frame| erspan(sender, 1, number, frame);
/// All come from one switch.
pub const ERSPAN_SESSIONS: Wrap = |session, number, frame| erspan(1, session, number, frame);
pub const TZSP: Wrap =
    |sender, _, frame| tunnel(sender, UDP, &udp(37_008, &[&[1, 0, 0, 1, 1], frame].concat()));
pub const PLAIN_GRE: Wrap = |sender, _, frame| tunnel(sender, GRE, &[&[0, 0, 0x65, 0x58], frame].concat());
pub const VXLAN: Wrap =
    |sender, _, frame| tunnel(sender, UDP, &udp(4789, &[&[8, 0, 0, 0, 0, 0, 1, 0], frame].concat()));
pub const GTP_U: Wrap = |sender, _, frame| {
    tunnel(
        sender,
        UDP,
        &udp(2152, &[&[0x30, 0xff, 0, frame.len() as u8 - 14, 0, 0, 0, 1], &frame[14..]].concat()),
    )
};

/// From 192.0.2.`sender` to the tap's host.
fn tunnel(sender: u8, protocol: u8, payload: &[u8]) -> Vec<u8> {
    ethernet(1, [192, 0, 2, sender, 192, 0, 2, 99], protocol, payload)
}

fn erspan(sender: u8, session: u8, number: u32, frame: &[u8]) -> Vec<u8> {
    let header = [[0x10, 0, 0x88, 0xbe], number.to_be_bytes(), [0x10, 0, 0, session], [0; 4]];
    tunnel(sender, GRE, &[header.as_flattened(), frame].concat())
}

/// The switch stamped it at `ticks` of 100 µs.
pub fn erspan_iii(number: u32, ticks: u32, frame: &[u8]) -> Vec<u8> {
    let header = [[0x10, 0, 0x22, 0xeb], number.to_be_bytes(), [0x20, 0, 0, 1], ticks.to_be_bytes(), [0; 4]];
    tunnel(1, GRE, &[header.as_flattened(), frame].concat())
}

/// A bare ACK. Its TCP header is its last 20 bytes.
pub fn segment(station: u8, port: u8) -> Vec<u8> {
    let header = [9, port, 1, 187, 0, 0, 0, 1, 0, 0, 0, 1, 0x50, 0x10, 1, 0, 0, 0, 0, 0];
    ethernet(station, [10, 0, 0, station, 10, 0, 1, 1], TCP, &header)
}

/// The segment that one end of a short download sends in its `turn`, of which each has five.
pub fn of_download(port: u16, is_clients: bool, turn: u32) -> Vec<u8> {
    // The sequence and acknowledgement numbers, the flags and the length.
    const CLIENTS: [(u32, u32, u8, usize); 5] =
        [(0, 0, 2, 0), (1, 1, 16, 10), (11, 21, 16, 0), (11, 41, 17, 0), (12, 42, 16, 0)];
    const SERVERS: [(u32, u32, u8, usize); 5] =
        [(0, 1, 18, 0), (1, 11, 16, 20), (21, 11, 16, 20), (41, 12, 17, 0), (42, 12, 16, 0)];
    let (seq, ack, flags, len) = if is_clients { CLIENTS } else { SERVERS }[turn as usize];
    let (mut addresses, mut ports) = ([10, 0, 0, 1, 10, 0, 1, 1], [port, 443]);
    if !is_clients {
        addresses.rotate_left(4);
        ports.reverse();
    }
    let (ports, numbers) = (ports.map(u16::to_be_bytes), [seq, ack].map(u32::to_be_bytes));
    let parts =
        [ports.as_flattened(), numbers.as_flattened(), &[0x50, flags, 255, 255, 0, 0, 0, 0], &vec![0; len]];
    ethernet(1, addresses, TCP, &parts.concat())
}

pub fn datagram(station: u8, port: u16) -> Vec<u8> {
    ethernet(station, [10, 0, 0, station, 10, 0, 1, 1], UDP, &udp(port, &[0; 24]))
}

pub fn arp() -> Vec<u8> {
    [&[2; 12][..], &[8, 6], &[0; 46]].concat()
}

fn udp(port: u16, payload: &[u8]) -> Vec<u8> {
    [[50_000, port, 8 + payload.len() as u16, 0].map(u16::to_be_bytes).as_flattened(), payload].concat()
}

fn ethernet(station: u8, addresses: [u8; 8], protocol: u8, payload: &[u8]) -> Vec<u8> {
    let [high, low] = (20 + payload.len() as u16).to_be_bytes();
    let ip = [8, 0, 0x45, 0, high, low, 0, 0, 0x40, 0, 64, protocol, 0, 0];
    [&[2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, station][..], &ip, &addresses, payload].concat()
}
