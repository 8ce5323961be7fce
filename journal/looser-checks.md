# Four checks that had become looser, and 40,230 records that `status` did not count

An independent reviewer, a model, held each check against its promise. The scenarios ran on debug builds at the default load, several at a time on three cores of a busy machine.

## The checks

| Check | What it let through | Verdict | Now |
|---|---|---|---|
| Forgotten answers after `abandon` | Any refusal by an abandoned shard of a slice from 2 to 5 s before the loss: also one that came before the loss, or that the tap spooled as `lost` | Too wide, and too narrow as well: it failed a run in which the last commit was 5.006 s old | The slice was complete and unanswered at the loss, and is in a `doubtful` spool |
| Handshakes and paths near a wait | Each of ten totals could be off by 2 and one in 5,000 | Too wide. In minutes without a wait it was exact all along, since their rows are compared too | Only `symmetric` and `asymmetric` may change places, by that many |
| The simulator's references | A shard's records could fit any history of the ends of all feeds | Too wide | They must fit the ends that this shard reached and committed |
| An added tap | Refusals and marks for 8 s after its agent's start, where the manual says about 3 s | Too wide, and it hid a fault | Each batch is counted that ends over 4 s after the order |

**Forgotten answers.** With the `doubtful` spools of a run of `both-copies-lost-unanswered` renamed to `lost`, the old check passed, and the new one names all 182 slices.
`status` gives only the lowest committed time of all shards. So a shard that refused one batch more than it had committed would still pass, if the tap had sent that batch.

**Handshakes and paths.** With no allowance at all, 650 seeds passed, and three of three long waits with real processes failed: `tap-stalled-22s`, `site-20s-follower` and `tap-stalled-28s-waited-for`.
They had 2, 1 and 2 connections of 50,695, 81,862 and 84,890 as `symmetric` for `asymmetric`, and the other eight totals were exact. The promise allows that, since a wait has
connections [booked as they stand](early-exports.md), perhaps before all their taps have seen them. The size of that allowance is still a choice, and no record shows which connections used it.

**The references.** The simulator now notes each shard that ends while its worker knows of no running tap, and keeps that once a commit has it.
This also cured a false alarm in seed 1,000,996, where one shard had counted a retired tap's slices up to 1.3 s past the last end.

**An added tap** started 5 s past the commits. With batches of 2 s that is rounded up to 6. In a run of `tap-added`, packets were
refused for 4.2 s after the order, which the new check fails. The margin is now 4 s, or two batches, and the same scenario had 2.8 s. Old Raft logs replay with the old margin.

The fault test has four more doctored histories for these, and the simulator one.

## The late count

The history of [chaos-tight](promise-check-of-0.6.0.md) was not kept, so its records cannot be judged one by one. The simulator was given its ingredients: 600 packets a second, and an `idle-timeout` that is 45 s for 18 s.
A record is late once it has taken 12 s more than the silence that the timeouts of its time allow.

| Run | Records | Over 30 s | Late | `status` |
|---|--:|--:|--:|--:|
| Memory is short, and two thirds are evicted | 2,024 | 62 | 0 | 0 |
| The same, and the sink is down for 20 s | 2,026 | 175 | 93 | 93 |
| Enough memory, that outage, and a usual timeout of 18.1 s | 1,844 | 415 | 177 | 173 before the fix |
| Memory is short, and the sink is down for 50 s, through both changes | 2,026 | 1,193 | 1,193 | 784 |

**The first row looks like chaos-tight.** Records take over 30 s, none is late, and `status` is right. So its 40,230 were most likely not late, though the last row cannot be ruled out.
An evicted record rightly has the deadline of the timeout that would have closed it, or one that is evicted after 40 s of silence would be late from the start.

**The third row was a fault.** Records are counted in buckets of 250 ms, and the bucket in which the deadline jumps took the longer timeout. With whole seconds the jump is at a bucket's edge.
A bucket now ends at the jump. Taking the shorter timeout would have counted punctual records as late. Records that were evicted before the order can still share such a bucket, and then get the shorter one.

