# One passing error deleted a waiting batch

**Found by** a model that read the code, and wrote none of it.

**How it showed.** By reading. One `EIO` or `EMFILE` made the batch a gap, and its only file was then deleted. A failed listing passed for an empty folder. A late gap's mark was tried once, so `packets` could call a lossy time whole. Only an agent's first failed deletion was logged.

**Cause.** The buffer knew two outcomes of a job, and the driver turned every error into one of them.

**Fix.** [Two lanes](../two-lanes-to-the-disk.md): each outcome has a name, and what has failed is tried again. A mark stays with the buffer until a write has stored it, and searches heed it meanwhile.

**Test.** `an_error_that_passes_costs_nothing_…`, `a_file_that_cannot_be_read_for_long_…`, `a_damaged_file_stays_for_the_operator` and `a_late_gap_is_marked_…` in `crates/agent`.

**Cost.** A file that is unreadable for good holds its tap up for 20 s. Damaged files stay until the operator removes them.
