# Retries of a SYN passed for a handshake that succeeded

**Found by** the simulator's seed 4300148, which a model ran.

**How it showed.** Reports had 2,450 `handshake_packets`, and the records 2,449.

**Cause.** Two taps in series each missed some retries of a SYN, so that a later piece's retransmissions might have been copies, and were null.
But only its retransmissions show that a later piece is still an attempt. So the handshake counted as `inferred`, although nothing had answered it.

**Fix.** A later piece of a handshake that has not succeeded keeps its retransmissions. The doubtful ones are in `unclassified`.

**Test.** `retries_of_a_syn_stay_an_attempt_whichever_tap_misses_them`. It also showed that `packets` and `retransmissions` can be one too low if the two mirrors drop different retries, which is [a listed bug](../one-answer-for-a-connection.md#the-limits-in-docsrecordmd).
