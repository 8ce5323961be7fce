# `verify --extract` wrote its sample into the sink that it read

**Found by** an independent tester of the operator's tools.

**How it showed.** `verify SINK --extract SINK` doubled the sampled records there.

**Cause.** Any target was taken.

**Fix.** A target with summaries is refused. Extracts have none, so several still gather in one place.

**Cost.** None.

**Tests.** `a_sample_is_not_extracted_into_a_sink_that_is_in_use`.
