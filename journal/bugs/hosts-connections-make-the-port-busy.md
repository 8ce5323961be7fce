# The host's connections made the port pass for busy

**Who found it.** A tester, which is a model, in an attack on the fix for dark mirrors. No release had it.

**How it showed.** One connection on a quiet mirror made 527 of 527 later records partial. On a tap of its host's own traffic, one stray SYN turned darkness off, and 575 records that lacked packets were whole.

**Cause.** The port was judged by the sorter's activity, which has the host's packets too. Once it seemed busy, the host was never watched again.

**Fix.** The port gets its own activity with the host's first packet. The host is always watched, and any frame vouches for it.

**Test.** `the_hosts_connections_neither_make_the_port_busy_nor_go_unwatched_beside_it`.

**Cost.** Once the host has had a packet, each of the port's is noted twice.
