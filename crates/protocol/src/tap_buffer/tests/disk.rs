//! What the simulator cannot show of the disk: other clusters, and clocks that nothing has checked.

use std::collections::BTreeMap;

use crosstap_slice::LostDirection;
use crosstap_timing::ClockMove;

use super::*;
use crate::messages::Introduction;
use crate::tap_buffer::{BatchId, BatchList, BatchRead, BatchWrite, BootTime, DiskUse, ReadJob, WriteJob};

type Files = BTreeMap<BatchId, BatchWrite>;

/// It follows `cluster`, and has room for two of its slices.
fn agent(feed: u64, cluster: u64, boot_time: BootTime) -> TapBuffer {
    let hello = Hello { feed, live: true, shards: 1, step: SECOND, max_skew: SECOND / 4, span: None };
    let node = NodeAddress { name: "a".into(), address: "a".into() };
    let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(250));
    buffer.use_disk(DiskUse { waits: true, keeps: false });
    assert!(buffer.follows(0, Introduction { cluster }, SteadyTime::ZERO));
    buffer.boot_time = boot_time;
    buffer
}

fn serve(buffer: &mut TapBuffer, files: &mut Files) {
    let now = SteadyTime::from_secs(1000);
    loop {
        if let Some(job) = buffer.poll_write_job(true, now) {
            match job {
                WriteJob::Write(write) => _ = files.insert(write.id, write),
                WriteJob::Release(release) => _ = files.remove(&release.id),
            }
            buffer.handle_written(true, now);
            continue;
        }
        match buffer.poll_read_job(true, now) {
            Some(ReadJob::List) => {
                let others = files.values().filter(|file| file.id.feed != buffer.hello.feed);
                let batches = others.map(|file| (file.id, file.note.clone().unwrap())).collect();
                buffer.handle_listed(Some(BatchList { batches, has_failed: false }), now);
            }
            Some(ReadJob::Read { id, .. }) => {
                let read = BatchRead { slices: files[&id].slices.clone(), ..BatchRead::default() };
                buffer.handle_read(Ok(read), now)
            }
            None => return,
        }
    }
}

/// The files of seconds 1 to 4.
fn captured_in_an_outage(buffer: &mut TapBuffer) -> Files {
    let mut files = Files::new();
    for second in 1..5 {
        push(buffer, second);
        serve(buffer, &mut files);
    }
    assert_eq!((files.len(), buffer.counters().dropped), (4, 0));
    files
}

/// The next agent begins at second 8. Returns the seconds of the packets that it sends, and those of its gaps.
fn inherit(mut next: TapBuffer, files: &mut Files) -> (TapBuffer, Vec<u64>, Vec<u64>) {
    next.push(Batch { to: at(8), lossy: true, ..Batch::default() }, SteadyTime::ZERO);
    deliver(next, files)
}

/// The same for an agent that has captured up to second 8.
fn deliver(mut next: TapBuffer, files: &mut Files) -> (TapBuffer, Vec<u64>, Vec<u64>) {
    next.handle_connected(0);
    next.hear(0, welcome(true));
    let (mut packets, mut gaps, mut committed) = (Vec::new(), Spans::default(), at(1));
    while committed < at(8) {
        next.hear(0, ack(1, committed.since_zero().as_secs(), Spans::before(at(1))));
        serve(&mut next, files);
        let before = committed;
        for message in sent(&mut next, 0) {
            let ToNode::Data(data) = message else { continue };
            let part = &data.parts[0];
            packets.extend((part.packets > 0).then(|| data.step_start.since_zero().as_secs()));
            part.gaps.missed.iter().for_each(|gap| gaps.insert(gap));
            committed = data.step_start + part.covers;
        }
        assert!(committed > before, "it is stuck");
    }
    next.hear(0, ack(1, 8, Spans::before(at(1))));
    serve(&mut next, files);
    (next, packets, (1..8).filter(|&second| gaps.contains(at(second))).collect())
}

const BOOT: BootTime = BootTime { host: 1, at: CaptureTime::from_secs(100) };

#[test]
fn batches_on_a_clock_that_nothing_has_checked_are_whole_only_if_the_next_agent_can_check_it() {
    let rebooted = BootTime { host: 2, ..BOOT };
    let stepped = BootTime { at: BOOT.at + SECOND, ..BOOT };
    for (was_guessing, boot_time, is_whole) in
        [(true, BOOT, true), (true, rebooted, false), (true, stepped, false), (false, rebooted, true)]
    {
        let mut first = agent(1, 7, BOOT);
        first.is_provisional = was_guessing;
        let mut files = captured_in_an_outage(&mut first);
        let (next, packets, gaps) = inherit(agent(2, 7, boot_time), &mut files);
        assert_eq!((packets, gaps), (vec![1, 2, 3, 4], Vec::from_iter(if is_whole { 5..8 } else { 1..8 })));
        assert_eq!((next.counters().counted, next.counters().pending, files.len()), (4, 0, 0));
    }
}

