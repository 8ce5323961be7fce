# The testers of 0.8.0

All were models that wrote none of the code. Each find has a file among [the bugs](known-bugs.md#found-in-070-or-in-its-fixes), or a paragraph in that of the fix which caused it.
Steal time was 1 to 42%, so few deadlines were judged.

## On 0.7.0

| Part | Finds | The worst |
|---|--:|---|
| Recorded histories, commits and disks | 5 | A leader without its sink hid drops. `restart safe` beside a hung disk |
| Backup, restore, upgrade, certificates and admin commands | 7 | A retired node took 93,018 acknowledged packets. One bit of a hash key made 16% of the records wrong |
| Reports, and the analysis of real Linux TCP | 13 | One-way connections that wait after their handshake counted twice. Unknown loss read as 0% |

The histories checked 38 of an outside list's 141 promises, and 23 in part. Nothing was evicted or paused in them, so memory pressure and overload were not checked.
Over 130 power cuts that dropped or tore unsynced writes, on 1 to 7 nodes, lost and doubled no acknowledged packet.
Without AVX2, under qemu, agents, `records` and `report` gave the same results. `node` and `analyze` were not tested so, since qemu refuses their call about huge pages.

## On the fixes

| Fixes | Finds | Caused by a fix | The worst |
|---|--:|--:|---|
| Safety, runs, revocations and the console | 6 | 5 | A flipped bit let a revoked key in |
| The sink, retention and shipping | 5 | 4 | An older copy was still accepted in a race |
| Agents and capture | 9 | 8 | One stray SYN ended the watch for darkness |
| Clocks, deadlines and Kafka | 5 | 5 | Some wrong clocks were no longer corrected |
| The analysis and links | 6 | 6 | One lost SYN-ACK nulled the RTT |

What is left of these is among the known issues or [the costs](cost-of-the-fixes.md). The fixes of these finds were rerun with the testers' scripts, and one more model read them, but no tester has attacked them.
One tester read all unsafe code in `capture`, and found it sound.

Checks that they found weaker, and that are not restored yet:
- `a_mirror_stays_dark_through_restarts_…` no longer proves that the agent's own file is enough.
- The slack for frames that two agents stamp differently [fell from 1 ms to 5 µs](bugs/takeovers-counted-movable-frames-twice.md#the-fix-made-an-upgrade-a-gap), and that case became an expected failure.
- `tools/verify` takes its expectation of late handshakes from the product's own function, and still allows an excess for `ambiguous` pieces.

## Runs after the fixes

All ran beside other work.

| Check | Build | Result |
|---|---|---|
| The outside scripts of 0.7.0's bugs | 63f385c7, lightly optimised | 84 of 92 pass. Six show known issues: two of slow nodes, two of memory and two of early records. Two have a mock broker that lacks Fetch, and pass once it has |
| The outside scripts of earlier bugs | 8aff3c7e or just before, likewise | 80 of 81. The other ran out of time, and passes with a release build of f0ae896e |
| The outside cases | f0ae896e | 274 of 274 |
| The accuracy gate against 0.7.0, seed 7101 | f0ae896e | Passes, with its limits unchanged |
| 500 seeds each from 16,000, 1,200,000, 2,200,000 and 4,200,000 | f0ae896e | One fails: 2200367 is `LateForASite`, as with 0.7.0 |
| `scripts/upgrades.py` from 0.6.0 and 0.7.0 | f0ae896e | Every acknowledged packet is in one record. One of four runs failed, because 0.7.0 itself had marked 362 records `unwatched`. The script now gives it `--complete`, and both runs from 0.7.0 pass |

## Leads

None was shown twice. Those of readers and shippers [have been tried](known-bugs.md#suspected-wrong-answers-that-were-tried).

- After `abandon`, two successful handshakes of the minute before were booked as failed. After founding anew, reports lacked 5 to 8% of the packets, and `report gaps` had no row.
- A leader with a shorter period of retention may sweep by outdated `nodes/*.keep`. SeaweedFS lists emptied folders for 20 s, in which `ship` refuses to start.
- A retired key may still send revocations and clocks. `revoke` counts the file's voters. `add-tap --site` brings back retired taps.
- A takeover just as the second of two nodes returns left packets that neither agent called counted. Nothing was lost.
- A hung spool disk blocks an agent's supervisor, and a hung write of revocations the taking up of certificates.
- One tunnel frame to a second address ends the watch of each VXLAN sender. A router's own interfaces in a pipe are not watched one by one.
- A reader does not notice if `connections/` or `summaries/` alone is unmounted. A search of pseudonyms without the key is not refused.
- Lone SYN-ACKs now stay dormant: 1.5 M of them at 128 MiB marked 371 unrelated records `after_eviction`.
- With a mirror that drops, zero-window stalls gave an `rtt_max_us` of 340 ms for 40. Seen only from the server, a connection that is reset without data is `half_open`.
