# A slow name look-up stopped new links to S3, and `status`

**Found by** an independent tester of [the fix for links between nodes](slow-name-look-up.md).

**How it showed.** With the first of two resolvers down, restarted nodes published nothing to a store that has a host name: 7,632 of 14,545 records
were late. `records` failed, and `status` said "no answer" of every node that has a host name.

**Cause.** A look-up then takes 5 s. The S3 client counts it in its 2 s for connecting, and `status` in its 3 s for an answer.

**Fix.** The S3 client uses the kept answers too, which are now the crate `names`. `status` waits for the first look-up of a name before its 3 s
begin.

**Cost.** If no resolver answers at all, `status` takes as long as they do to say so, up to the time that an admin command waits.

**Tests.** `a_look_up_may_take_longer_than_an_attempt_to_connect` and `a_slow_look_up_is_waited_for_and_not_taken_for_the_nodes_silence` fail when the
fix is taken out. In the tester's script no record is late, and `status` answers after 5.5 s.
