# Keeping the deadline while catching up

## Problem
On [21 separate machines](full-load.md#with-folding-and-batches-of-2-s) at 25% of full load, a site cut of 20 s made 1,429,578 records up to 2.7 s late, although
they were [exported early](early-exports.md) and the nodes' processors were mostly idle.

## Where the seconds went
That run's logs have every store, and the sink's listing has every file. The cut healed at 42.7 s.

| | During the cut | In the 6 s after it |
|---|--:|--:|
| A commit, both copies | about 30 MB | 100 to 315 MB |
| Cutting and sealing | 0.2 s | 0.5 to 0.9 s |
| Storing, on links full of slices | 0.1 to 0.3 s | 0.9 to 2.2 s |
| Uploading and listing | 0.3 s | 0.4 to 2.5 s |

A commit holds all that was analysed during the one before, so a backlog made them grow to three batches and 2 to 3 s. A node has one in flight. A record was due with 4 s left,
lost up to a second until the next look, just missed a commit, and rode in the next. Loading shards, the order of resends and the scan of the tables were not the cause.

## Reproducing it
The simulator got a cost for cutting a commit, and a slow sink. It also had a blind spot: a tap may always send 256 KiB ahead, which is minutes of simulated traffic,
so credit never held one back. These runs have `FAR_AHEAD_BYTES` set to 1.

    cargo run --release -p crosstap-sim --example recover -- site-cut --nodes 14 --sites 7 --taps 70 --shards 56 \
        --pps 60000 --packets 200 --late-tap --cutting 0.1 --upload-ms 600 --cut-ms 20700 --headroom 3

## Options
Each cell has the worst delays in seconds for cuts of 20, 20.7 and 21.4 s, one run each. Near its limit the system is chaotic, so a second means little.

| | Headroom 4 | Headroom 3 | Late records at 3 |
|---|---|---|--:|
| Before | 29.6, 29.6, 30.5 | 32.7, 31.6, 32.2 | 2,643 |
| A: due at 25 s, and exported at once | 29.4, 29.3, 29.8 | 30.9, 32.5, 31.4 | 859 |
| A, and [no commit begins just before records are due](experiments/await-due.patch) | 29.4, 28.6, 29.2 | 31.0, 30.9, 31.4 | 720 |
| B: A, and commits of about a second | 29.4, 30.2, 29.4 | 31.1, 29.9, 30.3 | 249 |
| B, and no commit just before records are due | 28.0, 28.5, 31.3 | 29.6, 31.2, 30.9 | 47 |
| The same, and the leader moves no shard while any is behind | 28.0, 28.3, 27.4 | 30.5, 30.0, 30.5 | 93 |
| The same, with two steps of credit in place of four | 28.5, 28.3, 28.2 | 28.7, 30.9, 29.0 | 63 |
| B, and the leader moves no shard while any is behind | not run | 29.2, 28.8, 29.5 | 0 |
| **B, and an owner keeps its shards for up to 20 s (0759abb)** | 28.8, 28.8, 29.2 | 30.5, 31.4, 30.4 | 254 |

The last row ran on later code, whose records are smaller. Without the change, that had 31.9 s at worst with a headroom of 4, and 2,280 late records with 3.

- **Short commits also give second copies their turn.** A worker that has had its ration stops, so credit stops, and the slices leave room on the link.
  The ration is at least one commit interval, and a quarter more than the last commit took, so that a slow disk cannot stop a node from gaining.
- **A shard that moves in the middle has its slices sent again.** The leader's rule did better in its three runs, but would keep a new node empty for ever in a cluster that cannot catch up. The owner's has a limit.
- Holding a commit back for what is about to come due gained too little for its code.
- Exporting ahead by the expected length of a commit was rejected on paper. When a slow disk recovers, it marks records that had time to spare.

**The price:** catching up takes about twice as long on these links, 7.7 s in place of 4.1 s at a headroom of 4, and 26 to 44% more records are marked.

We first measured with the blind spot in place. Short commits then looked like a plain loss, since the taps flooded the links whatever the nodes did.

## On separate machines
Seven nodes, one of them cut off with its taps for 20 s, and one tap 3 s late. The code also had second copies on several streams. The figures are from `status`, one run each.

| A node's share of full load | Worst delay | Late | Caught up after |
|---|--:|--:|--:|
| 25% | 27.7 s | 0 | 12 s |
| 50% | 36.7 s | 860,651 | 28 s |

At 50%, 142,971 of them were in one file. Its node was cut off in the middle of the upload. The other holder began its own within 2 s, and SeaweedFS did not answer for that name
for 15 s, while it took all other files. On one machine a stalled upload did not block its name, so we suspect a lock of the first node's gateway. That is not shown.

The rest came while the cluster caught up at under twice the traffic's rate. Stores on two of the nodes took 2 to 3 s whatever their size. Second copies still have no priority over slices.
