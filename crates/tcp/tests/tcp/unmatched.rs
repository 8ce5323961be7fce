//! Layouts in which only the IP IDs or timestamps of single packets tell copies from retransmissions.

use crosstap_packet::{Flags, TapId};
use rand::prelude::*;

use crate::routes::{LAYOUTS, route, with_hops};
use crate::script::*;
use crate::transfer::*;

const D: TapId = 3;

const LOST: [u32; 4] = [26, 29, 37, 50];

#[track_caller]
fn assert_exact(show: impl Fn(&Upload, &Packet, &mut StdRng) -> Vec<Sighting>) {
    let [upload, ..] = Upload::all(&LOST);
    assert_exact_of(upload, show);
}

/// Unless its record is marked, an upload must have the right packets, and the right retransmissions or none.
#[track_caller]
fn assert_exact_of(upload: Upload, show: impl Fn(&Upload, &Packet, &mut StdRng) -> Vec<Sighting>) {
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
fn no_packet_of_a_sampled_mirror_counts_twice() {
    assert_exact(|_, packet, rng| packet.along(if rng.random_ratio(1, 10) { &[A, C] } else { &[A] }, 2));
}

#[test]
fn a_ttl_that_changes_by_one_at_both_sides_of_a_router_changes_no_count() {
    for more in [1, -1] {
        assert_exact(|upload, packet, _| {
            let more = if packet.sighting.ms() > upload.sent_ms(30) { more } else { 0 };
            packet.along(&[A, A], 2).into_iter().map(|own| with_hops(own, more)).collect()
        });
    }
}

#[test]
fn a_move_to_taps_whose_clocks_differ_changes_no_count() {
    assert_exact(|upload, packet, _| {
        let has_moved = packet.sighting.ms() > upload.sent_ms(30);
        packet.along(route(if has_moved { [&[C, D], &[D, C]] } else { [&[A, B], &[B, A]] }, packet), 2)
    });
}

#[test]
fn a_handover_during_a_recovery_changes_no_count() {
    let [_, with_only_ids, ..] = Upload::all(&LOST);
    assert_exact_of(with_only_ids, |upload, packet, _| {
        let is_held = index_of(packet).is_some_and(|index| (27..33).contains(&index));
        packet.delayed_by(if is_held && !packet.is_retry(upload) { &[0.0, 60.0] } else { &[0.0] }, LAYOUTS[0])
    });
}

#[test]
fn two_sprayed_layers_change_no_count_of_a_short_connection() {
    let [upload, ..] = Upload::all(&[2]);
    assert_exact_of(Upload { burst: 4, bursts: 2, ..upload }, |_, packet, rng| {
        let mut taps = [*[A, B].choose(rng).unwrap(), *[C, D].choose(rng).unwrap()];
        taps.rotate_left(usize::from(!packet.is_clients()));
        packet.along(&taps, 2)
    });
}

#[test]
fn shifted_timestamps_without_a_handshake_change_no_count() {
    for shift in [1 << 20, -(1 << 20), 5_000] {
        assert_exact(|_, packet, _| {
            let mut shown = packet.along(route(LAYOUTS[2], packet), 2);
            shown[1].segment.ts_val = shown[1].segment.ts_val.wrapping_add_signed(shift);
            shown.retain(|own| !own.segment.flags.any(Flags::SYN));
            shown
        });
    }
}
