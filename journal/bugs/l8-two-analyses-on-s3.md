# L8: two runs of `analyze` overwrote each other on S3

**Seen.** A second run was let in while the first had written only `analyze-unfinished`. Both succeeded, and 7,337 of 14,663 records were left.

**Cause.** Only a directory was locked. On S3 the marker was put without a condition.

**Fix.** `Sink::claim` creates the marker with `If-None-Match: *`. It holds a random number, by which a run knows its own marker when an
answer was lost and the request repeated. The sink is listed again once it is claimed, since a short run can come and go in between.

In a directory the lock moved from the directory to the marker, because NFS passes on only the locks of files. A lock that cannot be taken
is now an error. This was not tried on NFS.

**Cost.** After a run on S3 fails or is killed, its marker must be removed by hand, as the refusal says. A store that ignores the
condition gives no protection.

**Test.** `an_analysis_is_refused_while_another_has_claimed_its_s3_prefix` in `crates/cli/tests/cluster/sink.rs`.
`crates/sink/tests/sink/stores.rs` tries a claim in a directory and on SeaweedFS.
