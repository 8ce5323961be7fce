# `report gaps` said `ongoing` for up to 19 s after a tap's return

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** It was seen once. The manual allows 15 s.

**Cause.** Only a sample of the leader's ended it. Commits trail by 4 s, the rule allows 2 s, and samples can be 13 s apart.

**Fix.** [The leader's statement](../stated-progress.md) says every 2 s how far the gaps are written.

**Test.** `a_gap_is_ongoing_until_its_tap_is_back_and_no_longer`.
