# Leaving only the routing to a live tap's thread

## Problem
Four cores should take 2.5 times what one takes. With [the first helpers](live-cores.md) they took about twice as much, and the feed's thread never rested.
**The median pair on an idle machine now gives 2.6 on a veth pair and 2.7 behind it, but three of its ten pairs miss. A busy machine misses behind the interface.**

These are ns a packet of `crew_speed` at 22be0903, by `perf` on a virtual Zen 5:

| | parsing | routing and logging | clearing new pages | sealing | all |
|---|--:|--:|--:|--:|--:|
| one core | 11 | 13 | 8 | 16 | 49 |
| four, in all | 17 | 16 | 9 | 19 | 66 |
| of that, the feed's thread | 2 | 16 | 8 | | 29 |

Pages are cleared only in the first two steps, but the host must find them too, so `crew_speed` now also gives the rate *once warm*.
**Roofline.** Four cores can reach 2.5 only while sharing adds under 60% to the work. A cache line took 50 to 240 ns from one core to another.

## What we tried
Rates are M packets/s on four cores, as the median and range of alternating runs. Compare only within a row. Zen 5 was busy, and its rates are those once warm.

| change | machine, runs | before | after | |
|---|---|---|---|---|
| Three threads divide the connections, each with its own cache and logs | Zen 5 from the start, 3 | 37 (32 to 42) | 32 (32 to 33) | The same bytes, but 105 ns of CPU for 67. Picking a third of another core's packets took 13 ns |
| **Sealing threads yield after each shard** | Zen 5, 6 | 50 (43 to 58) | 54 (48 to 64) | Within the noise, also when taken out at the end: 38 either way on Zen 3 |
| **The feed logs packets where they were parsed** | Zen 5, 6 | 54 (48 to 64) | 59 (57 to 72) | |
| Threads touch a growing step's memory ahead | Zen 5, 6 | 59 (57 to 72) | 58 (50 to 64) | From the start, 54 either way |
| **The open stretch stays in registers** | Zen 5, 6 | 58 (50 to 64) | 62 (52 to 66) | With fetching for writing. Within the noise |
| Fetching parsed packets past the cache | Zen 5, 6 | 60 (42 to 66) | 58 (50 to 66) | |
| **A thread files rows by shard**, from copies | Zen 3, 6 | 30 (25 to 34) | 34 (28 to 37) | |
| **The crew hashes, surveys and packs columns**, so the feed touches no row | Zen 3, 12 | 36 (30 to 45) | 36 (33 to 41) | The feed's thread has time to spare, but all take 10 ns more |
| **Trays of 65,536 packets**, for 16,384 | Zen 3, 12 | 36 (33 to 41) | 41 (36 to 47) | Not tried without the columns |
| Trays of twice and four times that | Zen 3, 12 | 39 (29 to 45) | 38 and 37 | |
| One parsing helper fewer | Zen 5, 8 | 66 (59 to 72) | 67 (63 to 74) | |

On the interface, one helper sorted each whole round. The helpers now **merge it in sections**, and fetch frames twice as far ahead. Neither was timed alone.
[`logging-threads.patch`](experiments/live-cores/logging-threads.patch) has the first row, and [`stocking-and-copied-rows.patch`](experiments/live-cores/stocking-and-copied-rows.patch) the state before the columns. Both apply to 22be0903.

The routing stays on one thread, in the same groups of 64, so a step has the same size and ends its parts at the same packets. Dividing the connections would not have kept that.

## Result
An idle virtual Zen 3 ran both commits alternately, with seed 39157. The agent's cores lost at most 0.04 s a round to steal. Each cell is one core → four.

