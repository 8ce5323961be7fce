# Compiler flags and the idle cost

## Problem

A prototype of folding had gained 7% from `x86-64-v3` and one codegen unit, and a profile gave a cluster with almost no traffic a
tenth of `bench`'s cost. Both looked like gains for little code. Neither was taken.

## Flags

A build must run on any x86-64, so `target-cpu` is out. The loops that gain from AVX2 choose it at run time instead
([coding stretches](coding-stretches.md)). That leaves the linker's work. These are three alternating runs at 3002f1e on an idle
Zen 3, each the mean of three `bench` runs of 35 s side by side:

| | M packets per CPU-second | build on 32 cores |
|---|--:|--:|
| **thin LTO, 16 codegen units** | 4.66, 5.48, 5.51 | 86 s |
| fat LTO, one codegen unit | 5.34, 5.42, 5.57 | 334 s |

In the slow first run the generator was 7% slower too. The rest differ by under 2%, for a build that takes four times as long.

## The idle cost

At 47afa8c, with batches of 250 ms, `bench --profile full,scale=0.00002,taps=14` used a tenth of a core. Over 15 s, by the
scheduler's counts for each thread on a busy Zen 5:

| threads | CPU, ms | times run |
|---|--:|--:|
| nodes: network and Raft | 571 | 11,311 |
| nodes: logic | 132 | 3,572 |
| nodes: workers, disks and the rest | 375 | 3,420 |
| agents: network | 218 | 2,879 |
| agents: the rest, with `bench`'s own polling | 259 | 4,694 |

No function stood out: it is wake-ups, at about 60 µs each. Two ways to have fewer were tried, in one run each:

| | all threads: CPU, ms | times run |
|---|--:|--:|
| as it was | 1,559 | 25,937 |
| an agent's links all poll at the same instants | 1,183 | 26,645 |
| and a node has two network threads, not four | 1,111 | 26,748 |
| and one | 1,343 | 24,459 |

The CPU time followed the machine's load, and the count hardly moved. A longer purge delay in the agents' allocator did not help
either: 53 ns a packet against 48, side by side.

## Fewer messages and timers
A trace of the system calls showed what the counts had not. A node wrote its credit and its clocks to each tap apart, and each idle link of an agent polled ten times a second
for three heartbeats. Now a node writes all that waits at once, and a link sleeps until its heartbeat is due. These are seven idle `bench` runs side by side on four cores of a Zen 5, in ms of CPU a second:

| | nodes' network and logic | agents' network | kept |
|---|--:|--:|---|
| before | 40.8 | 11.9 | |
| one write, and no polling | 35.2 | 9.1 | yes |
| and two network threads a node, not four | 33.3 | | for nodes with two workers |
| and one | 30.7 | | no: one thread would hold Raft up behind a batch's slices |
| the logic as a task among four, two or one network threads | 32.7, 29.9, 25.6 | | no: it would wait behind them too |

That is about 1% of `bench`. Over half of what is left is in the kernel, switching threads.

## Wrong guesses

- That timers cause the wake-ups. Aligning the most frequent one changed nothing, so they seem to come with messages: heartbeats,
  credit, clocks and Raft. Fewer of those would slow the finding of faults, and full load spreads them over far more packets.
- That the agents' time in zeroing pages, a seventh of their profile, was memory that the allocator had just returned.
