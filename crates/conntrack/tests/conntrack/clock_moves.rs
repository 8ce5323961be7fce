//! Round trips under which a tap's clock has moved.

use crosstap_packet::{Packet, Side};
use crosstap_record::Record;
use crosstap_timing::{CaptureTime, ClockMove, Micros, SECOND};

use crate::drive::Shard;
use crate::traffic::{Endpoints, in_order};
use crate::{IDLE, MS, START};

/// A connection of 0.3 s, whose server is seen at `server_tap`. The clock of tap 0 has moved around that time, which is
/// known `from` on. Another node takes the shard over before the record closes.
fn record(server_tap: u16, grace: Micros, from: CaptureTime) -> Record {
    let tap = |packet: Packet| (if packet.segment.sender == Side::Low { 0 } else { server_tap }, packet);
    let mut shard = Shard::new();
    shard.feed(&Endpoints::new(1, 7).establish(START, 100 * MS).map(tap));
    shard.tracker.declare_clock_move(0, ClockMove { span: START - SECOND..START + SECOND, grace }, from);
    shard.commit(START + SECOND);
    shard.fail_over();
    shard.advance(START + 3 * IDLE);
    shard.finish(START + 3 * IDLE).remove(0)
}

#[test]
fn a_move_voids_only_the_round_trips_that_it_spoils_also_after_a_failover() {
    let sound = record(1, Micros::ZERO, CaptureTime::MAX);
    assert!(sound.rtt_min_us.is_some() && sound.server_rtt_us.is_some());
    assert_eq!(record(1, Micros::ZERO, START + 2 * IDLE), sound, "it is heard of too early");

    let (client_rtt_us, server_rtt_us, rtt_taps, rtt_mixes_clocks) = Default::default();
    let without_sides = Record { client_rtt_us, server_rtt_us, rtt_taps, rtt_mixes_clocks, ..sound };
    assert_eq!(record(1, 10 * SECOND, START), without_sides);
    let (rtt_min_us, rtt_mean_us, rtt_max_us, rtt_samples) = Default::default();
    let without_any = Record { rtt_min_us, rtt_mean_us, rtt_max_us, rtt_samples, ..without_sides };
    assert_eq!(record(1, 100 * MS, START), without_any);
    assert_eq!(record(0, Micros::ZERO, START), record(0, Micros::ZERO, CaptureTime::MAX));
}

#[test]
fn a_taps_links_count_only_their_packets_while_its_clock_is_out_of_order() {
    let sums = |wrong_tap: Option<u16>| {
        let (mut ends, mut shard) = (Endpoints::new(1, 7), Shard::new());
        let mut sent = Vec::from(ends.establish(START, 100 * MS));
        sent.extend((4..14).map(|at| ends.data(START + at * 100 * MS)));
        let at_tap = |mut packet: Packet, tap: u16| {
            let hops = if packet.segment.sender == Side::Low { tap } else { 2 - tap };
            packet.segment.time += u64::from(hops) * MS;
            packet.segment.ttl = 60 - hops as u8;
            (tap, packet)
        };
        if let Some(tap) = wrong_tap {
            shard.tracker.declare_clock_move(tap, ClockMove::disorder(START..START + SECOND), START);
        }
        shard.feed(&in_order(
            sent.into_iter().flat_map(|packet| (0..3).map(move |tap| at_tap(packet, tap))).collect(),
        ));
        shard.finish(START + 3 * IDLE);
        shard.sums
    };
    let (sound, doubted) = (sums(None), sums(Some(2)));
    assert!(sound.measured_links.is_superset(&[(0, 1), (1, 2)].into()));
    assert!(doubted.measured_links.contains(&(0, 1)));
    assert!(doubted.measured_links.iter().all(|&(up, down)| up != 2 && down != 2));
    assert_eq!((&doubted.links, doubted.packets_on_links()), (&sound.links, sound.packets_on_links()));
}
