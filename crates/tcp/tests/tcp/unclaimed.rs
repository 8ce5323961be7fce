//! No connection may fit a segment whose numbers it has left unclaimed.

use crosstap_packet::{Flags, Segment, Side};
use crosstap_tcp::{Bound, Connection, Unclaimed};
use rand::prelude::*;

use crate::fast_path::{capture, exchange};
use crate::random::{self, seeds};
use crate::script::*;

/// One of `sightings`, with its numbers moved to where the rules of fitting change, and sent by either side.
fn probe(sightings: &[Sighting], rng: &mut StdRng) -> Sighting {
    let mut shift = || {
        let distance = *[0u32, 0, 1 << 16, 1 << 24, 1 << 24, 1 << 25, 1 << 28, 1 << 30].choose(rng).unwrap();
        let distance = distance.wrapping_add_signed(rng.random_range(-2..=2));
        if rng.random() { distance } else { distance.wrapping_neg() }
    };
    let shifts = [shift(), shift()];
    let Sighting { tap, segment } = *sightings.choose(rng).unwrap();
    let (seq, ack) = (segment.seq.wrapping_add(shifts[0]), segment.ack.wrapping_add(shifts[1]));
    let (seq, ack, sender) =
        if rng.random() { (seq, ack, segment.sender) } else { (ack, seq, segment.sender.other()) };
    let flags = *[Flags::ACK, Flags::ACK, Flags::ACK | Flags::FIN, segment.flags].choose(rng).unwrap();
    Sighting { tap, segment: Segment { seq, ack, sender, flags, ..segment } }
}

#[test]
fn a_connection_fits_no_segment_that_it_has_left_unclaimed() {
    let (mut held, mut fitting) = (0, 0);
    for (seed, mut rng) in seeds() {
        let sent = exchange(&mut rng);
        let mut sightings = match rng.random() {
            true => [Side::Low, Side::High].map(|side| capture(&sent, side, &mut rng)).concat(),
            false => random::sightings(&mut rng),
        };
        sightings.sort_by_key(|sighting| sighting.segment.time);
        sightings.truncate(rng.random_range(1..40));
        let Some((first, rest)) = sightings.split_first() else { continue };
        let mut connection = Connection::open(first.tap, &first.segment, &RULES);
        for Sighting { tap, segment } in rest {
            connection.observe(&mut &[(*tap, segment)][..], Bound::NONE, &RULES);
        }
        let probes = Vec::from_iter((0..200).map(|_| probe(&sightings, &mut rng)));
        let fits = |probe: &&Sighting| connection.fit(probe.tap, &probe.segment, &RULES).is_some();
        let own = Vec::from_iter(probes.iter().filter(fits));
        fitting += own.len();
        for mut numbers in probes.iter().filter_map(|probe| Unclaimed::around(&probe.segment)) {
            if numbers.exclude(&connection, first.segment.time, &RULES) {
                held += 1;
                let claimed = own.iter().map(|probe| probe.segment).find(|segment| numbers.holds(segment));
                assert_eq!(claimed, None, "seed {seed}, {numbers:?}");
            }
        }
    }
    assert!(held > 10_000 && fitting > 10_000, "{held} were unclaimed, and {fitting} fitted");
}
