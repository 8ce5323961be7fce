# Bounding a tap's open batch

Since [rows](rows-at-the-tap.md), a step takes less memory, and its parts are joined without decoding.

## Problem
A tap keeps a step as heads and directions until it ends, which takes seven times the memory of its slices. Nothing bounded that.
Two seconds of 4 M SYNs a second took an agent to 2.2 GB, whatever `--buffer` said.

## Options
The first four were weighed by argument.

| option | verdict |
|---|---|
| Count the open step against the buffer, and drop beyond it | It drops packets whose slices would have fitted seven times over. |
| End the batch early | Batches tile a grid that all taps and nodes share. |
| Send a shard's step as several slices | Answers, spools and histories name a slice by its shard and step. |
| Put several runs of a key in one slice | It costs no time, but ties the bound to the slice's bytes, and every reader must expect it. |
| **Code the step in parts, and join each shard's parts at its end** | Nodes see nothing new. The parts are decoded and coded again, which only a flood pays. |

## The rule
- A step that holds half the buffer's size, but 64 to 512 MiB, is coded at the end of its window of folding. Folding keeps nothing
  between windows, so the items are the same. A full tap's step fits in 512 MiB.
- A window cannot be cut without ending stretches. One core takes about 10 M new directions a second, which is 640 MB a window. So
  the last resort lies at 1,280 MiB, where only a recording gets, such as one whose frames all have one timestamp.
- A live tap's parts count against the room in its buffer. The latest that do not fit go to the spool, and the batch is a gap.
- A recording drops nothing, so its coded batch can exceed the buffer.

Parts are coded and joined a bit at a time between rounds of capture, like [any long batch](folding-fast.md#sealing-a-long-batch).

## Measured
8 M packets of as many keys, within one batch, through a live pipe into one node. One run each, of aa811d1 and of ad066ac's code.

| flood | buffer | peak resident, MB | packets dropped |
|---|---|--:|--:|
| SYNs | default | 2,214 → 1,303 | 0 → 0 |
| ACKs | default | 2,173 → 1,390 | 0 → 0 |
| SYNs | 128 MiB | 2,236 → 488 | 3.34 M → 3.42 M |
| ACKs | 128 MiB | 2,274 → 688 | 3.34 M → 3.21 M |

The dropped packets were all in the spool. With the default buffer the peak is still twice the step's room: it also holds the last window,
the parts, the joined slices and what the allocator keeps.
