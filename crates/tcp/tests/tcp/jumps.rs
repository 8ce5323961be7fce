//! Capture gaps of megabytes to gigabytes.

use crosstap_record::Ending;

use crate::script::*;

/// An upload of which the taps show `shown` segments and their acknowledgement after each of the `gaps`.
fn upload(gaps: &[u32], shown: u32, stamped: bool) -> Vec<Sighting> {
    let (mut sightings, mut seq, mut ms) = (after_handshake([data(41.0, 0), ack(51.0, 1)]), 1_100u32, 0.0);
    for gap in gaps {
        (seq, ms) = (seq.wrapping_add(*gap), ms + 3_000.0);
        sightings.extend((0..shown).map(|at| client(ms + f64::from(at), "A", seq + at * 100, 5_000, 100)));
        seq += shown * 100;
        sightings.push(server(ms + 20.0, "A", 5_000, seq, 0));
    }
    let close = [
        client(0.0, "FA", seq, 5_000, 0),
        server(10.0, "FA", 5_000, seq + 1, 0),
        client(40.0, "A", seq + 1, 5_001, 0),
    ];
    sightings.extend(close.map(|sighting| sighting.later(ms + 21.0)));
    let stamp = |sighting: Sighting| {
        let tick = sighting.segment.time.since_zero().as_millis() as u32;
        if stamped { sighting.stamped(tick, tick - 30) } else { sighting }
    };
    sightings.into_iter().map(stamp).collect()
}

#[test]
fn gaps_are_exact_however_large_and_however_little_lies_between_them() {
    let patterns: [&[u32]; 5] = [
        &[1_500_000_000, 1_400_000_000, 1_600_000_000],
        &[200_000_000, 30_000_000],
        &[900_000_000; 11],
        &[2_600_000_000, 50_000_000],
        &[20_000_000, 4_000_000_000],
    ];
    for (gaps, shown, stamped) in patterns
        .iter()
        .flat_map(|&gaps| [(gaps, 0, true), (gaps, 1, true), (gaps, 1, false), (gaps, 4, true)])
    {
        // Acknowledgements alone cannot show where one gap ends and the next begins.
        let gaps = if shown == 0 { &gaps[..1] } else { gaps };
        // Without timestamps, a jump of nearly 4 GiB looks like a retransmission.
        let sent = upload(gaps, shown, stamped || gaps.contains(&4_000_000_000));
        let in_series: Vec<_> = sent.iter().flat_map(|s| [s.at(A), s.routed(C, 0.3)]).collect();
        for (layout, sightings) in [shifted(&sent, B, -200.0), sent, in_series].iter().enumerate() {
            let case = format!("{gaps:?} {shown} {stamped} {layout}");
            let records = records(sightings);
            let [record] = &records[..] else { panic!("{case}: {} records", records.len()) };
            let (c2s, bytes) = (&record.c2s, gaps.iter().map(|&gap| u64::from(gap)).sum());
            assert_eq!((c2s.gaps, c2s.gap_bytes), (Some(gaps.len() as u32), Some(bytes)), "{case}");
            let found = (record.ending, c2s.retransmissions, c2s.reordered, c2s.bytes);
            assert_eq!(
                found,
                (Ending::Fin, Some(0), Some(0), 100 + 100 * u64::from(shown) * gaps.len() as u64),
                "{case}"
            );
        }
    }
}

#[test]
fn an_acknowledgement_far_ahead_is_believed_only_if_it_echoes_a_segment_that_no_tap_showed() {
    for (echo, gap_bytes) in [(41, 0), (2_000, 300_000_000)] {
        let far = server(2_010.0, "A", 5_000, 300_001_100, 0).stamped(2_010, echo);
        let sent = [data(41.0, 0).stamped(41, 10), ack(51.0, 1).stamped(51, 41), far];
        assert_eq!(record(&after_handshake(sent)).c2s.gap_bytes, Some(gap_bytes));
    }
}
