# Several commits in flight

## Problem
A node had one commit in flight. A slow copy held up the next commit, which then held all that had been analysed meanwhile, and was larger and slower.
A record waited for both. [Rationing the analysis](catching-up.md) limited that only after a wait for a tap. With little memory, a batch took
[several commits, one after another](full-load.md#a-quarter-of-the-memory), and the workers stood still through each one's round trip to Raft.

## Design
- The next commit is cut as soon as the last is sealed, up to four. While four are in flight, or those being stored fill one commit's memory, steps merge into the next.
- Every proposal begins with the oldest commit in flight, and takes along those behind it that are stored. So no entry can come before its turn.
- A commit is due when the slowest shard is an interval past the last cut. That one rule replaces the ration, hurrying after a takeover or a give-up, and going by the clock in a backlog.
  The clock is left for recordings, and for changes that a standing shard would hold up.
- A restarted node doubts each other node's next four commits, so `restart safe` comes about 6 s later. A report names all commits in flight. A panic or a fencing voids all.
- A shard that one commit in flight stores whole is not chosen for that again, and a delta names the assignment that its shard had at the cut.

## Measuring it
All tables are from the simulator, with [these switches](experiments/staged-upload.patch). Cells have the worst delay in seconds, for seeds 0 to 2 in order of size.

    FILEDIV=10 STANDING=9999 recover kill-leader --headroom 1.5 --sites 7 --shards 42 --pps 30000 --packets 150 \
        --late-tap --cutting 0.1 --upload-ms 500 --usable-kib 4096

The two switches bring small traffic into scale. Without `FILEDIV`, the fixed parts of record and summary files take about 40% of a link. With it files take 6%, as at full load.
`STANDING` makes small steps wait for their turns.

| | leader dies, headroom 1.5 | the same, 1.3 | site cut of 20 s, 3 | the same, 2 |
|---|---|---|---|---|
| one in flight, no ration | 22.7, 22.9, 24.5 | 24.8, 26.0, 26.7 | 28.5, 28.8, 29.3 | 30.3, 30.6, 30.6 |
| **four** | 22.9, 23.2, 23.2 | 24.7, 25.4, 28.8 | 26.8, 26.8, 26.9 | 27.6, 27.8, 27.9 |
| four, but by the clock while any is in flight | 22.7, 22.9, 24.2 | 24.8, 25.7, 26.6 | 27.4, 27.9, 28.0 | 28.2, 28.4, 28.5 |
| four, each in an entry of its own | 22.6, 22.8, 23.1 | 24.2, 24.5, 26.6 | 26.9, 27.0, 27.1 | 27.5, 27.8, 27.9 |
| four, and the staged upload | 22.2, 22.4, 22.4 | 22.7, 23.3, 23.3 | 26.3, 26.5, 26.5 | 27.1, 27.1, 27.2 |

So four in flight gain 2 to 2.8 s after a site cut. **After the leader's death they gain nothing** that turns have not gained already.
Sharing an entry gains nothing here either. It stays for nodes with little memory, which on real processes sealed a commit every 20 to 30 ms, about as fast as Raft accepted one.

**More commits lose where their fixed cost matters, or where taps do not take turns:**

| | leader dies, 1.5 | the same, 1.3 | site cut, 3 | the same, 2 |
|---|---|---|---|---|
| neither switch, one in flight | 27.0, 30.1, 32.3 | 34.4, 39.5, 48.0 | 29.4, 29.6, 29.7 | 32.6, 34.8, 36.2 |
| neither switch, four | 29.5, 31.2, 34.8 | 48.9, 50.8, 57.9 | 30.2, 31.1, 31.5 | 33.6, 34.1, 36.9 |
| before turns and slice format 3: one, with the ration | 25.5, 27.3, 29.1 | 33.8, 34.8, 41.6 | 28.6, 29.4, 31.0 | 33.0, 34.8, 35.4 |
| the same: four | 25.4, 27.7, 31.8 | 37.3, 39.7, 43.9 | 30.4, 31.0, 31.1 | 34.8, 35.7, 38.5 |
| the same, with a prototype of turns: four | 25.4, 25.5, 26.3 | 28.4, 34.2, 37.7 | 27.3, 27.4, 27.5 | 28.5, 29.2, 29.4 |
| that, and at most one step in a commit | 25.1, 25.5, 26.3 | 28.4, 35.5, 36.3 | 27.3, 27.4, 27.5 | 28.5, 29.1, 29.2 |

A cap on a commit's steps gains nothing, and was left out.

## Little memory
In `tools/sim/src/in_flight.rs`, one of three nodes is killed while the tables evict and every store takes 0.4 s. One run each:

| usable memory | one in flight | four |
|---|---|---|
| 1,000 KiB, no eviction | 23.6 s | 20.7 s |
| 600 KiB | 32.2 s, 402 late | 23.1 s, with 31% more evictions |
| 300 KiB | 41.8 s, 630 late | 29.2 s |

The run on separate machines with tables for a quarter of the burst has not been repeated.

A trace of `evict-and-kill` shows where its failover goes. After the fencing, a survivor first evicts from its own 32 shards to make room, and then from the 16 that it loads.
That is about 190,000 records, in over 30 commits, before the last new shard answers. The first rule for memory let a commit start only if its estimate fitted
beside those being stored. The estimate counts unencoded rows, and was three to four times the sealed size, so no two stores ever overlapped. Now only sealed bytes count.
What is left is the eviction itself, on the node's one worker thread.

| seconds without answers, on a busy machine | `evict-and-kill` | `resume-after-eviction` |
|---|---|---|
| by the estimate, two runs | 3.6, 2.9 | 3.1, 3.5 |
| by the sealed size, beside the second of those | 2.7 | 3.2 |
| the same, among 12 scenarios at a load average of up to 200 | 18.9, failed | 8.4, failed |
| the same, four scenarios at a time, at a load average near 100 | 3.1 | 3.4 |

On those starved cores 8 of the 12 scenarios missed a time limit, and none failed another check. Four at a time, those eight passed.

## The feeds' end
When all connections close at once, a node has about nine batches' records. In one file they go to one peer, and to the sink in one stream.
So a commit is now cut at a million records, and the pieces travel side by side. With `--pps 150000 --shards 140 --analysing 0.3`, `FILEDIV=3`, 7 µs of upload for each byte
and the limit in scale at 1,500 records, the worst delay was 22.6, 22.6 and 22.8 s, which is that of the time before the end. With one file it was 22.8, 22.9 and 23.0 s.
With uploads of a fixed length the end never had the worst delay, so the simulator does not show the 2 to 3 s that it cost on separate machines. The gain there is not measured.

## Fewer Raft entries
Each file's upload was reported in an entry of its own. Now one command carries commits and reports, and a report waits for the next commit.
Waiting keeps files in `status` for longer, and delays a search of open connections. So it lasts 10 ms for each other node, and ends before the other holder would upload the file again.

`crosstap-sim large 200 20` has 5,426 entries before, 5,442 with the new command alone, and **3,629** with the wait. Its 200 nodes commit every 2 s for 34 s, which is 3,400 of those.

## The staged upload, not built
The record file would go to the sink unseen while the deltas are stored, in place of its copy on a peer. The model has only the timing: the file takes no peer's link,
is staged in 0.5 s, and is completed in 0.1 s. It gains 0.3 to 0.8 s, of which 0.4 s is that assumption, and 2.1 s at a headroom of 1.3.
With files out of scale it seemed to gain 4 to 23 s.

The real thing needs multipart uploads that any node can complete or abort, a fall-back to the peer, and a rule for sinks in the owner's site. It would also make promise 1 depend on a bucket's
rules for unfinished uploads. That is too much for under a second. Look again if links must run over 85% full.
