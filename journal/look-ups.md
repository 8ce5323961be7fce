# Look-ups that read only what they need

## The problem

`records --address` fetched every file whole and parsed every address: 12 CPU-seconds for 30 M records, which are 10 s of full load.
The goals were under 3% of the bytes and a twentieth of that time, and no more time than DuckDB for any other filter or format.
It might cost `bench` 3%, and the files 8%.

## Method

With [`node-files.patch`](experiments/look-ups/node-files.patch), the real tracker and eight exporters write what one node of 21 would:

    tracker load carrier,skew=0,pps=1.5M,packets=10,duration=224s --export --step 1s --out SINK

That is 30.6 M records in 103 files of 24 row groups. 91% carry no data, and half are unanswered. Some runs used 210 s, or 28.5 M records.
The machine was an AMD EPYC with several runnable threads for each core, and 0.1% steal since its boot. One setting's CPU time varied by a factor of up to two, so pairs were run alternately.

## What each means costs the writer

| | ns a record | bytes | verdict |
|---|--:|--:|---|
| Bloom filters on both addresses | 37 | 4.5% | Built. The only one that helps with a random address. |
| Offset indexes | too little for the profile | 0.4% | Built. A hit fetches one page of each column, not its row group. |
| A CRC for each kilobyte | 2 | 0.4% | Built. A chunk's checksum cannot check a part, and a damaged filter would hide records in silence. |
| Statistics on times | 0 | 0 | They were there, and are now used. |
| Statistics on other columns, and column indexes | | | Not built. Addresses and ports span their range in every page. A constant column is read whole in a few bytes. |
| Order by address | | | Not built. It serves one end only, needs whole row groups in memory, and gives up the 2.6 B that the [order by ISN](parquet-encoding.md) saves. |

The shares of bytes are calculated from the parts' sizes, and their sum is measured below. In a profile of one `bench` run, the filters took 0.04 s of the 55 CPU-seconds, and all CRCs,
old and new, 0.08 s. That is under 0.25%, which two runs side by side could not have shown. In a burst of 8 M records/s it is a third of a core, over all nodes.

The format hashes a value's text, which the encoder never made. All ways were timed in one process, on the same pages:

| for both addresses | ns a record |
|---|--:|
| text by `Display`, then the hash | 172 |
| text from tables, then the hash | 40 |
| **512 texts from tables, then hashed in order of length** | **35** |
| the library's insertion | 8.0 |
| **ours, compiled for the processor's vectors** (AVX-512 here; a block is 256 bits) | **1.9** |

A hash of the binary address would be much cheaper, but no other reader could use it.

### The filters' size

The filters are larger than the 3% that a look-up may read. It reads the one block of 32 bytes that the address falls in, with the kilobyte around it.

The format allows any number of blocks. Other writers make a power of two, and we did not want to find out which readers rely on it. So the bits for a row vary by a factor of two, with the size of the row group:

| least bits a row; halved up to | carrier mix | burst, 800,000 a file | `syns=lone`, by load | no data at all |
|---|--:|--:|--:|--:|
| without indexes, B a record | 45.6 | 36.1 | 39.9 to 40.8 | 34.8 |
| 9; 1% false | +7.3% | | | |
| 8; 1% false | +6.4% | +6.0% | +6.7%, **+8.2%** | +5.4% |
| **7; 2% false** | **+5.3%** | **+4.9%** | **+4.8% to +7.3%** | **+5.4%** |

Row groups now end at 45,056 rows, since 65,536 would get 8 bits or 16. Files under 256 KiB get no indexes. The format's version stays 3:
80ce08a3 reads the new files, and printed the same bytes in every comparison.

## One address

CPU-seconds, in three runs each. 80ce08a3 reads all bytes.