#[test]
fn a_second_agent_leaves_all_the_steps_of_its_start_to_one_that_has_them_whole() {
    let (mut files, mut next) = (captured_in_an_outage(&mut agent(1, 7, BOOT)), agent(2, 7, BOOT));
    for second in 2..=8 {
        let from = if second == 2 { CaptureTime::ZERO } else { at(second - 1) };
        next.push(Batch { from, to: at(second), lossy: second <= 4, ..Batch::default() }, SteadyTime::ZERO);
    }
    let (_, packets, gaps) = deliver(next, &mut files);
    assert_eq!((packets, gaps), (vec![1, 2, 3], vec![4]), "only the instant at which they meet is in doubt");
}

#[test]
fn an_agent_that_reaches_no_node_writes_its_first_batch_at_once() {
    let writes_at_once = |(was_welcome, is_welcome): (bool, bool)| {
        let mut buffer = agent(1, 7, BOOT);
        if was_welcome {
            buffer.handle_connected(0);
            buffer.hear(0, welcome(false));
        }
        push(&mut buffer, 1);
        buffer.poll_read_job(true, SteadyTime::ZERO);
        if !is_welcome {
            buffer.handle_disconnected(0);
        }
        matches!(buffer.poll_write_job(true, SteadyTime::ZERO), Some(WriteJob::Write(_)))
    };
    assert_eq!([(false, false), (true, false), (true, true)].map(writes_at_once), [true, true, false]);
}

#[test]
fn batches_for_a_cluster_that_has_since_been_founded_anew_go_to_a_doubtful_spool() {
    let mut files = captured_in_an_outage(&mut agent(1, 7, BOOT));
    let (mut next, packets, gaps) = inherit(agent(2, 8, BOOT), &mut files);
    assert_eq!((packets, gaps, files.len()), (vec![], Vec::from_iter(1..8), 0));
    assert_eq!(std::iter::from_fn(|| next.poll_ack()).filter(|ack| ack.is_doubtful).count(), 4);
}

#[test]
fn batches_on_a_clock_that_proves_wrong_leave_the_disk_for_the_spool() {
    let mut buffer = agent(1, 7, BOOT);
    buffer.is_provisional = true;
    let mut files = captured_in_an_outage(&mut buffer);
    buffer.start_over();
    serve(&mut buffer, &mut files);
    let mut dropped =
        Vec::from_iter(std::iter::from_fn(|| buffer.poll_ack()).map(|ack| (ack.step_start, ack.status)));
    dropped.sort_by_key(|&(step_start, _)| step_start);
    assert_eq!(dropped, [1, 2, 3, 4].map(|second| (at(second), AckStatus::Dropped)));
    assert_eq!((buffer.counters().dropped, buffer.counters().pending, files.len()), (4, 0, 0));
}

/// Taps have such notes on their disks when they are upgraded. If this fails, raise the version of the store's files.
#[test]
fn a_note_with_every_field_has_the_bytes_of_version_1() {
    let mut buffer = agent(1, 7, BOOT);
    buffer.is_provisional = true;
    buffer.declare_clock_move(&ClockMove::disorder(at(1)..at(2)));
    let batch = Batch {
        to: at(2),
        lossy: true,
        earlier_gap: Some(at(0)..at(1)),
        tunnels: Vec::from_iter(Some(at(1)..at(2))),
        lost_directions: vec![LostDirection { span: at(1)..at(2), both_ways_percent: Some(90) }],
        slices: vec![Slice { shard: 0, packets: 1, bytes: Bytes::from_static(b"tiny") }],
        ..Batch::default()
    };
    buffer.push(batch, SteadyTime::ZERO);
    let mut files = Files::new();
    serve(&mut buffer, &mut files);
    let bytes = crate::messages::encode(files.values().next().unwrap().note.as_ref().unwrap());
    assert_eq!(
        String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))),
        "0107010180c2d72f01640101000001c0843d80897a0100c0843d01c0843d80897a01c0843d80897a015a01c0843dc0843d80897a\
         ffffffffffffffffff01"
    );
}

/// A batch that has just been pushed holds up to 2 s of frames, and a card's has waited 2.5 s.
#[test]
#[should_panic(expected = "frames of 7 s ago are on no disk")]
fn a_dying_agent_loses_7_s_at_most_although_its_source_holds_batches() {
    let mut buffer = agent(1, 1, BootTime::default());
    buffer.source_delay = 5 * SECOND / 2;
    connect(&mut buffer, 0);
    push(&mut buffer, 1);
    let now = SteadyTime::ZERO + buffer.captured().since_zero() + 5 * SECOND - buffer.source_delay;
    assert!(buffer.poll_write_job(true, now).is_some(), "frames of 7 s ago are on no disk");
}
