# `packets` gave a wrong clock's packets

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A tap's host came back before the nodes, with its clock 30 s behind. A query that had given one subscriber's 62 packets then gave 286 of another, with status 0.

**Cause.** The agent dropped those batches once it heard the cluster, but kept their files like any other, and the fullest file of a step wins.

**Fix.** A file is kept only if its clock was checked, by its own agent or the next. Any other is deleted once it is counted or spooled, or else is named `.mistimed`. A search passes over waiting files by the same rule. A file without a note is not written before the check.

**Test.** `a_wrong_clocks_files_answer_no_search` in `crates/agent`.

**Cost.** If an agent never heard the cluster and its host has rebooted since, its packets are not kept, although the clock may have been right.
