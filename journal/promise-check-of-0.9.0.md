# The promises on the way to 0.9.0

A model that wrote none of the code checked two release builds: **A** is 6678324b, and **B** is 7f52e366. A second one [reviewed the checks](#review-of-the-changed-checks), and ran them on [the release candidate](#the-release-candidate). The checker is not in this repository.

No acknowledged packet was lost or doubled, and no whole record was wrong. The [finds](#finds) are in health, `status` and `report taps`.

## Method

Every node and agent is a process in its own network namespace. Three to 140 live taps send generated, uneven traffic, of 5,000 to 200,000 packets a second. A *history* records what taps sent and were told,
what `status`, `report`, `connections` and `packets` answered, what an IPFIX collector got, and when each file appeared. It is held against a fault-free run of one node, and against the generator's truth if nothing was lost.

Up to nine histories shared three to six cores with compilers, with under 7% idle time and no steal time. A probe noted when a sleep or a sync took 0.5 s too long. **Kills leave unsynced writes in place, so no power cut was tested.**
Lateness is not judged while the sink or several nodes are away, on overloaded links, or with changed timeouts.

The checker of 0.8.0 was brought up to date from the manual. These are its main concessions:

| It now allows | By |
|---|---|
| Inferred counts may be wrong on endpoints with late packets. Sightings, bytes, taps and times may not, and all other records equal the fault-free ones | [Late packets](../docs/record.md#late-packets) |
| A record with late packets has its 30 s from when its tap is heard. No other deadline moves | [Promise 2](../docs/promises.md#while-a-tap-is-behind) |
| `connections` lacks what only a tap that owes time has seen | Its figures trail by the slowest tap's lag |
| What an earlier agent has left, and the cluster refuses, may be in a record | It goes to a `doubtful` spool |
| Two agents in an outage can leave a needless gap | A known issue |

Thirty faults were planted in kept histories, and each failed its check. Two passed at first. One made a file 13 s later, which was still within 30 s, and now takes 16.
The other first hit a reading that had failed already, and then showed a hole in the check of clocks, which was closed. Five smaller concessions have no planted fault.

## The promises

| Promise | How it was checked |
|---|---|
| **1.** An acknowledged packet is in exactly one record | Taps' answers against the sink, and each pair of endpoints against the fault-free run |
| **2.** One record for a connection, in linked pieces | Pieces and `records --joined` against that run; `verify` |
| **2.** Within 30 s, also into the reports, and `status` counts what is late | Each file's appearance; a report every 3 s |
| **3.** Partial, never silently wrong | Whole records in every column. Marks, scopes, `after_gap` and `report gaps` against what taps lost |
| **4.** Evictions are counted, and nodes keep their budget | `status` against the records in SYN bursts; peak resident size |
| Node faults mark nothing. A stall of up to `max-lag` and a takeover lose nothing | Kills, pauses, cuts in each direction, old and empty disks, site cuts, changes of members and taps |
| Reports add up to the records, and asymmetry's bounds hold the truth | Totals and minutes; all rows against the fault-free run if nothing was late |
| Files never change. Taps' books balance, and a `lost` spool's packets are in no record | Checksums; `analyze` of the spools |
| `connections` lists each open connection once | A search every 4 s |
| *New:* `tap_behind` only during a debt or on late endpoints. Late packets are exact and count once. No other record waits | Stalls of 3 to 36 s, with and without a node's failure |
| *New:* a tap outlasts an outage on its disk, also if its agent is killed | All nodes down for 65 s, with buffers of 4 MiB |
| *New:* `packets` gives every matching packet, or names the tap that lacks some | Against the generator's frames, while nodes and taps fail |
| *New:* `copies = 3` outlasts two disks, or a site and a disk | Five sites |
| *New:* a declared NAT's legs give one row, and count once | Joined rows, pairs and reports against the fault-free run |
| *New:* readers add a gap that is found late | A pipe tells of its drops 45 s later, as the leader fails |
| *New:* readers miss a commit whose files are gone | Three deletions in a copy of each sink |
| *New:* IPFIX over TCP has each record at least once, with its mark | The shipper is killed, and the collector resets connections |
| *New:* clock offsets hold the truth, and no sound clock is named | All clocks right, or all up to 200 ms apart |
| *New:* the deadline holds on links with room to catch up | A site's cut and a node's death on links of 5 to 6 Mb/s |

Only the [scripts of earlier bugs](#scripts-of-earlier-bugs) touch these: capture from interfaces, dark mirrors, tunnels, ERSPAN, capture files, ClickHouse, Kafka, pseudonyms, retention, S3, moving the sink,
founding, `abandon`, `--force-vote`, `reset-time`, health, certificates, upgrades and the units.

**Not covered:** full load, accuracy, deferred and paused shards, the order of eviction, slow disks, XDP under faults, corrected clocks, one wrong clock among right ones, a lost direction, verdicts, links' losses,
an undeclared NAT, IPFIX over UDP, the console, metrics and alerts, and all features that came after B. B's several ClickHouse servers were not tried either.

## Finds

| What happens | Run |
|---|---|
| `/health/data` answers 200 while a tap owes time, even 50 s under a `max-lag` of 2 minutes | A script of an earlier bug, on A |
| The leader was cut off during a takeover. The old agent exited with 1, and spooled 8,771 packets as unanswered. All were counted once | members |
| Where most clocks differ, rows of `report taps` have different bases and too small an error. Two taps were 59 ± 2 ms apart, for a true 32 | mid |
| A new cluster that was starved from its start gave up taps before their first commit. `report gaps` had them missing since 1970, `exact`. One node with three taps did not repeat that | big |
| After an agent was killed on overloaded links, `status` missed 3,186 of 117,852 late records. Those were 1 s late | narrow |
| In that run `report taps` had 963,407 packets as refused, nearly all of which were in records | narrow |
| A node took 84 MiB of a budget of 80 | chaos |
| With six nodes in three sites, on links with exactly twice the need, a site cut of 15 s made records 8.2 s late. The guide asks for well over twice. With 2.5 times, in another seed, the worst took 25.7 s | budget |
| With 96 MiB, a stall of 12 s in a SYN burst gave `tap_behind` to 2.27 M of 2.46 M records, up to the run's end 50 s later. The manual allows that | burst |

## Every run

Seeds are given less 90,000, and **bold** ones failed at first. Those with a star then failed only by the checker's or the plan's fault.

| Build | Runs |
|---|---|
| A | gaps 103, sites 104, nat 105, ipfix 107, late 111, copies3 112, outage 113 and 124, latepause 115, natlate 116, sink 123, takeovers 125, tapadmin 211, smallbuf 212, lagkill 213, flap 214, nodes 215, nodepair 216, sitelink 219, rosink 220, stutter 221, longev 301, edge 302, disks 304, longlag 308, budget 309, big 411 |
| A | **stallsonly 101\***, **stalls 102\***, **lategap 106\* and 121\***, **packets 108\***, **clocks 114\***, **budget 122**, **long 201**, **members 210**, **sinkburst 217\***, **burst 218\***, **mid 303**, **wild 305\***, **chaos 306**, **narrow 307**, **big 401** |
| B | wild 501, late 503 and 504, gaps 505, sites 506, copies3 507, outage 508, sinkburst 510, packets 511, natlate 512, ipfix 513, lategap 514, clocks 515, none 516 |
| B | **narrow 502\***, **outage 509** |
| B, shorter | outage 509, 601 and 603 |

- long 201 had records 2.6 s late while syncs took 0.7 s, two agents were killed and a node restarted.
- big 401 had 21 nodes and 140 taps on three shared cores. Besides the find above, it refused 49,799 packets, had records 77 s late, and `status` counted 3% too few of those. Some marks failed checks that take a gap to cover all shards, which was not traced. 411 had six cores.
- In outage 509, a report just after the nodes' return lacked 1,994 packets. The history had kept only the end of its notes, so whether it warned is unknown. The shorter runs keep them whole.
- In 101 and 114 no two clocks agreed, and the tap that the others are measured from was itself shown as off. The manual says that of two taps, and the check now allows it for more. 101 was not checked again.
- 102, 305 and 502 misjudged when a tap owed time, 108 misread pcapng, and 106, 121, 217 and 218 asked for more than the manual promises. 106, 217 and 305 were not checked again.
- Eight more, 202 to 209, have no verdict. One had less than the least memory, and the others met a syntax error in the plans.

## Scripts of earlier bugs

On A, 167 of 187 pass as they are, among them 77 of the 81 from before 0.7.0.

| The other 20 | Scripts |
|---|--:|
| The product's: health while a tap owes time, the halves that late packets do not join, and slow reads | 3 |
| They met a deliberate change, and an adapted copy passes. Two of those were also run on 0.8.0, and fail there | 12 |
| Their Kafka mock offered no Fetch, so the client sent an old, uncompressed format. With that they pass | 2 |
| They pass with ClickHouse 25.8's engine, with a Debian root, or on a disk in memory | 3 |

Two adapted copies failed once: the mock still offered too old a Fetch, and an agent took 4 s to start on busy cores. One script that needs a planted panic was not run.

## Review of the changed checks

A second model, which wrote neither the code nor these checks, read every check that changed between A and 33f59ef3.

| Check | Verdict |
|---|---|
| The verifier joins halves | As strict. It joins only records with `tap_behind`, of which one is `one_way` and ends at exactly the number where the other's piece begins |
| The simulator's stalled pipe overflows only once it holds a frame | It loses fewer frames, and rightly: an empty buffer cannot overflow. On a busy link nothing changes |
| Four `should_panic` tests are gone | Their assertions are now in tests that pass. New tests that expect to fail are listed as known issues |
| `recounts.rs` | Stricter on wrong counts. **Looser** in that a connection may split into partial records, and nothing bounded how many are marked with bare headers and a far clock. It now allows 5 of 300 |
| Other existing tests; the fault test, the accuracy gate and CI's scripts | As strict; unchanged |
| 14 adapted scripts of earlier bugs | As strict about their bugs. Two no longer require that a search exits with 0. One now runs with `--outage-size 0`, and one takes the least budget from the node itself |
| The histories' concessions | Within the manual, but for three that are now tighter, and the one for clocks. The plan `budget` got more room after it had failed, and the guide now asks for that room |

The three were these. Halves that began before the capture were excused, and are now joined by the manual's rule. Lateness was not judged under changed timeouts, and now has the longest one plus 12 s.
A reader could fail in any way during several faults, and must now say that files are overdue.

The manual went from 60,000 to 34,000 words meanwhile. None of the promises above vanished. Promise 2 now also excuses slow reads and round trips near 300 ms, promise 4 has two exceptions, and a corrected clock has no error in `report taps`.
Five limits were put back. The worst loss was that links needed only "over twice" their rate, although twice had made records late. The README denied unmarked wrong records, which the known issues list.

## The release candidate

The second model ran 42 histories on 33f59ef3, once, with the tightened checker and new seeds. Sixteen at a time shared 12 cores, with 1 to 49% idle time and at most 0.1% steal time.
They had 274 M acknowledged packets and 12.1 M records. **No acknowledged packet was lost or doubled, and no whole record was shown to be wrong. 35 histories passed, and 7 failed.** None was run again.

Seeds are given less 10,637,600. These passed: long 1, big 2, edge 4, disks 7, wild 8, narrow 10, tapadmin 13, smallbuf 14, late 15 and 16, gaps 17, sites 18, sink 19, stalls 20, takeovers 21, lagkill 22, flap 23, nodes 24,
nodepair 25, copies3 26, outage 27 and 28, budget 29, sinkburst 30, packets 31, nat 32, natlate 33, ipfix 34, latepause 35, lategap 36, burst 38, sitelink 39, rosink 40, stutter 41 and none 42.

| Failed | What happened | Whose fault |
|---|---|---|
| longev 3 | Nodes took 81 to 83 MiB of a budget of 79 | The product's, and known |
| mid 5, stallsonly 6, longlag 11, clocks 37 | The check wants offsets with an error from `report taps`, and a corrected clock no longer has one | The checker's. So those rows were not judged |
| mid 5, read by hand | `report taps` had two clocks 35 ms apart, for a true 0.5. `status` was right at the end. The likely cause is that a correction of zero is not written, so that an earlier one stays. In clocks 37 all rows were within 4 ms | The product's, and now a known issue |
| longlag 11 | In 2 of 112 samples, 7 s after the start, `status` had two clocks 71.5 ± 0.2 ms apart, for a true 78 | The product's, and in the same known issue |
| members 12 | One search by `connections` lacked 210 connections and exited with 0. Only one tap had seen them, in a stall that had ended 5 s before. Nodes were failing, and `status` still showed its debt 1.3 s before the search | The check allows 4 s to pay a debt. The manual now says that the list lacks these |
| chaos 9 | 12,607 whole records differ from the fault-free run's, and 78,032 are whole soon after a gap | The checker's. The plan had shortened `idle-timeout` and set `resume-window` to 0, and the fault-free run keeps the defaults |

For chaos 9, `analyze` read the same traffic with an `idle-timeout` of 4 s. All 136,107 whole records that lay within the first time with that setting equalled its own, although 937 of them differ from the fault-free run's.
The records of other times were not compared in that way. The first whole connection after the gaps began as the window became 0.

Every promise in [the table](#the-promises) was covered, and so were these. The new checks have no planted faults.

| New promise | Result |
|---|---|
| `report routes` adds up to the established connections | It equalled `report loss --established` in all 40 histories without a NAT, and the joined rows in those with under 400,000 records |
| `report changes` names no link for a node's fault or a stall | It listed nothing in 25 histories. They are only minutes long, so a small false rise would not show |
| `/health/data` answers 503 while a tap owes time | All 732 answers did that came 13 s or more into a stall. With no fault it answered 200 |
| Halves count once | No history had any. The script of that bug, which failed on A, passes. One connection on 668,000 endpoints with late packets counted twice, as the manual allows |

What was not covered above still is not, but for health and those two reports. Nor are `connections` behind a NAT, and the deadline on overloaded links.
