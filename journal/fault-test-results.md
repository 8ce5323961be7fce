# Results of the fault test

[`tools/faults`](../tools/faults/README.md) has the method. The last check comes first, and then the earlier runs.

## 0.7.0

At 21383582, **all 104 scenarios passed** in [one run](check-after-low-shards.md).

At 2a164900, **all 104 scenarios passed** in [one run](check-after-spare-copies.md), the first to check [deadlines before a takeover](bugs/deadlines-before-a-takeover.md).

At cf5fbd9d, **all 104 scenarios passed** in one run. [That check](last-check-of-0.7.0.md) has that run, and two of an earlier build that had failures on overloaded cores.

At 82064674, the whole suite ran once with `--jobs 36` on 32 cores, beside four other clusters, in 8.4 minutes. **All 104 scenarios passed**, with 1,469 M packets and 17.8 M records.
The new one is `overload`, which pauses shards. It had 92,030 late records, the worst after 69.2 s, and spooled 25.5 M packets.

At 65bbd4ad, the whole suite ran once with `--jobs 36` on 32 cores, ahead of other work, in under seven minutes. **All 103 scenarios passed**, with 1,389 M packets and 17.5 M records.
That build has the four `takeover` scenarios, but not yet the one with paused shards. [A check from outside](promise-check-of-takeovers-and-pauses.md) covers both.

## 0.4.0

On the same machine. No limit, workload or seed was changed, and no packet was lost or counted twice.

| Build | Run | Passed |
|---|---|---|
| b9d1b3b | The whole suite, `--jobs 26` on 16 cores, with the machine's load near 380 | 90 of 94 |
| 3d1f9fa | The whole suite, `--jobs 32` on the idle machine | 94 of 94 |

| Failed at b9d1b3b | Why |
|---|---|
| `series-follower`, `series-member` | [Probation](bugs/node-on-a-lossy-link.md) had grown to 120 s. Fixed |
| `tap-12s-late` | The agent [exited with an error](bugs/old-replay-outnumbers-live-taps.md). Fixed |
| `evict-and-kill` | A failover of 4.8 s, of which 1.1 s passed before the fencing. We put it down to the load: three runs each, side by side, gave 3.2 to 3.6 s, and 2.7 to 3.6 s on 0.3.0 |

At 3d1f9fa, 20,004 new simulator seeds pass, a sixth from each family. [Two of 12,000 earlier ones](bugs/two-seeds-that-fail.md) do not. Of the 81
scripts that showed the first bugs, 78 pass. Those of S5, H13 and L12's moved file fail, for the reasons [below](#the-scripts-that-showed-the-bugs).
Five runs with a lossy node had no late or partial record.

## The last check of 0.3.0

It ran on a 32-core AMD EPYC virtual machine that was full of other work. No limit, workload or seed was changed. No check found a packet lost or counted twice, or a whole record that was wrong.

| Run | Build | Cores | Passed |
|---|---|---|---|
| 1. The whole suite, `--jobs 12`: 1,234 M packets and 16 M records | fa78b68, with the check of pauses | 4, shared with compilers; 6 after seven minutes | 85 of 93 |
| 2. Those eight, `--jobs 5` | the same | 4 | 8 of 8 |
| 3. The whole suite, `--jobs 17`: as many packets and records | 108a093 | 8 | 93 of 93 |

From its fourth minute on, run 1 had a higher priority than the compilers, and a scenario that was only checking its evidence had a lower one than the live clusters. So had the later runs.

### What failed in run 1

| Scenario | Failed | In run 2 |
|---|---|---|
| `site-20s-leader`, `site-20s-follower` | `Failover`: 4.4 and 7.0 s | 2.2 and 2.3 s |
| `series-member` | `Failover`: 7.2 and 4.4 s | at most 2.3 s |
| `series-leader` | `Failover`: 6.1, 11.9 and 4.4 s. `Deadline`: 1,148 records. `SummaryDeadline` | at most 2.3 s |
| `series-follower` | `Failover`: 6.4, 8.5 and 4.3 s. `Deadline`: 311 records. `SummaryDeadline` | at most 2.8 s |
| `tap-stalled-28s-waited-for` | `Status`: 8,859 late records for none | none |
| `resume-after-eviction` | `Failover`: 6.7 s | 3.0 s |
| `evict-and-kill` | `Failover`: 4.1 s | 2.6 s |

