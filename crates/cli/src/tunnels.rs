//! The options that say how frames are read: which tunnels, and which frames are the capturing host's.

use anyhow::bail;
use crosstap_packet::UdpTunnel;
use ipnet::IpNet;

#[derive(clap::Args)]
pub struct Tunnels {
    /// Read a tunnel only if these prefixes hold both its outer addresses, or read `none`. Anyone can send a
    /// packet that looks like a tunnel, with other parties' addresses inside [default: only a file's tunnels
    /// that wrap all its TCP]
    #[arg(long, value_name = "PREFIX,...", value_delimiter = ',', value_parser = tunnel_end)]
    tunnel_ends: Vec<TunnelEnd>,
    /// Take this UDP port for a tunnel of this kind, such as vxlan=10800 or juniper-mirror=6502. The usual ports
    /// need no naming
    #[arg(long, value_name = "KIND=PORT,...", value_delimiter = ',', value_parser = tunnel_port)]
    tunnel_port: Vec<(UdpTunnel, u16)>,
    /// The Ethernet addresses of the hosts that made a file or feed a pipe, so that their own TCP does not pass for a
    /// working mirror. It is still counted
    #[arg(long, value_name = "MAC,...", value_delimiter = ',', value_parser = ethernet_address)]
    capture_host: Vec<[u8; 6]>,
}

/// A prefix that may hold a tunnel's outer address. `None` stands for the word `none`.
type TunnelEnd = Option<IpNet>;

fn tunnel_end(text: &str) -> Result<TunnelEnd, String> {
    Some(text.trim()).filter(|&text| text != "none").map(crosstap_export::parse_prefix).transpose()
}

fn tunnel_port(text: &str) -> Result<(UdpTunnel, u16), String> {
    let (name, port) = text.trim().split_once('=').ok_or("write KIND=PORT, such as vxlan=10800")?;
    let named = UdpTunnel::NAMED.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(name));
    let kinds = || format!("the kinds are {}", UdpTunnel::NAMED.map(|(known, _)| known).join(", "));
    let port = port.parse().ok().filter(|&port| port > 0).ok_or("a port is a number from 1 to 65535");
    Ok((named.ok_or_else(kinds)?.1, port?))
}

fn ethernet_address(text: &str) -> Result<[u8; 6], &'static str> {
    let byte = |pair: &str| {
        let is_pair = pair.len() == 2 && pair.bytes().all(|digit| digit.is_ascii_hexdigit());
        u8::from_str_radix(pair, 16).ok().filter(|_| is_pair)
    };
    let bytes = text.trim().split([':', '-']).map(byte).collect::<Option<Vec<_>>>();
    let address =
        bytes.and_then(|bytes| <[u8; 6]>::try_from(bytes).ok()).filter(|address| address[0] & 1 == 0);
    address.ok_or("write a host's Ethernet address, such as 52:54:00:12:34:56")
}

impl Tunnels {
    /// Makes them hold for every frame that this process reads.
    pub fn apply(&self) -> anyhow::Result<()> {
        let ports = &self.tunnel_port;
        if let Some((_, port)) = ports.iter().find(|a| ports.iter().any(|b| a.1 == b.1 && a.0 != b.0)) {
            bail!("--tunnel-port gives port {port} two kinds");
        }
        if !ports.is_empty() {
            crosstap_packet::name_tunnel_ports(ports.clone());
        }
        if !self.tunnel_ends.is_empty() {
            crosstap_packet::name_tunnel_ends(self.tunnel_ends.iter().flatten().copied().collect());
        }
        if !self.capture_host.is_empty() {
            crosstap_packet::name_capture_hosts(self.capture_host.clone());
        }
        Ok(())
    }
}
