//! Random faults while every node proposes. `SEED` and `ROUNDS` in the environment make a longer run.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;

use crosstap_consensus::Peer;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, Command};

const NODES: usize = 6;

#[derive(Clone, Default)]
struct Load {
    proposed: Arc<AtomicU64>,
    confirmed: Arc<Mutex<BTreeSet<u64>>>,
}

impl Load {
    /// Starts the node, which then proposes until it is killed.
    fn start(&self, cluster: &mut Cluster, node: usize) {
        cluster.start([node]);
        let (load, consensus) = (self.clone(), cluster.node(node));
        cluster.spawn(node, async move {
            loop {
                let number = u64::MAX - load.proposed.fetch_add(1, Ordering::Relaxed);
                if consensus.propose(Command::Add(number, Default::default())).await.is_ok() {
                    load.confirmed.lock().unwrap().insert(number);
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
    }
}

#[test]
fn no_confirmed_command_is_lost() {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut random = StdRng::seed_from_u64(setting("SEED", 1));
    let (mut cluster, load) = (Cluster::new(3, NODES - 3), Load::default());
    (0..NODES).for_each(|node| load.start(&mut cluster, node));
    cluster.converge(0..NODES);
    let mut backups = vec![Vec::new(); NODES];
    for round in 0..setting("ROUNDS", 6) {
        let mut order: Vec<_> = (0..NODES).collect();
        order.shuffle(&mut random);
        (0..NODES).for_each(|node| backups[node].push(fs::read(cluster.log_file(node)).unwrap()));
        if random.random_bool(0.3) {
            let voters = &order[..*[3, 5].choose(&mut random).unwrap()];
            let peer = |node| Peer { voter: voters.contains(&node), ..cluster.peers[node].clone() };
            cluster.commit(0, Command::SetPeers((0..NODES).map(peer).collect()));
            order.shuffle(&mut random);
        }
        if random.random_bool(0.5) {
            let (leader, _) = cluster.roles(0);
            order.sort_by_key(|&node| node != leader);
        }
        let isolated: Vec<_> = (0..NODES).filter(|_| random.random_bool(0.2)).collect();
        cluster.isolate(&isolated);
        sleep(Duration::from_millis(random.random_range(0..1200)));

        // Any number of nodes crash, and one of them loses something.
        let killed = &order[..*[1, 1, 2, 3, NODES].choose(&mut random).unwrap()];
        cluster.kill(killed.iter().copied());
        let victim = killed[0];
        match random.random_range(0..3) {
            0 => cluster.wipe(victim),
            1 => fs::write(cluster.log_file(victim), backups[victim].choose(&mut random).unwrap()).unwrap(),
            _ => {
                let bytes = fs::read(cluster.log_file(victim)).unwrap();
                fs::write(cluster.log_file(victim), &bytes[..random.random_range(0..bytes.len())]).unwrap();
            }
        }
        println!("round {round}: isolated {isolated:?}, killed {killed:?}");
        for &node in killed {
            sleep(Duration::from_millis(random.random_range(0..200)));
            load.start(&mut cluster, node);
        }
        sleep(Duration::from_millis(random.random_range(0..1200)));
        cluster.heal();
        cluster.add(victim);
        cluster.confirmed.append(&mut load.confirmed.lock().unwrap());
        (0..NODES).for_each(|node| cluster.converge([node]));
    }
    println!("{} commands confirmed", cluster.confirmed.len());
}
