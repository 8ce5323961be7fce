# Knowing a silent connection again

## Problem
A record closes after 18 s of silence, and the tracker then forgot the connection. With real Linux TCP, 12 connections with
ordinary keep-alives became 70 records, 22 of them with the roles swapped. A stalled download's retries were new data to
each new record, so its losses between two taps were put before the first. The preset `silences` gave 523,068 records for
204,699 connections.

## What is remembered
Not the whole state with a baseline to subtract, which would keep about 350 B for ten minutes. A dormant entry has the roles,
the origin, each direction's flags, ends, acknowledgement, timestamp and open holes, and the position of each tap in a series. It is
decoded into an ordinary state with zero counts, so the fast path and all inference work on a later piece unchanged.

The RTT's sides are dropped: the route may have changed, and two taps' clocks would mix. Only a bound on the round trip stays.

A segment resumes an entry if one of its numbers is exactly where the connection stood and the other is near. Timestamps can only
refute. They cannot prove, since successive connections between two hosts can share a clock.

## Which connections
`cargo run --release -p crosstap-verify --example accuracy -- silences,seed=103`, 205,135 connections. The rules were adjusted on
this seed. No version joined two connections wrongly.

| rule | pieces counted again |
|---|---|
| open connections; attempts that lasted half the idle timeout, for 130 s (0bea64e) | 2,252 |
| also one retry after a quarter of it (BSD's 6 s and 24 s), 136 s (Linux's timers are up to an eighth late), and one-way FINs that are retransmitted or midstream (7c0c2e2) | 637 |
| without attempts whose five tries span under 16 s, since their next was due before the record closed (731babe) | 637 |

That is 0.31%, and the aim was 0.1%. About 570 of them are attempts that were deep in their back-off when the capture began, so their first
piece is a single SYN. Nothing in a SYN says that it is a retry. Knowing them means keeping every lone SYN of a run's first 136 s,
which is 365 M at full load. That was not built.

## Keeping them durable
A delta is dropped after the idle timeout, and a dormant entry lives 33 times as long. Both ways were built.

- **Rewrite.** Each page of entries knows the delta that holds it. The delta that makes that one needless writes the page again.
- **Archives** (`experiments/dormant-archives.patch`, on 731babe). Once a minute, the entries that no archive holds go into an object that
  lives for the resume window. The names of archived entries that resume are repeated in every delta until the next archive.
  The tracker's part was built, and its restore has the original's number of entries. The cluster's part was not: longer chains
  stand in for it in the size of the cluster state.

`tracker load full,scale=0.0009765625,duration=700s --shards 1 --warm-up 640s` is one shard of full load with the window full.
`silent=40k` adds connections with silences. Restore times are single runs on a busy machine, and vary by half.

| traffic | way | dormant | MB/s committed | MB to restore | restore | tables | cluster state |
|---|---|---|---|---|---|---|---|
| full | `--resume-window 0s` | 0 | 2.74 | 49.5 | 85 ms | 20.6 MB | 0.30 MB |
| | **rewrite** | 27,704 | 2.89 | 52.2 | 90 ms | 23.5 MB | 0.30 MB |
| | archives | 27,704 | 2.76 | 54.9 | 64 ms | 23.5 MB | 0.65 MB |
| with silences | `--resume-window 0s` | 0 | 2.77 | 50.2 | 66 ms | 22.2 MB | 0.30 MB |
| | **rewrite** | 52,264 | 3.08 | 55.8 | 91 ms | 28.8 MB | 0.30 MB |
| | archives | 52,264 | 2.92 | 66.7 | 116 ms | 29.0 MB | 0.65 MB |

Simply keeping every delta for the window would make the cluster state 9.8 MB.

Archives commit 5% less. But they keep entries that have resumed or expired, so a failover fetches 5 to 20% more; they double the
cluster state; and they need a second kind of object in commits, repair and frozen shards. Rewriting needs no change outside the tracker,
and is a copy of bytes. It was chosen. Its traffic grows with the window divided by the idle timeout, so with a window of hours
archives would win.

## Memory and CPU
The guess was that few connections fall silent. But about a tenth of the generator's established connections never close, and they
stay for ten minutes.

| layout, at full load | entries | bytes each | tables |
|---|---|---|---|
| one allocation each (0bea64e) | 35,518 | 144 | +25% |
| packed in 4 KiB pages, and fewer attempts (731babe) | 27,704 | 104 | +14% |

The aim was 7%, which would be 52 B an entry. The key, its index slot and the last packet's time take 37 B of that, so it was
missed. A window of 4 minutes would about meet it. Every full state also grew by a pointer of 8 B, which these figures leave out.

The tracker's CPU time over 50 s of that shard, median of nine runs side by side on an overloaded machine: 64.2 ns a packet before
0bea64e and 65.1 after; at 731babe, 70.2 with no window and 70.8 with it. The runs spread by 10%, so this only shows that it is small.
With the window full, single runs differed by 3 to 16%, and that needs an idle machine. A new SYN looks only in the attempts' table.

