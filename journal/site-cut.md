# A site cut off, at 109 M packets/s

At 7f6cf15, a site that was cut off for 20 or 28 s cost no packet and changed no record. It did make **over 6 M records miss the
30 s deadline**. A site that stayed away made records partial and named only its own taps, but **most of its refused packets never
reached the spool**.

## The problem

At ea96e91 a cut of 15 s had 470 M packets refused, and healthy taps were given up on. [Waiting for
`max-lag`](giving-up-on-a-tap.md) cured that in the simulator and at 150,000 packets/s. Neither has a backlog of 20 GB to
catch up on with a third of the nodes gone.

## Method

Virtual AMD EPYC machines on shared hosts, joined by tunnels. Sites A, B and C each had three nodes and three tap machines of 8 cores,
with round trips of 10 ms (A to B), 30 ms (B to C) and 40 ms. The five voters were two, two and one, and the leader began in A.
SeaweedFS ran on three more machines, each a gateway, 10 to 30 ms away and never cut off. All settings were the defaults.

    crosstap tap --name FIRST..LAST --live --history FILE \
        --generate full,taps=36,packets=288,scale=0.125,duration=130s,start=START
    crosstap verify SINK --sample 100 --profile PROFILE

Every run had a new cluster and the same traffic: 14,194,775,794 packets in 54,447,738 connections. A cut drops everything between
one site, taps included, and the rest. The fault test's checker holds every record in memory, so separate scripts checked these:

| Promise | Check |
|---|---|
| Counted once | Each slice in the taps' histories has one answer, for as many packets as were sent. The counted ones add up to the sightings of all records in the sink. |
| One record | DuckDB finds no two records with the same endpoints, ISN and first time. No file changes or vanishes. |
| Never silently wrong | Every whole record is in run 1 too, by a hash of all its columns with times taken from `start`. One key in 100, or 543,185 connections, is held against the generator's truth. |
| Within 30 s | A file's time is when a listing, repeated after 0.15 s, first showed it. That was at most 1.22 s after its `LastModified`, which has whole seconds. The 30 s run from when the last tap's watermark could be heard past the last packet, or 30 s into a longer cut. |

## Every run

The first three checks held in all eight. Each was run once, and speeds vary between such machines. The worst delay runs from
a record's last packet, and 18 s of it is the idle timeout.

| | Fault | Refused packets | Partial for a gap | Worst delay, s | Late by the sink | Late by `status` |
|---|---|--:|--:|--:|--:|--:|
| 1 | None | 0 | 0 | 24.8 | 0 | 0 |
| 2 | A, with the leader, for 20 s | 0 | 0 | 48.1 | 6,375,913 | 6,250,050 |
| 3 | None: the cut was scheduled too late | 0 | 0 | 24.2 | 0 | 0 |
| 4 | A for 65 s. By the same mistake, B was cut off while the cluster formed | 2,399,064,645 | 39,139,810 | 53.0 | 8,109,549 | 8,056,608 |
| 5 | B for 20 s | 0 | 0 | 47.0 | 6,546,239 | 6,505,833 |
| 6 | The leader loses power for 10 s, and later another node for 2 s | 0 | 0 | 25.2 | 0 | 0 |
| 7 | C for 28 s | 0 | 0 | 53.0 | 6,956,153 | 6,835,909 |
| 8 | B for 50 s | 1,852,708,842 | 34,992,092 | 52.5 | 8,066,221 | 8,019,992 |

- Runs 1 to 3 and 5 to 7 gave the same records in every column, and the whole sample was exact. In each, 1,638 records are
  partial as `ambiguous`, which comes from the traffic's reused ports.
- In runs 4 and 8, only the absent site's 12 taps were given up on, refused or named, and that began 30 s into the cut. They were live
  again within 1.2 s of its end. In run 8, 12.8 M records that began an idle timeout after that were whole.
- `status` counts 0.6 to 2% fewer late records than the sink's times. That is at most 0.3 s of records, about the precision of the method.
- No node's resident memory passed 1.4 GB.

## What failed

**The spool lost what the buffer had kept.** When the site came back, its taps still held every packet, and had them all refused
at once. Refused slices leave the buffer for a queue of 256 MiB in front of the disk, and the rest is thrown away. The spools got 709,946,014
packets in run 4 (30%) and 657,989,268 in run 8 (36%), though none was full. No log line or warning in `status` said so, only the
metric `crosstap_tap_unspooled_packets_total` and the agent's last lines. The fault test's taps never hold that much, and it does not read spools.
bcf80c2 is the remedy. These runs came before it.

**Waiting breaks the deadline.** Every late record's last packet came in the 21 s before the cut. All watermarks had passed it, so its 30 s
were running, and it could not close until the wait ended. This is the [known cost](giving-up-on-a-tap.md), and it is about 20 s of
all records for each cut. The fault test excuses these until 12 s after the wait. They took up to 11.2 s here, against about 3 s at light load,
with nodes that were otherwise four fifths idle. A busier cluster would miss that too.

**Three nodes were fenced with no fault injected on them, and no log says why.** One machine's node was fenced in runs 1 and 5, and another
11 s after the cut of run 7 had ended, in the middle of catching up. Each was back at once, and nothing was lost. The machines
may have stalled; the controller does not log which of its rules applied.

**A power loss took longer than at light load.** In run 6 a tap went 5.5 s without an answer from one shard, where the fault test allows 4 s.
With no fault it was up to 4.2 s.

## The fault test, on the same code

All 68 scenarios passed, once, on a machine that was busy with builds. One pass was empty: the tap of `tap-stalled-45s` woke after 23 s,
probably because the shell that had started the test ended and its process group got SIGCONT. Nothing was given up on, and no check minded, since
they allow a gap and never demand one. Played once more in a session of its own, it passed with 78% of its records partial.

Not tried: 140 taps, taps at the full 40 Gb/s, a SYN burst during the cut, or a sink inside the absent site.
