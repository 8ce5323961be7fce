# A pack file with a damaged index passed for a copy

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A bit was flipped in the index of each of one node's pack files, or their first sector was zeroed. `status` said `restart safe`.
After a restart of all nodes, one on an empty disk, 54,128 to 66,654 acknowledged packets were lost.

**Cause.** A running node read back only the objects, at offsets from its memory. The header and the index were read only at a start, which does without a file whose index is damaged.

**Fix.** Each pass reads them back too. If they are damaged, so is every object in the file, and it is fetched afresh. The tester's scripts pass on a development build.

Of what a start reads, the Raft log and [the owner's note](cleared-data-directory.md) are checked in the same way.

**Cost.** One more small read for each pack file, every 10 s.

**Test.** `a_running_store_notices_every_flipped_bit_that_would_cost_the_next_start_an_object`.
