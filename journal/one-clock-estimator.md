# One estimator for all clocks

## Problem
0.8.0 left clocks within `max-skew` alone, and trusted the analysis to cope. With three taps in series it did not: a sound link got its neighbour's loss,
also with offsets that NTP leaves. Files and reports had an estimator each, and the cluster had none.

Each cell is how many of 3,000 scripted connections blamed a sound link, before and after the correction. One link loses 4%. The estimator sees twenty other connections.
The test is `no_sound_link_is_blamed_once_the_clocks_of_close_taps_are_corrected`, at the commit that added it.

| Clocks | Taps 50 µs apart | 1 ms apart |
|---|--:|--:|
| ±0.1 ms | 23 → 0 | 0 → 0 |
| ±1 ms | 92 → 0 | 0 → 0 |
| ±5 ms | 95 → 0 | 68 → 0 |
| One 20 ms off | 84 → 0 | 56 → 0 |
| One 200 ms off | 70 → 0 | 47 → 0 |

## Options

| Option | Result |
|---|---|
| Teach the analysis more about wrong clocks | Each earlier fix did, and left rarer seeds. |
| Join sightings into passages first | A prototype lost 25 right answers, 19 of them without IP IDs or timestamps. Those match only by time, so it needs right clocks anyway. |
| Correct every second, by the middle of the bounds | In the prototype it spoiled 31 of 2,169 RTTs on exact clocks, and gained nothing at 500 ppm. |
| **Move a clock only where an effect precedes its cause** | True clocks stay. A wrong one is left off by half the difference between the delays each way: 0.5 to 2.4 ms in the prototype's lab captures with split directions. |
| Let a shard's owner shift the slices | Not built. Packets would cross steps, and records would depend on when the owner heard. The agent corrects instead, so a slice is the same for every owner. |
| Step a live clock | Not built. Its stamps would go back, or pile up. A slew of 1 in 64 depends on the stamp alone, so a successor cuts the same batches. |

A cluster samples 16 keys a step for each tap, chosen by the tables' secret hash. Every other key costs one comparison.

## On real TCP
Three taps lay some microseconds apart, on veths between Linux routers. One link dropped 4%, and 40 connections began each second. At d0a43451:

| Set-up | Result |
|---|---|
| Live pipes, the third clock 200 ms behind; 3,449 connections | It was named, and corrected by 0.200000 s. The order came 8 s after the start. One connection put 4 losses on two taps that are no neighbours, during the slew. Links are no longer named then, and a second run of 3,425 had no such row. |
| Interfaces, the middle mirror 200 ms late; a takeover, then the leader's and the agent's deaths | The correction held, and the takeover left no gap. |

Hence a tap's links are not named while its clock is out of order.

Later a relay delayed each of the two links, and 45 connections began each second for 75 s. The link from b to a dropped 4%. All taps were live pipes.

| Relay's delay | Clocks | Connections | Correction | Dropped | Records' loss on that link, on none, on a sound one |
|---|---|--:|---|--:|--:|
| 30 µs, least 38 µs measured | b +5 ms | 3,200 | b by 5.045 ms | 1,962 | 1,691, 271, 0 |
| 1 ms | c −5 ms | 3,198 | c by 5.018 ms | 2,017 | 2,018, 0, 0 |
| 30 µs | a +3 ms, c −2 ms | 3,196 | a by 2.995 ms, c by 2.204 ms | 2,013 | 1,762, 252, 0 |
| 1 ms | c −5 ms | 3,198 | c by 4.942 ms | 1,972 | 1,811, 161, 0 |
| 30 µs | b slews by 100 ms in 1.2 s | 3,267 | b by 99.849 ms | 1,993 | 1,250, 743, 0 |

The drops were read a moment before the dropping ended. Load raised the mean delays to 0.36 and 1.5 ms. No sound link had loss in `report links` either, and `report taps` named only the wrong clocks.
The first two runs were at d26a39b6, and the second showed a fault. A third of its records had null round trips long after the correction: the correction itself passed for a move of the clock, and then so did the noise of a loaded machine.
Moves are now sought without the large corrections, and the fourth run had no such nulls.

## Slews with split directions
Answers bound a clock only to within the hosts' delays. Files were followed by keeping each correction until a stretch contradicted it. On 240 real connections in 25 s, that left these errors in the sides.
A steady offset leaves 2.0 ms there.

