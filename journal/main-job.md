# The main job, and the number that measures it

## The problem

Turn the header feeds of 140 taps into exactly one correct record per TCP connection, on time. Full load is 875 M
packets/s, 3 M new connections/s, 40 M established ones, and a burst of 5 M SYN/s on top. We needed one number to
steer by that cannot be improved by moving work around.

| candidate | why not |
|---|---|
| packets/s of one node | rewards pushing work onto the taps, and buying cores |
| packets/s of the tracker alone | leaves out parsing, TLS, commits and export. They turned out to be most of the cost |
| records/s | nine records in ten are a handshake with no data, so it hides the per-packet path |
| **acknowledged packets per CPU-second of agents, nodes and export** | chosen: only the generator is left out, and a packet counts only once it is committed |

It is measured with full tables, with every answer checked ([method](benchmark-method.md)).

## The target

7 M, twice the best published figure for large tables (nProbe Cento: 3.3 M packets/s a core at 10 M flows, on one host
and with no crash recovery). An early probe suggested that it was in reach: 16 M packets/s for the tap's
encoding and 19 M for the owner, at 1 M connections, which together make 8.7 M. That probe had no parsing, no IPv6, no
I/O, no commits and a cut-down analysis.

## The baseline

Commit `f8d0d2a` is the first that ran the job end to end. `crosstap bench`, on a 32-core AMD EPYC
virtual machine that ran nothing else, three runs:

| | |
|---|---|
| packets per CPU-second | 2.57 M, 2.66 M, 2.77 M |
| agents, nodes | 177 to 187 ns and 183 to 202 ns a packet |
| wire bytes per packet | 11.14 |
| commit bytes per packet, each copy | 2.9 |
| resident memory per connection | 472 to 489 B, of which 218 in tables |
| worst record's delay | 20.2 s |

On a busy Intel Xeon with 2 MB of L2 cache a core, the same commit gave 3.93 M and 37,107 records/s.

## Wrong guesses

- We expected a quiet machine to beat a busy one. The processor mattered more: the work is bound by cache misses.
- Each crate's own benchmark promised about half the cost that `bench` then showed. Those ran hot and alone. A paced
  tap or worker wakes four times a second to caches that others have used. Later profiles corrected both explanations:
  the gap was mostly between [two machines](node-cpu-time.md), and the tap's cost is
  [instructions, not cache misses](grouping-at-the-tap.md#second-round-instructions-not-cache-misses).
- The first generator put 28 packets of a connection into each batch, which flattered the codec and the tracker alike.
  It now puts 8 ([generator](traffic-generator.md)). We have no carrier trace to say which is right.
- We feared commit traffic as the first limit. It is under a third of the packet traffic, and the burst adds 8% to it
  ([deltas](commit-deltas.md)).

## Where it stands

At `9613cbe`, in turn with the baseline on one quiet EPYC: 4.52, 4.56 and 4.80 M against 2.78, 2.81 and 2.99 M. That is 1.6
times the baseline and two thirds of the target. No single hot spot is left ([nodes](node-cpu-time.md),
[agents](grouping-at-the-tap.md)).

On the Xeon, single runs gave 6.5 M while the machine was busy, a few commits earlier, and 5.35 M when it was idle. We did not
find out why. The EPYC showed no loss over those commits.
