//! After a lost SYN-ACK, the server's timer resends it and the client's next SYN draws another.

use crosstap_packet::Flags;

use crate::layouts::*;
use crate::script::*;

/// The third SYN-ACK comes `gap_ms` after the second. The one that `arrives` first counts from zero. The client
/// answers it and each later one.
fn laid_out_tries(gap_ms: f64, arrives: usize) -> impl Iterator<Item = (Layout, Stack, Vec<Sighting>)> {
    let times = [10.0, 1_010.0, 1_010.0 + gap_ms];
    let mut story = vec![client(0.0, "S", 999, 0, 0), client(times[2] - 10.0, "S", 999, 0, 0)];
    for (at, ms) in times.into_iter().enumerate() {
        story.push(server(ms, "SA", 4_999, 1_000, 0).at(if at < arrives { LOST } else { B }));
    }
    story.extend([client(1_200.0, "A", 1_000, 5_000, 0), data(1_200.2, 0), ack(1_210.2, 1)]);
    story.extend((arrives == 1).then(|| client(1_200.0 + gap_ms, "A", 1_100, 5_000, 0)));
    let all = Vec::from_iter(laid_out(&[&story]));
    all.into_iter().map(move |(layout, stack, mut shown)| {
        let answers = |own: &&mut Sighting| {
            stack.has_timestamps && own.segment.flags == Flags::ACK && own.ms() < 1_205.0
        };
        shown.iter_mut().filter(answers).for_each(|own| own.segment.ts_ecr = 100_000 + times[arrives] as u32);
        (layout, stack, shown)
    })
}

#[test]
fn a_syn_ack_that_closely_follows_a_resent_one_is_needless() {
    for gap_ms in [4.0, 12.0, 45.0] {
        for (layout, stack, shown) in laid_out_tries(gap_ms, 1) {
            assert_eq!(outcome(&record(&shown).s2c), [2, 1, 1].map(Some), "{gap_ms} {layout:?} {stack:?}");
        }
    }
}

#[test]
fn the_clients_echo_says_which_syn_ack_arrived() {
    for (gap_ms, arrives, expected) in [(90.0, 1, [2, 1, 1]), (90.0, 2, [2, 0, 2]), (12.0, 2, [2, 0, 2])] {
        for (layout, stack, shown) in laid_out_tries(gap_ms, arrives).filter(|own| own.1.has_timestamps) {
            assert_eq!(outcome(&record(&shown).s2c), expected.map(Some), "{gap_ms} {layout:?} {stack:?}");
        }
    }
}

#[test]
fn where_no_timestamp_tells_the_clients_acks_show_how_many_syn_acks_arrived() {
    for (gap_ms, (arrives, expected)) in
        [0.4, 12.0, 90.0].into_iter().flat_map(|ms| [(1, [2, 1, 1]), (2, [2, 0, 2])].map(|own| (ms, own)))
    {
        // Within a millisecond, only an IP ID tells a second SYN-ACK from a mirror's copy.
        for (layout, stack, shown) in
            laid_out_tries(gap_ms, arrives).filter(|own| gap_ms > 1.0 || own.1.has_ids)
        {
            assert_eq!(outcome(&record(&shown).s2c), expected.map(Some), "{gap_ms} {layout:?} {stack:?}");
        }
    }
}
