# Review of the speed work

2c2e303 brought [folding](folding.md), a [new slice codec](coding-stretches.md) and batches of 2 s. All lie on the path of the promise that every
packet counts once, so they were checked on three points. Where one failed, the speed was to be given back.

## Verdict

| point | 2c2e303 | now |
|---|---|---|
| Every sighting and byte is in one record | not run with folding | holds |
| A node trusts no count or length | **failed:** [R2](bugs/r2-slice-counts-believed.md) | holds |
| Unsafe code equals a safe path | two casts in the codec, with no safe twin | the casts are gone |
| No illegal instruction | not run with folding | holds on five emulated processors |
| No column is worse than 0209a84's | **failed:** [R1](bugs/r1-folding-spoiled-counts.md), [R4](bugs/r4-late-mirrors-missed.md) | far closer, but **not met to the letter:** see below |
| The memory budget | **failed:** [R3](bugs/r3-batch-beyond-the-budget.md) | kept, within limits that R3 names |

**Folding is removed,** in c4b9eda. The codec's lanes and the long batches stay. A packet now takes 6.9 B on the wire, against 3.5 folded and 9.7 at
0209a84, and `bench` does 14 to 22% fewer packets per CPU-second than folded. Full load has not been run again.

## Every packet once
`crates/conntrack/tests/conntrack/tap.rs` damages generated frames: flipped bits, cut ends, wrong lengths, repeats and times that go back. They pass through
a tap's own `Feed`, with and without coding in parts, then `check`, and trackers that fail over after their commits. Each sender's sightings and bytes in the
records must equal what the plain parser finds, so the vector parser is held against it too. CI runs 40 seeds, and 600 passed at c6471e4. The test first failed for its own fault: its
reference forgot the parser's state between frames.

## Counts, unsafe code and old processors
The codec was read line by line. R2 is what that found. `crates/slice` now has no unsafe code. The only other on this path is the prefetch instruction and the capture ring, which was not reviewed.

Under `qemu-x86_64`, as `qemu64`, `core2duo`, `Nehalem`, `SandyBridge` and `Haswell`, `analyze` gave the same bytes as on the host for `taps-in-series`.
As `qemu64`, which has nothing beyond SSE3, a node and a tap exported the same records as `analyze`. The emulator refuses the call that turns huge pages off,
so that build ignored its result. ARM was not run.

## Accuracy

    crosstap-accuracy gate --seed 7101 --baseline crosstap-0209a84 --program crosstap-2c2e303 --program crosstap-cac9fb4

The gate used to compare whole and folded packets within one build, which could not show what the inference itself had lost. It now runs each
build's own `analyze` on the same files. The inputs were the 13 lab captures in all their variants, and the generated seeds 7101 to 7103, which nothing had been tuned to.
R4 was mended after 7101 had been seen. A count is *spoiled* if 0209a84 had it right, and it is now wrong in a whole record.

| against 0209a84 | 2c2e303 | only folding removed | cac9fb4 |
|---|--:|--:|--:|
| lab captures: spoiled; mended | 263; 429 | 40; 377 | 40; 377 |
| seed 7101 | 450; 8,014 | 179; 7,982 | 60; 7,995 |
| seed 7102 | 361; 8,030 | | 50; 8,020 |
| seed 7103 | 418; 8,173 | | 62; 8,107 |
| right, of the 226 small cases; 0209a84 has 203 | 219 | 219 | |

c6471e4 passes the gate against cac9fb4 on the captures and seed 7101, and spoils nothing.
No small case that was right at 0209a84 is wrong without folding. Switching folding off and deleting its code gave the same figure in every cell.

| cells that fail | 2c2e303 | cac9fb4 |
|---|--:|--:|
| 7101, `skew=1,packets=60`: `packets` | 30 → 333 | |
| 7102, clocks 250 ms apart: `gap_bytes` | 5,501 → 8,111 | |
| captures in series: `lost_between_taps` | 1 → 9 | 1 → 3 |
| the same with merged frames; 7101 with 5 ms of skew; 7101 with a mirror | 8 → 9; 5 → 6; 4 → 5 | the same |
| 7101 with a mirror: `bytes` | 8,437 → 9,657 | the same |
| captures with a route change: connections without one whole record | | 1,200 → 2,160 |
| and so their close minimum and mean RTT | | 88 → 77%; 81 → 71% |

What is left is no effect of speed, and giving more back would not cure it:

- **A loss between taps is booked as one after the last tap,** or the reverse, once or twice in a case. The rules for dead links were rewritten after 0209a84. The single connections were not traced.
- **One segment of 1,220 bytes** behind a mirror passes for a copy. That connection's retransmissions have the same headers as their originals, 28 ms later.
- **Late mirrors** have 148 of the 212 spoiled counts. One whole direction is doubled: [R5](bugs/r5-late-mirror-midway.md).
- **The route change** is made by cutting a tap's file in two. Since 185b11c, more files that end while they are busy count as missing time. Those records are partial, not wrong.

An [independent review](second-look-tracker.md) has since mended the route change and most of R5.

## Not checked
No fresh captures were made. `sprayed twice` has no scenario among the lab captures, so its row is empty. The fuzzers were not run on the changed codec.

The allocator's smaller pages are set in `.cargo/config.toml`, which `cargo install --git` ignores. Every documented way to build reads it, and the
deployment guide now says so. Such a build has the pages that 0209a84 had; the budget's reserves date from then.
Under heavy eviction such a node peaked at 97 of 128 MiB and at 221 of 256, against 98 and 212 with the smaller pages, in one run each. So it keeps its budget.
The allocator's build script takes the setting only from the environment. To force it, the project would have to carry a copy of the allocator, or refuse to build without it.
