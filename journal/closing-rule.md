# When a record closes

## The problem

Two promises pull against each other: one record per connection, and that record within 30 s of the connection's last
packet. Nobody can know that a packet was the last. The captures show both sides: the lab's kernel repeats a SYN at
up to 11 s and lets connections rest for 35 s, and one public capture resumes after 908 s.

## Options

| rule | what goes wrong |
|---|---|
| Close at FIN or RST, and after minutes of silence otherwise, as Zeek and Tstat do | Silent connections miss the deadline tenfold. The last ACK, a repeated FIN or a copy from a later tap makes a second record. |
| Short timeouts for half-open and closed connections, a long one for the rest | Saves memory: half-open state is 49 M entries at 18 s and would be 14 M at 5 s. But Linux's SYN back-off reaches 16 s, so one attempt becomes several failed handshakes. |
| Export early, and amend | Not one record. Every consumer would have to merge. |
| **One timeout for everything, in capture time** | Silence past it splits a connection. |

## The choice

18 s. It covers 15 s keep-alives and the 16 s back-off, and leaves 12 s of the 30:

| spent on | at worst |
|---|---|
| the batch that holds the closing instant | 0.25 s |
| waiting for the next commit | 2 s |
| storing, Raft and the upload | under 1 s |
| waiting for a tap that has stopped | 5 s |
| one failover | under 4 s |

The wait for a tap has since [changed](giving-up-on-a-tap.md), and the [manual](../docs/promises.md#2-one-record-per-connection-within-30-seconds) has today's sum.
`bench` measures 20.2 s with no fault. The simulator's worst, with faults one at a time, is about 27 s.

We accept that a longer silence gives a second record. It is `midstream`, never counts as a handshake, and carries
sequence numbers by which a query joins it to the first.

One rule paid off in two places that we had not weighed:

- **State needs no compaction.** Every open connection has changed within 18 s, so the deltas of that span are the
  whole state and older ones are deleted. Planting a bug that deletes them after 9 s failed 245 of 300 simulated runs.
- **`partial` has an exact meaning.** A packet can join a record only within 18 s of it, so only gaps that close matter.

## What went wrong

The end of a feed. `analyze` knows the last packet's exact time, but a shard moves in steps of 250 ms. A connection
whose timeout falls between the two would be `idle` in one and `end_of_feed` in the other. So a feed's last batch is
cut short, no shard passes it until the ledger has its end, and a shard does its last step and the final closing as
one act, with no commit between them.