| Slew | Worst error before | Cause | Now |
|---|--:|---|--:|
| 50 ms in 0.6 s | 9.2 ms, before it began | The first stretch kept the offset that fitted the whole file | 2.6 ms |
| 200 ms in 12 s | 8.8 ms, after its end | The last correction came from a stretch inside the slew | 3.7 ms |
| 200 ms in the first 2.4 s | 89 ms | Stretches with too few connections one way had no bound | 2.2 ms |
| 100 ms in 20 s | over 17 ms | No single change was sudden, so none was followed | All null |

Now stretches form runs that one offset fits, and each run is solved from its inner stretches. A clock that stands still has one run, since its bounds cannot contradict each other.
Marking every stretch that broke its run's correction failed the accuracy gate, since a steady clock's middle can break a stretch's bound. Only a clock that changes is marked so.
A live cluster with a slew of 200 ms had null sides for 35 s. After that they were off by 3.1 ms, where half the difference between the delays was 3 ms.

A step or slew also spoils the order that round trips give, so a link could skip the moving tap and take its loss. No such link is named now, unless the TTLs rule that out.

## Wrong guesses
The testers that found the last five are models.

| Guess | What showed | Now |
|---|---|---|
| A dead band of 20 µs keeps scatter from moving sound clocks | 13 of 3,000 connections blamed a sound link again | Each bound of copies allows for its own scatter |
| Each wrong clock can go to its own middle | Two sprayed taps on one wrong clock were parted, and `reordered` was null in 153 directions | Clocks that agree move together |
| Right clocks can only help the accuracy gate | Seven cells failed. Wrong clocks had hidden three misreadings of a mirror's copies, and acknowledgements that outlast a capture | Those are mended. See [accuracy](../docs/accuracy.md#against-the-last-release) for the rest |
| The scatter below the median will do | A step made it as wide as the step, and the correction half as large again | The smaller side counts |
| One offset fits a file | A step moved the time in which the clock was true | Files are followed stretch by stretch |
| The clock with the most conflicts is the wrong one | Beside two clocks 3 ms apart, one that was an hour off stayed | Conflicts count by their size |
| Of two, the later tap may as well be moved | The sound one was named | Wider bounds with a third decide |
| A lower TTL is downstream | A firewall that raised it moved a true clock by 7.6 ms. Trusting only worn TTLs did not help | Without traffic back, a TTL only places a clock that is wrong anyway |

## Closed connections
A clock that errs by over `idle-timeout` shows a connection twice. Keeping every closed connection as a dormant one would take some 180 M entries at full load, in every chain of deltas.
Live agents refuse such stamps, and `analyze` and `replay` correct them. So only shards that separate agents feed from files remember closed connections.
At first a failover lost them. Now each takes 10 bytes in the deltas, where it is repeated once in an `idle-timeout`. That is at most a 64th of the tables' memory.
A clock that comes back within a second or two is neither corrected nor a trend. In files, 16 early copies in a row now show it. A cluster's samples are too coarse for that.

## A clock that comes back, in a cluster

An independent check (a model) set a live tap's clock back by 5 ms for 2 s. Nothing was null, and 86 of 1,861 server round trips were off by over 1 ms. The levels are smoothed over 10 s, so that a queue
does not pass for a clock, and that hid it. The leader now gives the last 48 s of copies to the search that files already had. A run of early copies must have both begun and ended there:
without the first, a clock that was wrong from the start passed for one that had come back. In a file, the same excursion was corrected, and then not searched for, so five records kept a wrong `rtt_min_us`.

## Routes that take turns

In 3 of 2,700 seeds the leader found a step in clocks that stood still. All copies between two taps are one series, but routes between them take different times. With a connection or two in each level,
the way there took a slower route twice just as the way back took a faster one.

A model of that has five routes of 1 to 12 ms, and 0.2 to 2 connections a second for 70 s. The true moves have one route and 1 to 4 connections a second, and must be found within 14 s of their start.
A *stray* is a level that does not follow.

| The copies must follow on each side of the move in | False, of 100,000 | A step of 3 ms, of 1,000 | With queues | A slew of 5 ms in 5 s | The step with five routes |
|---|--:|--:|--:|--:|--:|
| one level, as before | 1,739 | 1,000 | 1,000 | 1,000 | 438 |
| three | 64 | 993 | 991 | 973 | 363 |
| four | 16 | 939 | 915 | 801 | 263 |
| **three, and one for each stray** | 9 | 988 | 970 | 969 | 199 |

A drift was always found. Asking that both ways move by exactly as much removed only a third of the false ones, since two routes can swap, and it lost an eighth of the drifts.
Only the series of copies is asked for more, and only while it has under 128 delays. It abstains until then, so a long connection's own answers can still decide.
