//! The reason `after_gap` excuses a record's origin, and nothing else.

use crosstap_record::{Handshake, PartialReason, Record};
use crosstap_timing::CaptureTime;
use crosstap_verify::is_in_reference;

use crate::{perfect_records, traffic};

#[test]
fn only_a_marked_record_may_have_another_origin() {
    let mut first = perfect_records(&traffic()).remove(0);
    first.handshake = Handshake::Complete;
    let later = Record { resumed_from: Some(CaptureTime::from_micros(1)), ..first.clone() };
    let [attempt, established] = [Handshake::Unanswered, Handshake::Complete].map(|handshake| Record {
        first_seen: CaptureTime::from_micros(1),
        last_seen: CaptureTime::from_micros(1),
        handshake,
        ..first.clone()
    });
    let mut marked = first.clone();
    marked.partial_reasons.insert(PartialReason::AfterGap);
    assert!(is_in_reference(&marked, &[&first]) && is_in_reference(&marked, &[&attempt, &later]));
    assert!(!is_in_reference(&first, &[&attempt, &later]));
    assert!(!is_in_reference(&marked, &[&established, &later]));
    assert!(!is_in_reference(&Record { rtt_samples: first.rtt_samples + 1, ..marked.clone() }, &[&first]));
    let changes: [fn(&mut Record); 3] =
        [|r| r.c2s.sightings += 1, |r| r.c2s.bytes += 1, |r| r.s2c.taps.push(999)];
    for change in changes {
        let mut wrong = marked.clone();
        change(&mut wrong);
        assert!(!is_in_reference(&wrong, &[&attempt, &later]));
    }
}
