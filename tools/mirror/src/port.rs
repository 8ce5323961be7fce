//! A tap's interface, and its twin.

use std::io::ErrorKind;
use std::os::fd::OwnedFd;
use std::process::Command;

use anyhow::{Context, ensure};

use crate::encapsulation::{Encapsulation, HOST_MAC, host_address};
use crate::kernel::{self, QueueSocket, Verdict};
use crate::sender::Sender;

/// Moves the calling thread, and whatever it starts, to a new network namespace that ends with them.
pub fn enter_namespace() -> anyhow::Result<()> {
    kernel::unshare_network().context("cannot make a network namespace, which takes root")?;
    ip("link set lo up")
}

fn ip(words: &str) -> anyhow::Result<()> {
    let output = Command::new("ip").args(words.split(' ')).output().context("cannot run `ip`")?;
    ensure!(output.status.success(), "ip {words}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// Two veth pairs: one whose near end a tap captures, and one that drops everything.
pub struct MirrorPort {
    tap: u8,
    queues: usize,
    encapsulation: Encapsulation,
    programs: Vec<OwnedFd>,
}

impl MirrorPort {
    /// Makes the port of the tap with this index, in the calling thread's namespace.
    pub fn create(tap: u8, queues: usize, encapsulation: Encapsulation) -> anyhow::Result<MirrorPort> {
        let shape = format!("numrxqueues {queues} numtxqueues {queues} mtu 1700");
        let mac = HOST_MAC.map(|byte| format!("{byte:02x}")).join(":");
        for near in [format!("mirror{tap}"), format!("twin{tap}")] {
            ip(&format!("link add {near} {shape} address {mac} type veth peer name to-{near} {shape}"))?;
            for end in [format!("to-{near}"), near] {
                ip(&format!("link set {end} addrgenmode none"))?;
                ip(&format!("link set {end} up"))?;
            }
        }
        if encapsulation.ends_at_host() {
            ip(&format!("address add {}/24 dev mirror{tap}", host_address(tap)))?;
        }
        let drops =
            kernel::attach(&format!("twin{tap}"), Verdict::Drop).context("cannot attach an XDP program")?;
        Ok(MirrorPort { tap, queues, encapsulation, programs: vec![drops] })
    }

    /// The interface to capture.
    pub fn interface(&self) -> String {
        format!("mirror{}", self.tap)
    }

    /// Call this once the capture runs. Returns whether that has an XDP program. If not, the interface gets one that
    /// passes every frame, since a veth without any receives in another way than the twin does.
    pub fn match_twin(&mut self) -> anyhow::Result<bool> {
        match kernel::attach(&self.interface(), Verdict::Pass) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => return Ok(true),
            passes => self.programs.push(passes.context("cannot attach an XDP program")?),
        }
        Ok(false)
    }

    /// Makes the interface just like its twin, so that any difference between them is the method's error.
    pub fn drop_all(&mut self) -> std::io::Result<()> {
        kernel::attach(&self.interface(), Verdict::Drop).map(|drops| self.programs.push(drops))
    }

    /// One for each queue.
    pub(crate) fn senders(&self) -> anyhow::Result<Vec<Sender>> {
        let sender = |queue| {
            let open = |name| QueueSocket::open(&format!("to-{name}{}", self.tap), queue);
            Ok(Sender::new(open("mirror")?, open("twin")?, self.encapsulation.wrapper(self.tap, queue as u8)))
        };
        (0..self.queues).map(sender).collect::<std::io::Result<_>>().context("cannot open an AF_XDP socket")
    }
}
