# What counts as delivered

A model read each place that calls something delivered, or skips it, and asked what its evidence is. Paths are under `crates/`.

| Place | Its evidence | Finding |
|---|---|---|
| A block is in the table (`output/src/clickhouse/insert.rs`) | Its latest row, with its id | A TTL rule can take that row alone, and a profile or the query cache can hide it. [Both](bugs/ttl-rule-taken-for-retention.md) are [fixed](bugs/clickhouse-profile-cuts-or-doubles.md) |
| A block is left out (the same) | A rule that the table has now, evaluated by the server | It was a number that had been read once. Fixed |
| A block's id (`clickhouse/block.rs`) | The file's path, the block's place and its rows | Sound once `analyze`'s names [depend on their records](bugs/once-exits-0-undelivered.md). Two different analyses of the same traffic are both shipped |
| Kafka has a batch (`kafka/mod.rs`) | A report for each message, with `acks=all` | Sound, as far as `min.insync.replicas` goes |
| Standard output has a batch (`lines.rs`) | The write, and a sync if it is a file | The sync [was missing](bugs/receipts-outlive-their-rows.md). A pipe cannot tell whether its reader dealt with the last lines |
| A file gets its receipt (`shipper/delivery.rs`) | All batches confirmed, and the whole file decoded | Sound |
| A receipt is read (`sink/src/shippers/`) | Its checksum | There was none. 0.7.0's receipts are still believed |
| A receipt holds for this target | The table is not empty | It was assumed. Still assumed: that a topic was not made anew, that a table was not restored from a backup or partly emptied, and that a `--name` is not moved to another topic |
| A folder is settled (`shipper/steps.rs`) | The same names as when nothing was due, in the same directory | A receipt that is lost meanwhile is noticed within six hours. Retention waits so long |
| A file is before `--from` | The registration's checksum, or its mark | [Fixed](bugs/registration-vanishes-or-is-damaged.md) |
| A file is another share's | A hash of its path | Sound. A share that never runs holds retention back |
| A file has vanished | The pinned sink says so | It counted as done. Now an error, which fails `--once` |
| `--once` exits with 0 | One whole lap in one directory, in which no file, folder or write failed | Three ways round it are fixed. A file that was gone before the run is not missed |
| Receipts are tidied away | Their day has no record file in the pinned sink | Sound. At worst files are delivered again |
| Retention deletes a file | Each shipper's folder has a sound receipt, or a sound start after it | Fixed |

## The oracle
`output/src/shipper/tests.rs` swaps the sink at each request of a pass in turn. It also runs retention between kills at random requests, and flips, empties and deletes the cursor's files at random. `sink/src/shippers/mod.rs` does the
last three for every bit and length of each file.
