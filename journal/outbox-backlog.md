# Draining the outbox over a narrow link

## Problem
After an outage every node started eight uploads, each with 10 s to finish. Sharing the link, none did, and all began again.
After 3 s the second holders joined in with the same files. With less than about three times the steady rate, the outbox grew for ever.

## Options
A time limit on progress would be exact, but the HTTP client does not show an upload's progress, and socket buffers would hide it.
No limit would let one hung request block a node. One upload at a time would fall behind a sink that takes seconds to answer.
That leaves adapting, in `cluster/src/publish/`, where the simulator can test it.

The simulator's `backlog` test has an outage of 50 s and then 150 s on a shared link. Each cell is the share of the link's bytes that
became new files, and the outbox at the end over the outbox at the start. The simulated sink loses 2% of its answers, and
unfinished uploads count as waste. The variants are one-line changes to `uploads.rs`.

| variant | 1 node, 1.15 times the steady rate | 3 nodes, 1.15 | 7 nodes, 1.15 | 3 nodes, 2 |
|---|---|---|---|---|
| the old rules: the three below together, and files in a fixed order | 0.00, 4.00 | 0.01, 3.97 | 0.00, 4.00 | 0.64, 0.19 |
| `allowance_us` is 0: a fixed 10 s | 0.58, 2.07 | 0.80, 1.27 | 0.82, 1.20 | 0.97, 0 |
| `admits` ignores the window: always eight | 0.86, 1.04 | 0.88, 1.03 | 0.88, 0.98 | 0.97, 0 |
| `head_start_us` is a fixed 3 s | 0.96, 0.72 | 0.92, 0.86 | 0.93, 0.80 | 0.65, 0.16 |
| **all three adapt** | 0.96, 0.72 | 0.92, 0.86 | 0.93, 0.80 | 0.97, 0 |

## A wrong guess
The window first counted files. A commit's summary is tiny and succeeds at once, so the window was at eight before a second record
file had been timed, and a whole round timed out. At 15% headroom those 10 s take a minute to earn back. It now counts bytes.

## Real processes
Three nodes exported 545 kB/s to a mock S3 on loopback, which was down for 24 s and then took 1.3 times that.

| outbox | at the outage's end | 40 s later | 80 s later | stored twice |
|---|---|---|---|---|
| ea96e91 | 13.6 MiB | 33.1 MiB | 54.0 MiB | 163 to 745 kB/s |
| now | 12.6 MiB | 12.5 MiB | 1.1 MiB | nothing |

A healthy sink is no slower to catch up: the worst delay in the two `sink-outage` scenarios was 44.4 and 43.6 s, against 43.9 and 44.3 s.

## The price
A sink that hangs looks like a slow link, so each timeout doubles the limit. If it never answers old requests, a node may notice its
return late by up to the outage's length. A dead link is still found by TCP's own 30 s limit.

## The rules, at 2a82eec

Commands repeat a request that fails or hangs, for at least 30 s. Nodes repeat an upload for ever. After an outage a node
starts with one upload and works up to eight, each of which may take four times as long as the slowest recent one. So the
outbox drains over any link that is faster than the records arrive. A file's second holder uploads it if the first has not
within 3 s, or longer on a slow link, and only when none of its own files is waiting.
