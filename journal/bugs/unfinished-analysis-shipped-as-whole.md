# An unfinished analysis was shipped as if it were whole

**Found by** a tester, a model that wrote none of the code, as a lead.

**How it showed.** `ship --once` exited with 0 on a sink that has `analyze-unfinished`, and so did a search of the table.

**Cause.** Only the readers of a sink looked for that file.

**Fix.** A single pass delivers what is there, and then fails if the file was there at its start. Every shipper's statement calls all times late while it is there.

**Test.** `an_unfinished_analysis_passes_for_whole_neither_in_a_single_pass_nor_in_its_table`.
