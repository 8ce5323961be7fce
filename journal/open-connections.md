# Looking up open connections

A record exists only once its connection has ended or fallen silent. In a trial with real TCP, the customer who lost most on a lossy link
could not be found until the download ended, 16 minutes later.

## Options

| option | outcome |
|---|---|
| Export open connections every few seconds | Not built. At full load it is 40 M rows each time, whether or not anybody asks |
| An index by address in the tracker | Not built. Every new connection would pay for it, and it answers no question by tap or link |
| Scan the tables when asked | Built. The packet path does nothing for it, and the tracker's part is one file |

## What the scan has to get right

- **It runs while the tables change.** A part is at most 4,096 keys or about 250 records, and any job goes before the next part. Removal
  moves a table's last entry into the hole, so the scan goes downwards, and from brief to compact to full. It can then see a connection
  twice, which replaces itself, but misses none.
- **It changes nothing.** The marks come from the code that early exports use. That code fills a cache whose size counts against the
  budget, so a question could have caused an eviction. The scan sets the cache aside and puts it back.
- **The sink trails the nodes.** A piece that has just closed is in neither, and a join without a middle piece would look whole. So a node
  that found a later piece waits for the commit that passes its beginning, and then for the files that were in the outbox at that time.
- **The sink may have the open piece too,** exported early or closed meanwhile. The node sends the entry whole, and only pieces that ended
  before it began are joined.
- **A node cannot judge a later piece,** since `--link` or `--handshake` may hold only for an earlier one. It sends those that have the
  wanted endpoints under a limit of their own, so that they do not crowd out the sure matches.
- **`open` is no stored ending.** It is printed in place of `idle`, so no format changes. A FIN in the only direction that is seen also shows as
  `open`, since the connection may be half closed.

Connections that ended within the idle timeout are listed with their ending. Leaving them out would hide them from both commands for 18 s.
Dormant ones are not listed: the nodes keep no figures of them, and the sink has all of their pieces.

## Measured

One address among 2.27 M connections, by the [manual's method](../docs/performance.md#memory-and-open-connections). Each build had one run of the
cluster, with another address, so the gain is rough.

| build | questions | least | median | worst | steal |
|---|--:|--:|--:|--:|--:|
| plain scan | 10 | 0.14 s | 0.35 s | 0.86 s | 0.3% |
| keys fetched 16 entries ahead | 20 | 0.10 s | 0.11 s | 0.47 s | 0.02% |

The slow answers come about 2 s apart, so they probably meet a batch, during which a search gets a quarter of a worker's time. A command that
only asked for the status took 0.05 s. `--port 443` reached a node's 50,000 rows in 0.53 to 0.87 s. No record was late in either run.
`bench` was not compared: without a question, a worker does one more test of an empty queue for each step.

Net change: about 1,500 lines more, of which 400 are tests.
