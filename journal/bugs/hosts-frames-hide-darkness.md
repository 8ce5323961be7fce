# The tap's own host ended or hid a dark mirror's gap

**Who found it.** An outside check by a model that wrote none of the code.

**How it showed.** After one SYN from the host, 666 of 1,276 records were whole and `one_way`. In a pipe, a datagram every 20 ms kept the tap from ever being dark.

**Cause.** The capture forgot a TCP frame's direction. The feed's fast loop took any frame within the longest pause for the mirror's, and only the slow path asked whose it was.

**Fix.** Frames carry the direction, and [every path asks one function](../sources-vouch.md) what a frame vouches for.

**Test.** `the_time_that_a_busy_source_lacks_is_a_gap_from_its_start_to_its_end` and `a_sound_or_drained_source_has_no_gap`, in `crates/protocol/tests/vouching`.

**Cost.** The host's own frames take the slow path, which matters where a tap captures its own host's traffic. Frames without TCP cost a call more. Neither was measured.

## The host's own tunnel

**Found by** a tester of 024b28e3, a model. The tap's host had one TCP connection over a VXLAN device of its own. A dead mirror then had no gap, or its gap ended, and 686 of 900 records were whole with half their frames.

**Cause.** Those frames vouched for the port and the tunnels. Their peer also counted as a second destination, which ended the watch of each sender.

**Fix.** `feed/overlay.rs` gives the host what it sends in a tunnel, TCP that comes back to those addresses, and its peers' other frames.
The first frame to an address that has never answered still looks like a mirror's, since a mirror's frames are never answered.

**Test.** `the_hosts_own_tunnel_neither_hides_nor_ends_a_gap_and_makes_none`.
