# Merged datagrams hid a named tunnel's TCP

**Who found it.** An outside check by a model that wrote none of the code.

**How it showed.** With UDP GRO on, 700 of 800 packets in GTP-U were counted, and all records were whole.

**Cause.** Only the first of the merged datagrams is copied. The rest counted as lost only if that one held TCP.

**Fix.** Any merged datagram of a named tunnel is a loss.

**Test.** `merged_datagrams_of_a_named_tunnel_are_a_gap_whatever_the_first_holds`.

**Cost.** None.
