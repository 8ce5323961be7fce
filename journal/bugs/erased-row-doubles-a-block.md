# One erased row made a whole block come twice

**Found by** a tester, a model that wrote none of the code.

**How it showed.** One customer's row was deleted from ClickHouse, and everything was shipped anew. 1,408 other rows were then there twice.

**Cause.** A block's latest row stood for all of it, unless a TTL rule might have deleted that row.

**Fix.** A block is absent only if the table has none of its rows. The erased row does not come back. The tester's script passes.

**Cost.** One more query before each insert, which reads the column `batch` of the parts that overlap the block's time. It was not measured on a large table.

**Test.** `a_row_that_a_user_has_deleted_makes_no_other_come_twice`.
