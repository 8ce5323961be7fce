# Every bound in `tcp` and `conntrack`

W3, W4 and W11 were of one kind, so every bounded list, window and counter was read, and tried at 40 Gb/s, 300 ms and days.

## Silently wrong, and mended

| Bound | What happened | Now |
|---|---|---|
| A stream and its acknowledgements 2 GiB apart | They were compared the wrong way round: false or missing gaps, and false spurious retransmissions. | `overflow` |
| Taps in series 2 GiB apart, with a retransmission's distance | At 40 Gb/s and 500 ms, 121,327 retransmissions for 6, and every packet twice. | `overflow` |
| 4,096 holes at one tap in series | Only the union's list marked the record. Loss between the taps went uncounted. | `overflow` |
| Counts of events and of RTT samples | They stopped at 2³² − 1, which 1% of retransmissions at 40 Gb/s reach in 35 hours. | `overflow` |
| 8 numberings of a server | One that was in use was overwritten. | `overflow` |
| 16 views of those | Further ones were guessed by distance. | `ambiguous`, unless the numberings are far apart |
| A sprayed tap's lag of 1 s | It stopped there, and holes seemed older than they were. | `overflow` |
| A tap that joins after 2 GiB | Half of the time it passed for one at the stream's start. | right |
| Sums of summaries | `bytes` wrapped after 152 days at full load, and sums of RTTs within a year. | null |
| 2²⁰ pages of dormant connections | Slots wrapped, and named other connections. | eviction |
| 2³¹ slots of a table, 4 GiB of baselines | One wrapped and the other aborted, past 60 GB in one shard. | a shard's budget is at most 48 GiB |

The tests are in `tcp`'s `bounds.rs`, and beside the code for the sums and the dormant pages. The views, the sprayed lag, the late joiner, the count of
samples and the budget's cap come from reading, and have no test of their own.

**Failed attempt.** The first limit between a stream and its acknowledgements was 1.25 GiB. It marked records that were right, at 40 Gb/s with clocks 250 ms apart.

**Cost.** A connection whose one direction avoids all taps for 2 GiB of the other is partial, though its packets and bytes are right. One test of resuming was
such a connection, and now has its acknowledgements.

## Where the two paths disagreed

300,000 seeds of the tests that hold the fast path against the general one found these.

- The general path took a trailing tap's copy, over 16 MiB behind, for an acknowledgement that had jumped, and moved the direction's back. Copies no longer confirm jumps.
- It took a client's first acknowledgement for a firewall's shift if that was over 1 MiB from both ends of what the server had sent. One of data lately sent no longer is.

- The fast path took any number for lately sent if a stream did not hold its own SYN, since its length then wrapped.
- It did not time a direction whose timing tap had shown only a SYN and copies.

Two tests in `fast_path.rs` keep these cases. Seed 165317 of `whatever_the_taps_miss_a_shift_invents_nothing_in_a_whole_record` fails, as it did
before, and no other of the 300,000 does. Its taps, on both sides of a firewall, miss both SYN-ACKs and on one side the client's first acknowledgements.
The shift is then only assumed, and `bytes` is 999 too high in a whole record whose gaps are null. That is left as an estimate's error.

## Sound as they were

| Bound | Why |
|---|---|
| The fields of a half-open connection and of a single SYN | What does not fit moves to the next larger form. |
| Inline counts of 8 bits | They move into a box. |
| 250 vantages; 64 open and 31 dormant connections on a key | They mark the record. |
| 4 TTLs at a tap | Further ones share a vantage, whose filter finds their copies. |
| Samples and pairs of parallel taps | There are fewer samples. |
| Blocks of the brief log, serials of patches | A full log declines, and an old serial is written whole. |
| The filters of evicted keys | They err only towards marking. |

An MSS over 1,500 is kept as unknown, so a merged frame of jumbo segments counts as one retransmission. That is left as an estimate's error.
