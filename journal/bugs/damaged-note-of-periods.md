# A flipped bit in `nodes/NAME.keep` could shorten that node's period

**Found by** a model that [read every deletion](../deletions.md). It was not seen in a run.

**Cause.** The note was two numbers with no checksum. A leader with a shorter period of its own would have deleted by the damaged number.

**Fix.** The note has a checksum, and a damaged one means for ever. Its node writes it anew each minute.

**Test.** `no_flipped_bit_shortens_the_period_that_a_node_has_announced`.
