# The time in which a pipe's tool was down was no gap

**Who found it.** An outside check by a model that wrote none of the code.

**How it showed.** tcpdump was stopped for 5 s on a light link. All 70 records that lacked packets were whole.

**Cause.** A new file header was a gap only after an unusual silence, as suits files that were joined.

**Fix.** In a live pipe every further header is a gap since the last fresh frame.

**Test.** `the_time_before_a_tool_has_begun_anew_is_a_gap`.

**Cost.** None.
