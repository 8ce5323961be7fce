//! Links that pass heartbeats, and no large entry.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use crate::harness::{Cluster, Command, wait_until};

/// Less than a full TLS record.
const WIDEST: usize = 12_000;

/// Gives an address that leads to `address`. A connection passes nothing on from its first large write.
fn narrow(address: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let own = listener.local_addr().unwrap().to_string();
    let relay = |mut from: TcpStream, mut to: TcpStream| {
        let (mut buffer, mut is_stuck) = (vec![0; 1 << 16], false);
        _ = to.set_nodelay(true);
        while let Ok(len @ 1..) = from.read(&mut buffer) {
            is_stuck |= len > WIDEST;
            if !is_stuck {
                _ = to.write_all(&buffer[..len]);
            }
        }
        _ = to.shutdown(Shutdown::Both);
    };
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let Ok(callee) = TcpStream::connect(&address) else { return };
            let (from, to) = (callee.try_clone().unwrap(), caller.try_clone().unwrap());
            thread::spawn(move || relay(from, to));
            thread::spawn(move || relay(caller, callee));
        }
    });
    own
}

#[test]
fn a_leader_whose_heartbeats_pass_but_whose_entries_do_not_is_replaced() {
    let mut cluster = Cluster::new(3, 0);
    cluster.seeds.iter_mut().for_each(|seed| seed.address = narrow(seed.address.clone()));
    cluster.start(0..3);
    cluster.add(0);
    cluster.converge(0..3);
    let (leader, followers) = cluster.roles(3);
    cluster.propose(leader, Command::Add(u64::MAX, vec![0; 100_000].into()));
    wait_until("another node leads", || {
        cluster.leader_seen_by(followers[0]).is_some_and(|now| now != leader)
    });
}

/// Gives an address that leads to `address` at 0.7 Mb/s, which all connections share.
fn slow(address: String) -> String {
    let (listener, link) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(())));
    let own = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            let Ok(mut callee) = TcpStream::connect(&address) else { return };
            let (mut from, mut to) = (callee.try_clone().unwrap(), caller.try_clone().unwrap());
            thread::spawn(move || (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
            let ((queue, queued), link) = (mpsc::channel(), link.clone());
            let reader = thread::spawn(move || {
                let mut buffer = [0; 1750];
                while let Ok(len @ 1..) = caller.read(&mut buffer) {
                    _ = queue.send(buffer[..len].to_vec());
                }
            });
            thread::spawn(move || {
                for bytes in queued.iter().take_while(|_| !reader.is_finished()) {
                    let turn = link.lock();
                    thread::sleep(Duration::from_secs(8) * bytes.len() as u32 / 700_000);
                    drop(turn);
                    _ = callee.write_all(&bytes);
                }
                callee.shutdown(Shutdown::Both)
            });
        }
    });
    own
}

#[test]
fn a_node_catches_up_on_a_link_that_is_too_slow_for_a_whole_request() {
    let mut cluster = Cluster::new(1, 1);
    cluster.seeds[1].address = slow(cluster.seeds[1].address.clone());
    cluster.start(0..2);
    cluster.add(0);
    cluster.converge(0..2);
    cluster.kill([1]);
    cluster.add_many(0, 100, 4000);
    cluster.start([1]);
    cluster.converge(0..2);
}
