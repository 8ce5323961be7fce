//! The one exception to "a whole record equals the fault-free run's" lets nothing else through.

use crosstap_conntrack::{Period, Schedule};
use crosstap_record::{Handshake, Record};
use crosstap_verify::{follows_hidden_tries, without_resuming};

use crate::{perfect_records, traffic};

#[test]
fn a_retry_after_hidden_tries_must_be_right_in_every_column() {
    let any = perfect_records(&traffic()).remove(0);
    let piece = |at_us, resumed_from_us: Option<u64>| Record {
        first_seen_us: at_us,
        last_seen_us: at_us,
        handshake: resumed_from_us.map_or(Handshake::Unanswered, |_| Handshake::Midstream),
        resumed_from_us,
        ..any.clone()
    };
    let reference = [&piece(10, None), &piece(40, Some(10)), &piece(90, Some(10))];
    let passes = |record: &Record, hidden_us| {
        follows_hidden_tries(
            record,
            &reference,
            |span_us| span_us.contains(&hidden_us),
            |one| *one == piece(40, None),
        )
    };
    for right in [piece(40, None), piece(90, Some(40))] {
        assert!(passes(&right, 10));
        assert!(!passes(&right, 9) && !passes(&right, 40));
        assert!(!passes(&Record { rtt_samples: 1, ..right }, 10));
    }
}

#[test]
fn a_schedule_without_resuming_keeps_every_idle_timeout() {
    let schedule = |resume_window_us| {
        let rules = crosstap_analyze::Rules { idle_timeout_us: 18, resume_window_us, max_skew_us: 1 };
        let mut schedule = Schedule::from(rules);
        for (from_us, idle_timeout_us) in [(100, 5), (200, 40)] {
            schedule.change(Period { from_us, idle_timeout_us, resume_window_us });
        }
        schedule
    };
    assert_eq!(without_resuming(&schedule(600)), schedule(0));
}
