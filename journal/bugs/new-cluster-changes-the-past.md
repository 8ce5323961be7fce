# A new cluster on an old sink changed an old minute's report

**Found by** an independent tester of the operator's tools.

**How it showed.** After retention and a new start, `report taps` gave a clean minute the removed days' 10 s of gaps and 1,437 drops.

**Cause.** A new cluster says that its totals began at zero. It said so in the sink's oldest minute, so the earlier cluster's totals there read as
gained.

**Fix.** It says so after the last minute that has a health sample or a roll-up, which cannot be its own yet.

**Turned down.** Saying so just before its first sample: a fast replay would then book several days' gaps to one minute, which was W9.

**Cost.** One listing for each minute that the cluster has passed before its first sample.

**Tests.** `a_new_clusters_totals_begin_after_those_of_an_earlier_one_in_its_sink`.
