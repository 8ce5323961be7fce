# A generating tap that keeps up on slow cores

## The problem
Many [full-load runs](full-load-with-turns.md) were spoiled by a generating tap that fell behind when its host took half of each core.
Its two threads needed 58 to 91 ns a packet each, which is 0.36 to 0.57 of a core. It was also never more than one batch ahead.

We wanted no thread above a third of a core, and half the total cost, with the same frames. **The first was reached. The total cost rose.**

## The design
| part | what it does |
|---|---|
| lanes | Each simulates every fourth connection of a full tap, by serial number, and waits for no other lane. |
| merger | Frames of one microsecond come in the order of their simulation, which depends on all earlier wakings. The merger replays the lanes' logs to find that order. |
| the agent's thread | Renders, parses and groups every frame, as before. |
| sealing threads | Two of those that a live interface uses. |
| stock | Up to 20 s or 512 MiB of sealed batches wait for their time. |

The stock holds batches because a second of them takes 25 MB, and a second of frames 400 MB or more. It also covers a slow agent.
Nodes get the same batches at the same times. But the load test says nothing about how soon an agent seals a batch, and it did not before either.

Dividing each 17 ms of simulation among a pool would need no merger. It was not built, since every thread would wait for the one whose core was taken.
A tap below 1.5 M packets a second has neither lanes nor stock, and generates on its agent's thread.

## Results
One tap of `syn-burst,packets=288,burst-at=2s` fed one real node with 1,024 shards, on a busy virtual Zen 5. It started 8 s before its traffic.
Times are from `/proc`, with start-up. Steal time was under 0.2 s a run. "Slowed" taps had four cores each, ran for 60 s, and were stopped for 24 ms of every 40.

| ns a packet | agent's thread | generating threads | merger | all threads | latest batch | resident |
|---|--:|--:|--:|--:|--:|--:|
| 019a842e, 20 s | 91 | 84 | | 181 | 0.42 s | 0.9 GB |
| db80ba76, 30 s | 52 | 4 × 25 | 15 | 201 | 0.00 s | 1.6 GB |
| 019a842e, slowed | | | | | **59 s**, and growing | 0.9 GB |
| db80ba76, slowed | 49 | 4 × 22 | 15 | 182 | **0.02 s** | 1.6 GB |

Each is one run, and the machine's noise is about a quarter. By itself the generator took 78 ns a frame on one thread, in one run, and 91 to 128 ns in lanes, in five.
Its first block comes after 0.25 to 0.7 s, so it is not what makes a run slow to start.

`digests.rs` pins the same frames with and without lanes. We also compared 62 M frames of seven profiles and seeds, one by one, with those of 019a842e. That had up to eight lanes, and four full-size taps.

## What failed
The profile is still flat. Of 91 ns, windows take 37, waking connections 15, rendering 13 and merging 9. [Three changes](experiments/generator-grouped-fetches.patch) aimed at the hottest instructions.
They ran together, in three alternating pairs, and were judged by function.

| tried | ns a frame, before and after |
|---|---|
| A 32-bit IP ID, against a load that waits for a narrower store | windows 43-53 to 45-51 |
| Fetching 32 connections at a time | waking 15-18 to 14-16, which does not show in the total |
| Fetching the next block in the order of memory, and not 48 frames ahead in the order of time | rendering 13-17 to 19-22 |