| | 22be0903 | ratios | 2a0d6416 | ratios |
|---|---|---|---|---|
| veth | 6.2 → 19.3, 11.0 → 19.0, 11.1 → 19.4, 8.7 → 21.1, 7.9 → 25.4 | 3.11, 1.73, 1.75, 2.43, 3.22 | 8.9 → 18.9, 9.9 → 27.2, 8.6 → 26.0, 9.3 → 20.0, 9.1 → 23.5 | **2.12**, 2.75, 3.02, **2.15**, 2.58 |
| behind | 14.0 → 31.8, 16.7 → 31.3, 16.6 → 30.5, 15.6 → 31.3, 16.2 → 28.1 | 2.27, 1.87, 1.84, 2.01, 1.73 | 16.5 → 44.8, 17.5 → 48.5, 17.5 → 43.9, 16.8 → 39.7, 17.2 → 54.0 | 2.72, 2.77, 2.51, **2.36**, 3.14 |
| lone SYNs | 5.6 → 14.4, 5.5 → 15.5, 5.7 → 15.2, 5.5 → 15.6, 5.6 → 15.5 | 2.57, 2.82, 2.67, 2.84, 2.77 | 5.3 → 14.0, 5.4 → 16.4, 5.6 → 17.9, 5.5 → 16.0, 5.6 → 17.2 | 2.64, 3.04, 3.20, 2.91, 3.07 |

The Zen 5 had a load average of 24 to 43, and up to 0.8 s of steal a run:

| | 22be0903 | 2a0d6416 | its ratios |
|---|---|---|---|
| veth | | 9.0 → 24.1, 11.2 → 21.3, 8.3 → 25.4, 9.7 → 25.7, 8.9 → 29.0 | 2.68, **1.90**, 3.06, 2.65, 3.26 |
| behind | 19.1 → 44.6, 15.6 → 42.8, 15.3 → 42.9, 17.8 → 42.9, 18.7 → 35.9 | 21.1 → 37.7, 18.7 → 30.6, 19.3 → 42.9, 19.0 → 36.7, 19.1 → 41.1 | **1.79, 1.64, 2.22, 1.93, 2.15** |
| once warm | 26.6 → 45.9, 21.2 → 44.7, 20.5 → 43.8, 22.6 → 43.9, 22.7 → 44.3 | 23.1 → 53.8, 23.1 → 55.8, 24.3 → 61.7, 23.7 → 54.2, 20.8 → 51.6 | **2.33, 2.42**, 2.54, **2.29, 2.48** |

There the first two steps made the new code the slower one. In a series of eight just before, it was the faster: 53 (39 to 69) for 44 (31 to 52). One thread still waits for all of a growing step's pages.

## What it costs
- **One elephant** on four cores fell from 67 (46 to 77) to 50 (45 to 68) once warm, and gave 55 in a second series. Its sealing thread probably loses its core more often. 40 Gb/s are about 5 M packets/s.
- **Two cores** took 31.3, 35.5 and 39.6 before, and 34.9, 27.5 and 40.7 after.
- **One core** is unchanged behind the interface. With both builds of `tap_speed` at once on one core, the new took 0.94 to 1.03 of the time in 25 pairs.
- **One core on the veth pair** may be a few percent slower. A series before the columns gave 9.0, 7.9 and 10.0 for 9.8, 9.7 and 10.3. In three pairs of profiles, walking and merging the rings
  took 32 to 35 ns for 27 to 30, logging and sealing 45 to 53 for 43 to 46, and clearing pages anything from 2 to 31.

The limit is now the work of all threads, which keep 3.6 to 3.9 cores busy behind the interface, and 3.3 to 3.5 on it.

## The lossy batch of every veth run
It was the last one. The senders stop in mid-flight, which the agent rightly takes for [a dark mirror](../docs/taps.md#a-dark-mirror), and it logs that. `drain_rings.py` now leaves that batch out.
Of the ten runs of 2a0d6416 on the Zen 3, two lost 50 and 9 frames, and had lossy batches. Two of 22be0903's lost 4 and 1. That fits [the kernel's fanout](live-cores.md#frames-lost-in-rings-that-have-room).
