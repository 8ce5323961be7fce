# A joined search of a table of pseudonyms found no customer

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** `records --joined` and the console found 0 of 6 connections, with status 0.

**Cause.** The table's search translated its own copy of the filter. The joined row, which has pseudonyms, was then tested against the real address.

**Fix** (`crates/report/src/joined/mod.rs`). Only the store applies addresses. All pieces of a connection have the same ones. It costs nothing.

**Test.** `a_joined_search_finds_a_customer_by_the_real_address` fails with 0.7.0.
