# Two records had one key in Kafka

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With two taps within 4 µs of each other and one cut off for 21 s, keeping the last of each key lost 33 to 74 first pieces of 200 such connections.

**Cause.** The key was the endpoints, `first_seen` and the ISN. A late tap's copies of the same packets make a piece that shares all of those.

**Fix.** A later piece, or a record with `tap_behind`, adds `last_seen` and each direction's sightings and taps. A hash of the value would not do, since a late gap can change a repeat's marks.

**Test.** `pieces_that_begin_in_one_microsecond_have_keys_of_their_own`.

**Cost.** Those keys are longer. If such a record is sent by 0.9.0 and again after the upgrade, it has two keys.
