# Reports did not miss summaries whose records had expired

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With such a minute's folder removed, a report lacked its row, and had status 0.

**Cause.** The audit began at the first record file.

**Fix.** It follows the nodes' chains of commits through all summaries. Those of `analyze` have no chain, and still go unnoticed.

**Test.** `a_commits_summaries_are_missed_also_once_its_records_have_expired`.
