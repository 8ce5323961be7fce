# What independent testers found

Each tester was a model that wrote none of the code. It had the requirements, the promises and the list of known bugs, and one part of the system. A find had to
repeat on the unchanged programs, as separate processes, and vanish without its trigger. Each has a file in [bugs/](known-bugs.md).

## In 0.5.0, and in its fixes

| Part | Finds | The worst |
|---|--:|---|
| The cluster, and [every promise](promise-check-of-0.6.0.md) | 7 | Writes to a dead mount stopped all publishing |
| Agents, captures, the sink and its readers | 11 | A retry called an unread file's packets counted |
| The operator's tools | 5 | A disk from its time as the only voter ran the old cluster |
| Fixes of 0.5.0 that had only been read | 6 | A route that came back went unmarked. No test noticed twelve edits that switched fixes off; each now has one |
| Fixes in captures | 6 | Five were new: sound captures were marked or refused |
| Fixes in nodes and voters | 4 | `abandon` did not look again after its wait |
| Fixes in time and memory | 5 | All were new, and [half of one fix was undone](bugs/small-node-among-large.md) |
| Fixes in agents | 2 | Both were new, and [half of one fix was undone](bugs/empty-capture-again.md) |
| The second round, in nodes | 2 | One was new, and [that fix was undone](bugs/writes-to-a-dead-mount.md) |
| The second round, in inputs | 3 | Two were new, and [one fix was undone](bugs/step-at-the-end-of-a-file.md) |
| The third round | 2 | One was new: two sound taps were refused |

They read every test that a fix had changed, and accepted all. These ask for less than before, or for something else:

- Three expected failures asked for right records and now ask for a refusal: long pipes whose clocks differ, and two of split rotations.
- The case of an empty capture that is fed first is [now expected to fail](bugs/empty-capture-again.md), as is [a step at a file's end](bugs/step-at-the-end-of-a-file.md). Both passed only with fixes that were undone.
- The simulator's check of the late count [goes by the timeouts before a record's commit](bugs/two-seeds-that-count-too-little.md). That is looser if a later order shortens them, and stricter if it lengthens them.

## In 0.4.0, and in its fixes

| Part | Finds | The worst |
|---|--:|---|
| The cluster, and [every promise](promise-check-of-0.5.0.md) | 8 | The cluster collapsed after a long sink outage |
| Agents, captures, the sink and its readers | 10 | A finished tap's absence marked nothing |
| The operator's tools | 6 | A node that was away published to a sink that had been left |
| Fixes of 0.4.0 that had only been read, or not at all | 4 | An early end in a pause went unmarked. Of 82 key lines that it switched off, [11 had no test](bugs/fixes-that-no-test-covered.md) |
| Fixes in Raft and placement | 4 | Three were new: one lost acknowledged packets |
| Fixes in captures and recordings | 4 | Three were new: one shifted a sound capture's clock |
| Fixes in agents and reports | 5 | Four were new: `analyze` could not open a spool of many files |
| Fixes in deadlines and `retire-tap` | 4 | All were new, and [that fix was undone](bugs/retirement-dated-in-the-past.md) |
| The second round of fixes | 4 | Three were new, and small |
| The last fixes in the cluster | 1 | None was new. A moved sink is noticed only once most nodes have moved |
| Every promise again | 1 | A node that restarted in a stall exported nothing early |
| The two fixes after that | 1 | A busy pipe that has just fallen silent has less than `max-lag`, as in 0.4.0 |
| The last fixes in captures | 2 | Both were new, and [that fix was undone](bugs/late-start-at-a-route-change.md) |

Those testers also read every test that a fix had changed. They found these weaker than before:

- Seed 4000928 with batches of 250 ms is now expected to fail. It had passed through an allowance that hid [an open bug](bugs/refused-within-max-lag.md), and that is gone:
  the simulator reports such records again, as `LateForASite`.
- The input of `bursts_that_were_always_one_way_…` is [now expected to fail](bugs/dark-among-short-connections.md), for the sake of a fix of wrong whole records.
- `a_quiet_pipes_agent_can_stall_…` [could not pass as it was](bugs/quiet-pipe-has-less-than-max-lag.md), and `nor_does_a_replaced_voter_…` tries one commit in place of twelve.

## In 0.3.0, and in its fixes

| Part | Finds | The worst |
|---|--:|---|
| The cluster, and [every promise](promise-check-of-0.4.0.md) | 6 | A firewall's resets passed for an agent's death |
| Agents, captures, the sink and its readers | 10 | A second SIGTERM discarded an agent's packets |
| The operator's tools | 12 | `init` could put most voters in one site |
| Fixes in the tracker, captures and founding | 6 | Four were new: missing time went unmarked, and reports lost loss |
| Fixes in agents | 5 | Three were new, all with live pipes |
| Fixes of the operator's finds | 5 | A replaced voter still voted. Three were new: one lost data in a drain |
| Fixes in credit and waiting | 2 | Both were new: a node's window passed for a narrow link |
| Further fixes in captures | 8 | Two were partly new: a stop's gap began too late |
| Further fixes in Raft and control | 4 | One was new: a mistyped address could stop the cluster |
| The last fixes | 2 | One was new: an idle link can pass for a late start |
| Every promise again | 2 | An agent that is paused as it seals a batch |

Every tester found something, so more bugs are likely, above all in how missing time is inferred from capture files and pipes.

### Fixes that were undone

- [Null counts after an unsure D-SACK](bugs/w5-dsack-of-several-segments.md) took other connections' loss out of reports.
- [Taking a pause at a change of file for no gap](bugs/rotation-in-a-pause.md) hid a missing file.
- [Asking for one disk while several nodes drain](bugs/draining-two-of-three.md) could lose data.

### Changed tests

The testers of the fixes read every test and check that a fix had changed, and accepted all but these:

- `a_long_site_cut_keeps_the_deadline_with_a_long_max_lag` was right, and the simulator's `Late` check with it. Both passed only because packets were
  [refused](bugs/refused-within-max-lag.md). The test is now expected to fail, and in 0.4.0 the check excused that case.
- `a_voter_is_reached_at_its_new_address` was not wrong. It [now restarts the node with its new file](bugs/replaced-voter-still-votes.md), as the manual says.
- An allowance for [seed 1710092](bugs/seed-1710092.md) was too wide, and was replaced. That for [seed 4640180](bugs/seed-4640180.md) was wider than needed, until 0.5.0.

## Not tried

This kernel has no netem. Testers of 0.4.0 made their own delay line, but nothing ran with jitter between nodes, or on real capture cards, systemd, Docker or a real lifecycle rule.
