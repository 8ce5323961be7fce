# Records depended on the order in which taps were declared

**Found by** an independent tester of the core.

**How it showed.** A cluster with a tap that was added later differed from `analyze` in 1 of 14,848 whole records, and in up to 52 of a lab capture's if its timestamps were cut to 100 µs. Most differences were in RTTs.

**Cause.** Packets of one microsecond were ordered by their taps' numbers. `analyze` numbers taps by name, and a cluster as they are declared.

**Fix.** A shard orders a step's slices by the taps' names. Adding a tap does not change the order of the others.

**Cost.** That sort compares names, and not numbers. It was not timed.

**Tests.** `tap_order::a_cluster_whose_first_tap_was_added_last_…` in the cluster's tests, seen to fail first.
