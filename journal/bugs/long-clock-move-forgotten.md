# A long move of a clock was forgotten for two short ones within it

**Found by** `steered::a_wrong_clock_…`, seed 36.

**How it showed.** A connection that began at the end of a correction's slew had round trips of 17.9 to 24.3 ms for 21.

**Cause.** A shard keeps a tap's last two past moves, and took those that began last. One that began before them can end after them.

**Fix.** It keeps those that ended last.

**Test.** That seed, in `crates/conntrack`.

**Cost.** None.
