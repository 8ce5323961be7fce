# One changed bit in a tap's credentials split connections

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With one bit of a tap's hash key changed, 854 of 5,252 records were whole and wrong, 643 of them `one_way`, and nothing warned. The same damage in `ca/authority.pem` was copied into each renewed file.

**Cause.** No signature covers that block, and no party compared its key with another's. The tap put its direction of each connection into another shard.

**Fix.** Every link's greeting has a digest of the key, and a node refuses a caller with another. That holds for taps, nodes and administrators, and for files of every release.
`--renew` and `--issue-…` refuse an authority whose key is that of no file which it has issued there.

**Cost.** The wire's version changes. `check` still cannot see the damage in a lone file.

**Test.** `a_damaged_hash_key_opens_no_link_and_is_not_passed_on_by_a_renewal`.
