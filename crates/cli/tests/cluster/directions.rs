//! A live tap stops showing one direction.

use std::io::Write;
use std::thread;

use crosstap_protocol::status::{Status, TapState};
use crosstap_timing::{CaptureTime, MILLISECOND, SECOND};

use crate::harness::*;
use crate::live::{IDLE_TIMEOUT, pcap_syn, wait_past_lead_in};
use crate::live_pipe::LivePipe;

const CONNECTIONS: u32 = 20;

/// A byte that one end of a long connection sends in its `turn`.
fn exchange(time: CaptureTime, port: u8, is_clients: bool, turn: u32) -> Vec<u8> {
    let mut record = pcap_syn(time, port);
    (record[8], record[12], record[19], record[49]) = (41, 41, 41, 0x10);
    record[40..48]
        .copy_from_slice([turn, turn + u32::from(!is_clients)].map(u32::to_be_bytes).as_flattened());
    if !is_clients {
        record[28..36].rotate_left(4);
        record[36..40].rotate_left(2);
    }
    record.push(0);
    record
}

/// The clients' frames go to the first pipe, and the servers' to the one at this place, if there is one.
fn play(pipes: &mut [LivePipe], servers_at: usize, seconds: u32, turn: &mut u32) {
    // As the frames are stamped evenly, a pause of this thread does not show.
    pipes.iter().take(1).chain(pipes.get(servers_at)).for_each(|pipe| pipe.set_clock(None));
    let began = capture_now();
    for number in 0..100 * seconds {
        let time = began + u64::from(number) * 10 * MILLISECOND;
        thread::sleep(time.saturating_since(capture_now()).to_duration());
        let port = (number % CONNECTIONS) as u8;
        *turn += u32::from(port == 0);
        pipes[0].write_all(&exchange(time, port, true, *turn)).unwrap();
        if let Some(pipe) = pipes.get_mut(servers_at) {
            pipe.write_all(&exchange(time + MILLISECOND, port, false, *turn)).unwrap();
        }
    }
}

fn start(rig: &Rig, tap: &str) -> (Job, LivePipe) {
    LivePipe::start(&mut rig.command(&format!("tap --name {tap} --read - --live")))
}

/// The status while the traffic goes on, once the cluster has committed so many seconds of it.
fn status_after(
    rig: &mut Rig,
    pipes: &mut [LivePipe],
    servers_at: usize,
    seconds: u32,
    turn: &mut u32,
) -> Status {
    let until = capture_now() + u64::from(seconds) * SECOND;
    thread::scope(|scope| {
        let waiting =
            scope.spawn(|| rig.cluster.wait_for("commit", LIMIT, |status| status.committed > until));
        while !waiting.is_finished() {
            play(pipes, servers_at, 1, turn);
        }
        waiting.join().unwrap().unwrap()
    })
}

#[test]
fn a_tap_that_has_lost_a_direction_is_missing_also_with_a_new_agent_until_the_operator_forgets_it() {
    let (mut rig, turn) = (Rig::start(1, &["a"], IDLE_TIMEOUT), &mut 0);
    let (first, pipe) = start(&rig, "a");
    let mut pipes = [pipe];
    wait_past_lead_in(&mut rig);
    play(&mut pipes, 0, 6, turn);
    let status = status_after(&mut rig, &mut pipes, 1, 6, turn);
    assert!(status.taps[0].dark && !status.harms().is_empty(), "the loss passes for a change of route");

    drop(first);
    let (_second, pipe) = start(&rig, "a");
    let mut pipes = [pipe];
    let gap = status_after(&mut rig, &mut pipes, 1, 7, turn).taps[0].gap;
    assert!(
        status_after(&mut rig, &mut pipes, 1, 1, turn).taps[0].gap > gap,
        "the new agent has forgotten it"
    );

    succeed(&mut rig.command("admin forget-mirrors a"));
    assert_eq!(status_after(&mut rig, &mut pipes, 1, 2, turn).taps[0].state, TapState::Live);
}

#[test]
fn a_tap_whose_direction_moves_to_another_stays_live_without_a_gap() {
    let (mut rig, turn) = (Rig::start(1, &["a", "b"], IDLE_TIMEOUT), &mut 0);
    let [(mut first, a), (_second, b)] = ["a", "b"].map(|tap| start(&rig, tap));
    let mut pipes = [a, b];
    wait_past_lead_in(&mut rig);
    let before = status_after(&mut rig, &mut pipes, 0, 5, turn);
    let after = status_after(&mut rig, &mut pipes, 1, 6, turn);
    assert!(first.is_running() && first.has_printed("only one direction"));
    assert_eq!((after.taps[0].state, after.taps[0].gap), (TapState::Live, before.taps[0].gap));
}