| | rows | bytes read | 80ce08a3 | now | 80ce08a3, SeaweedFS | now, SeaweedFS |
|---|--:|--:|--:|--:|--:|--:|
| a client | 2 | 1.6% | 10.9 to 12.9 | 0.11 to 0.15 | 11.8 to 12.4 | 0.46 to 0.55 |
| a server | 26 | 1.9% | 12.8 to 15.7 | 0.15 to 0.19 | 11.6 to 13.0 | 0.57 to 0.70 |

100 random clients read 1.4% to 2.3%, and on a burst's files 1.0% to 2.2%. Of 100 random servers, **11 read over 3%: the line is at about 85 rows.** With 533 rows it was 9.4% and 0.67 s,
and the busiest server reads everything. No index helps there, since its rows are in every page. On S3 the requests took most of the time, and the twentieth was only just reached, or just missed, until they were [made cheaper](#cheaper-requests-to-s3).

On files without indexes, the new decoder alone takes 2.6 s against 9.7 s.

DuckDB at first gained nothing, though its `parquet_bloom_probe` agreed with the filters: its scan asks a filter only if the chunk has statistics. A count of nulls is enough.
One column's equality then went from 3.2 s to 0.6 s. It does not use them for an `OR` of two columns. ClickHouse does, and takes 0.8 s with them against 5.8 s without.

## Other filters, and printing

Each filter gives conditions on single columns. They only spare work: `RecordFilter::passes` still judges each row that is left, so the meaning of a filter is written once.
The pages are decoded by our own code, which keeps a constant page as one value. DuckDB, ClickHouse and the `parquet` crate remain the independent readers in the tests.

[`compare.py`](experiments/look-ups/compare.py), in CPU-seconds of crosstap / DuckDB 1.5.1 on one thread. The first pair is one run on all files. The others are medians of three on 12 files, with our worst in brackets.
For a table, DuckDB writes only the table's 18 columns, as CSV. The time range is 2 s. Over 100% is read where the filter's columns are fetched again with the rest.

| | bytes read | table, 30.6 M | table, 3.6 M | CSV, 3.6 M | JSON, 3.6 M |
|---|--:|--:|--:|--:|--:|
| `--address 10.33.7.9` | 1.6% | 0.25 / 12.14 | 0.03 (0.05) / 1.14 | 0.08 (0.15) / 1.80 | 0.05 (0.08) / 2.18 |
| `--address 198.18.158.55` | 107.4% | 8.83 / 13.77 | 0.73 (0.75) / 1.31 | 0.70 (0.79) / 2.51 | 1.01 (1.22) / 3.44 |
| `--address 10.33.7.0/24` | 32.5% | 3.93 / 10.76 | 0.45 (0.56) / 1.39 | 0.43 (0.43) / 2.16 | 0.41 (0.43) / 2.21 |
| `--address 10.33.0.0/16` | 124.0% | 9.15 / 10.83 | 0.91 (1.24) / 1.32 | 0.77 (0.82) / 2.06 | 0.82 (0.92) / 2.37 |
| `--address 192.0.2.0/24` | 29.7% | 3.58 / 10.23 | 0.47 (0.49) / 1.19 | 0.46 (0.50) / 2.50 | 0.36 (0.37) / 2.19 |
| `--endpoint 100.64.0.17:40000` | 2.0% | 0.11 / 9.83 | 0.02 (0.07) / 1.11 | 0.02 (0.03) / 2.56 | 0.02 (0.02) / 2.31 |
| `--port 40000` | 16.6% | 1.15 / 11.39 | 0.10 (0.18) / 1.06 | 0.11 (0.12) / 2.47 | 0.10 (0.11) / 2.28 |
| `--port 22` | 103.3% | 9.21 / 15.56 | 0.79 (1.25) / 1.41 | 1.03 (1.21) / 3.40 | 1.05 (1.13) / 5.17 |
| `--tap tap17` | 99.6% | 7.37 / 14.69 | 0.67 (0.73) / 1.38 | 0.87 (0.91) / 3.03 | 0.77 (0.94) / 2.31 |
| `--c2s-tap tap17` | 98.0% | 6.80 / 13.13 | 0.59 (0.78) / 1.36 | 0.90 (0.95) / 4.12 | 0.58 (0.70) / 2.25 |
| `--s2c-tap tap17` | 59.0% | 4.50 / 8.25 | 0.43 (0.43) / 0.75 | 1.31 (1.72) / 2.53 | 0.51 (0.54) / 1.38 |
| `--from --to` | 1.1% | 0.35 / 0.85 | 0.34 (0.35) / 0.37 | 0.75 (0.80) / 1.12 | 0.77 (0.77) / 1.08 |
| `--from --to --active` | 19.7% | 1.59 / 3.31 | 0.69 (1.05) / 1.08 | 2.54 (3.17) / 3.19 | 1.00 (1.01) / 2.79 |
| `--handshake refused` | 40.0% | 10.99 / 13.13 | 0.93 (1.03) / 1.18 | 3.56 (4.84) / 3.94 | 1.57 (1.68) / 5.27 |
| `--handshake inferred` | 18.3% | 1.78 / 1.81 | 0.20 (0.30) / 0.21 | 0.41 (0.53) / 0.81 | 0.25 (0.30) / 0.53 |
| `--established` | 33.7% | 5.38 / 6.01 | 0.43 (0.51) / 0.55 | 0.62 (1.09) / 1.77 | 0.72 (0.85) / 2.76 |
| `--path asymmetric` | 57.6% | 12.02 / 13.95 | 0.91 (0.99) / 1.33 | 1.04 (1.06) / 3.93 | 1.43 (1.66) / 6.89 |
| `--link tap0>tap1` | 1.2% | 0.28 / 12.21 | 0.03 (0.03) / 1.06 | 0.05 (0.09) / 2.21 | 0.15 (0.20) / 2.16 |
| `--retransmitted` | 95.5% | 10.60 / 17.49 | 0.91 (0.95) / 1.46 | 0.97 (1.28) / 3.69 | 1.48 (1.55) / 7.93 |
| `--partial` | 0.7% | 0.30 / 0.45 | 0.02 (0.02) / 0.06 | 0.03 (0.03) / 0.09 | 0.04 (0.04) / 0.13 |
| `--partial-scope own_taps` | 0.7% | 0.29 / 0.36 | 0.03 (0.03) / 0.05 | 0.02 (0.03) / 0.11 | 0.03 (0.04) / 0.13 |
| none | 99.7% | 34.78 / 35.91 | 2.53 (2.84) / 3.26 | 3.05 (3.32) / 10.94 | 5.92 (6.02) / 17.57 |

**Tables of many rows are only level with DuckDB,** within the noise, since we decode all 65 columns for them. Decoding fewer would hand half-filled records to filters and joins, and was not built.
`--joined --tap` took 5.2 s on the 12 files, against 7.7 s through DuckDB's view.

80ce08a3 takes 15 to 18 s to print those 12 files, in any format. It built a value for each cell, and most of them allocated. Now one inlined visitor writes a record's cells straight into the line.
It takes records, which are assembled from decoded pages, and not the pages themselves. So joined rows, open connections and shipped records with pseudonyms all have the same writer.
The first version still lost to DuckDB on tables, by 3.6 s to 3.2 s. In its profile the standard library's parsing of addresses had 15%, and calls to copy a few bytes 9%. Those were replaced together.

## Cheaper requests to S3

The files were made again: 30.6 M records and 1,469 MB. All runs were on four cores of a machine with a load of 70 to 170 and under 0.1% of steal time in the final runs. That about doubles
every CPU time, 80ce08a3's too. A file takes 54 requests, 48 of them for its filters' blocks. In a profile, requests had about 60% of the time, and the `object_store` library alone 20%, mostly to sign them.

CPU-seconds for a server with 29 rows, as medians of five alternating runs without LTO. Each line's change is alone.

| change | before | after | bytes read | verdict |
|---|--:|--:|--:|---|
| Keep the filter's pages, and fetch by pages whenever that spares one | 1.06 | 1.08 | 2.0%, from 2.1% | Built, for [busy addresses](#what-a-busy-address-must-read) |
| One signature for 16 ranges | 1.04 | 0.86 | | Built |
| One thread for requests | 0.86 | 0.80 | | Built. A scan for a /24 took 8.7 against 8.9, and 10.2 s on the clock against 9.6 |
| Fetch across gaps of 4 KiB, not 2 | 1.08 | 0.93 | 2.4% | No: these spend the 3% |
| The same, 8 KiB | 1.08 | 0.85 | 2.9% | No |
| The same, 16 KiB | 1.08 | 0.60 | 4.8% | No |
| 4 or 64 ranges at once, not 16 | 1.08 | 1.13, 1.09 | | No gain |
| No huge pages | 0.99 | 1.05, in three runs | | No gain, though an earlier trial had shown one |
| Not loading the host's certificates | 0.86 | 0.87 | | No gain |

A signature need not cover `Range`. SeaweedFS accepts that, and Amazon's S3 was not tried. Presigned addresses would save as much, but leave a key to the file in every proxy's log, and bypass the library's retries.

The first version walked a chunk's pages for each row and column, which took the busiest server from 15.1 to 17.0. With a search for each page it is 14.0 against 14.7.

With LTO, in three alternating runs on SeaweedFS, and with the same output:

| rows | 80ce08a3 | before, without LTO | now | 80ce08a3 takes this many times as long |
|--:|--:|--:|--:|--:|
| 0 | 22.3 to 22.5 | 0.88 to 0.95 | 0.63 | 35 to 36 |
| 29 | 22.4 to 23.6 | 0.94 to 1.01 | 0.62 to 0.70 | 32 to 37 |
| 85 | 24.7 to 25.6 | 1.22 to 1.33 | 0.86 to 0.93 | 27 to 29 |
| 250 | 28.1 to 29.4 | 1.92 to 1.98 | 1.38 to 1.41 | 20 to 21 |

This load favours the ratio: the earlier code had 23 here for 29 rows, and 17 to 19 on another day. From a directory the ratio for 85 rows is 59 to 65.
One run of `compare.py` on 12 files had all 22 filters below DuckDB as tables, at 86% of its time at most.

## What a busy address must read

Shares of all bytes. The last three columns are calculated from the footers and the rows' places.

| a server's rows | read before | read now | the rows themselves | the pages that hold them | their row groups' `server_ip` |
|--:|--:|--:|--:|--:|--:|
| 0 | 1.7% | 1.7% | | | |
| 29 | 2.1% | 2.0% | 0.0001% | 0.15% | 0.18% |
| 85 | 2.7% | 2.6% | 0.0003% | 0.5% | 0.5% |
| 150 | 3.9% | 3.7% | 0.0005% | 0.9% | 0.9% |
| 250 | 5.0% | 4.8% | 0.0007% | 1.5% | 1.4% |
| 499 | 8.4% | 7.9% | 0.0015% | 2.9% | 2.6% |
| 2,604 | 30% | 27% | 0.008% | 13% | 8.3% |
| 35,794 | 107% | 79% | 0.11% | 73% | 12% |
| 1,157,578 | 107% | 89% | 3.5% | 86% | 12% |

**The goal of 3% is missed from about 110 rows on.** That is 9.4% of the 262,137 servers, and 112 of the 18.4 M clients. Only the busiest server's answer is itself over 3%.
From 500 rows on the pages alone are, so no index can meet it. That would take smaller pages or a second copy in the servers' order. Neither was built: the files have 3% left of their 8%.

## What is left

- An IPv6 customer is a prefix, which costs a scan of both address columns. Most of that is zstd's single Huffman stream, which is also 14% of a look-up on S3.
- One filter for each file would need three requests to S3, but Parquet has no place for it.
