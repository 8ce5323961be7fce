# The promises on the way to 0.7.0

A model that wrote none of the code checked four release builds: **A** is 3efa688c, **B** 44c14eb4, **C** c3b90c58 and **D** 78f35304. **Z** is 0.6.0. Later commits were not checked.
The check aims at what is new. Promises are numbered as in [the check of 0.6.0](promise-check-of-0.6.0.md).

## Method

Every node is its own process. Four live taps of uneven load send 8,000 packets a second and a SYN burst; in most runs one is 3 s late. A history records what taps sent and were told,
what `admin`, `status` and a reader's `report` answered, and when each file appeared. Records are held against the generator's truth and a fault-free run of the same build,
and reports against the records. Each node has a network namespace. Runs named `h-` are those of the earlier checks, with 14 taps and, but for one, less traffic. The checker is not in this repository.

Often a dozen runs or more shared three cores, with a steal time of 0.1 cores on average. Disks were in memory, but for one run of mix, so **slow syncs and unsynced writes were not tested**.
Lateness is not judged in runs that take away the sink, the only voter, all nodes or both copies. After `abandon`, missing packets and sums are not judged.

## Results

Of 98 runs on A to D, 79 passed; on D, 19 of 20. In 60 histories all 74 M acknowledged packets were in the sink once. Nine more lack what `abandon` gave up, and four are failures below.
No whole record differed from the fault-free one, and `status` counted the same late records as the checker. Totals leave out the `h-` runs.

| Found | Runs | On 0.6.0 | Now |
|---|---|---|---|
| Two nodes lose power, and the voter starts first, on a disk 9 s old. Doing what the other node then says lost 86,319 of 819,929 acknowledged packets, and doubled 1,401 records | two, two-old | The same | Since C the message says to copy the log, which loses nothing. **The voter still does not wait** |
| After a move of the sink and growth to three voters, the first voter's first disk and file ran as a second cluster, and the real voters exited | grown-move | No such command | Fixed in D |
| `abandon` confirmed 6 shards and left 3 stopped, when their owner was fenced meanwhile | abandon-empty, abandon-pause | The same, with 1 of 6 | Fixed in C |
| The only voter crashes between the edit of its file and `move-sink`, and the cluster stays stopped | move-1, lone-move, move-2 | No such command | Fixed in B for one node. **Open for two:** the voter exits, so `move-sink` finds no leader. Put the old sink back in its file |
| File taps that resume across the upgrade give needless `after_gap` marks: 319 and 253 of 71,395 records. Sums are exact | upgrade-files, which judges only sums | | **Open** |
| The founder loses its disk just as it founds, and the nodes wait. Removing `nodes/`, as they say, worked 6 times of 6 | found, founder | The same | As documented |
| `retire-node` refuses a drained node while another node's fault leaves copies unconfirmed | h-admin-faults | The same | Safe; repeat it |

The other failures were the harness's:

- In lone and wake, a paused node got SIGHUP when the launching shell ended. So wake's shards never went on.
- In lone-2, the other node's `status` was asked within a second of the voter's death, and still said `ready`.
- In move-1, 12 files were not copied, evidently since `cp` skipped a folder that a node had just made. `records` named the missing files. Later runs copy twice.
- admins crashed after a refused `retire-node`, and tight's first burst was too small to evict anything.
- h-stall-20-kill ran with 8 M packets a second on those cores, and fell behind. Its reports were also 4 packets short of its records, which was not traced. It passed with 200,000.

## Every run

A letter is one run on that build, and **bold** ones failed. Seeds lie between 7101 and 7228; the `h-` runs without random faults keep theirs.

