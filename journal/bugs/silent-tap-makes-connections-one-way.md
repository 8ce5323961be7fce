# A silent tap makes connections one-way

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A tap was cut off for 35 s and given up. Reports kept about 200 asymmetric connections as definite `one_way`. During any stall they showed such connections, and named no tap. After one, `report routes` had routes in an unknown or reversed order.

**Cause.** A connection that had not yet shown at the owing tap was counted as whole, and kept that scope. If late packets came, its count took the order of taps that they suggested.

**Fix.** Shards [tell readers which minutes to doubt](../booking-owed-time.md). A count that late packets change is left out.

**Test.** `a_tap_is_missing_while_it_owes_time_and_if_it_is_given_up_but_not_once_it_has_paid`, and `no_report_claims_anything_during_or_after_stalls_that_is_not_so_without_them`.

**Cost.** Summaries and the tracker's deltas have version 7. After a give-up, all connections of two or three whole minutes count as `other_taps`.
