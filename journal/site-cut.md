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
they allow a gap and never demand one. Played once more under `setsid`, it passed with 78% of its records partial.

Not tried: 140 taps, taps at the full 40 Gb/s, a SYN burst during the cut, or a sink inside the absent site.

## Again at 24b4a45

The spool now kept everything, and no healthy node was fenced. Catching up was slower, and one column turned out to depend on the time of day.

The method was the same, but nodes and tap machines had 6 cores, and the profile had `duration=100s,silent=160k`: 10,975,751,691 packets in
52,249,137 records, 2,031,384 of them later pieces. So the times cannot be compared with those above. Each run was made once.

| | Fault | Not counted | Partial | Worst delay, s | Late by the sink | Late by `status` | Last late record after the wait, s |
|---|---|--:|--:|--:|--:|--:|--:|
| 9 | None | 0 | 89 | 25.3 | 0 | 0 | |
| 10 | B for 50 s | 1,768,730,372 | 41,833,208 | 53.1 | 9,698,323 | 9,698,323 | 15.5 |
| 11 | A, with the leader, for 20 s | 0 | 89 | 48.1 | 8,652,678 | 8,632,912 | 17.8 |
| 12 | Power loss. **Void:** by mistake the check stopped all nodes in the middle | | | | | | |

- In runs 9 to 11 every counted packet was in the sink once, and no record twice. Run 11 had run 9's records in every column.
- `analyze` read exactly the packets that were not counted from the spools. 5,336,512 of them had overflowed a buffer, and the rest were refused.
- `report`'s connections and packets, used and left out together, were the records' sums in all three. In runs 9 and 11 so were its loss, handshake and
  path counts, and those reports' totals were equal. `handshake_retries` was checked only as part of all retransmissions.
  `report rtt` differed by 0.3% in `measured`. The runs began at different seconds of a minute, which may explain it.
- Only nodes that were cut off were fenced, each because "no report has come from it for failure-timeout".

**Catching up passed the fault test's 12 s,** for 86,515 records in run 10 and 1,511,080 in run 11. The cause is not known.

**5,051 whole records of run 10 are not in run 9.** Of them, 5,032 are first records where run 9 has a later piece with the same packets, which fits
[the exception](../docs/promises.md#3-partial-never-silently-wrong) for hidden tries. The other 19 have the same packets too, and the six that we read differ only in `lost_between`.
That needs no fault. With `gen` and `analyze` on `full,taps=36,packets=100,scale=0.0004,duration=25s,data=50%,loss=4%,pair-loss=20%`, one record changes
between `start=1799139780` and `start=1799139977`, and none when the start moves by 400 s. Booking, every 10 s, adds links to a list whose order seems to break ties.

**`verify --gaps` failed run 10,** on 228 of 500,896 connections. Its three examples are whole first pieces whose later packets all fell in the gap.
Those records are right, so there the fault is `verify`'s.

### Checks that became looser

| Check | What it now lets through |
|---|---|
| Whole records, in the simulator and the fault test | After a gap at any tap, a retried handshake's record is compared only in its times, sightings and bytes. |
| The cluster's test of an outage | A later piece of a connection that began well after the outage may be partial. |
| The tracker's test of outages | Its floor on whole records covers fewer of them. |
| Memory after a burst | It is looked at after 150 s, and no longer after 60 s. |
| The accuracy score | Null `reordered` is neither counted nor limited, so all nulls would score no error. |
| `verify` | Any number of connections may count twice if their first sighted packet is a repeated SYN, at any time in a run. Run 9 passed with 0.156% too many. |
