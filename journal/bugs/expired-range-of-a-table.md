# A search of ClickHouse said nothing of a range that had expired

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With `--keep 1d`, a search of the last week gave 919 of 1,828 rows, and the console none of an older range, without a note.

**Cause.** Only a sink's readers asked what had expired.

**Fix.** The server is asked whether the table's rules may delete a row as old as the range's start. The command and the console then note it, as for a sink. The tester's script shows the note.

**Test.** `a_search_says_so_if_its_range_reaches_back_to_what_has_expired`.
