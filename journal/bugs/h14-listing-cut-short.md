# H14: a listing that broke off was not repeated

**Seen.** One S3 listing whose connection closed in mid-body failed `report`, although commands are to repeat a failed request for 30 s.

**Cause.** `object_store` repeats a request until it has the headers, and resumes downloads. It reads a listing's body once.

**Fix.** A listing is repeated for 30 s if its error goes back to the transport. Repeating every error would be shorter, but the library gives
a refused listing the same variant, so wrong credentials would take 30 s to show.

**Cost.** None.

**Test.** `a_listing_that_breaks_off_is_made_again_but_not_one_that_is_refused` in `crates/sink/tests/sink/s3_faults.rs`.
