# A queue for log lines

## Problem
`sink-unmounted` failed `Failover` twice, with 8.4 and 4.6 s, as the backlog went to a sink on a busy disk. The nodes' data was on a tmpfs, but their logs were on
that disk, and each line was written by the thread that made it. The scenario passed on a tmpfs, and with logging off.

Both runs' evidence shows the leader standing still, while the other nodes' packet counts rose and the taps sent each batch within 0.1 s. Times are seconds into the run.

| Run | The leader's log line | What followed |
|---|---|---|
| 4.6 s | 47.6, "the sink takes records again" | Its count of packets stood from 48.1 to at least 49.9, when it did not answer `status`. |
| 8.4 s | 47.3, the same | The same from 47.6 to at least 49.1. |
| | 50.7, "the leader changed" | Its next line came at 52.4. The others had begun an election at 51.9. |
| | 52.4, the same | It learnt of the new leader at 53.9, 1.9 s after the first follower. |

Every stall follows a line, and the last two lines come from the task that follows Raft. But the leader still answered `status` once just after the first line, so the first stall
of each run is not proven to be the log's. A run that sampled the nodes' blocked threads met a quiet disk, and passed.

What is proven is the kind of fault: a node whose standard error was a full socket never answered at all.

## Choice
Servers put their lines in a queue of 1 MiB, which one thread writes out. Commands such as `analyze` still write directly, so that nothing is dropped or out of order.

| Question | Answer |
|---|---|
| The queue is full | The oldest lines go, since the last ones say why a process ended. A warning counts them. |
| An exit | It waits until all is written. The node has stopped by then, and its shards move on. |
| A panic | It waits for 2 s at most. It used to print first and abort then, so a stalled reader kept a broken process alive. |
| `SIGKILL` | What is queued is lost. With a reader that keeps up, that is the last moment's lines. |

`tracing-appender` has such a queue, and was not tried. As we know it, it drops the newest lines, and is flushed by dropping a guard, which a panic that aborts never does.

## `evict-and-kill`
It failed `Failover` with 4.8 s in the same series, on full cores. That run's files are gone, and its notes say only that the node was fenced after 1.3 s. In a new run, with the dev profile
on three cores of its own, the fence came 1.43 s after the kill. All 32 moved shards had answered 0.39 to 0.50 s later.

No timer was found in that half second. The scenario leaves about 1 MB for a commit, so shards are loaded a few at a time, and one batch takes many commits, one after the other.
Each needs several threads of three processes to run in turn, which is what full cores make slow. That is likely, and not shown, to be the other 3 s.

We guessed that the next shard waited for a tick to be loaded. Starting it as soon as one was done gave 0.44 to 0.54 s, and was taken out again.
