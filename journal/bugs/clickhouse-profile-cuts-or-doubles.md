# A ClickHouse user's profile cut searches short, doubled rows or forbade searching

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** Under `limit` or an overflow mode of `break`, `records` printed some of the rows with status 0. With `deduplicate_insert = 'disable'`, an insert that was on its way when its shipper was killed was stored twice.
A user with `readonly = 1` could not search with the defaults of 25.6 to 25.11. A search that the console had given up ran on.

**Cause.** Queries took the profile as it came, except for three settings that they always sent.

**Fix** (`crates/output/src/clickhouse/settings.rs`). Each search and each block first reads the settings that matter, and overrides those that the server has with another value. If it may not, the server's error names the setting.
A search lists row numbers only if it can have one snapshot. It asks to be cancelled when its client leaves, and makes itself read-only, since `HTTPHandler.cpp` cancels no other.
A table whose window of tokens was set to 0 gets it back. Our first version missed `limit`, which `system.settings` always shows as 0. The test caught that.

**Cost.** One more request for each search and block. The list of settings is that of 26.12, apart from overflow modes, which go by their name. A user with `readonly = 1` cannot ask for cancelling, so the manual says to put it in the profile.
Cancelling was not seen to work, since the tests' front is no real server.

**Tests.** Those in `crates/cli/tests/cluster/shipping/profiles.rs` fail with 0.7.0.
