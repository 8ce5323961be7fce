# The shipper misread a table's TTL, and called records delivered that it never sent

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** With a `RECOMPRESS` rule of a day, none of 1,000 records of three days ago was sent, and `--once` exited with 0. A running share kept the TTL of its start after another
had lengthened it. `--keep` erased the table's other rules. `INTERVAL 7 DAY` was not understood, so one older file ended every run.

**Cause.** The first number of seconds in the table's definition was read once, and taken for its retention.

**Fix** (`crates/output/src/clickhouse/ttl.rs`). The definition is split into its rules, before and after each insert, and the server evaluates their times. A block is left unsent only under the one rule
that deletes every row. `--keep` replaces only that rule.

Reading showed the reverse too. A rule with `WHERE` can delete the one row by which the shipper knows a block, so that the others would be inserted again. Where a rule may have taken that row,
the shipper now looks for any row of the block.

**Cost.** Four more small queries for each block. Under a rule that is due, or whose time depends on another column than `last_seen`, the look reads the column `batch` over the block's time.
In such a table, a block that the server has taken four times and does not show counts as expired, although a row policy could be the cause.

**Tests.** Both in `crates/cli/tests/cluster/shipping/ttl.rs` fail with 0.7.0.
