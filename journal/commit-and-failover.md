# Commits, ownership and failover

## The problem

A commit must make three things true at once, or none: the shard's state, the records that left it, and the answers to
the taps. And it must fail if the node has lost its shards without knowing.

## Choices, and what they replaced

These were settled by reasoning and then checked in the simulator. Only the chosen side of each was built.

| question | the design, or the obvious way | what we built | why |
|---|---|---|---|
| What is conditional? | each shard's part of an entry | the whole entry, on the node's epoch | One record file mixes all the node's shards. If one part were refused, the file would hold records that the next owner makes again. |
| How does a proposer learn the result? | a reply | by watching the ledger | A lost reply and a lost command then need the same retry, and a restart needs no special case. Every command must be harmless twice. |
| How does a tap find an owner? | a copy of the shard map | the owner claims the shard when it has loaded it | With a map, slices can arrive before the node is ready, and it has to hold or bounce them. |
| Where do the copies go? | own disk and one other | any two disks, own first, in two sites | A slow own disk is then no special case. |
| Who makes up a lost copy? | the leader directs it | each node works out from the ledger whether it is its turn | A holder is listed only once it has the bytes, and the leader has no transfer to track. |
| Where is placement policy? | in the state machine | in the leader, which proposes plain results | Policy can change between releases without replicas diverging. |
| Who gets the nodes' reports? | the leader | every voter | A new leader need not wait another failure timeout, which would take failover past 3 s. |

## What testing changed

**A node that trails but never stalls.** Two of the first 4,200 seeds (2589 and 3932) had records 31 s late. A slow disk
and a small commit budget let one node fall behind steadily, while each of its commits took under the 5 s that counts
as a stall. Lowering that limit would have fenced nodes that are merely catching up after a takeover, and so spread one
failure. The leader now takes an eighth of a node's shards every 2 s while it trails the others and is not gaining.
Those seeds' worst delays fell to 25.1 and 23.9 s.

**Credit in bytes alone was a livelock.** Forty minutes of sparse traffic from 140 file taps fits in a few megabytes
each, so 1.3 M offers queued ahead of the nodes' reports. The leader heard nobody, fenced everybody, and the taps sent it
all again. The simulator missed it because handling a message takes no time there. Three changes:

| | 10 minutes of 140 thin taps |
|---|---|
| before | stuck after 200 s |
| at most 48 offers ahead; a shard's quiet time sent once, not once a step; credit renewed at most every 10 ms | 6.6 s |

With the limit on offers alone, 40 minutes took 43 s.

## At 200 nodes and 1,000 taps

Simulated at light load in seven sites, with the leader killed (`crosstap-sim large 200 1000`):

| | |
|---|---|
| shards without a running owner | 1.7 s |
| worst record's delay; partial records | 21.0 s; none |
| Raft log | 152 entries/s, 25 kB/s |
| reports at each voter | 760/s |
| messages between taps and nodes | 2.6 M/s: 13,000 a node, 2,600 a tap |
| bytes from taps, nearly all overhead | 240 kB/s a node |

Tap messages grow with taps times nodes. That is the term to watch beyond this size. Real Raft with 200 members is
measured in [control-plane](control-plane.md).

## Overload

On separate machines that take in only 420 MB/s each, overload collapsed the cluster where it should have made it lag
([full load](full-load.md)). A node that was behind pulled 2 GiB of credit over 140 links, which starved the two or three
links that carry copies. Slow stores were sent again to other disks, the node was fenced for a stalled commit, the taps
resent everything, and the next node went the same way. Taps were given up for a backlog that was the node's. Each
safeguard was right for one fault, and together they fed each other. Now:

- a tap sends at most four steps ahead, unless they are tiny, and gets no new credit while the node's store is overdue;
- a commit's size excuses its age, and for 10 s after any node goes down only silence gets another fenced;
- shards move between running nodes at 50 MB/s of state, and not in those 10 s: before, one kill at 577 M packets/s
  led to 25 fencings in 25 s;
- a tap's backlog counts against it only once it has grown by 10 s.

Seed 983 then had a record 33 s late, after a power cut, in a cluster short of memory. Our first guess, a smaller commit
budget, was wrong: restoring it changed nothing. The exporter's fixed cost for its first record filled the worker's
budget, so catching up took one commit for every few steps. That cost is no longer charged to the budget.

## Damage that nobody reads

Four of the first 20,000 seeds (8000, 10552, 16445, 18143) had records up to 43 s late. In each, a running node's disk
was damaged, nothing read the pieces, and over 12 s later the other holder failed; the shard waited for it to return.
Nodes read their pieces back only at the start. They now also do so in turn, at 8 MB/s. That covers a lightly loaded
node every 4 s. At full load it covers a small part of the deltas before they expire, and reading all would double the
disk traffic, so there the exposure stays: up to 20 s between damage and a second failure.

## The limits, at 2a82eec

A disk that fails, or takes over 1 s plus 20 ms per MB, is replaced by another and avoided for 20 s. Meanwhile the node gives taps
no new credit. A tap may send at most 48 offers beyond the step that a node waits for, and only 256 KiB of them over four steps
ahead. A frame over 256 MiB, a malformed one, or sending far past the credit closes that link.

Stalled commits and a missed tap fence one node at a time, and only if another can take over. Shards move between running nodes at
50 MB/s of state.