**The first six were starved together.** Their separate clusters all stalled in the same 19 s, in some of them 10 s or more after the last fault. Other scripts had just been started on the
same four cores, by mistake with an equal share: `nice` does not rank across sessions where Linux has autogroups. Those cores were under 1% idle, the machine's CPU pressure (`some avg10`) was
29 to 33%, and the taps made their own batches up to 1.4 s late. The stall ended when the scripts were given a lower share.

**The three failovers of 4.3 and 4.4 s came after that stall, and are the cluster's own rule.** Each was of a node that was cut off from the taps. For a minute after an owner has missed a tap and heard it again,
such a node [gets 2 s more](recovery-traffic.md), and all three cuts came within that minute. So with stuttering links this one failover takes over 4 s. Otherwise it took 2.3 to 3.1 s.

**The late count** is of records from the start of the tap's pause, which ended during the stall. A node that has not run for a second dates what it did not witness early, and `status` then errs towards late,
as [promised](../docs/promises.md#when-records-are-late). That fits the figures, but no log shows such a pause.

**The two scenarios with evictions have the least room.** Their nodes were fenced on time, after 1.5 and 1.8 s. They then answered for a few shards at a time, as [before](log-queue.md#evict-and-kill), since a commit has about 1 MB.
The four cores had no idle time during the first, at a pressure of 47 to 50%. During the second they were 10 to 19% idle, at 34 to 36%, so there the load is only the likely cause.

### Pauses are now checked

The three scenarios that [failed at 7627dda](#pauses-that-ended-early) passed. A scenario now fails unless its paused process is still stopped when the script wakes it. No pause was cut short.

### Times

From run 3. No check limits the time without answers in the fourth to sixth rows.

| Fault | No answers, s | Worst delay, s |
|---|--:|--:|
| Nothing | 2.3 | 20.8 |
| A node killed, restarted, paused or cut off, also in series | 2.1 to 3.1 | 23.4 |
| A node killed in a SYN burst, with too little memory | 2.4 to 3.5 | 23.7 |
| A blocked port, a cut from some peers, a crash loop or a hung disk | 2.4 to 6.6 | 25.6 |
| A slow, stuck or full disk | 2.9 to 4.0 | 22.8 |
| A tap and a node die | 2.7 to 3.8 | 24.6 |
| A site and its taps cut off for 20 s | 19.5 to 20.0 | 27.8 |
| The same for 70 s | 24.8 | 27.9 |
| A tap stalled for 12 to 50 s, with the default `max-lag` | 12.4 to 24.4 | 28.8 |
| All nodes dead for 12 s | 12.9 to 14.0 | 33.1 |
| The sink down for 25 s | 2.1 to 2.4, or 21.3 with a full outbox | 45.6 |

### The scripts that showed the bugs

Each of the [bugs](bugs/) that had a script of real processes or files was tried again at fa78b68. 73 of 81 scripts passed at once.

| Failed | Why | Then |
|---|---|---|
| [S5](bugs/s5-forged-tunnels.md) | It is open by default. | |
| [H13](bugs/h13-huge-duration.md) | It started the console on an empty folder, which is now refused. | With a `summaries` folder it passes, and 0209a84 still aborts. |
| [L12](bugs/l12-moved-and-empty-spool-files.md), the moved file | Its `max-lag` of 1 s is now refused. | With 3 s it passes. |
| [H16](bugs/h16-report-memory.md), `report` | 473 MiB on starved cores. This was a second cause, and is fixed. | 105 MiB on free ones |
| [W7](bugs/w7-health-by-outcome.md) and [H14](bugs/h14-roll-ups-after-reset-time.md), one script each | At the lowest priority on full cores, `status` got no answer or never said `ready`. | Both pass at normal priority. |
| [S1](bugs/s1-flood-on-one-key.md), the flood of ACKs | Commits were 13 s behind, with five scripts on two cores. | It passes alone on four. |
| [H15](bugs/h15-many-shards.md), 65,535 shards | On the same two cores nodes missed their reports before the crash, and commits stood for 120 s. | It passes alone on four. |

The two scripts of [S3](bugs/s3-retired-key.md) speak an older protocol, so their passing shows nothing.

Two runs of real Linux TCP were repeated at 108a093. A link that died and was rerouted kept its dead spell, and its backup got no loss. With one tap dead and another
blinking, the asymmetry and the loss rate were null where over a tenth was left out, and the bounds held the true share of about 75%.

## At 7627dda

It ran on a 32-core AMD EPYC virtual machine, with 26 cores set aside. It began at 2d74569, found a deadlock, and was repeated at 7627dda, which has the fix and
no other change to the product. No limit, workload or seed was changed. No check found a packet lost or counted twice.

| Run | Cores | At 2d74569 | At 7627dda |
|---|---|---|---|
| The whole suite, `--jobs 18`, on the disk: 1,050 M packets and 14 M records | 14 | 82 of 82 | 79 of 82; [pauses were cut short](#pauses-that-ended-early) |
| The nine scenarios whose pause may have been cut short, beside the suite's end | the same | | 9 of 9 |
| Kills, pauses and site cuts at `pps=1500k`, all at once, on a tmpfs | 12 others | 8 of 8 | 8 of 8 |
| `kill-owner`, `restart-leader` and `pause-leader-2s` at `pps=4M`, all at once, on a tmpfs | 14 | 3 of 3 | not run |
| Simulator, 1,700 seeds of each family from its 330,000th on | 12 | 10,199 of 10,200 | all 10,200 |
| The same from its 340,000th on | 12 and 14 | | 10,199 of 10,200 |
| `conntrack` with `SEEDS=2000` | 12 | all 93 tests | all 93 |
| Small captures with known answers, most of them model-labelled | | all 218 | all 218 |

At 7627dda the suite's cores were 18 to 96% busy, 47% at the median. The load average was 17 to 365, with a median of 44.

### Times at 7627dda

"Worst delay" runs from a record's last packet, so up to 2 s before its deadline begins. The nine scenarios' figures are from their second run.

| Fault | No answers, s | Worst delay, s | At `pps=1500k` |
|---|--:|--:|---|
| Nothing | 2.2 | 20.6 | |
| A node killed, restarted, paused or cut off, also in series | 2.0 to 2.6 | 22.5 | 2.2 to 2.3 s; 21.8 s |
| A slow, stuck or full disk | 3.0 to 4.0 | 22.3 | |
| A tap and a node die | 2.1 to 3.3 | 24.5 | |
| A tap 3 s late, and the leader killed | 2.0 | 23.7 | 2.1 s; 23.9 s |
| A site and its taps cut off for 20 s | 19.9 | 27.6 | 20.0 s; 27.6 s |
| The same for 70 s | 24.2 | 27.6 | 24.3 s; 27.5 s |
| A tap stalled for 12 to 45 s, with the default `max-lag` | 12.3 to 24.1 | 27.6 | |
| A tap stalled for 50 s, and all nodes restarted | 24.6 | 28.4 | |
| A tap stalled for 28 s, with a `max-lag` of 30 s | 28.3 | 29.4 | |
| All nodes dead for 12 s | 12.6 to 13.6 | 32.7 | |
| The sink down for 25 s | 2.0 to 2.2, or 21.1 with a full outbox | 45.5 | |

Records that a wait holds up now have 2.4 s to spare, against 0.3 to 0.6 s at 87492ed. At `pps=4M` and 2d74569 the taps went 2.3 s without an answer, and the worst record took 22.0 s.

### A worker that waited for a commit that never came

Seed 1,331,433 was `Stuck` at 2d74569. All taps die, the cluster restarts during the wait, and the taps are retired where the shards stand. A node's first commit after a boot has an
empty [ration](catching-up.md), so its worker stopped after one step and waited for the next commit. That step had changed nothing, so no commit began, and the node's other shards never ended.
Since 7627dda a worker stops only if it has something to commit. The seed is now among the tests'.

### Seed 4,340,618

The check [proved to be wrong](bugs/seed-4340618.md). It failed as `NeedlessGiveUp`, and did at 87492ed too. Tap 3 is 8 s late when all nodes go down for 9 s. As they return, `max-lag` falls to 20 s and the tap stalls. It is given up on 4 s later.
Probably the wait from before the outage went on, since the nodes had under half a second to hear the tap. The check allows that only if the stall begins during the outage.
That was not proven then, and the seed's later checks did not run.

### Pauses that ended early

`tap-stalled-28s` and `tap-stalled-45s` failed `GiveUp`. `tap-stalled-and-restart` failed its script, `PartialHasCause` and `Summaries`. Their histories show that the three paused taps, of three
separate clusters, woke within 6 ms of each other, after 15 s. That was when the shell that had started the suite in the background exited. Linux sends `SIGCONT` to a process group that
becomes orphaned while a member is stopped, and `nohup` does not prevent it. With the true length of the stall in their notes, all three histories pass every check.

Nine scenarios may have had a process paused at that moment, and were played once more, in the foreground. Six had passed, at least two of them with a shorter stall than their script's:
nothing then checked that a pause lasted. The run at 2d74569 was started in the same way. Its two `sink-outage` scenarios had a worst delay of 38 s in place of 44, so their pause
probably ended early too, and others may have. Run the suite in the foreground, or under `setsid`.

### Promises that are checked thinly

| Promise | All that checks it |
|---|---|
| One node may fail during a wait | One simulator test, at five moments. Random seeds skip the deadline where faults overlap, and no scenario kills a single node during a stall. |
| A split vote then costs half a second | Nothing. |
| With a `max-lag` over 24 s, a failed node's uncommitted time waits for only 24 s | The simulator, not real processes. |
| Large copies travel in stripes | Unit tests. Stripes begin at 4 MiB, and stored files reached 5.5 MB at `pps=4M`, but no check shows that a fault hit one. |

## At 87492ed

Everything ran once, on a 32-core AMD EPYC virtual machine, with 24 cores set aside. No limit, workload or seed was changed. No packet was lost or counted twice.

| Run | Cores | Passed |
|---|---|---|
| The whole suite, `--jobs 18`, on the disk | 14 | 82 of 82, with 1,048 M packets and 14 M records |
| Kills, pauses and site cuts at `pps=1500k`, all at once, on a tmpfs | 10 others | 8 of 8 |
| `kill-owner`, `restart-leader` and `pause-leader-2s` at `pps=4M`, on a tmpfs | 14 | 3 of 3 |
| Simulator, the first 1,700 seeds of each family | 10 | 10,199 of 10,200 |
| Simulator, 1,700 of each family from its 500,000th on | 20 | 10,198 of 10,200 |
| Seeds 4,000,957 and 4,001,513, with batches of 2 s and of 250 ms | | all |
| `conntrack` with `SEEDS=2000` | 10 | 83 of 84 tests |

The suite's cores were 13 to 90% busy in samples of its last four minutes, about 37% at the median. The load average was 36 to 360, with a median of 171, while the
first seeds, the property tests and the runs at `pps=1500k` went on beside it. It overstates the load, since all taps and nodes wake at the same batch ends. Scenarios with namespaces always keep the nodes' data on a tmpfs.

### Times

"Worst delay" runs from a record's last packet, so up to 2 s before its deadline begins. With no fault the taps go 2.2 s without an answer.

| Fault | No answers, s | Worst delay, s | At `pps=1500k` |
|---|--:|--:|---|
| Nothing | 2.2 | 20.7 | |
| A node killed, restarted, paused or cut off, also in series | 2.1 to 2.3 | 22.6 | 2.3 to 2.8 s; 23.0 s |
| A slow, stuck or full disk | 2.8 to 4.5 | 22.4 | |
| A tap and a node die | 2.1 to 3.2 | 24.5 | |
| A tap 3 s late, and the leader killed | 2.0 | 23.9 | 2.2 s; 24.1 s |
| A site and its taps cut off for 20 s | 20.0 | 29.4 | 20.0 s; 29.4 s |
| The same for 70 s | 24.4 | 29.4 | 24.4 s; 29.5 s |
| A tap stalled for 12 to 45 s, with the default `max-lag` | 12.3 to 24.3 | 29.7 | |
| A tap stalled for 28 s, with a `max-lag` of 30 s | 28.6 | 30.7 | |
| All nodes dead for 12 s | 12.5 to 13.7 | 32.8 | |
| The sink down for 25 s | 2.1 to 2.3, or 21.0 with a full outbox | 45.5 | |

At `pps=4M` the taps went 2.1 to 2.3 s without an answer, and the worst record took 21.9 s. That is still under a two-hundredth of [full load](full-load.md).

### What failed

The tests' default seeds reached none of these. The simulator's were mended later: see [counting](counting-late-records.md#before-the-first-feed) and [early exports](early-exports.md#naming-the-right-taps).

**`no_record_depends_on_where_the_lines_fall`, seed 1150.** The test shifts all times alike. One record that is not partial then has 40 `packets` from the server in place of 45, and other
loss columns. `is_head_everywhere` (52ca0e6) looks at where a packet lies in its window of 250 ms, also in traffic that is not folded. With that taken out, every shift that was tried gives 42.
The batch makes no difference. Of all 2,000 seeds, only 1150 and 1870 differ, each in one record of about 1,590, and none does if the shift is whole windows. So the cluster still
equals `analyze`, and this is an error of inference. Either the test should shift by whole windows, or the rule should not read the grid.

**Seeds 3,000,829 and 3,501,316: `UncountedLateness`.** In the first, a tap whose clock is 2 minutes behind reaches a lone node before the others do. Four partial records are
dated that much early, and `status` counts all four as late. But its worst delay is 118.7 s, where the check asks for 119.4. The node dates what came before its first watermark by that
watermark's lag, 1.65 s, and the check takes none. The second has the same shape, with 18 years and 0.7 s, and was not traced.

**Seed 4,501,049: `NeedlesslyPartial`. The cause is not fully known.** Tap 2 has been 8 s late for 39 s when `idle-timeout` falls from 40 s to 5 s. Another site is cut off 3 s later.
57 records then have `tap_behind` with no cause that the check accepts, and 56 of them name only tap 2. The check takes a steadily late tap for a cause only just after it fell behind.
The likely reason for the wait is that a moved shard lacked the cut site's slices, and then the records name the wrong tap. The packets add up and the whole records are right. The deadlines'
checks come later, and did not run in that seed.

## Four runs on a busy machine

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
The causes follow, and then [what came of them](#with-the-restored-checks).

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

## With the restored checks

[Restored checks](restored-checks.md) has the changes, also to those of `sink-outage` and `both-copies-lost`. At 58dec60, 16 scenarios ran up to nine at a
time on four cores, of a machine with a load of 45 to 80. 13 passed, among them `sink-outage`, `sink-unmounted`, `outbox-full` and both forms of `both-copies-lost`.

| Scenario | Failed |
|---|---|
| `resume-and-kill` | `Failover`: 5.05 s |
| `resume-after-eviction` | `Failover`: 9.3 s. `Deadline`: 32,372 records, of which `status` counted 32,327. `SummaryDeadline` |
| `set-max-lag-longer` | `Deadline`: 49 records, at 30.4 s. `SummaryDeadline`. `Summaries`: 7 rows of a minute after the wait |

At 02e1c2f, three at a time, these three passed, with failovers of at most 2.4 s. So the missed times are put down to the load. The `Summaries` failure is not: a minute that
began 16 s after the stall named the tap in `made_partial`. Whether it comes depends on where the minutes fall, and it is not known to be fixed.

**`tap-stalled-45s`** passed five times of five, with the same start of the deadline: a batch that was made but never sent still counts from when it was made. That batch has to
wait for the give-up, which now comes after 24 s, not 30. In the two runs with the least load no record at all took over 28.3 s. In the other three some took 31 to 32 s, so a busy machine can
still fail it.

**`outbox-full`** was short by 15% in run 2. Nodes that all hear the taps late were [short by a fifth](counting-late-records.md#all-nodes-hear-late-and-old-captures)
in the simulator, which is now fixed. That fits a load of 330, but the evidence is gone, so it is not proven.

## For the second review

No quiet machine could be had. The suite ran with `--jobs 6` on three cores, which it filled, of a machine with a load of 16 to 250. The fixes are
[those of the review](restored-checks.md#what-the-long-runs-found).

| Run | Build | Passed |
|---|---|---|
| The whole suite | 47afa8c | 79 of 82 |
| `evict-and-kill` and `sink-unmounted`, one at a time beside the next row | 47afa8c | `evict-and-kill`, with a failover of 2.8 s |
| `site-away-follower`, `set-max-lag-longer` and both forms of `both-copies-lost` | b39eebd with the fixes, dev profile | all 4 |
| `sink-unmounted` on a tmpfs, and on the disk with logging off | 47afa8c | both, at 3.1 and 2.5 s |
| `conntrack` with `SEEDS=2000` | 47afa8c | 76 of 78 tests |
| The same, without one test that has no seeds | 47afa8c with the fixes | all 78 |
| Simulator, all six families, with the tightened checks | 47afa8c with the fixes | 9,199 of 9,200, and 4,000,957 and 4,001,513 |
| The same, with batches of 2 s | d74ef63 | all 1,600 |

Before the fixes, 1,200 seeds had found 5,000,044, and three that the new check of late counts failed. 1,200 more found 4,000,350, where that check was wrong.

| Failed | How | Cause |
|---|---|---|
| `site-away-follower` | `PartialHasCause`: taps given up on until 3.4 s after the heal | Probably the attempts to connect that had piled up. With two at most, answers came 2.2 s after the heal, not 3.6. |
| `evict-and-kill` | `Failover`: 4.8 s | The node was fenced after 1.3 s, and loading and the first commit took the rest. Put down to the full cores, which is [not proven](log-queue.md#evict-and-kill). |
| `sink-unmounted`, twice | `Failover`: 8.4 and 4.6 s | [Since mended](log-queue.md), if it was the log. Both times every shard stopped as the backlog went to the sink, while the taps kept time. The nodes' data was on a tmpfs, but their logs were on the sink's busy disk, and a log line is written by the thread that makes it. The two runs that passed fit that, and do not prove it. |
| Seed 5,000,643 | `UncountedLateness`: 109 for at least 136 | [Since fixed.](counting-late-records.md#what-no-node-witnessed) All taps are cut off for 19 s, and all nodes lose power 3.5 s into that. |

## At b578988

All 93 scenarios passed in one run, 36 side by side on 22 otherwise idle cores.

## For 0.5.0

| Build | Machine | Passed |
|---|---|---|
| dd54e17 | 14 side by side, beside CI and other work, at a load of 180 on 32 cores | 93 of 94 |
| 8e587fd | 32 side by side, with little else running | all 94 |

The one failure was `Failover` in `resume-after-eviction`: 4.8 s. The logs show an election after 1.2 s and the shards moved after 1.9 s, so loading and the first
commit took the rest. That fits the full cores, but does not prove it. In the second run that failover took 2.5 s.

Of 10,200 new simulator seeds at 8e587fd, nine fail. Seven are the [open bug of long site cuts](bugs/refused-within-max-lag.md), and [two](bugs/two-seeds-that-count-too-little.md)
are not traced. The tracker's property tests pass with 2,000 seeds each, at 017ebbc.

## For 0.6.0

All 94 scenarios passed in one run at ab95dbe4, 32 side by side, with little else running.

Of the 81 scripts that first showed the bugs of 0209a84, 75 passed at 1c4263fa, on a busy machine. One is the open bug of forged tunnels, and three failed in their set-up, two of them as on 0.5.0.
The script of L5 ran out of time with files still in the outbox, and passed on dcffecae with less load. That of H15 showed [a slower failover](bugs/h15-many-shards.md#again-in-060).

## For 0.7.0

| Build | Machine | Passed | Failed, each by `Failover`, which allows 4 s |
|---|---|---|---|
| Before the checks were narrowed | 12 side by side on six cores, at a load of 60 to 120 on 32 | 94 of 95 | `resume-after-eviction`, 4.6 s |
| 9a2e4db0 | 36 side by side on 32 cores, of which the host stole a quarter | 93 of 95 | `resume-after-eviction`, 4.7 s; `evict-and-kill`, 4.6 s |

In `evict-and-kill` the node was fenced after about 1.5 s, so loading and the first commit took the rest. To see whether that is new, both scenarios ran three times with both
releases side by side, beside CI. The seconds without an answer after the first kill:

| | 0.6.0 | 9a2e4db0 |
|---|---|---|
| `evict-and-kill` | 3.8, 3.5, 2.9 | 3.9, 3.8, 2.9 |
| `resume-after-eviction` | 3.8, **4.2**, 3.9 | **4.4**, **4.3**, 3.8 |

So both releases are at the limit when memory is short, and this one may be a little slower. The cause is not traced, and the failures stand.

All of 10,000 new simulator seeds from 9,300,000 pass at 9a2e4db0, as did 10,000 from 9,100,000 at 3687a0c6. Three that failed earlier [are fixed](bugs/abandoned-shard-blames-a-recording.md).
Of the 81 scripts that first showed the bugs of 0209a84, 79 passed on the first build above. The other two need a new explicit step, and pass as copies with it: `--complete` in
`ack_sticks_after_loss.py`, and `--force-vote` in `cannot-change-the-only-voters-address.sh`.

## With turns, four commits in flight and slice format 3

At 44bf654f, 99 of 99 scenarios passed in one run, 36 side by side, with 0.1% of steal time. 10,000 simulator seeds from 11,400,000 passed, with a worst delay of 27.2 s.
Single scenarios had failed on overloaded cores before: see [commits](commits-in-flight.md) and [lossy links](bugs/node-on-a-lossy-link.md).

An independent reading of the changes to the simulator and the fault test found no assertion or limit loosened. It noted that scheduling has changed, so pinned seeds may no longer reach
their bugs, and that the guard in `marks.rs` is easier to meet with 48 seeds than with 12. `planted-bugs.sh` has not been run since its files moved.

10,000 simulator seeds from 12,600,000 passed at 65bbd4ad, and as many from 12,700,000 at 82064674.