**The last row was a bug too.** A commit fixed its records' deadlines. An evicted record is committed before its timeout has run out, so a later order should still move its deadline, and did not.
It showed only if the record then waited for the sink for over 12 s. Since 0.7.0 the outbox keeps each bucket's capture time, and the timeout is looked up when lateness is judged. Files that an earlier release committed keep their fixed timeouts.
The test is `a_shorter_timeout_moves_the_deadline_of_evicted_records`.

## After 0.7.0

Another outside review, also by models, named these.

| Check | What it let through | Now |
|---|---|---|
| `scripts/upgrades.py` | 1.9 M packets could be missing from ea96e91's reports | Exact. They were never missing: this release leaves them out for the upgrade's gap, and a minute with summaries of version 1 has a null `left_out_packets`. The script also reads the later summaries by themselves. A first try that ignored the null failed by 1,623,254 |
| `scripts/load/judge.py` | A lost site's records could take 27 s longer | On one machine the clock runs from the sealing of the batch. A cut of 60 s on half-full links then failed at once. The run on separate machines is unchanged |
| The simulator's reference | It took each tap's time from the cluster's state, so it could not see a tap that the cluster had forgotten | It follows the operator's orders, and takes only their dates from the cluster. It has not been seen to fail for that bug |
| The accuracy gate | Any number of records could be left out as `unwatched` | They may grow by a tenth, like any error |
| The codec's seeds | 300 and 3,000 | 1,000 and 5,000 again |
| The bound on a full buffer's gap | 2.25 s more | Unchanged. An independent model found it adequate: the slack is a pipe's lead, and the history bounds the gap too |
| A flood's largest round | 35,000 frames for 30,000 | Still looser. The round has 30,889, and neither bound measures memory. In one run of such a flood, `analyze --memory 64MiB` peaked at 60 MiB |

## The last independent check

A model that wrote none of the code read the tests that 0.8.0 changed, and the proofs that no fix is possible. It ran nothing.

| Test | Verdict |
|---|---|
| The rings' two tests, the snapshot that the disk does not take, the simulator's older copy, and three of darkness | As strict, or stricter |
| The first mirror's 12 uploads | Weaker, since they might count too many. Their error is bounded again |
| The simulator's excuse for early records | Weaker, since any fault extended it. Narrowed again |
| Seed 4501049 with batches of 250 ms | It passed in 0.7.0 and is an expected failure. The bug is the old one of a long `max-lag`. It now has a passing twin |
| A flood's largest round | As in 0.7.0, and looser than before that |
| The guards on the sizes of `Connection` and `Vantages` | Raised by 16 B each, which is a cost of the fixes |

These changed after that check, and have had none:
- Two tests of drift accept a mark again, since its correction was removed. The test of a ring's order has equal timestamps.
- The expected failure of the RTT's rise asks for null. Those of the first mirror and of a site cut have other seeds, or fuller links, since the old ones pass.
- `no_sound_link_of_three_is_blamed` leaves four seeds to an expected failure. `attempts_that_hang_do_not_pile_up` waits longer.
- A search without the key that finds nothing has status 1, and the handshakes before an abandoned minute have no rate.

It accepted the proofs for early records, a lone node's lost disk, files that have left before a gap is found, and an expired key at a node that has heard no other host since.
It did not accept these. Each is among the known issues or the limits, unless its own file says that the cure was built:

| Proof | Its cure |
|---|---|
| Silence, or a finished cluster, in [stated progress](stated-progress.md) | A clean stop writes a last statement. A finished cluster takes no feed until the sink says so |
| A lone node's clone | Acknowledge only after reading the seat, which holds the log's position |
| A sink that was left | Agents remember the number of moves |
| Gaps that are found late, for readers | `records` notes the gaps that the summaries have |
| Another host's TCP | pcapng's direction flag, and the interface's address |
| A forged tunnel | Demand `--tunnel-ends` for files too, or mark those records |
| A restored ticket | Always demand `admin found` |
