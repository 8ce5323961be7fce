//! Deals each tap's frames to its port's queues.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{Builder, Scope, ScopedJoinHandle};

use anyhow::Context;
use crosstap_timing::{CaptureTime, Micros};
use crosstap_traffic::{Block, SNAP_LEN, Traffic};

use crate::MirrorPort;
use crate::sender::{DueFrame, Sent, thread_cpu};

/// A queue's sender gets the frames of this much time at once: a *lot*.
const LOT: Micros = Micros::from_millis(10);
const LOTS_AHEAD: usize = 24;

/// Sends each tap's frames into its port, when the wall clock reaches their stamps, and returns after the last.
pub fn play(traffic: &Traffic, ports: &[MirrorPort], stop: &AtomicBool) -> anyhow::Result<Sent> {
    let senders = ports.iter().map(MirrorPort::senders).collect::<Result<Vec<_>, _>>()?;
    std::thread::scope(|scope| {
        let mut threads = Vec::new();
        for (tap, senders) in senders.into_iter().enumerate() {
            let mut queues = Vec::new();
            for sender in senders {
                let (queue, lots) = sync_channel(LOTS_AHEAD);
                threads.push(spawn(scope, "sender", || sender.run(lots)));
                queues.push(queue);
            }
            spawn(scope, "dealer", move || deal(traffic, tap, &queues, stop));
        }
        let sent = threads.into_iter().map(|thread| thread.join().expect("a panic ends the process"));
        sent.sum::<Result<_, _>>().context("cannot send")
    })
}

fn spawn<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    Builder::new().name(name.into()).spawn_scoped(scope, work).expect("a thread can be started")
}

fn deal(traffic: &Traffic, tap: usize, queues: &[SyncSender<Vec<DueFrame>>], stop: &AtomicBool) {
    let mut lots = Vec::from_iter(queues.iter().map(|_| Vec::new()));
    let hand_over = |lots: &mut [Vec<DueFrame>]| {
        let next = |lot: &Vec<_>| Vec::with_capacity(2 * lot.len());
        lots.iter_mut().zip(queues).all(|(lot, queue)| queue.send(std::mem::replace(lot, next(lot))).is_ok())
    };
    let mut lot_end = CaptureTime::ZERO;
    let mut each = |block: &Block| {
        for frame in block.frames() {
            let (flow, mut headers) = (flow_hash(frame.data), [0; SNAP_LEN]);
            headers[..frame.data.len()].copy_from_slice(frame.data);
            let (wire_len, len) = (frame.wire_len as u16, frame.data.len() as u8);
            let queue = (u64::from(flow) * queues.len() as u64) >> 32;
            lots[queue as usize].push(DueFrame { time: frame.time, flow, wire_len, len, headers });
        }
        if block.watermark() < lot_end {
            return true;
        }
        lot_end = block.watermark() + LOT;
        hand_over(&mut lots) && !stop.load(Ordering::Relaxed)
    };
    match traffic.lanes_for(tap) {
        0 => {
            let (mut frames, mut block) = (traffic.tap(tap), Block::default());
            while frames.fill(&mut block) && each(&block) {}
        }
        lanes => _ = traffic.run_in_lanes(tap, lanes, thread_cpu, each),
    }
    hand_over(&mut lots);
}

/// The same for both directions of a connection, like a card's symmetric RSS. Only the generator's frames fit it.
fn flow_hash(headers: &[u8]) -> u32 {
    let ports_at = if headers[12] == 0x08 { 34 } else { 54 };
    let port = |at: usize| u32::from(u16::from_be_bytes([headers[at], headers[at + 1]]));
    (port(ports_at) + port(ports_at + 2)).wrapping_mul(0x9e37_79b1)
}
