# Knowing that a sink is whole

## Problem
Of 1,000 bits flipped in a record file, 604 gave other values with exit status 0, and other damage aborted `records` and the
console. A copied summary was counted twice, a renamed record file was skipped, and a killed `analyze` left a sink that looked done.

## Checksums
| option | covers page headers | a reader of some columns can check | other readers check it |
|---|---|---|---|
| one CRC of the file | yes | no | no |
| Parquet's page CRCs | no | yes | some can |
| **a CRC for each column chunk, and one for the footer** | yes | yes | no |

Page CRCs were the plan. But they leave out the page header, which holds the encoding and the number of values, so a second
checksum would be needed anyway. The `parquet` crate also cannot write them. They were not built.

The checksums stand before the footer and not in its key-value pairs, so that the footer is checked before it is parsed. A file
of 2,221 records in three row groups grows from 156,026 to 156,912 bytes. Of the same 1,000 flips all now give an error, and so
does every single bit of a file of 20 records. DuckDB and ClickHouse read the files as before.

## Version 1 files
They have nothing to check, so 604 flips of the 1,000 still give other values; 322 name the file and 74 change nothing. The decoder's
panics are caught. A failed allocation cannot be, and the crate's source trusts three sizes: a dictionary's count, a page's count
of lengths, and its uncompressed size. `pages.rs` bounds them. We expected flips to reach the first two, but none of 40,149 flips of a
byte's top bit did with their check removed. It stays for worse damage. With it, none of that file's 321,192 flips aborts or
allocates over 32 MiB at once.

## Copies
Each file holds its own path. A summary keeps it in the list that a roll-up uses for the files it covers, so its format did not
change. Rules about names alone catch `Copy of x` but not `x2`, and are kept for older files.

## Missing files
A manifest would be exact, but it needs one writer for 21 nodes' files, and users delete old days. Instead a commit's record file
and its summaries vouch for each other by name. Three things look like loss and are not:

| case | rule |
|---|---|
| a node has published one file and not yet the other | a node's file is excused for 30 s |
| retention | nothing before the oldest record file is checked, and a cluster's oldest day is excused once it is a day old |
| a long file with no record in some minute | its footer lists its minutes, and is fetched only then |

The first version failed `report` for a missing record file too. That breaks a loader that deletes what it has loaded, although
the report is right, so now only `records` minds. The pairing assumes that a commit has summaries exactly where it has records.

Over an hour at full load (76,000 files, warm cache, a busy machine, three runs), `report rtt` takes 0.14 to 0.19 s against
0.07 to 0.11 s without the check. CPU time did not rise, since listings no longer `stat` each file.

## Answer or error
Stopping at the first bad file hid a whole day behind one minute. Readers now give the rest, name each file with its minutes, and fail.

## What each problem does to an answer, at 2a82eec

| Problem | Told by | The answer |
|---|---|---|
| a damaged record file | checksums of the footer and of each column chunk that is read | lacks the file, or the row group |
| a damaged summary | its checksum | lacks that commit's share of the minute |
| a damaged roll-up | its checksum | comes from the minute's summaries; delete the roll-up if they are all there |
| a copied, renamed or moved file | its name, and the path that it holds | leaves it out |
| a missing summary | the record file of the same name | `report` counts too few |
| a missing record file | the summary of the same name | `records` finds too few; `report` does not mind |
| an `analyze --out` that is running, failed or was killed | `analyze-unfinished` | has what was written so far |