| Run | What happens | Builds |
|---|---|---|
| mix; h-nemesis, h-nemesis-wild | Kills, pauses, cuts, old and empty disks, on 3 and 5 nodes | A A D; B B |
| power | All nodes are killed after each confirmed command, and a voter returns first, old or empty | B B D |
| twins; cut-twin | A paused or cut-off voter is replaced on another host. Others lose disks, and it returns | A A D; B |
| lone; lone-2; lone-dead | The only voter restarts, also without its sink, is copied, and is moved | **A** B; **A**; B |
| grown; grown-move | One voter grows to three, and returns on its first disk | A; **A** D |
| two; two-old; two-copy | Of two nodes, the voter has an old or empty disk | **A**; **A** **Z**; A C D |
| admit; dead-tap; early | Nodes are added during a failure, cut from a tap, or beside a dead or never started one | A D; A; A A |
| admins; h-admin-faults; h-voters-swap, h-leader-sleeps, h-cut-joiner; h-tap-admin-faults | A fault in each change of members or taps | **A** A; **A** **Z**; A A A; C |
| wake; back | Both holders are away, `abandon` is refused or not given, and one copy returns | **A** A D; A |
| retire; files | `retire-node --lose-data` and `abandon` through a leader's fault, also in a sink outage | A; A |
| abandon-empty; abandon-pause | A holder returns empty, and a node is paused in `abandon` | **A** C D; **A** A C D **Z** Z |
| found; founder | 42 foundings with a fault in each, of which 40 formed and equalled `analyze`; the founder's disk is lost | **A** **C**; **A** **Z** |
| move-3, move-5; move-1; move-2; lone-move | `move-sink` with a fault in the middle | A D, A; **A** B D; **B** **D**; **A** B D |
| stale; lone-back | The sink moves away and back, while nodes keep old files | A D; D D |
| upgrade; upgrade-move; upgrade-files | 0.6.0 is killed under load on 1, 2, 3 and 5 nodes: with a sink outage, a dead tap, an empty disk or a late node | A A A A A D D; A; A C |
| spans | Files, cut apart or not, from agents that are killed while nodes fail; one run has no fault | A C C C C C D |
| pipes | Live pipes that are sound, held up, lossy, sparse or 1 s slow, while nodes fail | A A A A A D |
| refused; h-agents-twice; h-stall-20-kill | A tap is cut off for 45 s, replaced or stalled, while nodes fail | A; B; **B** C |
| tight | A SYN burst in little memory, with a kill and an old disk | **A** B |
| h-publish-kill; h-sink-empty-restart | Kills as files are published; an empty directory in the sink's place | A; B |

## Verdicts

"Held" means in these runs. It says nothing of the [known issues](../docs/known-issues.md), which were not rerun.

| Promise | Verdict | Evidence |
|---|---|---|
| P1, P2, P7, P9 | Held on D. Broken on A | grown-move and two-old. With two nodes it rests on the operator's copying the log |
| P3 | **Broken on D**, with two nodes | move-2: up to 50 s. Where lateness is judged the worst was under 30 s, but for the overloaded run |
| P4, P27 | Held | Every history. In pipes and refused, no record that reports use lacked packets of its own taps, early pieces aside |
| P5, P30, P32 | Held | tight: 2,403,144 evictions in both `status` and the sink, and 51 of 72 MiB, sampled every 2 s |
| P6, P10, P23, P41, P42 | Held | mix, twins, admins, the `h-` runs. A drained node was retired before it stopped |
| P11, P44 | Held on C and D. Broken on A | abandon-pause; wake, back, power |
| P17, P37 | Held, but for the upgrade's marks | spans: records and four reports equal those of `analyze`. Whole records equal those of the uncut files |
| P19, P22, P54 | Held | Finished minutes had their final sums after 35 s; not judged in the first runs on A. Reports add up to the records |
| P20, P21, P25, P36, P38 | Held | refused: 62,550 refusals in the history, the spool and `report taps`, through three changes of leader. h-agents-twice; h-stall-20-kill on C |
| P24 | Held | Every later piece names a first one, unless that was abandoned. Joined rows only in the `h-` runs |
| P45, P46, P47 | Held | h-tap-admin-faults; power, for `max-lag` only; move-2 |
| P50 to P53 | Held | No file changed; the moves and outages; no reader of a sound sink was told of damage |
| P63 | Held from 0.6.0 | upgrade. Older releases were not tried |
| New: one process for each name, admission, founding, unwatched spans, fresh frames | Held | twins, lone; admit, dead-tap, early; found; spans; pipes |

**Not checked:** P8, P12 to P16, P18, P26, P28, P29, P31, P33 to P35, P39, P40, P43, P48, P49, P55 to P62, and P64 to P69.
Nor were S3, NFS, real capture tools, pcapng pipes, `--adopt-data`, `move-sink --at`, or the columns that summaries gained in version 4, apart from refusals and abandoned minutes.
