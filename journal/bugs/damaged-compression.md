# Frames before a failed checksum were believed

**Found by** an independent tester of the clients and connectors.

**How it showed.** One bit of a gzip file was flipped. The command failed at the checksum, but two earlier records were whole and wrong.

**Cause.** Only the time after a fault was a gap, and a checksum at the end does not say where the damage is.

**Fix.** If the decompressor complains during the first reading, the whole file is a gap. That reading goes on to the checksum after a damaged record.

**Cost.** Sound frames of such a file are partial too, also if only bytes after its stream are wrong. A long pipe has no first reading, and a file that is merely cut has no checksum.

**Test.** `gaps::no_record_of_a_file_that_fails_…` in `crates/analyze`.