With bookings, at d9081b6, the full-load shard above ends with 23.9 MB of tables and peaks at 25.2 MB. That is 16% and 22% over the
20.6 MB with neither a window nor bookings, so together they miss their 15%. It commits 2.94 MB/s. Smaller entries were not tried.

## Gaps
"A record that is not partial equals that of a run with nothing missing" now reaches further back.

| A gap may have | So |
|---|---|
| changed an earlier piece, or hidden packets in the silence | A later piece is exposed from its first piece on, as if it had stayed open. |
| been at a tap that saw only an earlier piece | `earlier_tap_gap` makes its scope `own_taps`. |
| hidden a whole earlier piece, or the packet that kept it remembered | A `midstream` first piece is exposed for the whole window before it. |
| hidden the retries that show a back-off | An attempt whose own tap had a gap is remembered, even a lone SYN. |
| hidden the retry that would have kept an attempt remembered | Such an attempt outlasts a short window. |
| made one FIN pass for the end, long before | That connection is remembered. |

The last three were found by tests, not foreseen. A first version remembered an attempt only after a long gap, and a gap of 250 ms
broke it.

The fourth and fifth rules have since given way to [the reason `after_gap`](slow-retries.md), and the sixth to remembering every
connection with a FIN unseen. What follows is how it stood at 0209a84.

One case was left open on purpose. If all earlier tries of a handshake were hidden, its next retry is a whole first record. Marking it means
marking every new connection for 136 s after any gap, and a tap that drops a packet every two minutes would never give a usable
record. That record is still true of its own time.

`conntrack`'s scope test meets this case once in 6,000 seeds, at 1039, and fails there. A gap at the client's tap hides two SYNs,
and a whole tap sees only the SYN-ACK, which is not remembered. The third SYN comes more than an idle timeout after the gap.
Remembering lone SYN-ACKs during any gap would pass that seed, but not the same case with no answer.

The outage test's share of whole records fell from 70.1% at 150 seeds to 67.8% at 400, under its limit of 70%. It counted as clear
of every outage the pieces that the table above marks on purpose. Since bf11fbd it demands those marks instead. The share is 87% at
400 and at 1,000 seeds, so the limit is now 80%.

The fourth rule has a price: after a gap at all taps, as at a live cluster's start, 18 s of lone SYNs stay for 136 s.

## Eviction
Dormant connections go after half-open and closed ones, so a burst does not erase ten minutes of them. But beyond a quarter of
the budget they go first, or they could leave no room for handshakes.

A Bloom filter that lasts ten minutes would cost much of what eviction frees. An established connection's later piece has no
handshake, which is rare otherwise, so two times stand in for the filter: every `midstream` first piece that could follow an evicted
one is marked. Only what a SYN or SYN-ACK can resume has a filter.

## After a FIN, and after numbers that moved on
At 0209a84, 59 pieces of `silences,seed=103` began a second connection with no mark. 52 followed the FIN of a one-way connection that was only half
closed. The other 7 repeated a FIN whose peer's FIN had been inferred from an acknowledgement.

Marking them needs no memory, but all that shows is a one-way midstream record with no payload, and so is every download's ACK side at the
start of a capture. So they are linked: a connection is remembered until both FINs or a reset have been seen. That replaced three rules for which
one-way FINs to keep.

| | before | after |
|---|--:|--:|
| pieces not known again and not marked, `silences,seed=103` | 59 | 0 |
| dormant entries, `tracker load full,scale=0.0001,duration=700s --shards 1 --warm-up 640s` | 2,899 | 3,242 |
| its tables | 2.50 MB | 2.53 MB |

Few of the generator's connections are one-way. If all were, every one would stay for the window: by arithmetic, ten times the entries.

We expected numbers that move on unseen to need a route that avoids all taps. In the generator it is simpler: the first segments after the silence
are lost before the tap, and the other direction has moved too. Linking by nearness would join successive connections on a NAT port, so such a record is
`ambiguous` instead. That marked 4 of 820,137 connections in seeds 103 and 201 to 203. If both numbers have moved by over 16 MiB, nothing ties the two records together.

## A limit for each key
Any stray segment on a key opens a connection, which later falls dormant, and every opening segment decodes all of the key's entries. With
2,047 of them, `analyze` took 7.2 s of CPU for 20,000 segments, against 0.3 s on an empty key. With the limit of 32 it takes 0.7 s against 0.5 s
(a build with debug assertions).

Treating the excess as evictions would have been the least code. But eviction's marks cover a whole shard, so records would have depended on the
sharding, and one key could have marked all midstream records near it. Marking only while the key is full fails once the kept ones resume. So the
oldest entry becomes a tombstone, which lasts as long as it would have. The 32nd newest is always the one, whether or not older ones have been
swept out yet, since sweeps come at different times in different runs.
