# A file that was resumed with other companions was told that lost packets were counted

**Found by** an independent tester of the clients and connectors.

**How it showed.** A capture's clock stepped by 10 s. It was fed by `tap --read`, and resumed by `replay` with its peer. 9,165 packets were "counted" and in no record. The other way round
8,966 were counted twice. Both ended well. If the first agent had announced its end, the second hung or was turned away.

**Cause.** A step is found only beside other taps, and moves every later frame. It was no part of the feed's id, so one id stood for two timelines.

**Fix.** The steps that reading will correct change the id's first 16 bits. A recording whose id differs from the present feed's only there is turned away, and told why.

**Tried.** With a wholly different id the second agent took over, and failed for its refusals. But a takeover goes by time, and about 9,000 packets were still in no record or in two.
An id that says whether a step could be found would keep every large sound file from being resumed with other companions.

**Cost.** `replay` reads large captures that share traffic once more before it begins. That was not timed. A replay with a corrected step that an earlier release began cannot be resumed.

**Tests.** `agents::a_file_whose_clock_step_was_corrected_…` in `crates/cli` failed with the binary from before the fix.
