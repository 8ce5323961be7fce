# `records --established` listed the later pieces of failed handshakes

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** 100 clients sent SYNs at 0, 1, 3, 7, 15, 31 and 63 s to a dead server. `records --established` gave 100 rows.

**Cause.** The filter read only `handshake`, which is `midstream` in every later piece. So did its translation for ClickHouse.

**Fix.** Both use the test of `Record::is_attempt`, as the reports do.

**Test.** `a_later_piece_with_nothing_but_retries_is_not_established` in report's `explain.rs`.

**Cost.** None.
