# Joining a NAT's legs when reading

## The problem

With taps on both sides of a NAT, a connection has two records in different shards. A ticket with a public address led to nobody, and a
link outside the NAT had one victim: the pool. A wrong join is worse than none, since it names the wrong subscriber.

## The rule

A prototype counted false joins among 4 M simulated connections to one server, with 1% of the clients drawing from 1,000 ISNs and 1% of the legs missing:

| Key | False joins |
|---|--:|
| The client's ISN, within 130 s | 1.6 M |
| The same within 1 s, with no rival | 1 |
| Both ISNs, with no rival | 0 |

So refused and unanswered SYNs, which have one ISN, are only candidates. The prototype also paired midstream legs by both `last_seq`.
That was left out: it needs a second index, and the numbers differ whenever the NAT drops a last segment.

Two things were added to it:

- **The legs must begin together.** If the server's ISN is weak too, two connections can share both numbers. They are then joined wrongly if each
  lacks a different leg. That needs them to overlap, which long connections do easily. Beginning within 2 s is much rarer. It remains possible.
- **A rival is any third leg that overlaps either.** "Each has exactly one partner" needs a self-join in SQL, which is quadratic for a device
  with a constant ISN. Runs of overlapping legs take a sort and a running maximum, in Rust and in SQL alike. For the same reason candidates
  come from the nearest 16 legs.

NAT64 needs no declaration in readers: the IPv4 address may lie at any of RFC 6052's six places.

## The search

| Option | Why not |
|---|---|
| Hold all legs, in rounds by ISN | A look-up by address never sees the other leg, and a connection's pieces need not all be legs |
| Search again by the server's address | A busy server is in most pages, so this reads nearly everything |
| **Search again by the clients' ISNs, in batches** | Chosen. Every piece has `client_isn`, so the same search folds them. It also serves `connections` and a link's victims |

A pair can be found from both ends. The second time is known by a set of the pairs so far, at 16 bytes each. A rule without state ("the inside
leg's turn, if it passes the filter") would lose a row whose legs' files appear between two passes.

Folding used to read the range twice. It now keeps up to 20,000 records from the first pass, so a joined look-up through a NAT reads it twice, not four times.

## Measured

`four_million_connections_to_one_server_make_no_wrong_row` has 100,000 connections a second. One client in 100 has 1,000 ISNs, and for half of those the
server's is as weak. One connection in 100 bypasses the NAT, one lacks its inside leg, and one has its number rewritten. Of the other 3,880,000, all but 63 were
joined, and none wrongly. On the lab's capture all 26 established pairs were right, and the NAT's 6 losses went to the right subscriber.

Look-ups in those 7.9 M records, on two shared cores of a busy machine. They are medians of nine alternating runs of a release build:

| Filter | Rows | `records` | `--joined` | Ratio |
|---|--:|--:|--:|--:|
| A subscriber at the sink's start, middle and end | 1 | 21, 19, 24 ms | 30, 27, 26 ms | 1.4, 1.4, 1.1 |
| A public address and port | 1 | 17 ms | 26 ms | 1.5 |
| A /26 | 63 | 435 ms | 449 ms | 1.0 |
| A public address alone | 59,400 | 94 ms | 2,830 ms | **30** |

The last misses the aim of twice the time. Its rows lie side by side, so the plain look-up decodes few pages. But they include hundreds of weak ISNs, whose
possible rivals lie in every page. The second search has since been limited to connections that began by the time of those found. In a development build the ratio is then 13.

On 61,000 connections without a NAT, a count over the view `connections` took 3.3 CPU-seconds in ClickHouse for 1.8 before, since it now has two branches.

## Pseudonyms

`--subscribers` rarely has the pool, whose address and port name a subscriber in the NAT's log. Refusing to ship would stop a running shipper on the day that
a NAT is declared, and other prefixes need a new table. So the translated end of a leg is always hidden. Outside `--subscribers` it keeps the widest prefix that
holds no subscriber, so it cannot take a subscriber's pseudonym. A NAT64 address gets its IPv4 address's pseudonym in its last 32 bits, or the legs would no longer join.

## A wrong guess

The NAT's loss was at first null in every row with a gap at one of its taps. In the lab's capture one tap is taken for dark, and all 26 pairs lost their figure,
and their other links' loss with it. Such a row is marked partial like any other, so it now keeps its figures. Only unseen bytes, which no mark shows, make them null.

The DuckDB view first hung for good, using no CPU, on any sink with pieces and a query for all columns. DuckDB 1.5.1 did so with one thread too.
Materialising the joined legs ended that, until a query put the view into a union of its own. Lists in place of windows did not help, nor did turning optimizers off.
The cause was a grouping or a window over a union, within another union. So the legs are now folded from the records themselves.
