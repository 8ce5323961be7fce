# Two simulator seeds in which `status` shows too little lateness (open)

**Found by** a run of 10,200 new seeds. Both fail on 0.4.0 too.

**How it showed.** In seed 4801121 the idle timeout is cut to 2 s during a sink outage of 25 s, and `status` counts 359 late records for at least 470.
In seed 801595 a lone node dies three times, twice with an agent, and the worst delay is 22.45 s for at least 23.41. No record is late there.

**Cause.** Not traced, so it is not known whether the product or the check is wrong.

**Fix.** None was tried.

**Cost.** None.

**Tests.** `all_late_records_are_counted_if_timeouts_are_shortened_in_a_sink_outage` and
`the_worst_delay_is_right_after_a_lone_node_has_died_with_its_agents` are expected to fail.
