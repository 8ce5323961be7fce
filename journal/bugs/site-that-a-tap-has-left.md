# `--site` denied a site that `--by site` showed

**Found by** an independent tester of the operator's tools.

**How it showed.** After a site's only tap had moved, `report loss --site` failed with "the sink has no site".

**Cause.** The known sites were taken from the list of taps, which has only a tap's later site.

**Fix.** Sites with a row count too.

**Cost.** None.

**Tests.** `a_tap_that_changes_site_within_a_commit_keeps_its_connections`.
