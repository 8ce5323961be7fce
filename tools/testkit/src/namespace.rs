//! A network of the test's own.

#![allow(unsafe_code, reason = "unshare(2) and ioctl(2)")]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;

use crate::{find_program, skip};

/// Moves the calling thread, and whatever it starts, to a new network namespace that ends with them.
/// If that is not possible, the test is [skipped](skip).
pub fn enter_namespace() -> bool {
    // SAFETY: the call takes no pointers.
    if unsafe { libc::unshare(libc::CLONE_NEWNET) } != 0 {
        skip(&format!("a network namespace needs root: {}", std::io::Error::last_os_error()));
        return false;
    }
    if find_program("ip").is_none() {
        return false;
    }
    ip("link set lo up");
    true
}

/// Runs `ip` with each of the commands, which are separated by semicolons.
pub fn ip(commands: &str) {
    for command in commands.split(';') {
        let status = Command::new("ip").args(command.split_whitespace()).status();
        assert!(status.expect("ip starts").success(), "ip {command}");
    }
}

/// Adds an interface to the calling thread's namespace, and sets it up. The file, which never blocks, gives
/// the IP packets that are sent there, and takes those to be received. Without TUN devices, the test is
/// [skipped](skip).
pub fn add_tun(name: &str) -> Option<File> {
    let file = add_device(name, libc::IFF_TUN)?;
    ip(&format!("link set dev {name} up txqueuelen 10000"));
    Some(file)
}

/// Likewise, but as for a virtual machine: the file takes Ethernet frames, each after a `virtio_net_hdr` of ten bytes.
pub fn add_guest(name: &str) -> Option<File> {
    let file = add_device(name, libc::IFF_TAP | libc::IFF_VNET_HDR)?;
    ip(&format!("link set dev {name} addrgenmode none; link set dev {name} up"));
    Some(file)
}

fn add_device(name: &str, flags: libc::c_int) -> Option<File> {
    let opened = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun");
    let file = opened.inspect_err(|error| skip(&format!("/dev/net/tun cannot be opened: {error}"))).ok()?;
    assert!(name.len() < libc::IFNAMSIZ, "{name} is too long");
    let mut request = libc::ifreq {
        ifr_name: std::array::from_fn(|at| name.as_bytes().get(at).map_or(0, |&byte| byte as libc::c_char)),
        ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: (flags | libc::IFF_NO_PI) as libc::c_short },
    };
    // SAFETY: TUNSETIFF takes an `ifreq`, which outlives the call.
    let result = unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) };
    assert_eq!(result, 0, "cannot add {name}: {}", std::io::Error::last_os_error());
    Some(file)
}
