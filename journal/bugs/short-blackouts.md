# A blackout of 6 to 9 s was a dead spell only at some times

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** Six of six blackouts that lay mostly within one booking period were not called dead.

**Cause.** A direction's fate was judged only at the 10 s lines. One that had crossed by then marked every second of its period as crossed, stalled or idle.

**Fix.** Each vantage keeps the seconds in which it has shown a packet, and only those count. A stall that ends between two lines is kept for the next booking. A stall that is
recognised late marks its earlier seconds. Directions that take another route count from the second in which the first did.

**Tests.** `links::scripted::a_short_blackout_is_a_dead_spell_whenever_it_begins` and `stalls_beside_a_transfer_that_crosses_in_each_second_are_no_death` in `crates/cli`.

**Cost.** Connection state has version 5. A vantage is no larger, and a link's entry grows by 20 bytes or so. Trains at several taps end at each full second. Not timed.

**A slip.** A tester, a model, found that this fix called a busy, sound link dead if its far tap was dark for 6 to 8 s within one period while three receivers went away. Only seconds that the far tap showed counted as crossed,
and a tap that was back by the booking left no sign of a bypass. Now a vantage that returns after missing bytes that arrived, retired meanwhile or not, counts the seconds in which they passed the other tap.
Test: `a_transfer_through_a_short_gap_of_the_far_tap_shows_that_its_link_lives`. The state is no larger.
