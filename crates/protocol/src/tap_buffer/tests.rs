use bytes::Bytes;
use crosstap_slice::{Batch, Slice};

use super::TapBuffer;
use crate::ids::ShardId;
use crate::messages::{Credit, Hello, MAX_MESSAGES_AHEAD, NodeAddress, ShardAck, ToNode, ToTap};
use crate::spans::Spans;
use crosstap_timing::{SECOND, SteadyTime};

#[test]
fn a_long_sparse_recorded_feed_keeps_few_messages_waiting() {
    const STEPS: u64 = 2000;
    let hello = Hello { feed: 1, live: false, shards: 1, step_us: SECOND };
    let node = NodeAddress { name: "n".into(), address: String::new() };
    let mut buffer = TapBuffer::new(hello, vec![node], 1 << 30);
    for step in 0..STEPS {
        let slices = vec![Slice { shard: 0, packets: 1, bytes: Bytes::from_static(b"tiny") }];
        buffer.push(Batch { from_us: step * SECOND, to_us: (step + 1) * SECOND, lossy: false, slices });
    }
    buffer.handle_connected(0);
    buffer.handle_message(0, ToTap::Welcome { took_over: false, ended: false, nodes: Vec::new() });
    let ack = ShardAck { shard: ShardId(0), epoch: 1, committed_us: 0, refused: Spans::default() };
    buffer.handle_message(0, ToTap::ShardAcks(vec![ack]));

    let mut sent_us = Vec::new();
    for analysed_us in (0..STEPS).step_by(7).map(|step| step * SECOND) {
        buffer.handle_message(0, ToTap::Credit(Credit { analysed_us, share_bytes: 1 << 30 }));
        while let Some(message) = buffer.poll_transmit(0, SteadyTime::ZERO) {
            if let ToNode::Data(data) = message {
                sent_us.push(data.step_us);
            }
        }
        let waiting = sent_us.iter().filter(|&&step_us| step_us >= analysed_us).count();
        assert_eq!(waiting, MAX_MESSAGES_AHEAD.min((STEPS - analysed_us / SECOND) as usize));
    }
    assert!(sent_us.into_iter().eq((0..STEPS).map(|step| step * SECOND)));
}
