# The layout and the vocabulary

## The problem

A review of ea96e91 found the data path sound and the code hard to check. `export` had five jobs, so the "pure" cluster logic pulled in
tokio and an S3 client. The agent depended on the whole cluster to get its buffer. `Tally` named six types and `Link` five, and sequence
numbers, node and shard ids and both clocks were bare integers. Resuming connections and booking events were about to change the tracker
and the protocol, so this came first: c7b1de1 is the code before, and 0d5078f the code after.

## Where we left the review's proposal

| proposed | done | why |
|---|---|---|
| Parquet encoding in `record` | `export` stays as the pure encoder, and `sink` takes the I/O | `tcp` depends on `record`, and would have been built after Parquet |
| `timing` inside `protocol` | a crate of its own | `config`, `net` and `consensus` need the constants and none of the messages |
| a type for each clock | `SteadyTime`; capture time stays `u64` | mixing needs only one of the two to differ. `steady + capture_us` still compiles, as durations are `u64` too |
| one median, varint and interval set | one `Grid`; the others stay | the three medians differ (upper value, midpoint, element), and the varints are different stored formats. Replacing export's by postcard's cost about 6 instructions a lone SYN |

`SeqNumber` has no `<`, `min` or `max`, because wrapping order is not transitive. 82 fields in `tcp` are still public within the crate:
several groups of modules write `HalfConnection` and `FullState`, and closing them needs a redesign.

## How we knew that nothing changed

| what | compared |
|---|---|
| records and reports | sorted output on 221 sets of captures: 223,766 records and 9,915 report rows |
| a connection's stored state | its hash after each of 1.63 M sightings, half of them corrupted |
| slices and deltas | the hashes of 420,155 and 88,413 |
| the cluster's logic | the simulator's traces of 300 seeds, 94,196 lines |
| speed | instructions of `analyze`: 3,402.5 M before and 3,403.0 M after |
| `bench`, four runs each in turn on an idle EPYC | 4.46 to 4.77 M packets per CPU-second before, and 4.29 to 4.75 M after; the medians differ by 1% |

Renaming by pattern nearly changed a released format: `Event::Answer` is also a key in a tap's history. It also turned "their" into
"tsuccessor" in a comment.

## What a new reader still tripped over

A reader with only the repository followed a packet and a failover, and listed 16 things. The worst were ordinary words with two
meanings, which the review had not looked for: `epoch` was a node's and a shard's, `step_us` a length and an instant, and `Horizon` how
far a shard may go and how far it had gone. The manual's packet path also read as one commit, where there are two. 3f2113e mends them.
The reader's one suspected bug was the manual's: no rule fences a node for loading slowly, only for not knowing its shards.

## Old words

Older entries of this journal use the words on the left.

| then | now |
|---|---|
| `track`, ledger, steward, owner (the thread) | `conntrack`, cluster state, controller, worker |
| piece, blob, bundle | object reference, object, pack file |
| offer, claim, answer, verdict, books | data, shard ack, ack, ack status, counters |
| waive, deaf, respite, muster, heir, handicap | give up, cut off, cool-down, start-up wait, target, load shedding |
| lane (in `tcp`, `conntrack`, a tap's buffer) | vantage, sibling id, shard queue |
| print, mirror, short cut, probe | fingerprint, duplicate filter, fast path, RTT sample |
| sender, tracked, trouble, leap, stray | half connection, full state, loss state, discontinuity, outlier |
| family, doubt, cast | sibling set, taint, propagate |
