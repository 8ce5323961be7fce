# Overlapping spools counted twice

**Found by.** An outside check by a model that wrote none of the code.

**How it showed.** A capture was refused and spooled twice, with two values of `--buffer`. `analyze` then gave 3,937,052 sightings for 1,968,526 packets.

**Cause.** It dropped only slices that were equal byte for byte. Another buffer, or a file that has grown, gives other slices of the same packets.

**Fix.** It compares packets. Each counts as often as the file that has it most often, so a mirror's own repeats stay.

**Test.** `packets_that_two_agents_have_cut_differently_count_once_and_a_files_own_repeats_stay`.

**Cost.** A hash of each packet whose microsecond is in several files. Two agents that gave one frame different timestamps still count it twice, as a mirror's copy would be.
