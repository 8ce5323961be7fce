//! The headers that a link or a mirror puts around a frame.

use std::net::Ipv4Addr;

/// What a tap must be given as `--tunnel-ends`. RFC 2544 sets these addresses aside for benchmarks.
pub const TUNNEL_ENDS: &str = "198.18.0.0/15";
pub(crate) const HOST_MAC: [u8; 6] = [2, 0, 0, 0, 1, 1];
const SWITCH_MAC: [u8; 6] = [2, 0, 0, 0, 1, 2];
const IPV4: [u8; 2] = [0x08, 0x00];
const GRE: u8 = 47;
const UDP: u8 = 17;

/// How frames reach a tap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Encapsulation {
    /// Plain Ethernet
    #[default]
    None,
    /// With a tag
    Vlan,
    /// Under two labels
    Mpls,
    /// In tunnels between other hosts
    GtpU,
    /// In ERSPAN II to the tap's host, with a session for each queue
    Erspan,
    /// In VXLAN to the tap's host
    Vxlan,
}

pub(crate) fn host_address(tap: u8) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, tap, 1)
}

impl Encapsulation {
    pub fn is_tunnel(self) -> bool {
        self == Encapsulation::GtpU || self.ends_at_host()
    }

    pub(crate) fn ends_at_host(self) -> bool {
        matches!(self, Encapsulation::Erspan | Encapsulation::Vxlan)
    }

    pub(crate) fn wrapper(self, tap: u8, queue: u8) -> Wrapper {
        Wrapper { encapsulation: self, tap, queue, frames: 0, out: Vec::new() }
    }
}

/// Wraps one queue's frames.
pub(crate) struct Wrapper {
    encapsulation: Encapsulation,
    tap: u8,
    queue: u8,
    frames: u32,
    out: Vec<u8>,
}

impl Wrapper {
    /// Takes an Ethernet frame's headers and length, and gives those of the wrapped frame. `flow` names its connection.
    pub fn wrap(&mut self, headers: &[u8], wire_len: usize, flow: u32) -> (&[u8], usize) {
        let (macs, packet, packet_len) = (&headers[..12], &headers[14..], wire_len - 14);
        let to_host = [HOST_MAC, SWITCH_MAC];
        self.out.clear();
        self.frames = self.frames.wrapping_add(1);
        match self.encapsulation {
            Encapsulation::None => self.put(&[headers]),
            Encapsulation::Vlan => self.put(&[macs, &[0x81, 0, 0, 100], &headers[12..]]),
            Encapsulation::Mpls => self.put(&[macs, &[0x88, 0x47, 0, 6, 0x40, 64, 0, 12, 0x81, 64], packet]),
            Encapsulation::GtpU => {
                self.put_ip(macs, UDP, 16 + packet_len, Ipv4Addr::new(198, 19, self.tap, 1));
                self.put_udp(2152, 2152, 8 + packet_len);
                self.put(&[&[0x30, 0xff], &(packet_len as u16).to_be_bytes(), &flow.to_be_bytes(), packet]);
            }
            Encapsulation::Erspan => {
                self.put_ip(to_host.as_flattened(), GRE, 16 + wire_len, host_address(self.tap));
                let session = [0x10, 0, 0, self.queue + 1, 0, 0, 0, 0];
                self.put(&[&[0x10, 0, 0x88, 0xbe], &self.frames.to_be_bytes(), &session, headers]);
            }
            Encapsulation::Vxlan => {
                self.put_ip(to_host.as_flattened(), UDP, 16 + wire_len, host_address(self.tap));
                self.put_udp(0xc000 | flow as u16, 4789, 8 + wire_len);
                self.put(&[&[8, 0, 0, 0, 0, 0, 7, 0], headers]);
            }
        }
        (&self.out, wire_len + self.out.len() - headers.len())
    }

    fn put(&mut self, parts: &[&[u8]]) {
        parts.iter().for_each(|part| self.out.extend_from_slice(part));
    }

    fn put_ip(&mut self, macs: &[u8], protocol: u8, payload_len: usize, to: Ipv4Addr) {
        let from = [198, 18, self.tap, 2];
        let len = (20 + payload_len as u16).to_be_bytes();
        self.put(&[macs, &IPV4, &[0x45, 0], &len, &[0, 0, 0x40, 0, 64, protocol, 0, 0], &from, &to.octets()]);
        let sum: u32 =
            self.out[14..].as_chunks().0.iter().map(|&word| u32::from(u16::from_be_bytes(word))).sum();
        self.out[24..26].copy_from_slice(&(0xffff - (sum % 0xffff) as u16).to_be_bytes());
    }

    fn put_udp(&mut self, from: u16, to: u16, payload_len: usize) {
        self.put(&[[from, to, 8 + payload_len as u16, 0].map(u16::to_be_bytes).as_flattened()]);
    }
}
