# `retire-tap` was accepted while some shards trailed by over a minute

**Found by** an outside check by a model that wrote none of the code, once. The fix and its test are a model's too.

**How it showed.** The command was accepted while stopped shards trailed by 76 s. They would have gone through that time without the tap.

**Cause.** The check went by the foremost shard. Deferred shards, and those that wait for a copy, did not count.

**Fix.** It goes by the shard that is furthest behind.

**Test.** `a_tap_is_not_retired_while_any_shard_trails_it_by_over_a_minute`.

**Cost.** Once a shard has had no copy for a minute, no live tap can be retired until it is back or abandoned.
