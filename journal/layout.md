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

## One meaning for each name, and the last bare times

Before 0.7.0, `Entry` named six types, and `Queue` four. `Link` was two taps, a TLS connection and a tap's turns. In `tcp`, distances
between sequence numbers, timestamp ticks and microseconds were all `u32`, so the compiler could not tell them apart.

| in `crates/*/src`, without test modules | 22be0903 | af2f2d96 |
|---|--:|--:|
| names that are defined more than once | 109 | 19 |
| their definitions | 273 | 65 |
| bare integer times | 232 | 127 |
| those in `tcp` | 98 | 2 |

Both were counted by regular expression. A name is that of a struct, enum, trait or top-level alias. A bare time is a field, parameter,
constant, annotated variable or function outside `timing` with an integer type, whose name ends in a unit such as `_us`, `_ns` or `_s`.
Rates and bit sets of seconds are left out. The count misses integers with no unit in their names, such as the numbers of minutes and
the times in a batch's columns. An earlier count, whose method was not kept, gave 107 names and 164 integers.

Where the glossary has a word, the type with that meaning kept it. The others say what they hold, as `PackEntry` and `RingQueue` do.
Two aliases for a live frame were one thing, and became `LiveFrame`.

`Micros` has 64 bits, so using it in `tcp` would have grown every connection and changed the wrapping arithmetic. The macro that makes
it now also makes `ShortMicros` and `SignedShortMicros`, and two `ShortTime`s differ by one of those.

| what stays | count | why |
|---|--:|---|
| `Args`, `Options` | 2 names | each is a command's arguments, or what a crate's entry point takes |
| `Commit`, `Shard` and others in `state/v1`, `state/v2` and `codec/released` | 17 names | each is the same thing in a released format |
| the readers of released formats | 44 integers | they show the bytes as they were, and a test keeps a digest of the old states' field names |
| nanoseconds in `capture/live` and ERSPAN's clock | 37 | the time types hold whole microseconds |
| columns of records and summaries, and what feeds or prints them | 27 | the unit is in the column's name |
| certificates' times | 12 | they are whole seconds on the wire and in JSON, and a peer may send more than fits in microseconds |
| others | 7 | 128-bit arithmetic, a field that holds either a sequence number or a delay, a pcapng's scaled ticks, and a count of seconds |

The metrics of `node` and `console` each keep a one-line alias for a list of labels. In prose, *link* and *piece* still have a second
sense, which the glossary gives.

The renaming followed each `use` to its definition. It went wrong once, in a macro's argument, and the compiler caught that.
A type's name can also reach users: serde's errors say "expected struct Node", so the configuration's types state their old words.

| 8aa17983 beside af2f2d96 | result |
|---|---|
| `analyze` on 298 sets of captures, four of them generated with new seeds | the same 193,321 records |
| a shard's last deltas under those four profiles | the same bytes in 36 files |
| the simulator's traces of 50 seeds | the same 22,061 lines |
| instructions of `analyze` on 822,950 packets, three runs each under cachegrind | 1,966.8 to 1,968.6 M before, and 1,967.3 to 1,968.3 M after |

The renames that stayed outside the data path (8160a4c3, 9432eb73) came before both commits, and were checked only by the tests.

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
| `Feed` (in `slice`), `Output` (in `record`), `Link` (in `net`), `Piece` (in the codec) | `FeedBuilder`, `TrackerOutput`, `TlsLink`, `RunPiece` |
| `Kind`, `Table`, `Format` (in `report`), `Tables` (in `export`) | `ReportKind`, `ReportTable`, `TextFormat`, `SummaryTables` |
| `COPY_US`, `TIMEOUT_US`, `SURELY_RETRANSMITTED_US` | `COPY_DELAY`, `INITIAL_TIMEOUT`, `RETRANSMITTED_AFTER` |
