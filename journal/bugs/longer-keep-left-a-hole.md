# A longer `--keep` left a hole, and an erasure went unnoticed

**Found by** a tester, a model that wrote none of the code.

**How it showed.** After `--keep 7d` and then `--keep 90d`, the table had 0 of the sink's 2,400 older records. `--once`, `--refill` and the search exited with 0, and the note on expiry was gone.
The manual also admitted that a block with any row left passed for whole.

**Cause.** Receipts forgot the blocks that a rule had kept out or deleted, and a search knew only the present rules. Rows were counted only to find doubles.

**Fix.** A receipt keeps a block that was left out, and is withdrawn once the rules would keep that. The cursor notes the time before which rules have deleted rows.
Statements carry both times, and a search tells of them unless the present rules explain them. A block with too few rows is a loss until the operator accepts it, unless a rule may have taken them.

Rows that a rule has deleted are not sent again, since that deletion may be a duty. A block with rows left is not refilled: that would double them, or take the right to delete.

**Test.** `a_longer_keep_brings_the_files_that_the_shorter_left_out_and_searches_tell_of_those_that_are_gone`, `what_a_rule_kept_from_a_released_cursor_is_told_of_after_a_longer_keep`,
and `neither_a_dropped_day_nor_an_erasure_comes_back_even_with_a_later_refill`, which used to assert that an erasure goes unnoticed.

**Cost.** Every erasure now takes `--accept-missing`. Receipts have a new suffix, and the cursor a new mark. A search that reaches back to expired rows makes three more small queries.

**What is left.** A tester found that an erasure which 0.9.0 has accepted passes for an expiry, since both leave a receipt without blocks. Searches of all earlier time then have a needless note.
