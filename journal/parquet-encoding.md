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

## What is left

The profile is flat: splitting into columns, delta packing, address text, Huffman coding and summaries each take 10 to 25%.
Addresses are a third of the bytes. `client_isn`, `c2s_first_seq` and `c2s_last_seq` are the same random number three
times in a lone SYN, 12.7 bytes, and Parquet cannot say so. A dictionary for server addresses was not tried.
