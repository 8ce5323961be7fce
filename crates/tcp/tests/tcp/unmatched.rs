//! Layouts in which only the IP IDs or timestamps of single packets tell copies from retransmissions.

use crosstap_packet::{Flags, TapId};
use rand::prelude::*;

use crate::routes::{LAYOUTS, route, with_hops};
use crate::script::*;
use crate::transfer::*;

const D: TapId = 3;

/// Unless its record is marked, an upload must have the right packets, and the right retransmissions or none.
#[track_caller]
fn assert_exact(show: impl Fn(&Upload, &Packet, &mut StdRng) -> Vec<Sighting>) {
    let [upload, ..] = Upload::all(&[26, 29, 37, 50]);
    for (seed, offset_ms) in (0..100).zip([0.0, -3.0, 30.0, -120.0, 120.0].into_iter().cycle()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut sightings, mut packets) = (Vec::new(), 0);
        for packet in upload.packets() {
            let shown = show(&upload, &packet, rng);
            packets += u64::from(!shown.is_empty());
            sightings.extend(shown);
        }
        let own = records(&shifted(&sightings, C, offset_ms)).remove(0);
        let found = (own.c2s.packets + own.s2c.packets, own.c2s.retransmissions.or(upload.volume().2));
        assert!(
            found == (packets, upload.volume().2) || !own.partial_reasons.is_empty(),
            "miscounted with seed {seed}: {found:?} for {packets}"
        );
    }
}

#[test]
#[should_panic(expected = "miscounted")]
fn no_packet_of_a_sampled_mirror_counts_twice() {
    assert_exact(|_, packet, rng| packet.along(if rng.random_ratio(1, 10) { &[A, C] } else { &[A] }, 2));
}

#[test]
#[should_panic(expected = "miscounted")]
fn a_ttl_that_changes_by_one_at_both_sides_of_a_router_changes_no_count() {
    for more in [1, -1] {
        assert_exact(|upload, packet, _| {
            let more = if packet.sighting.ms() > upload.sent_ms(30) { more } else { 0 };
            packet.along(&[A, A], 2).into_iter().map(|own| with_hops(own, more)).collect()
        });
    }
}

#[test]
#[should_panic(expected = "miscounted")]
fn a_move_to_taps_whose_clocks_differ_changes_no_count() {
    assert_exact(|upload, packet, _| {
        let has_moved = packet.sighting.ms() > upload.sent_ms(30);
        packet.along(route(if has_moved { [&[C, D], &[D, C]] } else { [&[A, B], &[B, A]] }, packet), 2)
    });
}

#[test]
#[should_panic(expected = "miscounted")]
fn shifted_timestamps_without_a_handshake_change_no_count() {
    assert_exact(|_, packet, _| {
        let mut shown = packet.along(route(LAYOUTS[2], packet), 2);
        shown[1].segment.ts_val += 1 << 20;
        shown.retain(|own| !own.segment.flags.any(Flags::SYN));
        shown
    });
}
