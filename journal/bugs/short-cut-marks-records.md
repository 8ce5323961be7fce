# A cut of 3.5 s marked records

**Found by.** A tester, a model that wrote none of the code, in 0.9.0.

**How it showed.** After four cuts of one tap each, 6,968 of 23,877 records had `tap_behind`. A pause of the same length marked none.

**Cause.** TCP repeats lost data after about 3 and 6 s, so the link stayed mute after the cut. The agent replaced it after 5 s, just when the shards had gone on without it.

**Fix.** If SYNs have gone unanswered for half a second and are answered quickly again, a link that is still doubtful is replaced at once. A paused node's host answers SYNs all along, so its link stays.
Two tries with only that still marked 4,704 to 7,015 records, and some links lasted until TCP's own timeout. The likely cause is that the node's direction recovered first, and its single `Unheard` came among old messages.
It now repeats that every half second, and two runs marked nothing.

**Test.** `a_link_that_stays_silent_after_a_cut_is_replaced_before_its_timeout`. Only the tester's script covers the repeated `Unheard`.

**Cost.** A second series of SYNs while a link is doubtful. The new link sends the uncommitted slices again.
