# R1: folding made right counts wrong

## How it showed
The [review](../review-of-speed-work.md) had 0209a84 and 2c2e303 analyse the same files. On the lab captures 263 counts in whole records
went from right to wrong, and 40 without folding. On generated traffic with `skew=1,packets=60`, the error in `packets` grew from 30 to 333.

## Cause
A stretch hid its followers' headers and times. Copies and retransmissions among them could only be estimated, and the estimates were given as counts.

## Fix
Taps and `analyze` send every packet whole. The stretch is gone from `Segment`, from the slices and from the inference, and so is the rule
that a batch is a multiple of 250 ms. Folding less was not tried: [three rounds of tuning](../folding.md) had each ended with cells that failed on the next inputs.

## Cost
A packet takes 6.9 B on the wire, not 3.6, and more processor: see [performance](../../docs/performance.md). No release had written such slices.

## Tests
`step::every_generated_packet_stays_whole` and `step::every_nearly_ordinary_packet_stays_whole` in `crates/slice`.
`independence.rs` in `crates/analyze` now demands equal records for any batch.
