# Descriptors and an agent's memory grew in soaks

**Seen.** In two [soaks of the check of the promises](../promise-check.md#the-soak), one node's descriptors crept from 58 to 78, and an agent that generated 12 taps' traffic grew by 20 MiB.

## Descriptors
**Cause.** Raft's pool keeps up to four idle links to each node, and noticed that one was closed only when it called that node again. A retired node is never called, so its sockets stayed in `CLOSE-WAIT`.

**Fix.** Whenever the pool keeps a link, it drops the idle ones that have ended. In a soak with the fix, none of 58 listings had such a socket.
A node's count still moves between 53 and 71.

## The agent
**One cause.** The generator kept every chunk that its largest burst had needed. Alone, over the same 30 minutes of traffic, its heap grew from 56 to 78 MiB. It now keeps a bounded number, and stays between 44 and 50.

**The wrong guess** was that this explained it all. These are medians of five minutes, in MiB resident, from two soaks with faults on three cores that other work shared:

| | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|--:|--:|--:|--:|--:|--:|
| 12 taps, with the fixed generator | 146 | 149 | 156 | 158 | 160 | 172 |
| 12 taps that read pipes, with no generator | 187 | 193 | 202 | 205 | 210 | 215 |
| 2 taps, in the first of those soaks | 60 | 60 | 57 | 56 | 56 | 62 |
| a node that was never restarted, in the same | 38 | 41 | 42 | 42 | 43 | 44 |

Two runs without faults point to the allocator's keeping what bursts have used, and to no leak:

- Built with the C library's allocator, an agent of 14 taps had 75 MiB in use at the start of 400 s, 94 in a burst and 75 at the end, while its resident memory rose from 112 to 153.
- With batches and commits of 40 ms and light traffic, 250 s have the steps of over three hours. The agent went from 47 to 51 MiB and each node from 10 or 11 to 12, nearly all in the first half.

Neither excluded a leak that needs faults. So we ran the soak of 12 pipes again for 35 minutes, with 114 events and that build, which is a little older than 0.4.0.
It logged the least heap in use in every 20 s:

| MiB | minute 1 | 3–12 | 12–23 | 23–30 | 30–35 |
|---|--:|--:|--:|--:|--:|
| in use | 100–103 | 96–100 | 97–100 | 97–100 | 100–103 |

Meanwhile its resident memory rose from 148 to 183 MiB. So the growth is no leak: it is freed memory that the allocator keeps, after faults have filled the buffers.
What is in use is bounded by `--buffer`. A soak of 90 minutes on 0.5.0, with 12 pipes and 299 events on a shared machine, showed it level off. The medians of each quarter of an hour were
172, 191, 200, 204, 204 and 206 MiB. The nodes' memory, threads, descriptors and disk stayed flat.

## The nodes
In [a soak of 0.7.0](../last-check-of-0.7.0.md#the-soak), the nodes' resident memory grew by 7% in 30 minutes, and their disks by 20%. We found two causes that fit, and no leak.
That soak's evidence was not kept, so these are new runs.

**Connections gain state as they age.** The generator's long connections start with no history, and with that soak's mix they live for up to about 40 minutes. We gave the tracker alone a tenth of such traffic:

    cargo run -p crosstap-conntrack --example tracker -- load carrier,taps=14,pps=10k,established=4k,duration=60m --shards 2 --step 2s

| After minutes | 3 | 8 | 18 | 28 | 60 | 120 | 240 |
|---|--:|--:|--:|--:|--:|--:|--:|
| tables, MB | 1.93 | 2.07 | 2.03 | 2.15 | 2.21 | 2.25 | 2.26 |
| one shard's stored deltas, MB | 0.6 | 0.8 | 0.6 | 0.9 | 0.9 | 1.0 | 1.0 |

So both still grow after 30 minutes, and then level off. The tables count against the node's budget.

**The allocator keeps what faults have used.** Two clusters of five nodes took 8,000 packets/s of short connections, with a `resume-window` of a minute, so that their tables stayed level.
Each had 131 faults (kills, restarts, pauses and empty disks) and 69 takeovers. One was built with the C library's allocator, which tells the bytes in use.
These are medians in MiB, of nodes that never restarted. Both such nodes led at times.

| Minutes | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|--:|--:|--:|--:|--:|--:|
| C library, in use | 6.3 | 6.7 | 6.7 | 6.8 | 6.9 | 6.9 |
| the same node, resident without files | 14.1 | 15.0 | 15.2 | 16.0 | 15.7 | 16.0 |
| mimalloc, likewise | 35.6 | 44.8 | 46.5 | 50.2 | 50.3 | 48.5 |
| mimalloc with `--memory 2GiB`, which returns memory at once | 17.2 | 18.8 | 18.8 | 19.3 | 19.8 | 20.2 |

Another node ran under `heaptrack`. It held 4.96 MB after 14 minutes and 5.00 MB after 30, and no caller had gained over 40 kB.
Of the 16 that gained most, one grows with time: `LagTracker::passes` gains 24 B for each batch, and stops at 16,384 entries. Descriptors, threads and Raft's log stayed level.

**Not shown:** where the last row levels off. These runs had no network cuts or old disks, and cannot exclude a leak of about 10 KiB a minute.

## An agent calls retired nodes for ever
**Found by** that longer soak. In its last half hour, the descriptors of an agent of two taps rose from 31 to 351, in steps of about 40 as nodes were retired.

**Cause**, from the code. A tap never forgets a node. At an address that does not answer, its attempts to connect hold about 20 sockets. Restarting the agent frees them, if the node has left its file.

**Not tried.** A node could be dropped when a newer list lacks it. But after a recovery from an older state it may be needed again, and an agent that had dropped it could hang.
It was [fixed later](agents-obeyed-a-retired-node.md).

## Tests
`a_pool_closes_its_link_to_a_node_that_has_left` in `crates/net`, and `a_calendar_does_not_keep_the_memory_of_its_largest_burst` in `tools/traffic`.
