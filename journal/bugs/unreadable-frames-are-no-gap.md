# Unreadable frames passed for a working mirror

**Who found it.** An outside check by a model that wrote none of the code.

**How it showed.** Ten seconds of malformed frames, or a file of an unknown link type in a rotation, left 1,408 of 11,741 records whole and wrong.

**Cause.** Any frame showed that the mirror worked.

**Fix.** Unreadable frames [vouch for nothing](../sources-vouch.md), so a busy source that has only those is dark. A stranger's malformed packet among readable ones changes nothing. No stranger can choose the link type, so an unknown one is a gap on any tap that has TCP.

**Test.** `the_time_that_a_busy_source_lacks_is_a_gap_from_its_start_to_its_end` and `a_sound_or_drained_source_has_no_gap`, in `crates/protocol/tests/vouching`.

**Cost.** A pipe that mixes Ethernet with an unreadable link type, such as USB, has gaps.
