# Tighter checks, and what they found

A review after the [site cut](site-cut.md) found five checks too loose. Tightening them, and adding checks for resumed connections,
summaries and [changed settings](changing-settings.md), found five faults in the product.

Checks that became weaker in the same work were [restored later](restored-checks.md).

## What changed

| Check | Before | Now |
|---|---|---|
| Fault test, `GiveUp` | A gap was allowed and never demanded. | A tap that stays away must be given up on, and have packets refused. |
| Fault test, `Spool` | Spools were not read. | They hold exactly the refused and dropped slices. |
| Fault test, `Status` | Late records were bounded from below. | From both sides. |
| Simulator, `SilentlyWrong` | An `ambiguous` record was taken on trust. | It is compared with the reference. |
| Simulator, `NeedlessGiveUp` | One gap at any time excused every give-up of that tap. | Each needs a cause at its own time. |

Two things are let through that were not, both because connections now resume. A later piece may be partial for a gap anywhere
since its connection began. And a handshake's slow retry may count as a new connection if its earlier tries may have been lost:
nothing in one SYN says that it is a retry. At first that record was checked only for its times and sightings, and a gap at any tap
excused it. Now a try of that connection must have fallen into its own tap's gap, and the record must equal, in every column, that
of a fault-free run with no resume window. Its later pieces must equal the usual reference's but for `resumed_from`.

A second review found that this is still not as strict as at 0d5078f. One hidden try excuses the double count although others were
counted, and the simulator takes "hidden" from the gaps that were possible, which in a storm is the whole run. It also found that
`agents.rs` does not check pieces of connections that began within 3 s after the outage, and that the check of bookings' totals
shares `Outcome::followed_by` with the code that it checks.

## Found

| By | Fault |
|---|---|
| `Status`, from above | Last packets were counted in buckets of 2^18 µs, which straddled a silent tap's last watermark. `status` counted 27,200 late records for 26,993. Buckets now follow the batches. |
| `Status`, from below | That had hidden an opposite error: an agent sent its heartbeat before each batch, so nodes heard watermarks one batch late, and counted 26,565. With the heartbeat after the batch, the count was exact in all three scenarios with a tap away. |
| `NeedlessGiveUp`, 4 of 4,000 seeds | That a tap was back was only in the nodes' memory. If all restarted before the next commit, they refused it after 3 s. A new agent's registration now says so in the cluster state. A tap that returns with its old agent still has this weakness. |
| `SilentlyWrong`, 3 of 300 seeds | A gap made one FIN pass for a connection's end, so it was not remembered, and the FIN's retry was a whole record. |
| A property test | An evicted handshake's retry was whole after the idle timeout had been shortened. |

## Wrong guesses in the new checks

- A minute after a gap was expected to have the reference's packets. It can differ by a few, since a connection that the gap touched
  may take a keep-alive for a copy. Such minutes are compared only once no partial connection is alive in them.
- A killed tap was expected to be back when its new agent starts. It cannot be heard until a leader has registered it.

## Planted bugs

`tools/sim/planted-bugs.sh`, on 300 seeds each.

| Bug | Seeds that caught it |
|---|--:|
| A give-up goes on after the tap is back | 110 |
| Each node changes its timeouts when it hears | 170 |
| A commit may pass an unknown change | 2 |
| A worker that is past a change goes on | 12 |
| A longer timeout revives what has expired | 60 |
| Deltas go by the latest timeout | 26 |
| Nodes keep the file's `max-lag` | 3 |
| Dormant connections go with their delta | 99 |
| A gap in the silence is forgotten | 116 |
| An eviction marks no later piece | 6 |
| A failover loses what was booked | 224 |
| No sweep of bookings | 23 |
| A node's minutes begin a second late | 155 |
| A failover makes a resumed connection dormant again | **0**, so it is not in the script. A newer entry for the same connection is likely to hide it. |

## What still fails

At 606040e, 9,998 of 10,000 seeds pass. Seeds 4,000,957 and 4,001,513 are `Late`, by about 3 s, while catching up after an outage.
Both have a short idle timeout, and so little memory that a worker must commit after nearly every step of a shard: the cluster is overloaded.

`tap-stalled-45s` failed `Deadline` in two of five runs. The stall came just after the agent had made a batch, and 353 or 382 records of that
batch arrived about 30.5 s after it. The check starts their deadline when the batch was made.
