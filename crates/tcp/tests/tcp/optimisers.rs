//! Uploads without IP IDs through an optimiser that stands between taps A and C and acknowledges early.

use crosstap_packet::Flags;
use rand::prelude::*;

use crate::misreadings::upload;
use crate::routes::{losses, seen, volume};
use crate::script::*;
use crate::transfer::*;

/// Every upload must have a whole record, its own counts, and all its loss behind the taps. The client sends a few bursts at
/// once, which the optimiser paces out. Only tap C shows the server's ACKs and the optimiser's retransmissions.
#[track_caller]
fn assert_exact(has_timestamps: bool) {
    for seed in 0..1_500 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let upload = Upload { has_ids: false, has_timestamps, ..upload(rng, 0.03).0 };
        let (stack, bursts_at_once) = (Stack { has_ids: false, has_timestamps }, rng.random_range(2..5));
        let record = seen(&upload, 0.0, |packet| {
            let shown = packet.along(if packet.is_clients() { &[A, C] } else { &[C, A] }, 2);
            match index_of(packet) {
                Some(_) if packet.is_retry(&upload) => vec![shown[1]],
                Some(index) => {
                    let bursts_ahead = f64::from(index / upload.burst % bursts_at_once);
                    let sent = shown[0].later(bursts_ahead * (0.2 * f64::from(upload.burst) - upload.rtt_ms));
                    let ack = server(sent.ms() + 0.1, "A", 5_000, sent.segment.seq + SEGMENT_BYTES, 0).at(A);
                    let now = 1_000 + sent.ms() as u32;
                    vec![stack.dress(sent, 0, [now, 0]), stack.dress(ack, 0, [now, now]), shown[1]]
                }
                None if packet.is_clients() || packet.sighting.segment.flags.any(Flags::SYN) => shown,
                None => vec![shown[0]],
            }
        });
        let (found, lost) = ((volume(&record.c2s), losses(&record.c2s)), upload.lost.len() as u32);
        assert_eq!(found, (upload.volume(), [0, 0, lost].map(Some)), "seed {seed}");
        assert!(record.partial_reasons.is_empty(), "seed {seed}");
    }
}

#[test]
fn an_optimisers_early_acks_keep_the_order_of_the_taps_with_bare_headers() {
    assert_exact(false);
}

#[test]
fn an_optimisers_own_retransmission_counts_without_ip_ids() {
    assert_exact(true);
}
