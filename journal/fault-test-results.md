# Results of the fault test

Every scenario, as last run in full. [`tools/faults`](../tools/faults/README.md) has the method.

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
