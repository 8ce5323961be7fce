# A stall leaves false loss in reports

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A tap stalled for 17 s and delivered everything. Reports kept about 100 `lost_after_tap` that lay between the taps, and blamed a sound mirror for 400 capture gaps.

**Cause.** Traffic was booked as whole before the late tap had shown the connection, and the correction went into the sums that are left out.

**Fix.** Such loss is [remembered, and taken back](../booking-owed-time.md#loss) when the key gets late packets.

**Test.** `no_report_claims_anything_during_or_after_stalls_that_is_not_so_without_them`.

**Cost.** About 150 bytes for each booking with loss, while a tap owes time.
