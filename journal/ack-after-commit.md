# Ack after commit, or a replicated packet log

## Problem

An acknowledged packet must end up in exactly one record, through the loss of any node. So something has to be on two disks
before the ack, and there are two candidates.

- **A packet log.** The owner appends each slice to its disk and to a second node's, and acknowledges at once. After a
  failure the second node replays the log.
- **Ack after commit.** No packet reaches a node's disk. Every 2 s the changed connections and finished records go to two
  disks, and the ack follows. Until then the tap's buffer is the second copy.

The design chose the second from arithmetic. At 10 B a packet each of 20 nodes receives 440 MB/s, so a log needs 880 MB/s of
both network and disk per node. An 8-core test machine took in about 800 MB/s, for 1.5 cores, and synced about 390 MB/s. The
price was put at an ack delay of seconds and 2 GB of buffer per tap. Commit traffic was only a guess, of 150 to 450 MB/s per
node in a burst, and at its top end the advantage would have been thin. So we built the log.

## Method

[experiments/packet-log](experiments/packet-log) runs `bench`'s workload: 432 M packets in 50 s from 14 paced taps into 96
shards on 3 nodes, with the real parser, codec, TLS links, tracker and Parquet export. Entries are checksummed, appended,
and group-synced on the owner and a second node. At the end one node "crashes", its shards are recovered from the second
copies, and all 321,736 open connections are compared with the lost ones in every column.

The prototype has no Raft, flow control or outbox, so comparing it only with the real system would flatter the log. Its
`commit 2` mode is the control: the same code, with the ack after a checkpoint and no log.

All runs were interleaved on one 32-core virtual machine that other work kept at a load of 60 to 125, with one disk for all
nodes. CPU times leave out the generator. The tap's and the analysis's cost drifted by a third between runs in all modes
alike, so the rows for durability are the ones to compare.

## Results

| | `log` | `log 10` | `commit 2` | the real system |
|---|---|---|---|---|
| what is on two disks | 18 s of packets | packets, and state every 10 s | state every 2 s | state and records every 2 s |
| runs | 2 | 3 | 3 | 2, and 1 with a kill |
| network and disk, ns a packet | 47, 39 | 42, 38, 42 | 19, 18, 20 | |
| encoding state, ns a packet | 0 | 0.9 to 1.1 | 2.4 to 2.8 | |
| all CPU, ns a packet | 187, 210 | 182, 200, 224 | 160, 166, 193 | 188, 179 |
| network, B a packet | 19.5 | 20.2 | 12.0 | 12.6, 12.3 |
| both disks, B a packet | 19.5 | 20.8 | 4.4 | 5.7, 5.1 |
| log syncs a second, per node | 30 | 27 to 40 | 1 | |
| ack delay, median | 39 to 64 ms | 25 to 77 ms | 1.0 to 1.2 s | 1.14 s |
| ack delay, 99th percentile | 85 to 196 ms | 58 to 225 ms | 2.0 to 2.6 s | 2.4 s |
| recovery, CPU a shard | 147, 138 ms | 68, 82, 77 ms | 6, 8, 5 ms | |
| open connections recovered wrongly | **148,266 (46%)** | 0 | 0 | |
| from SIGKILL to the shards' next ack | | | | 2.3 s |

The real system's CPU and bytes are from `crosstap bench` at 1809a95: 9.75 wire bytes, plus 2.84 or 2.56 commit bytes once
for the network and twice for the disks. Its first run fell 13 s behind on the busy machine. Its delays are from `crosstap
replay --live --history` of the same traffic into `crosstap up` at 8b5d622, from each `pushed` to its `answer`, with a node
that did not lead killed at 35 s. That run counted every packet and made no record partial.

Recovery reads from the page cache, and `log 10` crashes at its worst moment, just before a checkpoint. The 2.3 s include
1.5 s of detection, which a log would need too, and analysing what the taps resend, which `commit 2`'s figure leaves out.

Scaled to 875 M packets/s on 20 nodes, by arithmetic:

| | `log 10` | the real system | the test machine |
|---|---|---|---|
| received per node | 880 MB/s | 550 MB/s | 800 MB/s |
| synced per node | 910 MB/s | 250 MB/s | 390 MB/s |
| nodes that the disks alone need | 47 | 13 | |
| recovery, CPU for one of 1,024 shards | 0.7 s | 0.06 s | |

Among many such machines, each [later took in only 420 MB/s](full-load.md), which favours the choice further.

## A wrong guess

We took a log of one idle timeout to be enough for recovery, because every open connection has a packet in it. It has only
their latest packets. Replaying 18 s brought back 52 M of the 135 M acknowledged packets in open connections, and 46% of
their records were wrong. A connection can live for days, so no length of log is enough. The same argument does hold for
[deltas](commit-deltas.md), because each carries a connection's whole state.

So a log does not replace the commit. It needs checkpoints, and with them the agreement on which records were exported, and
comes on top of both. All that it saves is their frequency: 1.3 B a packet on disk where the control has 4.4.

## Choice

Ack after commit. The log costs 22 ns a packet more, which is an eighth of all CPU, with 1.7 times the network bytes and 4.7
times the disk bytes of the control. It would not fit on 21 nodes. Recovery is about 13 times dearer too, though that decides
nothing: spread over all survivors it would still take under a second.

The log is some 20 times quicker to acknowledge, and its ack does not wait for the slowest tap. No promise limits the ack's
delay, and records are not exported any sooner, but we do pay in two ways. A tap needs its buffer. And when a live tap and
an owner die together, up to a commit's worth of that tap's packets are lost, where a log would lose tens of milliseconds.
They were never acknowledged, and the records around them are marked partial.

The log would be right for taps with no memory to spare, or if the packets themselves had to be kept.

Not measured: a log during a SYN burst, where state is largest beside packets; separate machines and disks; and a complete
failover with a log.
