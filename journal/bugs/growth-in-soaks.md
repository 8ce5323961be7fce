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

## Open: an agent calls retired nodes for ever
**Found by** that longer soak. In its last half hour, the descriptors of an agent of two taps rose from 31 to 351, in steps of about 40 as nodes were retired.

**Cause**, from the code. A tap never forgets a node. At an address that does not answer, its attempts to connect hold about 20 sockets. Restarting the agent frees them, if the node has left its file.

**Not tried.** A node could be dropped when a newer list lacks it. But after a recovery from an older state it may be needed again, and an agent that had dropped it could hang.
`a_node_that_has_left_the_cluster_is_not_called_for_ever` in `crates/protocol` is expected to fail.

## Tests
`a_pool_closes_its_link_to_a_node_that_has_left` in `crates/net`, and `a_calendar_does_not_keep_the_memory_of_its_largest_burst` in `tools/traffic`.
