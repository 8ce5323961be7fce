# Results of the fault test

[`tools/faults`](../tools/faults/README.md) has the method. The latest runs come first, and then every scenario's figures from an earlier one.

## The latest runs

All were on one 32-core virtual machine that was busy with other work. None of them passed in full.

| Run | Build | Load average | Passed |
|---|---|---|---|
| 1 | before agents sent the heartbeat [after the batch](tighter-checks.md#found) | not noted | 69 of 75 |
| 2 | 606040e | 330 to 475 | 59 of 75 |
| 3 | d9081b6, `--jobs 16` | 26 to 170, median 54 | 74 of 75 |
| 4 | d9081b6 with the [fix for a node that hears late](counting-late-records.md#a-node-that-hears-late); only 16 scenarios with outages or waits | 36 to 51 in two samples | 15 of 16 |

| Run | Scenario | Failed |
|---|---|---|
| 1 | `site-20s-follower`, `series-leader` | `Failover`: 4.05 and 4.50 s |
| 1 | `tap-stalled-45s`, `site-away-leader`, `site-away-follower` | `Status`: 428, 640 and 660 late records too few, since watermarks were heard a batch late |
| 1 | `sink-unmounted` | `Status`: 21,741 late for at least 21,900 |
| 2 | `pause-leader-2s`, `cut-site` | `Failover`: 4.9 and 4.2 s |
| 2 | `slow-disk-owner`, `slow-disk-leader`, `stuck-disk-leader`, `kill-all-and-roll-back` | `Deadline`: 1,015, 1,006, 10,392 and 9,678 records |
| 2 | `empty-disk`, `rolled-back-disk`, `damaged-pieces`, `damaged-log`, `other-sink`, `tap-3s-late-kill-leader` | `Failover`: 8.7, 8.8, 6.1, 8.3, 11.4 and 9.8 s. `Deadline`: 268, 88, 22, 1,040, 1,046 and 475 records |
| 2 | `tap-stalled-45s` | `Deadline`: 382 records. `SummaryDeadline` |
| 2 | `sink-unmounted` | `Status`: 37,717 late for at least 37,755. `Failover`: 22.6 s. `Deadline`: 14,829 records. `SummaryDeadline` |
| 2 | `outbox-full` | `Status`: 330,871 late for at least 388,592 |
| 2 | `both-copies-lost` | `PartialHasCause`: 571 times. `GapIsMarked`: 2,126 times |
| 3 | `tap-stalled-45s` | `Status`: 27,023 late for at most 26,584 |
| 4 | `sink-outage` | `Status`: 19,428 late for at least 21,134 |

Only the logs of runs 1 and 2 are left: the evidence of run 2 was deleted unread. Its missed times are put down to the load, which is not proven.
No check was changed for what follows, so each of these can come again.

**`both-copies-lost`.** A shard's ack states are in its deltas, and are lost with them. If its owner dies after a commit and before the taps have
the acks, the abandoned shard refuses slices that it had counted. The taps spool them, and the checker takes that for a gap which the commit's
records should name. Those records had the packets in view, and `WholeIsRight` held. In the simulator, 3 of 200 moments of death, 10 ms apart, gave
such refusals with no gap. Its checker allows them, and the fault test's does not. To answer "counted" would keep packets out of the spool whose
connections are lost. But "refused" is not exact either: summaries, and records that were closed early, may hold the same packets.

**`sink-outage` in run 4: the watcher is wrong.** Five files with 2,916 records were stored just before the S3 server was paused at 22.01 s, and the
outbox was empty at 22.37 s. The watcher had not listed them yet, and dated them 47.04 s. Without them, the count in `status` is within the bounds.

**`sink-unmounted`** hides the sink from the watcher in the same way. Run 1 fits that, with a worst delay about 2 s above that of runs that passed,
but it also had the late heartbeats. In run 2 a node may have heard the taps late. Neither can be confirmed now.

**`outbox-full` is not explained.** The count is short by about 3 s of records. Nodes that heard the taps late would do that, and so would a starved watcher.

**`tap-stalled-45s` in run 3** is the [known race](tighter-checks.md#what-still-fails) from its other side. The agent made a batch in the very microsecond
of the note, before it was stopped. The checker took the batch as unheard, and `status` counted 439 more late records, which is one batch's worth.

**Simulator seeds 4,000,957 and 4,001,513 still fail** as `Late`, with delays of 18.2 and 14.3 s. Their nodes have under 5 kB for a commit, and catch up
after an outage of 24 or 28 s with one commit after another, 0.1 to 0.2 s each.

## On one machine

From `run --jobs 20` at fb43123, on a 32-core x86-64 virtual machine that was busy with other work. Every check held.
The two `sink-outage` scenarios [failed to start SeaweedFS](fault-test-findings.md#the-last-check) in that run, and were played after it.
Rows with * are from the dev profile on the same machine: the two late taps at 7eb235b, and the rest at 752c676.

"No answers" is the longest that any shard left the taps unanswered, measured from the fault on. It is the failover time with a commit
included. With no fault it is the commit interval. "Worst delay" runs from a record's last packet to the sink, and 18 s of
it is the idle timeout.

| Fault | Scenarios | No answers, s | Worst delay, s | Partial records |
|---|---|---|---|---|
| Nothing | `no-fault` | 2.1 | 20.4 | none |
| A node killed for good | `kill-owner`, `kill-leader` | 2.1, 2.1 | 20.6, 20.5 | none |
| Two killed, 12 s apart | `kill-two-in-turn` | 2.1 | 21.8 | none |
| Killed, and restarted at once or after 10 s | `restart-owner`, `restart-leader` | 2.1, 2.1 | 20.3, 22.3 | none |
| Paused for 2 s | `pause-owner-2s`, `pause-leader-2s` | 2.1, 2.1 | 20.5, 20.7 | none |
| Paused for 60 s | `pause-owner-60s`, `pause-leader-60s` | 2.1, 2.1 | 20.6, 20.5 | none |
| Cut off from everything | `cut-owner`, `cut-leader` | 2.0, 2.0 | 20.8, 20.8 | none |
| Cut off from the taps | `cut-owner-from-taps`, `cut-leader-from-taps` | 2.5, 2.5 | 21.1, 21.0 | none |
| Cut off from the leader, or from all nodes | `cut-owner-from-leader`, `cut-leader-from-nodes` | 2.1, 2.1 | 21.5, 20.7 | none |
| Nobody hears it | `cut-owner-outbound`, `cut-leader-outbound` | 2.0, 2.1 | 20.7, 20.4 | none |
| It hears nobody | `cut-owner-inbound`, `cut-leader-inbound` | 2.5, 2.4 | 21.6, 21.2 | none |
| A site's two nodes cut off | `cut-site` | 2.1 | 20.7 | none |
| Five faults in a row | `series-leader`, `series-follower`, `series-member` | 2.5, 2.8, 2.4 | 21.9, 21.3, 21.3 | none |
| Each sync takes 1.5 s | `slow-disk-owner`, `slow-disk-leader` | 3.3, 3.0 | 21.3, 21.3 | none |
| Each sync takes 20 s | `stuck-disk-leader` | 3.0 | 21.3 | none |
| A full disk | `full-disk` | 2.9 | 22.2 | none |
| An empty disk | `empty-disk` | 2.0 | 20.5 | none |
| A disk of 10 s ago | `rolled-back-disk` | 2.1 | 20.4 | none |
| A damaged disk | `damaged-pieces`, `damaged-log` | 2.1, 2.1 | 20.7, 20.6 | none |
| Restarted with another sink | `other-sink` | 2.1 | 20.4 | none |
| Nodes join, drain and retire | `join-drain-retire`, `retire-leader` | 2.1, 2.1 | 20.4, 20.4 | none |
| A rolling restart | `rolling-restart` | 2.1 | 20.4 | none |
| A node killed in a SYN burst, with too little memory | `evict-and-kill` | 2.0 | 20.4 | 75% |
| Wrong certificates and bad messages | `strangers` | 2.0 | 20.4 | none |
| A tap 3 s late | `tap-3s-late`, `tap-3s-late-kill-leader` | 2.0, 2.1 | 23.4, 23.7 | none |
| A tap 9 s late | `tap-9s-late` | 2.0 | 29.4 | none |
| A tap 25 s late* | `tap-25s-late` | 3.3 | 45.4 | none |
| A tap 12 s late, with a `max-lag` of 10 s* | `tap-12s-late` | 2.1 | 30.1 | 100% |
| A tap stalled for 3 s or 12 s* | `tap-stalled-3s`, `tap-stalled-12s` | 2.1, 10.6 | 21.4, 32.4 | none |
| A tap stalled for 45 s* | `tap-stalled-45s` | 29.1 | 48.8 | 78% |
| A site and its taps cut off for 20 s* | `site-20s-leader`, `site-20s-follower` | 19.9, 20.0 | 40.1, 41.2 | none |
| The same for 70 s* | `site-away-leader`, `site-away-follower` | 30.9, 30.9 | 50.0, 50.0 | 83% |
| A tap dead* | `tap-dead`, `tap-then-leader-die` | 2.2, 2.3 | 21.8, 23.0 | 95% |
| A new agent for a tap | `tap-restarted`, `tap-replaced` | 2.1, 2.1 | 20.4, 20.4 | 57% |
| A tap and a node die together* | `tap-and-owner-die`, `tap-and-leader-die` | 3.6, 3.8 | 22.4, 22.6 | 75% |
| All taps dead for 40 s* | `all-taps-die` | 42.2 | 22.1 | 63% |
| A tap added or retired | `tap-added`, `tap-retired` | 2.0, 2.1 | 20.4, 20.3 | none |
| All nodes dead for 12 s | `kill-all`, `kill-all-and-roll-back` | 12.7, 13.7 | 31.2, 33.0 | none |
| The same, and a tap's buffer overflows | `tap-overflows` | 12.7 | 31.5 | 33% |
| Both copies lost, and abandoned after 12 s | `both-copies-lost` | 12.6 | 20.7 | 4% |
| The sink down for 25 s | `sink-outage`, `sink-outage-and-kill`, `sink-read-only` | 2.1, 2.1, 2.0 | 43.9, 44.3, 44.8 | none |
| The same, and the outbox fills | `outbox-full` | 21.1 | 45.3 | none |

Delays over 30 s are those of a cluster or sink that was down, and of the waits for late or silent taps.
These loads are light. At full load a failover [made records late](full-load.md).

## On separate machines

These figures are from one run of 330 s at fb43123, with 300,000 packets a second. Six nodes of 2 cores and three tap machines
were virtual machines in three sites, 20, 30 and 40 ms apart, with SeaweedFS as the sink. A power loss dropped
everything that had not been synced. Every check held. Speeds vary between such machines and between runs.

| Fault | No answers, s | Worst delay, s |
|---|---|---|
| Power loss on n0, back after 10 s | 2.1 | 22.3 |
| Power loss on n4, back after 2 s | 2.3 | 22.5 |
| n2's disk at 10 IOPS | 3.1 | 21.5 |
| Nobody hears n1 | 2.1 | 21.0 |
| n2 hears nobody | 2.9 | 21.8 |
| Power loss on all nodes for 10 s | 11.5 | 31.8 |
| n1 destroyed | 2.0 | 21.5 |

## The whole suite at 9110214

One run with `--jobs 20`, on a 32-core machine whose load fell from about 25 to 10, passed 74 of 75 scenarios. `tap-stalled-45s` failed
`Deadline` for 353 records and `SummaryDeadline` 364 times. The records shown ended just before the stall, as in
[the earlier failure](giving-up-on-a-tap.md).
