use crosstap_packet::FlowKey;
use crosstap_timing::{CaptureTime, Micros};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const RULES: Rules = Rules {
    idle_timeout: Micros::from_secs(18),
    resume_window: Micros::from_secs(600),
    max_skew: Micros::from_millis(250),
};

fn segment_at(time_us: u64, flags: Flags, sender: Side, seq: u32, ack: u32) -> Segment {
    let time = CaptureTime::from_micros(time_us);
    Segment { time, flags, sender, seq, ack, window: 9, ..Segment::default() }
}

#[test]
fn the_compact_record_and_fit_equal_those_of_the_full_state() {
    let key = FlowKey::V4([1, 1, 1, 1, 0, 80, 2, 2, 2, 2, 9, 9]);
    let mut rng = StdRng::seed_from_u64(7);
    let mut longest = 0;
    for _ in 0..5_000 {
        let (mut time_us, refuses) = (1_700_000_000_000_000, rng.random_bool(0.3));
        let mut half_open: Option<HalfOpen> = None;
        let mut taken = 0;
        for _ in 0..20 {
            let (flags, sender, seq, ack) = match rng.random_range(0..9) {
                0..4 => (Flags::SYN, Side::High, u32::MAX, 0),
                4..8 if refuses => (Flags::RST | Flags::ACK, Side::Low, 0, 0),
                4..8 => (Flags::SYN | Flags::ACK, Side::Low, 500, 0),
                _ => (Flags::RST, Side::High, 0, 0),
            };
            time_us += [0, 30, 20_000, 400_000, 1_000_000, 5_000_000][rng.random_range(0..6)];
            let (tap, ttl) = (rng.random_range(0..3), rng.random_range(63..65));
            let segment = Segment { ttl, ..segment_at(time_us, flags, sender, seq, ack) };
            let before = half_open;
            match &mut half_open {
                None => half_open = HalfOpen::open(tap, &segment, &RULES),
                Some(state) => taken += usize::from(state.try_observe(tap, &segment, &RULES)),
            }
            let Some(state) = half_open.filter(|_| half_open != before) else { continue };
            assert_eq!(state.record(&key, &RULES), state.expand(&RULES).record(&key), "{state:?}");
            assert_eq!(state.expand(&RULES), state.play_back::<false>(&RULES), "{state:?}");
            for _ in 0..10 {
                assert_outline_answers_alike(&state, &mut rng);
            }
            if let Some(before) = before {
                assert_eq!(before.fit(tap, &segment, &RULES), Some(Fit::EXACT));
                assert!(before.expand(&RULES).fit(tap, &segment, &RULES).is_some_and(Fit::is_certain));
            }
        }
        longest = longest.max(taken);
    }
    assert!(longest >= 12);
}

fn assert_outline_answers_alike(state: &HalfOpen, rng: &mut StdRng) {
    // A vantage that has shown no acknowledgement passes for one of zero, so the numbers are moved away from that.
    const BASE: u32 = 1 << 28;
    let [client_isn, server_isn] = state.isns;
    let server_isn = if state.head.refused() == 1 { server_isn } else { server_isn + BASE };
    let state = HalfOpen { isns: [client_isn + BASE, server_isn], ..*state };
    let mut number = || {
        let offset = [0, 0, 1, 2, 900, 1 << 18, 1 << 22, 1 << 30, u32::MAX, !900][rng.random_range(0..10)];
        [BASE - 1, BASE, BASE + 500, BASE + 501][rng.random_range(0..4)].wrapping_add(offset)
    };
    let (seq, ack) = (number(), number());
    let seq = if rng.random_ratio(1, 8) { 0 } else { seq };
    let segment = Segment {
        time: state.last_seen() + Micros::from_millis([0, 20, 2_000][rng.random_range(0..3)]),
        flags: Flags(rng.random::<u8>() & (Flags::SYN | Flags::FIN | Flags::RST | Flags::ACK).0),
        sender: if rng.random() { Side::Low } else { Side::High },
        len: rng.random_range(0..2) * 100,
        seq,
        ack,
        ttl: 63,
        window: 9,
        ..Segment::default()
    };
    let tap = rng.random_range(0..3);
    let [outlined, expanded] = [state.outline(), state.expand(&RULES)].map(|full| {
        let fit = full.fit(tap, &segment, &RULES);
        (fit.map(Fit::is_certain), full.resemblance(tap, &segment, &RULES))
    });
    assert_eq!(outlined, expanded, "{segment:?} at {tap} beside {:?}", state.expand(&RULES));
}

#[test]
fn the_numbers_of_the_taps_change_nothing_else() {
    let key = FlowKey::V4([1, 1, 1, 1, 0, 80, 2, 2, 2, 2, 9, 9]);
    let (mut rng, mut most_taps) = (StdRng::seed_from_u64(7), 0);
    // The same low bits, and the highest number that a configuration allows.
    const HIGH: [TapId; 4] = [1, 1_025, 4_097, 9_999];
    for _ in 0..2_000 {
        let (mut time_us, mut pair) = (1_700_000_000_000_000, [None::<HalfOpen>; 2]);
        for _ in 0..12 {
            let (flags, sender, seq, ack) = match rng.random() {
                true => (Flags::SYN, Side::High, u32::MAX, 0),
                false => (Flags::SYN | Flags::ACK, Side::Low, 500, 0),
            };
            time_us += [0, 30, 20_000, 1_000_000][rng.random_range(0..4)];
            let (tap, ip_id) = (rng.random_range(0..4), rng.random_range(0..3));
            let segment = Segment { ip_id, ..segment_at(time_us, flags, sender, seq, ack) };
            for (half_open, tap) in pair.iter_mut().zip([tap, HIGH[usize::from(tap)]]) {
                match half_open {
                    None => *half_open = HalfOpen::open(tap, &segment, &RULES),
                    Some(state) => _ = state.try_observe(tap, &segment, &RULES),
                }
            }
        }
        let [low, high] = pair.map(Option::unwrap);
        let mut expected = low.record(&key, &RULES);
        let rtt_taps = expected.rtt_taps.iter_mut().flat_map(|(c2s, s2c)| [c2s, s2c]);
        let taps = expected.c2s.taps.iter_mut().chain(&mut expected.s2c.taps).chain(rtt_taps);
        taps.for_each(|tap| *tap = HIGH[usize::from(*tap)]);
        assert_eq!(high.record(&key, &RULES), expected);
        most_taps = most_taps.max(expected.c2s.taps.len() + expected.s2c.taps.len());

        let mut bytes = Vec::new();
        high.encode(&mut bytes);
        assert_eq!(HalfOpen::decode(&mut &bytes[..], crate::STATE_VERSION), Some(high));
    }
    assert_eq!(most_taps, 6);
}
