# A storm of repeats in an old connection was analysed in full

**Found by** a model's review of the [rule for floods](../flood-on-one-key.md).

**How it showed.** 100,000 repeats in 0.1 s were a flood in a new connection, and not in one that was 10 s old. An hour's age would have taken 360 M.

**Cause.** The rate was a mean since the connection began.

**Fix.** A connection that has 65,536 sightings, and over 32 for each new packet, needs only its last two to be within 10 µs. That takes no new state.

**Still open.** The 32 are a mean too, so a storm after a long transfer is found late. The cure is the last review's counts in every connection's state, which was not built.

**Cost.** A slow connection that repeats itself that often, and is seen by two taps within 10 µs, can now be `overflow`.

**Tests.** `a_storm_of_repeats_is_a_flood_however_old_its_connection`. `…_however_much_its_connection_has_carried` is expected to fail.
