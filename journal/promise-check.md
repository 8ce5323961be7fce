# Checking the 69 promises from outside

This is the check that led up to 0.3.0. [That of 0.4.0](promise-check-of-0.4.0.md) came next.

A model that wrote none of the product checked the promises that the requirements and the manual of 0209a84 make. It used release builds without LTO,
and a harness that shares nothing with the fault test and is not in this repository.

**On 855d8e4, 66 held, P15 and P22 are broken, and P68 is not checked at its size.** No run lost or doubled an acknowledged packet, or gave a whole record
that differs from the fault-free one. Memory in the soak was [not quite flat](#the-soak).

The case that broke P22 was [fixed afterwards](bugs/late-count-after-a-stall.md). A review of that fix found that P22 is still broken the other way: after a cut of a tap from all nodes, too few were counted. That is fixed too.
The fix's author reran the harness.
In those reruns `set-lag` again froze the agent at a batch's end, and showed 417 records 40 s late. The harness's short rerun, of four histories and four commands, passes at b578988.

## Method

A *history* runs 3 to 9 nodes as processes, in network namespaces where links are cut. Most have 14 taps and about 60,000 packets a second, with
new seeds, one elephant and much port reuse. It records what taps sent and were told, what `admin`, `status` and `report` answered, and when each file appeared.
The records are held against a fault-free run of the same build, so a mistake that the tracker always makes shows only in the checks against a truth.

The *mixes* draw one event after another: 15 kinds of kill, pause, cut and old or empty disk; crash loops; disks replaced in turn; a node replaced; a
vote, site, address or setting changed with a fault in the middle; a stalled agent; a sink outage; an old file under a live tap's name; garbage on the ports.

Six shared cores ran up to 14 histories at once. At worst a thread waited for a core for about one second in one. Of 14 doctored outputs the checker
caught 13; the other needs a truth file that these histories lack.

## Verdicts

They are for 855d8e4, unless a row names another commit.

| | Promise | Verdict | Evidence |
|---|---|---|---|
| P1 | An acknowledged packet is in one record | held | every history; own counts on four busy keys |
| P2 | One record a connection | held | every history; `verify` on three profiles |
| P3 | 30 s | held | none late under one fault, but see `set-lag` [below](#runs). Late in sink outages, waits for voters and overlapping faults |
| P4 | Partial, never wrong | held | every history; tap gaps with node faults in them |
| P5 | Evictions are counted | held | a burst, and too many dormant connections, with failovers |
| P6 | Cuts and pauses | held | mixes; six partial cuts; a leader asleep for 70 s |
| P7 | A lost, damaged or old disk | held | mixes; flipped bytes, then another node killed |
| P8 | A lost site | held | the leader's site cut for 20 s and for 50 s |
| P9 | A power cut | held | all processes killed; the page cache was not lost |
| P10 | New copies after 10 s | held | none short after 14 s, and a second death then stops nothing. Broken until d3f345c |
| P11 | Both copies gone | held | stops, returns whole, and is partial after `abandon` |
| P12 | Failover in 4 s | held | fenced after 1.4 s. A blocked port, which is no silence, delayed answers by up to 7.4 s |
| P13 | A missed tap, a stalled commit | held | fenced after 2.3 to 2.5 s; a site cut from a tap made nothing late |
| P14 | A slow or full disk | held | syncs of 0.5 s and 20 s, and a full disk: commits under 3 s behind |
| P15 | Works while most voters are up | **broken** | Two of five are down, a third restarts, one returns: the four wait for the fifth. bd7767b chose that for safety. The other cases held |
| P16 | A panic stops one shard | held | fe9b77f with a planted panic; frozen shards not tried |
| P17 | Equal to `analyze` | held | files with hostile keys under a mix; killed file taps |
| P18 | About 20 s | held | at most 20.4 s from the last packet with no fault (3540ccc); an agent and the leader killed together |
| P19 | In reports within 30 s | held | a reader every 4 s; only finished minutes are judged |
| P20 | A late tap loses nothing | held | stalls of 3 to 20 s; 40 s with a longer `max-lag` |
| P21 | Giving up on a tap | held | after 25 s of stall, and 3.7 s after a death (73f877f) |
| P22 | Late records are counted, and no others | **broken** | A tap stalls for 40 s under a `max-lag` of 1 m: `status` counts 320 to 1,543 late, and a delay of 40 s, where the worst was 27 s. It never counted too few. Other totals are exact |
| P23 | Node faults make nothing partial | held | mixes without stalls; all nodes down for 45 s |
| P24 | Pieces are linked | held | silences through failovers; joined rows across upgrades |
| P25 | A stopped agent is a gap | held | stopped, killed and replaced agents |
| P26 | Overflows are gaps | held | ring, buffer and carrier; not a real card's drop counters |
| P27 | Partial records say why | held | `other_taps` equals a run without that tap. New connections are whole only 298 s after a gap, by `after_gap` |
| P28 | Ambiguity and limits | held | `verify` on `nat`; random segments on one key |
| P29 | Exact sightings, and nulls | held | `verify`; own count of frames |
| P30 | The memory budget | held | peaks of 74 in 96 MiB (3540ccc) and 77 in 80 MiB (3ddf449) |
| P31 | Half-open ones go first | held | a burst evicted 1.2 M, none established |
| P32 | After an eviction | held | as P5 |
| P33 | The guide's sizes | held | first row only, at the 288 MiB that it now advises, not 256 (fe9b77f); a small budget is refused |
| P34 | Even shards | held | `nat` and `collide` |
| P35 | The books balance | held | every sample of `status` |
| P36 | Spools | held | their packets equal the refused, dropped or pending ones in number |
| P37 | A file tap resumes | held | many kills, and across upgrades |
| P38 | A new agent fences the old | held | ten takeovers among node faults |
| P39 | Old traffic is refused | held | |
| P40 | Stopping an agent | held | 15 s and a spool; a recording gives up after 60 s |
| P41 | Changing nodes under load | held | mixes |
| P42 | Drained and retired nodes | held | |
| P43 | A rolling restart | held | |
| P44 | Commands apply once | held | the leader paused in mid-command; mixes |
| P45 | Adding and retiring taps | held | counted 5 s after `add-tap`, which is 3 s and a batch; `after_gap` as in P27 |
| P46 | `admin set` | held | with the leader killed, and a restart of all |
| P47 | Other settings or sink | held | three settings, and a sink |
| P48 | One wrong clock | held | a tap's and a node's, an hour ahead; steps not tried |
| P49 | `reset-time` | held | |
| P50 | Files never change | held | every history; nodes killed at the rename |
| P51 | A sink outage | held | directories and a mock S3; the outbox was never full |
| P52 | The marker | held | unmounted, moved and replaced |
| P53 | Damaged files are named | held | five ways, for records and summaries; no false alarm during faults |
| P54 | Reports add up | held | every history; all rows equal in two |
| P55 | Reports without a tap | held | the bounds held the truth for three taps |
| P56 | Lossy and dead links | held | written TCP through three taps, not a kernel's |
| P57 | Views equal `--joined` | held | 63 columns of 100,000 rows in both engines. Broken until fdb7f81 |
| P58 | Health | held | no leader, a stall, a missing tap, no sink. Broken until ffa21a0 |
| P59 | Mutual TLS | held | another authority, TLS 1.2, no certificate, garbage; no bad frame from a real peer |
| P60 | A tap's credentials | held | the commands refuse them; no altered client was tried |
| P61 | Private files | held | only the empty marker that `init` makes is open to others |
| P62 | The console | held | token, host, methods, loopback, CSV |
| P63 | Upgrades | held | from both releases, killed under load and four times while starting |
| P64 | Other versions are refused | held | both old agents, and a record file of version 99; no old node |
| P65 | Every frame is accounted for | held | 20,000 mutated frames |
| P66 | Damaged input | held | truncated, interrupted, a missing file; reported drops on 3ddf449 |
| P67 | Bad settings | held | 23 values and lines |
| P68 | Full load | **not checked** | Its shape held at a thousandth: 21 nodes, 140 taps, a burst, the leader killed (fe9b77f) |
| P69 | About 1.5% wrong | held | 79 of 5,985 retransmissions, 1.3%, on fresh captures of seed 91169 (fe9b77f) |

## New promises since 0209a84

| The manual now says | Verdict |
|---|---|
| Records do not wait for a tap, and are marked `tap_behind` | held |
| A connection that begins soon after a gap has `after_gap` | held; that none is missed was checked only through P4 |
| After `restart safe`, any node or disk may go | held |
| Crash loops, blocked ports and pending voters stop nothing | held |
| A recording is turned away from live taps | held |
| An agent buffers before it has reached a node | held |
| `/health/data` follows the data | held: 503 after 10 or 11 s |
| `records --joined` joins across the upgrade from ea96e91 | held, to within 1% of the rows |
| Strays are evicted first; a narrow link is given up; idle HTTP connections are bounded; no cluster is founded over another; a node publishes only to a confirmed sink; a file holds one day | held on 3ddf449, by the bugs' own reproductions |
| `--tunnel-ends`, dark mirrors, LRO, doubtful spools, the bound on the open batch, the console's new views | not checked |

## Runs

*Commands* are the 22 checks of commands, files and single faults.

| Commit | Runs | Failed |
|---|---|---|
| 3540ccc | 50 histories, 22 runs of commands | P15, P57 and P58. `dies-restart-all`: 979 records up to 3.3 s late, with a dead tap and all nodes restarting, which is outside P3. Faults of the harness: 3 histories and 6 commands |
| 7646716 | 5 commands | P15, cured by 08b6fb5. `--joined` gave 44,670 rows for 37,961 across an upgrade, cured by fdb7f81 |
| fe9b77f | 5 histories, a soak, 4 commands, accuracy | one history, in which the harness declared a sixth voter |
| 3ddf449 | 6 histories, 7 commands, 25 reproductions | P10, twice: a second death 14 s after the first stopped 2 of 24 shards, which 0209a84 survives. Forged tunnels, which are open by default |
| e30c3e5 | 2 histories, a soak, 1 command | none |
| 73f877f | 53 histories, 22 commands | P10. The marker's mode. A link's loss of 140 for 141: the last lay in time that the report leaves out for a gap |
| 855d8e4 | 58 histories, 22 commands | P15, three times. The three below |
| e1a8da4 | 5 histories, 4 commands | P22 again: 1,420 counted, none late |

- `set-lag` once showed 375 records 41 s late, in three runs. That was put down to the harness's reckoning, which is [only part of it](bugs/paused-as-it-seals.md). An agent writes a batch to its history before it seals it, and was frozen between the two.
  An agent that is made to stop at that very write gives the same picture: one batch's records 40.5 s late by the history, and none by `status`.
- One of three runs that freeze it in mid-batch, with the leader killed, marked 243 records `tap_behind` that began after the stall. That was [fixed afterwards](bugs/needless-tap-behind.md).

- In one mix, a new node was started while a cut held up its `add-node` for 7 s. It exited as "not a member" just as the command succeeded. The manual says to add a node
  first. Nothing was lost or late.

The harness allows `status` to count any record that took over 28 s from its packet, so P22 was found by reading the figures of runs that passed.
Some runs with truly late records also count up to 200 too many.

## The soak

Two soaks ran a mix for 30 minutes on five nodes, with about 100 events each. Every packet was counted once (112 M and 92 M), and no whole record was wrong.
Records were late only in sink outages (1,468 and 931, by up to 3.8 s). The figures are medians of five minutes, at e30c3e5. Two nodes were never restarted.

| | minutes 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|--:|--:|--:|--:|--:|--:|
| all nodes, MiB resident | 186 | 190 | 199 | 195 | 191 | 188 |
| all nodes, threads | 105 | 114 | 116 | 114 | 121 | 118 |
| all nodes, descriptors | 305 | 314 | 338 | 332 | 339 | 340 |
| all nodes, MiB on disk | 4.5 | 5.6 | 6.1 | 6.2 | 6.3 | 6.2 |
| one of those two, MiB resident | 38 | 40 | 42 | 43 | 40 | 40 |
| the same, descriptors | 58 | 61 | 71 | 75 | 76 | 78 |
| the agent of 12 taps, MiB resident | 147 | 152 | 160 | 162 | 165 | 167 |
| the agent of 2 taps, MiB resident | 59 | 58 | 58 | 58 | 54 | 54 |

The nodes' sums level off once `resume-window` has passed, and the agents' threads and descriptors never change. **The larger agent's memory does not level off**: at fe9b77f too
it grew, from 155 to 175 MiB. It also holds the traffic generator, which was [one cause](bugs/growth-in-soaks.md). One node's descriptors crept up in each soak, and at fe9b77f its memory, from 37 to 45 MiB.
