# What the fault test found

The test (`tools/faults`) was written from the promises, apart from the cluster's code.
Its first full run had 45 scenarios. Forty passed, two found bugs, one found a fault in the test, and two were
disturbed from outside.

## Bugs in the system

### Damaged second copies went unnoticed (lost data)

`damaged-pieces` flips bits in a stopped node's bundles, restarts it, waits until `status` shows no piece short of
copies, and kills another node. Six of 96 shards stopped for good, and 294,785 acknowledged packets never reached the
sink. `status` said `ready` throughout.

A starting node checked only each bundle's index. The pieces of its own shards were read, found damaged and fetched
again, which made the repair look complete in the log. Its second copies of other nodes' pieces were never read, so it
went on claiming them. Two faults 10 s apart had become the loss of both copies.

Fixed in 08e8e2e: a node reads every piece after it starts, and later also
[while it runs](commit-and-failover.md#damage-that-nobody-reads). `ready` is now false while a shard is stopped.

The lesson shaped all the disk scenarios. A node that comes back proves little. Each of them kills a second node
afterwards, so that the cluster has to rely on the first.

### An added tap was counted before it was waited for (silently wrong)

`tap-added` declared a tap at 22.0 s and started its agent. The ledger expected it from 25.75 s. Until then no shard
waited for it or declared a gap for it, yet each counted whatever slices happened to arrive in time. Three seconds were
counted in full, and then 14 of the 93 slices of one step were refused. Seventy records that were not partial lacked
packets from the middle of a feed that had been acknowledged on both sides of the hole.

Fixed in b8d67b0: a slice outside a tap's declared time is always refused.

### `status` counts too few late records

In one run of `sink-outage-and-kill`, on a machine with three times more load than cores, `status` counted 20,263 late
records and a worst delay of 44.4 s. The sink had 22,651 over 30 s, or 20,962 with the check's margin, and a worst delay
of 45.5 s. The watcher's polling cannot explain all of it: the sink came back 44.9 s after the oldest waiting record's
last packet. Two earlier runs had passed.

The cause is not confirmed. A node measures delay on its estimate of the slowest tap's clock, which may have run about a
second behind. It also counted a file as on time if it had no such estimate at that moment, as after a start or a
stall of over a second, which fits both figures. A node now waits until it has heard the taps before it reports a file.
The scenario has passed both times that it was played since. It had also passed twice before the fix, so that is weak evidence.

### What found nothing

After the first two fixes, all scenarios passed, and so did two runs on separate machines with real power loss. Fourteen more
runs used loads that the test had not been written around, and passed too: 1.5 M packets a second, 140 taps with Zipf
shares and 100 ms of clock skew, and NAT traffic in which every port is reused, under gaps, eviction and abandoning.

## The last check

The promises were listed again from the requirements and the manual, and the finished code was tested against them. No limit,
timing, load or seed was changed. [The results](fault-test-results.md) have the figures, and `tools/faults/README.md` the promises that are checked loosely or not at all.

| Code | Run | Result |
|---|---|---|
| 9613cbe | all 61 scenarios | all passed |
| fb43123, which changes only look-ups | all 61 scenarios | 59 passed, and two failed before their cluster started |
| fb43123 | those two, once | both passed |
| fb43123 | separate machines: 98,234,176 packets, 502,923 records, eight faults | every check held |

The two were `sink-outage` and `sink-outage-and-kill`. Each gave up after 60 s on its own SeaweedFS. The two servers'
logs stop showing the readiness probe in the same tenth of a second, and the one that was asked later answered at once. The cause was not
found. It is in the test's set-up, which the S3 tests share. In a release build the panic also leaves the server running.

Two promises that the checker does not read were checked once on the separate machines' run:

- `report loss --by total`, which reads summaries, equalled DuckDB's sums over the records in all 11 of its counts.
- The four cut-off taps were refused 1,679,828 packets, and `analyze` read exactly that many from their spools.

## Faults in the test

- **A silence charged to the wrong fault.** `restart-leader` showed a failover of 4.1 s. The history showed answers at
  35.1 s and 39.1 s, and the scenario's second kill at 37.0 s: half of the silence was the ordinary wait for a commit,
  and all of it had been charged to the first kill, 15 s earlier. A silence is now split at the next fault. The limit is
  unchanged.
- **A deadline stricter than the promise.** For a tap that runs 12 s late, the check ignored its watermark as if it were
  dead, and called records late at 32.4 s. The promise starts the 30 s when that watermark passes. The check now does so
  too, and still gives a dead or stalled tap no such credit. The run does show a waste: the cluster waits the full
  `max-lag` for such a tap and then refuses its slices anyway.
- **Faults that came after the traffic.** Fifteen faults in one run passed, and the last six showed a failover of 0.0 s.
  A node that was cut off gets shards back only after 30 s, so the script had fallen behind and was breaking an idle
  cluster. The checker now refuses a fault that 10 s of traffic do not follow, and the series is three shorter runs.
- **Paused processes that died.** Three processes died while they were stopped, the one whose status was kept by SIGHUP.
  Each time, the shell that had put the test in the background exited during the pause. A stopped process cannot end
  itself, and the scenarios pass when no shell exits under them.

## Choices

| Question | Choice | Why |
|---|---|---|
| What is the truth for a faulty run? | The taps' histories, joined with regenerated packets | The generator's truth knows nothing of refusals, so with gaps it gives only upper bounds. The history says slice by slice what must be in records. |
| What excuses a partial record? | Only the scenario's own notes | If refusals in the history did, a cluster could pass by giving up on healthy taps. |
| What is failover time? | The longest that a shard leaves taps unanswered | It is what a user feels, and trusts nothing that the cluster says of itself. It includes a commit, so it is never much under 2 s. |
| Partitions | A namespace per node, and a router that drops packets | Nodes learn addresses from the ledger, so a relay cannot tell callers apart. A relay also acknowledges at the TCP level, which hides the timeouts under test. |
| Slow disk | `strace` delays `fdatasync` | It needs no root, no block device and no hook in the product. It does not slow reads. |
| Power loss | Only on separate machines | SIGKILL keeps the page cache, so `kill-all` cannot show a missing sync. |

A wrong guess: that 80 s scenarios at real timeouts would be too slow to run often. Each takes a fifth of a core, so
twenty run side by side.

The first scenarios all struck at one point of the commit interval, and nearly all showed 2.1 s. The `series-` scenarios
move 15 faults through the interval in steps of 137 ms for that reason.
