# `verify --extract` wrote its sample into the sink that it read

**Found by** an independent tester of the operator's tools.

**How it showed.** `verify SINK --extract SINK` doubled the sampled records there.

**Cause.** Any target was taken.

**Fix.** A target with summaries is refused. Extracts have none, so several still gather in one place.

**A tester of the fix** found that it still took a folder inside the sink, a new cluster's sink, and an extract as its own target. A target in
the source, also through a link, or with a `nodes` folder is now refused too. A second tester showed the same for a folder in
another sink, and through `..`. The test failed before each of these. On S3, only the source's prefix and the target itself are looked at.

**Cost.** None.

**Tests.** `a_sample_is_not_extracted_into_a_sink_that_is_in_use`.
