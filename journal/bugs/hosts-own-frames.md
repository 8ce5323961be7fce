# A host's own frames ended a dark mirror's gap, in files and pipes

## How it showed
A mirror was dark for 40 s, while the capturing host sent LLDP or router solicitations. They passed for a drained link's control frames,
so there was no gap, and records that lacked that tap's packets were whole.

## Fix
A frame without TCP no longer speaks for the mirror if the host may have sent it. Linux SLL says so. For the other link types, and behind VLAN tags too, it is what any
host sends on an interface that is up: ARP, LLDP, DHCP, IGMP, MLD, mDNS, LLMNR, and solicitations of routers and neighbours. Routing
protocols, BFD, LACP and spanning tree still count. `--interface` knows the direction, and is unchanged.

That left a ping, NTP or syslog from an address on that port, as its fixer found. So on Ethernet all other ICMP and UDP count only if they are routers'
protocols, or come from one of the two addresses of the last TCP frame. A host that only listens has neither. A host that captures its own traffic has one of them.

Ending a gap only at the next TCP packet would be simpler, but every drained link would then be a gap without end. Addresses alone
fail on bundles and switches, whose control frames come from other addresses than their traffic. Protocols alone would put gaps into ordinary captures
of a host whose TCP pauses while its UDP goes on.

That left a mirror that is tunnelled to the host's own address, as the fixer also found: the last TCP frame then has the addresses of the host and its router.
So if that frame came in a tunnel, its addresses vouch for nothing, and frames in a tunnel always count. Beside ERSPAN, TZSP and Juniper's mirror nothing else does, not even spanning tree.

## Cost
In a file or a pipe, a busy link that is drained and then carries only those kinds is a gap until its traffic is back. So is one whose last TCP was tunnelled, and that then carries only
plain ICMP and UDP. The outer headers of one frame in each run are read twice, and of every frame that is not plain. That was not timed.

## What cannot be known
VXLAN or GRE may bring a mirror or be the mirrored link's traffic, so routers' protocols beside them count.
Link types without addresses go by the protocol alone. pcapng's flag for the direction is not read.

## The host's own TCP
That still ended the gap, or kept it from beginning. After a frame in ERSPAN, TZSP or Juniper's mirror, TCP from or to that tunnel's destination address now counts as no frame,
if the connections in the tunnel were busy by themselves. They have a table of activity of their own, which only tunnelled frames pay for.

Two attempts had failed. Ignoring all plain TCP would make an ordinary link dark for good when an ERSPAN session that crosses it ends. Without the second table, the host's open
connections made a mirror look busy whose own had all ended: 546 of 801 sound records were partial.

The host's packets close the batches, so the gap begins at the last of them before the darkness is known, up to 3 s late. The speed was not measured.

**That fix caused a bug**, which an independent tester of the fix found before it was released. The host's TCP still made the traffic steady, so a mirror with bursts was dark after each: 180 of 180 sound records were partial.
The tunnel's packets must now be steady by themselves too.

**That left four ways**: TCP from another of the host's addresses, beside VXLAN, beside plain GRE, and beside a mirror that is steady only by its UDP. No rule on the frames tells those from a tunnel that ends
on a link that goes on.

So the guess is gone, and with it the collector's address. Tunnels are now [read only if named](s5-forged-tunnels.md), and those that are read have a second watch for darkness, which plain TCP never feeds. A busy
named tunnel that ends is therefore a gap. The watch also runs in the loop for plain frames. Sending every frame beside a tunnel down the slow path instead would have asked 256 connections whether the tap is busy, for each plain packet.

## Tests
`gaps::frames_that_the_capturing_host_may_have_sent_…`, `gaps::a_ping_from_…` and `gaps::udp_shows_…` in `crates/analyze`, `lldp_shows_that_a_mirror_works_only_…` in `crates/protocol`, and `tunnels::darkness` in `crates/cli`.
