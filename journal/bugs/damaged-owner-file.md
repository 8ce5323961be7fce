# One flipped bit in a data directory's owner file kept the node down

**Found by** an independent tester of the core.

**How it showed.** The node exited at every start, with "it holds the state of a cluster with other credentials" or "stream did not contain valid
UTF-8".

**Cause.** The file has no checksum, and any other name in it was believed.

**Fix.** Only a well-formed marker that differs in over a quarter of its digits is another cluster's. Otherwise the file is ignored, as if an earlier
release had left the directory: the connections or the sink tell whose it is. A checksum would not have helped the files that exist.

**Cost.** None.

**Tests.** `no_flipped_bit_in_the_owners_name_makes_a_directory_another_clusters` failed before the fix.
