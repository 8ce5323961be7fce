# `ship` refused to start just after its cursor was deleted from SeaweedFS

**Found by** a tester, a model that wrote none of the code.

**How it showed.** For 20 s, it said that the registration had vanished.

**Cause.** SeaweedFS goes on listing emptied folders.

**Fix.** In a bucket, only files count.

**Test.** `a_cursor_that_has_just_been_deleted_from_a_bucket_is_new`.
