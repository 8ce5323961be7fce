# A late file took 101 s to ship from a slow store

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** It was seen once. The manual allows a minute.

**Cause.** A sweep took three folders a round, however long the round lasted.

**Fix.** It takes three for each second of the round, up to 30.

**Test.** `a_lap_of_the_last_three_hours_takes_a_minute_however_slow_its_rounds_are`.
