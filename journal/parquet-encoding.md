# Encoding Parquet pages ourselves

## The problem

`analyze --threads 1` must handle 1.5 M lone SYNs per CPU-second, which is 667 ns each for everything. That leaves export
about 300 ns, summaries included. A record has 63 columns, and for a lone SYN about 50 of them equal the row above.

All figures are CPU time on a shared Xeon virtual machine whose 32 cores were oversubscribed. Runs of one setting differ
by up to 20% from hour to hour, so compare within a table.

## The library against our own pages

`experiments/parquet-writers`: 36,000 made-up records, 30% IPv6, median of nine. The library is given finished columns,
already sorted by shape. The exporter's row includes building them, formatting addresses, and summaries.

| writer | lone SYNs: ns | bytes | carrier mix: ns | bytes |
|---|---|---|---|---|
| Arrow writer, defaults, zstd | 983 | 47.4 | 1,129 | 57.7 |
| Arrow writer, plain numbers, zstd | 723 | 35.7 | 818 | 44.5 |
| Arrow writer, plain numbers, LZ4 | 455 | 62.0 | 572 | 75.5 |
| Arrow writer, delta numbers, zstd | 551 | 33.9 | 640 | 42.9 |
| column writers, defaults, zstd | 953 | 47.2 | 1,159 | 58.0 |
| column writers, plain numbers, zstd | 630 | 35.6 | 802 | 44.9 |
| column writers, plain numbers, LZ4 | 482 | 61.8 | 553 | 75.8 |
| column writers, delta numbers, zstd | 511 | 33.8 | 673 | 43.3 |
| `Display` for the two addresses, alone | 338 | | 332 | |
| **exporter, everything** | **324** | 39.7 | **529** | 50.5 |

The low-level column writers are no faster than the Arrow writer: both visit every cell. The standard library's address
formatting alone would use the whole budget; ours, from tables, is about a tenth of the exporter's time.

## The choice

The exporter encodes page bodies, and the `parquet` crate writes page headers and the footer. A cell that equals the one
above costs one comparison and is never stored. Every number is a 64-bit integer in DELTA_BINARY_PACKED, so there is one
number encoder. Words and tap names are dictionary indexes without hashing. Only addresses are compressed. Pages are 2,048
rows, so that staging stays near 1 MB for each shape, and row groups 65,536.

The price is about 750 lines of format code, and files 17% larger than the library's smallest. The tests read them back
through three decoders that are not ours: the `parquet` crate, DuckDB and ClickHouse. PyArrow and Polars also agreed with
each other on a 397,000-record file, checked once.

## Shapes and compression

`cargo run --release -p crosstap-sink --example encode SINK`, on what `analyze` made of three generator profiles, with one
line changed for each row. Cells are ns and bytes a record; the mean of two runs.

| | `lone-syns` | `full,packets=10` | `nat` |
|---|---|---|---|
| **as built: zstd level -50, Huffman forced on** | **280, 42.1** | **626, 55.4** | **955, 79.4** |
| level -10, Huffman on | 322, 39.7 | 674, 53.2 | 966, 77.4 |
| level 1 | 353, 38.4 | 694, 51.9 | 966, 74.6 |
| one row group for all shapes | 281, 42.1 | 713, 67.6 | 944, 79.4 |
| without summaries | 232 | 475 | 486 |

Separate row groups for unanswered, answered and data-carrying records save 12% of the time and 18% of the bytes on mixed
traffic. Searching address text for matches costs 70 ns to save 3.5 bytes, so it is all but off. On made-up SYNs, no
compression at all saved 35 ns more and cost 17 bytes.

## Wrong guesses

- zstd's fast levels looked like the obvious way to save time. Level -1 was no faster than level 1 and 7 bytes larger,
  because negative levels switch Huffman coding off, which is the part that works on digits. Turning it back on needs a
  parameter that zstd still calls experimental. The output is ordinary zstd.
- A larger minimum match or a smaller hash table changed the time by under 5%.
- Summaries skipped a direction's columns unless it had some event to add. That suits lone SYNs, but on connections with
  data the columns were unpacked again for each of eight rows. Unpacking once and adding whole rows took the summaries from
  about 270 to 130 ns a record at 10 packets a connection, and costs a lone SYN up to 10 ns more.

## From 54 bytes to 45

Addresses were a third of the bytes, and most of the time: about 80 ns a packet in a flood, for text, a search for matches, a count of the
characters, and the coding. Bytes a record by column, for `full,taps=14,packets=10`: before from `bench` at aa811d1, and after from `analyze` at d60484a.

| | addresses | the client's ISN, in three columns | two times | ports | the rest | total |
|---|--:|--:|--:|--:|--:|--:|
| before | 18.7 | 12.7 | 6.0 | 3.9 | 12.5 | 53.8 |
| after | 14.6 | 11.0 | 6.0 | 3.9 | 10.2 | 45.7 |

`tracker load` on that mix gave 54.6 and 44.9 B, side by side. A lone SYN takes 32.5 B, and took 36.5. **The goal of 45 B is reached only there:** in a run of
`bench` at half its scale, with long connections and small files, a record takes 56 B.

| change | why |
|---|---|
| Addresses go straight from binary into a fixed Huffman code, in a zstd frame that we write | It takes about 20 ns a record for both. zstd has no call that takes a code and skips the search. |
| DELTA_BYTE_ARRAY, with the prefix that a block of 26 or 68 has in common | A prefix for each pair would cost about 4 bits an address where there is none. This costs nothing then, and gains nothing. |
| [Batches](lone-syns.md) of one shape, and runs in the hybrid encoding | Columns stay constant for longer. |
| Each batch is sorted by ISN, up and down by turns | The differences take 26 bits, not 33. A jump between batches would widen a whole block of 128. |
| Bit packing with a constant width | No branch is left in it. |

These, the batches and the log together took `tracker load lone-syns,taps=14,pps=100k,duration=60s --step 2s --export` from 520 ns a record to 320.

**The generator's addresses share more than real ones will:** all its IPv4 clients are in one /8 and all its IPv6 addresses in one /32. Where a block
has nothing in common, the fixed code is about 1 B a record larger than zstd was, by calculation.

The reader of 0209a84 refuses that encoding, so records are now of version 3. DuckDB, ClickHouse, PyArrow 27, Polars 2.2 and pandas 3.1 read 813,924 records
the same in both versions. fastparquet reads neither.

## What is left

Sorting by time would save 1.5 B where sorting by ISN saves 2.6, by calculation, and a file has only one order. A dictionary would save about 1.3 B on the
generator's seven server ports, but needs a fallback for a port scan, and was not built.
