# A needless retransmission counted as two

**Found by** a model that traced the accuracy gate's cells which fail against 0.6.0.

**How it showed.** At two taps in series with a lossy link, and the downstream clock early, `spurious_retransmissions` was one too high and `lost_after_tap` one too low.

**Cause.** The downstream tap showed the repeat first, and found it acknowledged. Its count of repeats trails the upstream tap's by the link's loss, so the direction's did not rise, and the repeat was not listed.
The upstream tap then listed it as unexplained, and its D-SACK counted again.

**Fix.** A packet that counts as spurious is listed as such, whether or not the direction's repeats rise.

**Test.** `a_needless_retransmission_with_a_dsack_between_two_losses`.
