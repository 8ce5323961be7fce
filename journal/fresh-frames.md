# Only a fresh frame moves a live pipe's watermark

**Problem.** 0.6.0 guessed from a pipe's past whether its silence was a quiet link or a [tool that was held up](bugs/held-up-pipe.md), and
whether old frames were a buffer or a [slow clock](bugs/pipe-with-a-slow-clock.md). That took eight thresholds, and three expected failures
still showed whole records that were wrong. Each had a twin that fed the same bytes and demanded the opposite answer.

**Decision.** A pipe vouches only for the time before its latest fresh frame, on its slowest interface. Later batches are held. Anything
that casts doubt marks all that is held, and a marked batch leaves at once. Just before `max-lag`, silence casts doubt too.

| Option | Result |
|---|---|
| Let any later fresh frame vouch for old ones, as a prototype did | Not kept. By reading, a clock that is slow for under 21 s and then set right leaves whole records, which 0.6.0 marked. An old frame now needs a fresh one within 2 s |
| Wait out a busy pipe's silence too | Not kept. It is a gap in any case, as darkness or as a backlog, and every record would wait 21 s for nothing |
| Count only interfaces that have shown a frame | Not kept. One that drops everything from its start shows none |
| Send a gap back in time when statistics report drops | Not built. A gap at the watermark already marks every open record, and closed ones cannot be recalled. Batches wait for the next statistics instead |
| Make overdue statistics a gap | Not kept. One block of statistics would make every later record partial. The pipe is then like one that tells nothing |

Freshness goes by a frame's own timestamp. The reader moves a frame up to its predecessor's time, which would hide one interface's slow clock behind another's.

**Cost.** A pipe that rests for 21 s has a gap, and so has one with an unused interface. A pipe that stalls for over 2 s [still has one](bugs/drops-behind-a-backlog.md),
which is now intended. Pipes no longer ask the nodes for an allowance, so the time since the last fresh frame [counts against `max-lag`](bugs/quiet-pipe-has-less-than-max-lag.md).
What an agent that is given up on holds is refused, spooled and a gap.

Real `tcpdump` on loopback, one run, with short connections at random times. Every packet was counted in each case.

| Pipe | Connections a second | Gap, of 66 s |
|---|--:|--:|
| `-U --immediate-mode` | 1 and 20 | 0 s |
| the same, stopped for 35 s | 1 | 38 s |
| `-U` alone | 20 | 0 s |
| `-U` alone | 1 | 56 s |

So a light link needs `--immediate-mode`: without it, its frames look like those of a slow clock.

**Size.** 382 lines of source added and 601 removed, counting tests that stood in the same files.

**Tests.** `source::live_pipe::tests` in `crates/agent`, and `live::` in `crates/cli`.
