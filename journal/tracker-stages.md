# The tracker's stages

## Problem
In 0.6.0, 27 files of `conntrack` imported each other in a circle. Booking, dormant connections, early exports and patches were all methods of
`TrackerState`, so each could touch every other's fields. Closing a connection marked its record, showed it to one reader, took the marks off and
showed it to the next. And records left by two ways, one at a time or as bare rows, so each of four adapters had five methods.

## Design
| part | owns | reads |
|---|---|---|
| `schedule::Timeline` | horizon, clock and timeouts | |
| `table` | entries, index, brief log, dormant pages, filters, the baselines' bytes | |
| `changes` | patches and removals | one table |
| `marks` | outages, tunnels, unwatched time, early pieces | a record and a window |
| `dormant` | three tables, and what was evicted from them | `Closed` |
| `booking` | nothing: a `Bookkeeper` borrows the baselines and the marks | `Closed`, or one entry |
| `track` | the order in which they are told | packets |
| `checkpoint` | the order of a delta's parts, each of which its owner writes | everything |

The largest circle of imports is now three files.

**Marks are a value.** `Marks` computes the reasons and the missing taps beside a record. A booking asks only for their scope, and the record gets them
last, as it leaves. So nothing is saved and restored. `inspect` no longer sets the cache of overlaps aside, since that now counts at its largest.

**One way out.** `Output::write` takes a `RecordBatch` of up to 16 records and 128 narrow rows. `Exporter` is an `Output` itself, and so is a pair of them.

| option | why not |
|---|---|
| Queue the events, for marks and booking to read after a batch | An event would need a copy of the connection, or the entry would have to outlive its close. `Closed` is lent at once instead. |
| An event for progress too | Booking and early exports must act *before* a packet, and only in rare states. They stay three calls in `siblings`. |
| Bookings in the batch | They borrow their record's taps, and a link's booking borrows the record. |
| Only wide rows | It would undo what [lone SYNs](lone-syns.md) gained. |

## Cost and checks
Expiry, bookings and export together, in ns a packet, with both builds at once on one core:

| | before | after |
|---|--:|--:|
| `full` | 7.5 | 7.8 |
| `packets=10` | 47.0 | 46.6 |
| lone SYNs, with the end of the run | 172 | 132 |

That is one run each, and the last row is mostly the noise of fresh pages. Records and bookings had equal digests on all three, also with gaps, lost state, skipped
tunnels, early exports and a restore. With evictions they differed, but the order of keys had changed between the two builds as well, and it decides who is evicted.

The test that held batches against single rows needed the switch that is gone. `track/closing.rs` now closes 10,000 random handshakes both ways instead.
