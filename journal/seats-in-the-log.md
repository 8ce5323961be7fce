# A voter that cannot prove its seat waits

## Problem
Three ways to lose commits were left after [tenures](bugs/replaced-voter-still-votes.md) came in, and one for a [lone voter's old disk](bugs/old-disk-of-a-lone-voter.md).
In each, a node saw just what it would in a harmless history, and went on. Four tests were expected to fail.

## Choice
**Tenures are records of `raft.log`** (version 4), and a node syncs them before it gives a report. Losing them is then losing the log, which the
[boot rule](boot-rule.md) handles. The file beside the log is read once and removed. `Poll::floor` is unchanged, so the model check stands.

**The only voter proves its seat** (`boot/lone.rs`). It must be at its logged address, and find its own mark in the sink. It must also hear each node that is not retired and
has a mark there. The leader writes `nodes/NAME.voter` before it gives that node a vote.

| Option | Outcome |
|---|---|
| Count a missing `tenures` file as damage | Data from before that file existed would wait for ever. |
| Grant tenures through Raft | After a power cut no leader could grant them. |
| Write tenures whatever the log holds | The first write replaces a damaged log with a sound one, and the next start no longer shows the loss. So tenures alone never replace an empty or damaged log. |
| Wait only for marked nodes that the log does not know | Misses a learner that was made a voter later. |
| Wait also for those with a voter's mark, but not for learners | The first choice, so that the voter of two nodes could restart to retire the other. On a disk 9 s old that voter went on alone, and 86,319 of 819,929 acknowledged packets were lost. Two nodes commit nothing while one is off, so the wait costs only a `--force-vote` before retiring. |
| Give both of two nodes a vote | Neither could retire the other once that is dead. |
| Have the voter fetch a fresher log by itself | Not built: it needs a message and a second way to write the log. It names the log for the operator to copy. |
| Have a node report its mark to the leader | Needs a message and state. The leader's own write needs neither. |

A lone founder marks the sink before it starts Raft. A log that holds only the founding needs no mark, or a crash between the two would leave it waiting.

## Cost
- The only voter needs `--force-vote` to move, or to restart while the sink or another node is away. No new voter is added during a sink outage.
- A voter whose disk hangs gives no report to a process that has just taken a seat. Before, it did after 0.3 s.

## Not covered
- Two copies of the only voter at one address. Each sees a restart.
- The only voter commits without waiting for a learner's log. So a rollback of its disk loses the last commits if no learner had yet noted them as committed.
- An old disk and file that name a sink from before `move-sink`, if the voters were added after the move.

Net change, with [openraft's duties](openrafts-duties.md): +216 lines of source, and +236 in files of tests.
