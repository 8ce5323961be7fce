# A mirror that failed just after a pause passed for a quiet link

**Found by.** A tester of 0.8.0's fixes, which is a model.

**Cause.** A pause of over 0.3 s ended a source's being busy, unless it was ten times as long as any before.

**Fix.** After any one pause, a busy source stays so for 3 s.

**The first attempt** also took a silence of 1 to 3 s in that time for darkness. On `silences,seed=13` that gave three false gaps, and 337,529 of 526,801 records were partial. Now only a silence of 3 s counts there.
Eight sets of 140 generated taps then had no false gap.

**Tests.** `a_mirror_that_fails_just_after_a_pause_of_its_traffic_is_dark`. Three tests had demanded that the same frames be quiet, and now have more than one pause:
`a_tap_with_few_connections_or_with_pauses_is_quiet`, `a_tap_that_was_busy_before_is_busy_at_once_…` and `a_busy_source_is_expected_after_short_pauses_…`.

**Cost.** Busy traffic that pauses once, goes on, and then truly ceases in mid-flight is a gap.
