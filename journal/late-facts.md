# What becomes known after its files have left

## The problem

Two kinds of fact came too late for files that are never rewritten.

- **A gap.** A pipe's tool may tell of its drops only once a minute, and a light ERSPAN mirror shows its loss only when it is back. Records that had left stayed whole.
  [No rule at the source can cure that](bugs/gaps-that-are-found-late.md).
- **A path.** Reports counted a connection as it stood after 8 to 18 s. On `silences,seed=203,taps=6,scale=0.01` they had 1,061 symmetric connections where the joined records have 1,074.

In both cases the fact is now written where it is found, and readers join it.

## Late gaps

| Option | Verdict |
|---|---|
| Rewrite the record files | Loaders and shippers have taken them, and the audit's checks rest on their never changing |
| Join the summaries' gaps to the records | SQL cannot read those, they expire apart from the records, and they do not say which timeouts held |
| Send the marked records again, to Kafka or as lines | A consumer that counts would count minutes of traffic twice |
| **One small JSON file for each gap** | Chosen. It has the times that follow from the timeouts, so a reader's rule is three comparisons |

The shard finds those times by bisecting the functions that mark its open connections, so the two cannot drift apart. In 40 random runs of 200 connections, every record that a reader
marked equalled that of a run which knew the gap in time, but for one reason. A later piece does not name its earlier taps, so it gets `earlier_tap_gap` from any tap that did not see it. A joined row drops that again.
A reader also cannot see that a gap on one connection taints the next on the same ports. That matters only if the gap is found long after its end, since otherwise both are marked anyway.

The file is named by a hash of its bytes, and its time of discovery is rounded up to a minute. So a thousand shards and the tap's repeats write a few files, and not thousands.

The join costs the views time, also without any gap. `failing-services.sql` on 2.5 M records and four shared cores took 4.0 to 4.9 s in DuckDB for 2.4 to 3.0, and 3.4 to 3.7 s in ClickHouse for 2.1 to 2.6.
Guarding the marks with a condition gained nothing, and neither did a second scan for the marked minutes alone.

Reports have only sums. They leave out all that the tap saw in the minutes concerned: exactly in its own rows, its site's and the total, and wholesale in other rows where that may be over a tenth.
My first version also emptied the links of that tap. That would have hidden a dead link, whose death can darken a mirror. Their stalls now stay.

## The final path

The count of an attempt was already replaced when it got further. That now holds for every connection, in every piece, so the special case for early counts went. The question was where to put the
replacement of a connection that is days old. These were judged on paper:

| Option | Verdict |
|---|---|
| In its first minute's files | Exact. But a flapping link would put a file into every minute of the last days in each node's commit, and the digests of those days would never be current |
| In the present minute's counts | The totals add up, but that minute has a connection of -1 and one of +1. This is [the 600%](booking.md#counting-once) again |
| Count a path only when its connection closes | A connection that stays open would be in no report |
| Keep the path of the first ten minutes, and widen the bounds for older connections | The answer can be known |
| **In the first minute for ten minutes, and then in a table of the present minute that names the first** | Chosen. Digests wait 15 minutes, so none is disturbed. Reports read on to the end of the sink, through its digests |

A baseline and a dormant entry now hold the counted handshake, path and taps. The dormant entry's list of earlier taps follows from those, and is left empty.
In `tracker load`, the tables grew by 6.5% and the deltas by 5% on `silences,seed=203,scale=0.3`, which is mostly dormant connections. On `carrier,seed=7,pps=100k,duration=100s` they grew by 0.0% and 1%.

## The bounds

They had missed the truth in three ways: attempts that a gap left undecided were not in the denominators, paused shards passed for a census, and a gap later in a connection's life changed nothing.
To find more, 14 generated runs were each repeated with five random gaps of 1 to 900 s. Each minute's rows by total, tap, site and pair were compared with the run without a gap, with and without `--established`.

| | Rows whose bounds miss the truth |
|---|--:|
| With those three mended | 2 of 31,055 |
| And left-out connections follow their taps too | 0 of 31,058 |

The two were pairs that a left-out connection joined only after it was counted.

The cost is wider bounds in the minutes before a gap, as far back as connections live into it. On `carrier,seed=2,pps=3k`, a tap that dies at 125 s gives the first minute 31 to 53% for a true 33.3%.

At first, a connection of over ten minutes was put in doubt only if it lacked bytes or a whole period's ACKs, because each gap would otherwise revise millions of them.
An independent check (a model) showed bounds of 0 to 0 for a true 50%. A change of route can leave no trace, so no such rule is sound, and it is gone.
What made it costly was the table of pairs: a row for each pair and first minute is about a row for each connection. Now only taps, sites, groups and systems hold that doubt,
and a pair gets the lesser of its two taps'. That is exact for a pair of the missing tap, and for a tap with itself, and wider otherwise. A connection is put in doubt once in its life.

## Left as it is

Two early records of one direction each can prove to be one connection. When they are due, the packet that ties them is still at the tap that is waited for, and without such a packet they are two connections.
So neither can have `resumed_from`. Both are `ambiguous`, and every reader that joins counts one.

Summaries before version 5 do not say how many packets had unknown retransmissions. Making all their loss null would discard every earlier figure for a rare case, so the report notes it.
