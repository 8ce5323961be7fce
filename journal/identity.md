# Identity: counting packets by their headers

**Problem.** The series score takes whole vantages for in series or in parallel. That miscounted `packets` and `bytes` beside a sampled mirror, when the TTL
changed by one, after a move to other taps, in a handover during a recovery, and in sprayed layers.

**Choice.** The vantages stay. Beside them, a *ledger* matches the last 256 packets by their headers, and only corrects the record. It opens at a handshake past
several taps, at a join and at a change of TTL, and closes once the series is plain. While it is open, the fast path and trains are off, so the three paths stay equal.
It gives up on merged frames, on mirrors that copy, and on rewritten headers. A handover's repeat with an old IP ID or timestamp is left out of `packets` by a rule of its own.

Uploads with IP IDs and clocks within 3 ms, of 300. "Before" is wrong `packets` of the client and of the server. "After" is any wrong `packets`, `bytes` or `retransmissions`.

| | Before | After |
|---|---|---|
| Sampled mirror | 10, 133 | 1 |
| TTL changes by one | 127, 18 | 0 |
| Move to two other taps | 20, 116, and 29 wrong `retransmissions` | 0 |
| Move to one tap | 24, 120, and 22 | 0 |
| Handover | 30; without timestamps 170 | 0 |
| Short upload in layers | 5, 15 | 0 |

The [manual](../docs/accuracy.md#taps-that-are-no-plain-series) has the bounds for other headers and clocks. On a tester's captures of Linux TCP, packets and retransmissions were exact with sampling, a move and spraying.

| Option that lost | Why |
|---|---|
| Open at every skip, and always correct | 30 tests failed, and trains took too few packets |
| No ledger at the handshake | 138 of 500 uploads in layers were wrong |
| Correct bare headers too | Right beside a sampled mirror, but wrong for loops, moves and sprayed lookalikes. A difference now makes the record `ambiguous` |
| Close a bare ledger as soon as the series is proved | 86 of 300 moves stayed wrong and unmarked, against 0 |
| Mark every difference of a bare ledger | It marked up to 16 records of the gate, in lossy series and under spraying, and failed it. Beside a sampled mirror it left 15 of 300 wrong, against 42 |

## Cost

`tracker load full,scale=0.001,duration=30s --shards 2`, in a release build, against the same commit with no ledger ever opened. Times are medians of three alternating runs on a busy machine.

| | Without | With |
|---|---|---|
| ns a packet | 134 (124 to 136) | 147 (146 to 154) |
| Memory counted | 27.2 MB | 30.8 MB |
| Deltas, bytes a packet | 2.78 | 2.92 |

This is about a tenth of the tracker's time, and nothing was tuned. Valgrind cannot run the example, so instructions were not counted.

## Merged frames, optimisers and a mirror's drops

- With frames merged at some taps of a series, 530 of 3,000 random uploads had a wrong count, and now none. Of 20,000, 1 has wrong bytes and 12 a wrong split of the loss, nearly all with bare headers and an early clock downstream.
  Not counting a frame's further parts as missed by the other vantages made 3,194 wrong in `packets`.
- Behind an optimiser that renumbers IP IDs, about half of 1,500 uploads with timestamps were wrong, and now none.
- Where the first mirror drops retransmissions, 3 of 60,000 uploads are wrong (seeds 25450, 27485, 58817), against 5 of 15,000.

## What is left

| Situation | What is known |
|---|---|
| Frames merged at one tap, and a move or spraying | No ledger is kept. On Linux TCP, `packets` was 1% too low |
| Frames merged at one tap, behind an MTU black hole with probing | A sound link got 11 segments of 806, or the lossy one 17% too many |
| A sampled mirror in a series of three | Its links got up to 21 lost segments, before it was known to be sampled |
| Bare headers beside a sampled mirror | 14% to about 20% of the uploads are miscounted and not marked, mostly by a few ACKs |
| A mirror that drops 1 packet in 30 | `packets` is one too high in about 1 of 100 uploads |
| An optimiser, bare headers and early ACKs | The order of the taps can be reversed, in 266 of 1,500 uploads at first. In `optimisers.rs`, 1,139 of 1,500 have loss on the reversed link |
| An optimiser without IP IDs | Its own retransmission passes for a copy, in about 1 of 100 uploads |
