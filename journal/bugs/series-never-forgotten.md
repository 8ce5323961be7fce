# The voters' memory grew if taps matched only by timestamps

**Found by** a reviewer, a model that wrote none of the code.

**How it showed.** By reading.

**Cause.** Series were forgotten by the time of the latest precedence, and timestamps give none.

**Fix.** Levels advance that time too.

**Test.** `what_is_known_of_series_is_forgotten_…` in `crates/clocks`.

**Cost.** None.
