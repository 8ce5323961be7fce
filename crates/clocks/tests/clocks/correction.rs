//! A correction changes stamps without a step.

use crosstap_clocks::Correction;
use crosstap_timing::{CaptureTime, Micros, SECOND, SignedMicros};

#[test]
fn no_time_goes_back_or_leaps_and_the_target_is_reached() {
    let from = CaptureTime::from_secs(1000);
    for [before, target] in
        [[0, 3000], [3000, -2000], [-2000, 0]].map(|both| both.map(SignedMicros::from_micros))
    {
        let correction = Correction { before, from, target };
        let times = Vec::from_iter((0..400_000).map(|us| correction.apply(from + Micros::from_micros(us))));
        assert!(times.array_windows().all(|&[a, b]| (0..=2).contains(&b.signed_since(a).as_micros())));
        assert_eq!(
            [from - SECOND, correction.slew().end].map(|stamp| correction.at(stamp)),
            [before, target]
        );
    }
}
