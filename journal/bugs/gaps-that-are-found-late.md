# A gap that a live tap found late began only then

**Found by.** Testers of earlier releases, which are models. It was two known issues.

**How it showed.** Drops in a pipe's first or rare statistics marked only 2 s. The gap of an ERSPAN mirror that was not busy began when the mirror was back.

**Cause.** A tap could declare gaps only in time that it had yet to send.

**Fix.** A part can name earlier time. The shard gives that to its tracker and its summaries like any other gap. The tap repeats it until a part that has it is committed and counted.

**Left, with proof.** Records that have left. In one history the tool drops nothing, and says so after a minute. In the other it drops a connection's last packets in the first second, and says so after a minute.
The pipe has the same bytes until long after that record is due. A light mirror that is idle, and one that is lost, likewise give the same frames until the next one comes. Bookings that have been made stay too. So [readers now join such gaps](../late-facts.md#late-gaps) to both.

**Tests.** `drops_in_the_first_statistics_reach_back_to_the_start_and_in_rare_ones_to_those_before`, `the_lost_frames_of_a_mirror_that_is_not_busy_are_a_gap_from_their_start`, and those that begin with `a_gap_that_is_found_late`.

**Cost.** One byte for each part. The cluster state keeps up to 16 more gaps of each tap, so that `status` counts their time once.
