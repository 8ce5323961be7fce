# A tap that had finished a recording was never waited for or missed again

**Found by** an independent tester of the clients and connectors.

**How it showed.** Two agents fed their second files 1 s apart. All packets of the later one were refused, and 9,000 of 12,000 records were whole and
`one_way`. After a trial replay, a live tap that never started stayed `finished`, and marked nothing.

**Cause.** A new feed reopened only its own tap. The shards then ran ahead without the others, whose absence was no gap.

**Fix.** A feed that reopens a tap when all are over reopens all that had finished, as on a new cluster. That is a new entry of the log, since earlier
entries must mean what they did.

Turned down: marking the others as missing without waiting would still refuse their packets.

**Cost.** A further recording for only some taps now waits for the rest, unless `replay` has `admin.pem`.

**Tests.** `a_feed_that_begins_a_new_run_has_the_other_finished_taps_waited_for`, which fails if `Join` acts as `Admit` did.
