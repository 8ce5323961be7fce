//! Where the processes of a run live: all on loopback, or each in a network namespace behind a router.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::ensure;
use tokio::net::TcpSocket;

use super::command::run;

/// The host of every tap.
pub const TAPS: &str = "taps";
const PORT: u16 = 7400;

pub enum Network {
    /// With the nodes' ports, which stay reserved while a node is down.
    Loopback(Vec<TcpSocket>),
    /// This process is the router, and so reaches every host whatever is cut.
    Routed { hosts: u8, uses_cubic: bool },
}

impl Network {
    /// Needs namespaces of its own for network and mounts, as `unshare` makes them.
    pub fn routed(uses_cubic: bool) -> anyhow::Result<Network> {
        let has_routes = fs::read_to_string("/proc/net/route")?.lines().count() > 1;
        ensure!(!has_routes, "this is not a fresh network namespace");
        shell("mount -t tmpfs run /run")?;
        shell("ip link set lo up")?;
        fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
        shell("nft add table ip faults")?;
        shell("nft add chain ip faults cuts { type filter hook forward priority 0 ; }")?;
        Ok(Network::Routed { hosts: 0, uses_cubic })
    }

    /// Returns an address at which the new host can listen.
    pub fn add_host(&mut self, name: &str) -> anyhow::Result<String> {
        match self {
            Network::Loopback(ports) => {
                let socket = crosstap_local::reserve_port()?;
                let address = socket.local_addr()?;
                ports.push(socket);
                Ok(address.to_string())
            }
            Network::Routed { hosts, uses_cubic } => {
                *hosts += 1;
                let (net, inside) = (format!("10.0.{hosts}"), format!("nsenter --net=/run/netns/{name}"));
                shell(&format!("ip netns add {name}"))?;
                shell(&format!("ip link add name to-{name} up type veth peer name wire netns {name}"))?;
                shell(&format!("ip address add {net}.1/24 dev to-{name}"))?;
                shell(&format!("{inside} ip address add {net}.2/24 dev wire"))?;
                shell(&format!("{inside} ip link set wire up"))?;
                shell(&format!("{inside} ip link set lo up"))?;
                let control = if *uses_cubic { " congctl cubic" } else { "" };
                shell(&format!("{inside} ip route add default via {net}.1{control}"))?;
                Ok(format!("{net}.2:{PORT}"))
            }
        }
    }

    pub fn command(&self, host: &str, program: &Path) -> Command {
        if matches!(self, Network::Loopback(_)) {
            return Command::new(program);
        }
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/run/netns/{host}")).arg(program);
        command
    }

    /// Silently drops every packet from a host of a pair's first list to a host of its second, all at once.
    pub fn cut(&self, pairs: &[(&[String], &[String])]) -> anyhow::Result<()> {
        let set =
            |hosts: &[String]| hosts.iter().map(|host| format!("to-{host}")).collect::<Vec<_>>().join(",");
        let rule = |(from, to): &(&[String], &[String])| {
            format!("add rule ip faults cuts iifname {{ {} }} oifname {{ {} }} drop ; ", set(from), set(to))
        };
        self.filter(&pairs.iter().map(rule).collect::<String>())
    }

    /// Silently drops every packet to the port that a host listens on.
    pub fn block_port(&self, host: &str) -> anyhow::Result<()> {
        self.filter(&format!("add rule ip faults cuts oifname to-{host} tcp dport {PORT} drop"))
    }

    /// Silently drops every packet of a host's present links, as a firewall does that has lost its state. New ones work.
    pub fn forget_links(&self, host: &str) -> anyhow::Result<()> {
        let sockets = self.command(host, Path::new("ss")).args(["-Htn", "state", "established"]).output()?;
        let rules = |line: &str| {
            let mut ports = line.split_whitespace().filter_map(|word| Some(word.rsplit_once(':')?.1));
            let (own, other) = (ports.next()?, ports.next()?);
            let rule = |(way, from, to)| {
                format!("add rule ip faults cuts {way} to-{host} tcp sport {from} tcp dport {to} drop ; ")
            };
            Some([("iifname", own, other), ("oifname", other, own)].map(rule).concat())
        };
        let rules: String = String::from_utf8(sockets.stdout)?.lines().filter_map(rules).collect();
        ensure!(!rules.is_empty(), "{host} has no links");
        self.filter(&rules)
    }

    /// Silently drops so many percent of the packets from and to a host.
    pub fn lose(&self, host: &str, percent: u8) -> anyhow::Result<()> {
        let rule = |way| {
            format!("add rule ip faults cuts {way} to-{host} numgen random mod 100 < {percent} drop ; ")
        };
        self.filter(&["iifname", "oifname"].map(rule).concat())
    }

    /// Silently drops what one host sends to another beyond this rate.
    pub fn police(&self, from: &str, to: &str, kib_s: u64) -> anyhow::Result<()> {
        self.filter(&format!("add rule ip faults cuts iifname to-{from} oifname to-{to} limit rate over {kib_s} kbytes/second drop"))
    }

    /// Limits what a host sends, until [`widen`](Self::widen).
    pub fn narrow(&self, host: &str, kbit_s: u32) -> anyhow::Result<()> {
        self.shape(host, &format!("add dev wire root tbf rate {kbit_s}kbit burst 4kb latency 400ms"))
    }

    pub fn widen(&self, host: &str) -> anyhow::Result<()> {
        self.shape(host, "del dev wire root")
    }

    fn shape(&self, host: &str, qdisc: &str) -> anyhow::Result<()> {
        ensure!(matches!(self, Network::Routed { .. }), "loopback cannot be narrowed");
        run(self.command(host, Path::new("tc")).arg("qdisc").args(qdisc.split(' ')))
    }

    pub fn heal(&self) -> anyhow::Result<()> {
        self.filter("flush chain ip faults cuts")
    }

    fn filter(&self, rules: &str) -> anyhow::Result<()> {
        ensure!(matches!(self, Network::Routed { .. }), "loopback cannot be partitioned");
        run(Command::new("nft").arg(rules))
    }
}

fn shell(line: &str) -> anyhow::Result<()> {
    let mut words = line.split(' ');
    run(Command::new(words.next().unwrap_or_default()).args(words))
}
