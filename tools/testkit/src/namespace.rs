//! A network of the test's own.

use std::process::Command;

use crate::find_program;

/// Moves the calling thread, and whatever it starts, to a new network namespace that ends with them.
/// If that is not possible, the test should skip.
pub fn enter_namespace() -> bool {
    // SAFETY: the call takes no pointers.
    let entered = unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0;
    if !entered || find_program("ip").is_none() {
        eprintln!("skipped: this test needs root and iproute2");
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
