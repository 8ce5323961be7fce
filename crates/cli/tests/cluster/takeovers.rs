//! `tap --take-over`, with real TCP on an interface.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixDatagram;
use std::time::{Duration, Instant};

use crate::harness::*;
use crate::live::{IDLE_TIMEOUT, enter_namespace, far_listener, wait_past_lead_in};

#[test]
fn successors_replace_an_agent_with_no_gap_and_tell_systemd_first() {
    replace_twice("packet");
}

#[test]
fn successors_replace_an_agent_with_no_gap_also_through_xdp() {
    replace_twice("xdp");
}

fn replace_twice(path: &str) {
    if !enter_namespace() {
        return;
    }
    let listener = far_listener();
    let mut rig = Rig::start(1, &["out"], IDLE_TIMEOUT);
    let socket = rig.dir.path().join("notify");
    let systemd = UnixDatagram::bind(&socket).unwrap();
    systemd.set_nonblocking(true).unwrap();
    let start = |rig: &Rig| {
        let mut command =
            rig.command("tap --name out --interface out --ring-size 64MiB --spool spool --take-over");
        Job::start(command.args(["--capture", path]).env("NOTIFY_SOCKET", &socket))
    };
    let assert_is_main = |agent: &mut Job| {
        let mut message = [0; 64];
        let len = systemd.recv(&mut message).unwrap();
        assert_eq!(&message[..len], format!("MAINPID={}\n", agent.process.pid().unwrap()).as_bytes());
    };
    let mut agent = start(&rig);
    wait_past_lead_in(&mut rig);
    assert_is_main(&mut agent);

    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut server, mut sent_bytes) = (listener.accept().unwrap().0, 0);
    client.set_nodelay(true).unwrap();
    for _ in 0..2 {
        let (mut old, began) = (std::mem::replace(&mut agent, start(&rig)), Instant::now());
        while old.is_running() && began.elapsed() < LIMIT {
            client.write_all(&[7]).and_then(|()| server.read_exact(&mut [0])).unwrap();
            sent_bytes += 1;
            std::thread::sleep(Duration::from_millis(1));
        }
        assert!(!old.succeeds().contains("spooled"));
        assert_is_main(&mut agent);
    }
    let records = rig.wait_for_export(sent_bytes);
    assert!(records.iter().all(|record| record.missing_taps.is_empty()), "{records:?}");
    let once: u64 =
        records.iter().map(|record| record.c2s.sighted_bytes - record.c2s.retransmitted_bytes.unwrap()).sum();
    assert_eq!(once, sent_bytes);
    agent.terminate();
    assert!(!agent.succeeds().contains("spooled"));
}
