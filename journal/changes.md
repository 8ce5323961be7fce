# What got worse

**Problem.** `--compare` put an earlier period beside a report, but neither ranked nor subtracted. An operator with 7,000
links and thousands of systems cannot read that. Most differences between two periods are chance, and a list of them is
soon ignored.

## The test

Each row's figures are the reports' own cells, taken block by block: a minute, or a digest in a long range. What a report
gives as null is skipped, and counted for a note. A figure needs two things.

1. **A bar.** It must have risen by enough to matter, such as half as much again and 0.1 points. With a billion packets, any
   difference is significant.
2. **Evidence.** It is the log-likelihood ratio of two shares against one, divided by the size of a burst. It must reach
   ln(1,000 × figures × windows).

The window is found as in Page's CUSUM, from the running surplus over the bar. So three bad minutes in an hour are listed
with their own rate and times, and no block is stored.

| Option for the variance | Why not, or why |
|---|---|
| Packets as independent trials | Not built. One connection's burst of 1,000 would pass any threshold. |
| How the earlier minutes differ | Kept, as one divisor. It alone knows of bursts that hit many connections at once. It cannot know a burst larger than any before, and a young sink has few minutes. |
| The sum of the bursts' squares, which summaries now keep | Kept. One burst of any size is one event. But one large burst also hides a wide rise. |
| The share of connections that lose anything | Kept as the alternative to the last, since no single connection moves it. It alone would miss long connections that all lose already. |

A group's burst is a direction's whole loss, since bad radio belongs to a subscriber. A link's is what a direction loses in
10 s, since loss that goes on there belongs to the link. A mean's variance is bounded from its extremes, which summaries had.

A move is not a rise of one route. A prefix has a route from every access tap and one for each leg of a NAT, and a move
changes them all. So the shares are of the connections that pass each tap, each way. Prefixes that left and joined the same
taps are one row.

## What went wrong

- A link's delay terms were taken for independent. In seed 23 of 40 generated steady hours, a link with a handful of terms
  was listed at 5 to 11 ms. Counting them as of the fewest connections that could have given them then missed 30 ms on a link
  with 70 connections a minute. So that holds only where fewer than three cross at once.
- Connections were taken for independent in routes. In 18 steady hours, four small prefixes were listed for the 6 to 12 connections
  that came by one new route. They now count in bursts of eight, and the total shows a move that many small prefixes share.
- A model that had not written it staged 50 scenarios. A capture that ended read as a move. One slow connection in a sink's last
  minute passed the normal bound, so Hoeffding's now holds too. One earlier incident hid a later one, and a rise that began before
  the range was dated at its start. The earlier period's worst episode and its last one are now kept apart.
- In that model's live cluster, 2 of about 28 polls showed a move off a NAT's inside tap. A minute's first outside legs had been
  committed before their inside legs. A block that begins in a minute which some shard has not finished now gives no routes through a
  NAT, and its null figures raise no doubt.
- There, one stall of 251 ms hid a delay that tripled a quarter of an hour later, since it set the scale of both bounds. Terms are now
  cut off at the largest of the rise. That changes none of those, and can only lower the earlier mean.
- A chance burst two minutes before an incident became its start. Restarting at any block with more evidence than its run then
  cut a true first minute off. A run now restarts only after it has dipped.
- Blocks made of minutes and those from digests had different ends, so digests changed a note. Both are now aligned.
- An idle backup link passed for a new tap, which hid a move onto it. A tap is now known from the leader's samples too.
- The first version took 14 to 17 CPU-s for an hour of 140 taps, nearly all on one thread. `FalseLinks` searched a third tap for each of
  20,000 pairs in each block, though only doubted ones need it. With that mended and blocks on several threads, it took 3.4.

## Results

The week of `examples/week.rs` was timed on four cores of a machine with a load of 60, three times each. A week took 1.6 to
2.1 s and 2.9 CPU-s. An hour, which reads 100 minutes one by one, took 2.0 to 2.5 s and 5.3 CPU-s. The rise from 3.4 came with
the total's routes: to get two tables of routes, it decodes all four. That sink has no groups or systems.

With all mends, 16 generated steady hours listed nothing, in three ranges each. They include the seeds that had failed, so they
are no fresh sample. An hour of real TCP with steady loss listed nothing in the first version, which had no routes.

## Groups within links and systems

Records could answer this, but not for a week in 2 s. So summaries have two more tables, which drop all but their leaders
when full and bound the error, as the prefixes of failed handshakes did. Those now share the code. Failed handshakes are
left out, so that a flood from random sources neither fills nor slows them.

Not built: a subscriber's group on a link outside a NAT. The outside leg has only the pool's address, and its inside leg is
on another shard.

Bursts and both tables together take a replay's worker from 715.1 to 716.2 instructions a packet. That replay has no groups
and no systems, so the cost of filling the tables is not in it.
