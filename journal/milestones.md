# The inference's cost for a short connection

## Problem
Folding leaves the segments that cannot fold. In `bench --packets 10` a connection with data has 30 items, and about 10 of them took the general path, which costs
several times what the fast one does. Counting its calls showed which:

| general path, 17,329 connections | calls |
|---|--:|
| playing the SYN and its answer back into the full state | 38,000 |
| a vantage's first segments after the handshake, with or without a break in the IP IDs | 39,000 |
| FINs | 25,000 |
| retransmissions, and segments behind a hole | 13,000 |
| taps that are not yet proved to be in series | 7,000 |

Each also measured its distance from the connection's numbers three times: twice to see if it fits, and once to see if that is in doubt.

## Choice (1bed834)
- A **milestone** is a segment that continues its stream and has something to note. It takes the fast path's steps and a few more, in a function of its own.
- The first SYN and SYN-ACK are written straight into the state, also at taps in series.
- A segment near its stream's edge that acknowledges what was lately sent is not asked whether it fits.
- Two taps in series are put in order by one comparison, without a sort.

Tests hold each against the general path, state for state. Digests of all records were equal before and after, on every input below.

Each figure is the CPU time for one connection with data, outside any table. Both builds ran at once on one core of a busy EPYC, which keeps their ratio
within 2%. On two cores the ratio of one pair was 1.07 in one run and 1.54 in the next. The last six rows are `experiments/folding/workloads.py`.

| traffic | items | taking them in, ns | after | ratio |
|---|--:|--:|--:|--:|
| `packets=10` | 30 | 2,667 | 2,079 | 0.78 |
| `packets=60` | 108 | 6,099 | 5,677 | 0.93 |
| `full` | 203 | 10,425 | 10,187 | 0.98 |
| uploads | 102 | 3,009 | 2,577 | 0.86 |
| one segment each 10 ms | 125 | 3,836 | 3,336 | 0.87 |
| one segment each 50 ms | 242 | 5,758 | 5,199 | 0.90 |
| paced by the kernel | 293 | 7,743 | 7,384 | 0.95 |
| small requests at random | 503 | 14,001 | 13,315 | 0.95 |
| small requests back to back | 649 | 19,193 | 19,017 | 0.99 |

A record takes 120 ns for 138, and its links 26 for 45. The inference is a tenth of `bench --packets 10`, so the whole gains about 2%. The aim of 40% is missed.

## What did not pay
The fast path takes over 400 instructions an item, by callgrind, and much of that is for what an item lacks: followers, data, a SYN or a FIN. So it was compiled
for each kind of item. The times are for `full`, against the code before the milestones.

| one function for each... | instructions in it, an item | time |
|---|--:|--:|
| **no split** | 440 | 0.98 |
| with data and with followers, on a copy of the segment in which the rest is constant | 420 | 1.2 |
| of those and of taps in series, through a table of functions | 340 | 1.06 |
| of taps in series only | 390 | 1.00 |
| of all eight kinds, by branches, with `assert_unchecked` (`experiments/folding/fast-path-by-kind.patch`) | 310 | 0.95 |

The guess was that instructions were the limit. But 15 connections in a loop, whose branches the processor learns, take 33 ns an item where 2,000 take 46. A split adds
a branch that cannot be predicted, and takes none away that could not be. Three points were not worth `unsafe` in this crate. The copy was slowest because the compiler built all of it on the stack.

Taps in series are 29% of the generated connections and over half of the time. Their fast path is where to look next.

## A fault that this found
Writing the first SYN's state by hand showed that a direction's time began at zero. The state keeps 32 bits of most times, and a time up to 250 ms ahead passes for a follower's.
So for 250 ms in every 72 minutes, a first packet's time was not stored, and the handshake's RTT was missing or too short. The probe between taps had the same start. Both now
begin half a turn before their first packet, and `no_record_depends_on_where_the_short_times_wrap` moves random connections across that moment.
