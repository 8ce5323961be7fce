# Independent check of takeovers and pauses: 0.7.0 at 65bbd4ad

A model that wrote none of the code read the changes since de6b3e10, and then checked the promises from outside.
**No run lost or doubled an acknowledged packet, and every whole record equalled the fault-free one.** Overload on very narrow links pauses no shard, and one admin command failed through a single fault.

## What the manual newly promises

| Subject | Promise | Checked by |
|---|---|---|
| [Takeovers](../docs/taps.md#restarting-with-no-gap) | No gap and no spool, and the old agent exits with 0, also while a node fails | `seamless`, `stalled`, `blackout` |
| | If the successor fails, the old agent carries on. Time that neither delivers is a gap | `rough` |
| | An upgrade leaves no gap. Batches that differ, or a successor on another host, make one | Not checked |
| [Paused shards](../docs/recovery.md#overload) | Lasting overload pauses shards, and the rest stay whole. All return by themselves | `pause`, `small` |
| | Their packets are refused and spooled, and connections that overlap a pause are partial | `pause` |
| | Rates hold, reports give their share, and look-ups name the pause | `pause` |
| | The rest become punctual while the overload lasts | Not checked: the links were widened 26 s after the pause |
| | A fault pauses nothing. Full buffers give up the same shards at every tap | `overflow`, and the runs without overload |
| [Certificates](../docs/deployment.md#certificates) | Rotation needs no restart and costs no packet. `revoke` refuses while an old key may be in use | `seamless`, `stalled` |
| | A revoked key is turned away, also after nodes come back on old or empty disks | The same, for the administrator's key on new links |
| | Revocation ends open links. Expiry, and the console's key | Not checked |
| [Retention](../docs/sink.md#retention) | Nothing goes before the longest period plus 62 minutes, or before shippers have it. Expiry is no error | `retention` |
| [Shippers](../docs/shipping.md) | Each line at least once through kills and changes of `--share`, and each file once without them | All new runs but `pause` |
| | ClickHouse, Kafka and pseudonyms | Not checked |

## Method

Each node and agent was a process, in network namespaces on one machine of 32 cores, with up to ten clusters at once. The traffic was the uneven `carrier` profile, with skewed clocks and silent connections.
Each run was made once, with new seeds; the last two have new seeds only for their faults. A *node fault* is a kill, a restart, a pause, a cut in one or both directions, or an old or empty disk. The leader was the likeliest to be hit.

The taps' answers were matched by slice, and their sum was held against the sink. A slice that both agents left to the other counts as owed. Records were compared in every column with a fault-free run, and packets with the generator's truth.
In `pause`, `small` and the last two, the fault-free run stood in for that truth. Readers ran every few seconds, and all exited with 0. The check caught a record that was removed, doubled, altered or delayed.

## Runs

| Run | What happened | Packets owed = exported | Result |
|---|---|--:|---|
| `seamless` | 42 takeovers, 8 rotations of all keys, 30 node faults, one tap 3 s late | 24,856,103 | ok; none partial; worst delay 19.8 s |
| `stalled` | 49 takeovers, 9 rotations, 35 node faults, a tap stalled five times for 6 to 20 s | 14,321,009 | ok; partial only as `tap_behind`; 26.9 s |
| `rough` | 13 takeovers with one agent killed, stopped or paused, and 37 node faults. `idle-timeout` 5 s, no `resume-window` | 16,570,807 | ok; the gaps are marked |
| `blackout` | Five times, all nodes killed while all 14 taps were being taken over | 9,310,232 | ok; none partial; 21.6 s |
| `overflow` 1 | All nodes down for 65 s, with buffers of 2 MiB | 4,788,301 | Exact; 14,668 late. No buffer filled, so a second run was added |
| `overflow` 2 | The same with 1 MiB | 4,130,331 | Exact; 13,525 late. 439,197 packets dropped, and 54% of the records whole |
| `pause` | 2 M packets/s on three nodes, links cut from 27 to 18 Mbit/s for 134 s. Then 43 takeovers and 10 node faults, one at each return. `resume-window` 60 s | 848,096,832 | Exact; 343,199 late, from the overload. 47 of 96 shards paused, and all were back 270 s after its end |
| `small` | 300,000 packets/s, links cut from 4.9 to 3.6 Mbit/s for 240 s | 61,452,138 | Exact, but **no shard was paused** (1) |
| `retention` 1 | Four hours of records, kept for one, with a shipper behind and the leader killed | | Shipped exactly, and nothing deleted early. Sparing was not put to the test (2), so a second run was added |
| `retention` 2 | The same, with the kill 5 s later | | ok; only the 18 delivered files went, and 28 more once shipped |
| `admin-faults` | Nodes added, drained and retired, with a fault in each step | 118,448,136 | Exact; 20.3 s. **One command failed** (3) |
| `nemesis-wild` | Five minutes of up to three faults at once | 123,778,688 | ok; none partial. 15,785 late, the worst after 41.7 s, when faults of the three voters overlapped for 20 s |

Wherever `overflow`, `pause` and `small` refused or dropped packets, sink plus spool equalled the traffic for every endpoint pair. A revoked key was refused in all 248 tries. No shipper missed a line.
In `pause`, `retransmitted_pct` was 0.703 for a true 0.707, and `asymmetric_pct` 50.06 for 50.09. `sampled_pct` was 77.2, and the report held 77.4% of the packets.

1. The committed position nearly stands still, and a standstill is not taken for overload. The buffers dropped 31% of the run's packets, and next to no record was whole meanwhile. The manual now names this limit.
2. The leader was killed at about the time when it would have announced its new period. The next one found that not every node had it, and rightly deleted nothing.
3. `retire-node` came 11 s after a confirmed drain, as another node was paused for a second. It exited with 1: "other nodes have yet to confirm the copies of node n5; drain it first".
   Repeated at once, it succeeded. The refusal is safe, but its advice misleads.

**`status` counted fewer late records than the check on narrow links**: 339,783 for 343,199 in `pause`, and 162,648 for 165,307 in `small`. The check dates a deadline from the seal, and the promise lets a narrow link hold it back.
That fits, but was not traced. In the other runs the counts were equal, as they are on narrow links [at 82064674](#again-at-82064674).

Seventeen records with only `after_gap` differ from the fault-free ones. Each continues an earlier attempt, as that reason allows. In four runs, 1 to 25 endpoint pairs lack packets and have no mark other than `after_gap`.
All have several records in the fault-free run, and the whole ones that remain are right.

**Not checked** besides: live interfaces, S3, clocks, delay or loss on links, and a real power cut.

## Again at 82064674

That commit counts late records from the sealing. Each run was made once. `small` kept its seed, and `uplinks` is new. **`status` and the check counted the same late records in all four.**

| Run | What happened | Packets owed = exported | Result |
|---|---|--:|---|
| `stalled` | 50 takeovers, 7 rotations, 35 node faults, five stalls | 13,633,589 | ok; none late; 26.3 s |
| `blackout` | As above | 6,285,922 | ok; none late or partial; 21.9 s |
| `small` | As above | 57,290,546 | Exact; 149,839 late. **No shard was paused in the 240 s of overload, but 42 were just after it**, and 4.7 M packets were refused |
| `uplinks` | Two taps, whose own links carried two thirds of their rate for 120 s | 35,691,994 | 90,271 late; 63.3 s. Records were not compared: the script declared a wrong tap for the fault-free run |

`/health/data` was polled in `uplinks`, and in two runs of 85 s with two taps and narrow links to the nodes. It gave 503 once commits were 12 to 13 s behind the clock, and kept to that.
Its figure goes by the watermarks, and said 30 s for 57 in `uplinks`. These runs did not reproduce [the case with no warning](overload.md#the-fault-test), and the commit does not change that rule.

By reading, no check is looser. The reversed unit test is still exact, and keeps its old zero for the time that early exports use. Turns, placement and the timing of commits are untouched.
The deadlines that commits store can be earlier, and so can the report of a published file. The stored least lag can be smaller, which may date a `retire-tap` later: the safe side.
A tap's own narrow link can now make records overdue, which fails `/health/data` and can fire the critical `CrosstapRecordsOverdue`.

## Trials of the scripts, on earlier builds

| Trials | Result |
|---|---|
| Five without priority, at a machine load near 300 | Exact, but all had late records. Two caused that on purpose. In the other three, leaders kept losing their office with no fault |
| Three like those three, with priority | None late. In `blackout`, 9 of 14 old agents exited with 1 and left an `unanswered` spool, with no gap. Restarted nodes had forgotten the successor. The manual now says so |
| Two of `retention` | ok |
| Two like `small`, at 1.5 and 1.35 times the links' rate | Exact, with no pause. Healthy nodes were fenced |
| One like `pause`, at 1.35 | Exact; 42 shards paused, and all returned |

## Found by reading

| Find | Outcome |
|---|---|
| The simulator and the fault test took any agent's `overlap` on trust, so such a slice needed no spool | Fixed in f6f20c3d |
| The tests of what must pause nothing had lost their load | Restored in 27f7c6b7. Simulated runs with busy workers now allow an early export 4 s sooner, as the manual does |
| `scripts/load/judge.py` begins a deadline at the give-up of `lost_tap_hosts`, which had no bound | Bounded in 8828e0f5. Those agents go on sealing, so it is still up to 27 s looser than [the promise](../docs/promises.md#when-records-are-late) for a cut. It suits a site that is destroyed |
| Retention went by the leader's file, so one node with an old, shorter period could delete records | Fixed in ffacec72 |
| `ship --once` exited with 0 when a signal left files undelivered | Fixed in ee16edbf |
| Every look-up read all summaries of its range, to find pauses | Fixed in 061cd6e2 |
| A look-up said nothing of a pause whose summaries had expired or were damaged | Fixed in 990c18e7 |
