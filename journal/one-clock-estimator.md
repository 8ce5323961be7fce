# One estimator for all clocks

## Problem
0.8.0 left clocks within `max-skew` alone, and trusted the analysis to cope. With three taps in series it did not: a sound link got its neighbour's loss,
also with offsets that NTP leaves. Files and reports had an estimator each, and the cluster had none.

Each cell is how many of 3,000 scripted connections blamed a sound link, before and after the correction. One link loses 4%. The estimator sees twenty other connections.
The test is `no_sound_link_is_blamed_once_the_clocks_of_close_taps_are_corrected`, at the commit that added it.

| Clocks | Taps 50 µs apart | 1 ms apart |
|---|--:|--:|
| ±0.1 ms | 23 → 0 | 0 → 0 |
| ±1 ms | 92 → 0 | 0 → 0 |
| ±5 ms | 95 → 0 | 68 → 0 |
| One 20 ms off | 84 → 0 | 56 → 0 |
| One 200 ms off | 70 → 0 | 47 → 0 |
