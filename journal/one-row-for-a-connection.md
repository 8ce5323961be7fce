# One row for a connection

## The problem
The deadline forces a record out after 18 s of silence, so a connection with keep-alives is many records. Only the SQL views joined
them, by a guess from sequence numbers, and with 17 of 63 columns. `records` could not. With `resumed_from` the identity is exact,
but a first piece still does not say that more will come, and a file lies under its records' `last_seen`. A piece that starts a
minute after the last one and then runs for three hours is filed three hours later.

## What a time range means

| option | verdict |
|---|---|
| Join only the pieces in the range | Cheapest, but the row changes with the range, and a keep-alive looks like a whole connection. |
| The connection as it stood at `--to` | Exact and needs nothing later, but shows `idle` for a connection that went on. |
| Follow each connection for one resume window | Misses the three-hour piece without a sign, and the sink does not know the window. |
| The whole connection, if any piece is in the range | Chosen. A row is the same under every filter, and a test holds it to that. |

The price is reading back to the earliest beginning and on to the end of the sink. `--margin` bounds it. Filters other than time and
`--link` judge the joined row: `--handshake complete --retransmitted` must find a connection whose loss came in its third piece, and
`--handshake midstream` must not list every later piece.

I first took `fin` to mean that nothing can follow, and skipped the reading ahead. But with one direction unseen, one FIN is taken
for the end, and its retransmission resumes it. Only a whole close seen both ways counts now.

## Bounded memory
The look-up gathers the later pieces, then reads the range again and streams every record that none of them resumes. If the later
pieces are too many, it keeps a share of them by hash and repeats both readings for the rest.

The sink is that of `demo --nodes 1 --generate silences,scale=10,taps=14`: 5.25 M records, 3.18 M of them later pieces, 2.07 M rows,
389 MB. That is far more pieces than real traffic has. Each figure is one run with CSV output on 32 EPYC cores that were
oversubscribed, so compare CPU-seconds (user and system).

| look-up | plain | joined, 500,000 records held (7edc103) | joined, 2 M packed (debe1a7) |
|---|--:|--:|--:|
| everything | 28 | 207 | 59 |
| `--handshake refused` | 10 | 201 | 52 |
| one minute of the 15 | 2.8 | 73 | 18 |
| the same with `--margin 1m` | | 12 | 8.2 |
| `--address` of a /24 | 3.7 | 7.3 | 6.7 |
| most memory | 440 MB | 810 MB | 890 MB |

Holding whole records was my first guess, and the repeated readings took nearly all the time. DuckDB's view needed 74 s of user time
and, given no limit, 11.6 GB for everything. The plain look-up did not change: a median of 2.8 s of user time for 523,000 records,
against 2.9 s before, in five alternating runs.

The cost still grows with the square of the sink once pieces exceed memory. Temporary files would make it linear. I did not build
that, since a look-up of that size is a job for SQL. Running sums in place of pieces would save up to 2.7 times here, but version 1
needs its pieces in order, and each "earliest" rule would have to carry its own time.

## The rules
- **A sum passes over nulls.** A keep-alive in one direction knows nothing of the other's loss. With strict nulls, one such piece
  would erase what all the others measured.
- **The two sides' RTTs come from one piece.** Each holds the clock offset of its taps, so the minimum of each over different taps
  need not add up to any round trip.
- **A handshake can succeed late.** In `silences`, 2% of connections have a first piece that is `unanswered` or `half_open`, and are
  answered after a longer back-off. Later pieces are always `midstream`, so data or a close has to prove it.

## Two versions in one sink
A version 1 row reads like a version 2 first piece, so the join has to know the file. Guessing for every record without `resumed_from`
needs no version, but then the view and `resumed_from IS NULL` would count differently. DuckDB reads the files' schemas. ClickHouse's
`records` is the user's own view: with one version its columns tell which, and with both the user adds `version_1`.

A connection that was silent across the upgrade was at first two rows. I took that for rare, but a cluster upgraded in the middle of
`silences` gave 2,449 rows for 2,024 connections. Now version 1's guess also takes the first record after the upgrade, and gives 2,026.
For a look-up with a time range, any first piece might then continue a record from years before. So the silence may last an hour, and
bisection over the files' footers finds where version 1 ends: two footers in a sink without it. The views pay for a second set of
endpoints. On 525,000 records of version 2, DuckDB took 10.0 CPU-seconds against 9.4 (two runs each), and ClickHouse 2.9 against 2.3 (one).

Running all ready queries on `connections` was wrong. On 4.2 M records, asymmetric routes took 27 CPU-seconds and 4.8 GB, against 0.8
and 0.2 GB. Now the sums read records and count first pieces (1.8 s), and the view groups only what has a later piece.

## Counting connections
The generator's `silences` was written before the tracker could resume, from what stacks and applications do. The tracker's first version
(0bea64e) counted 1.1 to 1.2% too many on seeds 101 to 103. The old guess from sequence numbers was within 0.07% there, since it sees every
record. Seed 103's 2,252 misses were about:

| misses | cause | since |
|--:|---|---|
| 920 | A back-off of 6 s and then 24 s, where the tracker assumed doubling | fixed |
| 490 | One-way connections closed at their only visible FIN | mostly fixed |
| 270 | A 120 s timer that fires up to an eighth late | fixed |
| 570 | The run begins during a back-off, so each try looks like a lone SYN | left |

The last kind would need every lone SYN of a run's first 136 s remembered. `verify` counts it apart from its limit of 0.1%. That exception
was added after the miss, so the percentage that it prints still includes them. [The manual](../docs/accuracy.md#rare-misreadings) has
both figures, on seeds that nobody had looked at.
