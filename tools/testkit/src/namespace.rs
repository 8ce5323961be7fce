//! A network of the test's own.

#![allow(unsafe_code, reason = "unshare(2)")]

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
