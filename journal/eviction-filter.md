# Remembering evicted connections

## Problem
A later record of an evicted connection must be marked, so the memory of evicted keys can have no false negatives. It is
needed just when memory is short. In the burst a shard evicts 7,500 keys a second and must keep each for about 16 s. With
a quarter of the memory there are 15 B for each such key, and handshakes need most of that to complete in. An exact set
takes 9 B or more a key and cannot give way when the budget is cut, so it was not built.

## Options
`experiments/tracker`, `filters`: false positives over a 60 s burst, by bytes allowed per remembered key.

| filter | 1 B | 2 B | 4 B | 6 B | 8 B |
|---|---|---|---|---|---|
| a Bloom filter whose cells are one-byte deadlines | 75% | 40% | 12% | 5.1% | 2.6% |
| two Bloom filters, the older cleared every timeout | 36% | 4.2% | 0.14% | 0.014% | 0.003% |
| generations, sized in powers of two (first version) | 80% | 23% | 0.085% | 0.013% | 0.013% |
| **generations of any size, four a timeout** | 40% | 2.8% | 0.078% | 0.032% | 0.031% |

The first version lost to the plain pair when memory was tight: rounding down left up to half its allowance unused, and it
went on starting generations that it then had to halve. With one or two generations a timeout, 2 B gave 6.1% and 3.3%.

The pair is as accurate as the choice. Generations won on the rest: they take memory in proportion to the evictions, not
all at the first; they stop at 21 bits a key and leave the remainder to handshakes; and a delta holds only the generation
being filled. When the budget is cut, a generation is folded in half, which keeps every key.

## In the tracker
A 60 s burst with 27% of the memory that it takes unlimited: no established connection evicted, all 1,668 real handshakes
complete and whole, and 0.1% of records marked. The filter costs about 50 KB/s of deltas a shard. A record costs about 780 ns,
against 500 without a budget. At full load, with the established connections' memory and a quarter of the half-open
ones', none of 20,575 established connections was evicted and 2 were marked.

The filter holds keys, not initial sequence numbers, because packets after the handshake do not carry one. So a new
connection that reuses an evicted one's ports is marked too. It could have taken the other's packets.

## In service, at 2a82eec

Each shard remembers evicted addresses and ports in Bloom filters that are committed with its other state. So
`after_eviction` is never left out, also after a failover. It is sometimes given without cause: to about one record in
1,000 during a burst with a quarter of the memory (`load syn-burst,scale=0.016,pps=8M,burst-at=2s,duration=62s --shards 16
--budget 1500000`), and to more with less. The filters take at most half of the memory that established connections
leave, and are gone one `idle-timeout` after the last eviction.
