# SYNs and short connections at the tap

Folding was [removed after a review](review-of-speed-work.md). What this page says of it describes 2c2e303 and earlier commits.

## Problem
[Folding](folding-fast.md) left the tap no faster than ea96e91 on connections of ten packets, and 1.3 times as slow on lone SYNs. The aim was 1.5 times as
fast. **That is missed:** both now take a little less time than at ea96e91. A lone SYN costs 101 ns where it cost 132, and 128 B where it took 200.

## Method
`tap_speed`, on a busy Zen 4 virtual machine with AVX-512 compiled out. The builds run **at once on one core**, so they share its noise.
Two copies of one build then agree to 1 to 3%, where runs in turn differed by 10%. ea96e91 has the same example, and its batches of 250 ms.

## Result
Nanoseconds a packet from frames to slices, medians of three seeds. The last build also has the denser codec of 929915b, which costs the first
row 1.8 ns and `nat` 3.3, and saves lone SYNs 6.

| traffic | ea96e91 | 32e34fc | 6842320 | ratio to ea96e91 |
|---|--:|--:|--:|--:|
| one of `bench`'s taps | 49 | 37 | 37 | 0.75 to 0.78 |
| the same with a VLAN tag | 50 | 38 | 38 | 0.76 to 0.78 |
| under two MPLS labels | 118 | 52 | 53 | 0.44 to 0.45 |
| in GTP-U | 124 | 60 | 62 | 0.49 to 0.50 |
| a full tap, 1,024 shards | 62 | 46 | 44 | 0.70 to 0.71 |
| `nat` | 47 | 42 | 46 | 0.96 to 1.00 |
| `packets=60` | 52 | 41 | 42 | 0.79 to 0.81 |
| `packets=10` | 75 | 75 | 71 | 0.92 to 0.95 |
| lone SYNs, 50 k a second | 103 | 132 | 101 | 0.98 |
| lone SYNs, 1 M a second, 1,024 shards | 129 | 148 | 113 | 0.87 to 0.88 |

A full tap takes 0.27 of a core for this. The profile, in ns a packet:

| | parse | hash, guess | visit | key, shard | judge | log | join | sort | code |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `bench` | 9.6 | 3.7 | 4.1 | 1.0 | 5.1 | 3.4 | 0.6 | 2.3 | 5.9 |
| `packets=10` | 12.3 | 4.2 | 8.2 | 6.3 | 5.3 | 5.4 | 5.6 | 4.6 | 14.5 |
| lone SYNs | 12.5 | 3.2 | 5.4 | 17.8 | 4.7 | 9.2 | 14.1 | 7.5 | 20.8 |

## What was kept
All in ad066ac. Together, before the new codec: `bench` −2%, `packets=10` −10%, `nat` −1%, lone SYNs −21%.

- **A SYN or RST that is first in its window is forgotten by folding.** It takes no direction, only an *opening*, which is its key in one cache line. The rule had
  to change for that: the gap after a SYN no longer counts as a pace. In the accuracy gate two figures moved, each by one in its last digits. The rule is in terms of windows, so that
  records still do not depend on the batch. The smaller table is worth more than the instructions: fetching directions fell from 8 ns to 3 with `packets=10`.
- **A SYN's options are matched as eight words at once**, and walked only if they are unusual: 12 ns less a SYN.
- **A stretch's tail is one vector.** A head took twelve stores to a line that is not in the cache, and now takes five.

## What lost
Patches are in `experiments/tap-syns`, and apply to 32e34fc.

| design | result | patch |
|---|---|---|
| Folding never sees a SYN, so it needs no hash either | It skips three loops, 8 ns a SYN. But nothing restarts the front when ports are reused: `nat` took 4% more bytes and 12 to 17% more time. | `hidden-syns` |
| Keys in a list for each shard, so that sealing need not gather them | Joining is 5 ns faster a key, and the scattered store up to 14 ns slower. `bench` +3%. | in `hidden-syns` and `tray` |
| Heads and keys wait in a tray, and go to their shards 192 at a time in long loops | The second copy costs more than the mispredicted loops did: `bench` +2% and `nat` +8% on 32e34fc. | `tray` |
| A table for one window, which stays in the cache | Judged by batches of 250 ms: the stages from hashing to sorting took 28 ns in `bench` in place of 20, and 42 in place of 38 with `packets=10`. Directions are opened four times as often in `bench`, which costs more than missing them. | |
| Write each sorted item as vectors, by an unsafe cast | 0.5 ns in `bench`, and 1.5 with `packets=10`. Coding straight from the log was not built: it would still need the order, and the whole sort is 2.3 and 4.6 ns. | `whole-items` |
| Read options without a branch, word after word | 2 ns slower than the walk: five loads that each wait for the last. | |
| Loops by IP version for new keys; a shorter chain of loads in the parser; only whole words in the judge; one look-up for a forgotten packet | each within 1% | |

## Outside that path
In half of `bench` at aa811d1, the agents' 57 ns were 40 of this path, 4.3 of the network threads with TLS, 2.3 of switching threads and
clocks, and 1.9 of `bench`'s own polling. Most of the rest was the first touch of memory, which costs 1.1 ns a byte on this machine, and
stops after the first few batches. Logs in chunks from a pool would save at most 20 to 35 MB a tap, or 1 ns a packet, and were not built.

## Wrong guesses
- Skipping the table was to halve a SYN's cost. The table was a tenth of it. The rest is spread over eight loops of 5 to 20 ns.
- Huge pages did not spare the TLB. A chase through 4,096 lines took 12 ns a step if each had a page of its own, and 4 if not, since the host maps small
  pages. So a third of the join waits at its prefetch, which no distance helps.

## What is left
Only a way of their own would halve the cost of SYNs: coded as they come, with no head, join or sort. They would then be in no run, and a node
could not tell their order from that of the key's other packets in the same microsecond. With coarse timestamps that changes records.
