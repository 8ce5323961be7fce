# A host's own frames ended a dark mirror's gap, in files and pipes

## How it showed
A mirror was dark for 40 s, while the capturing host sent LLDP or router solicitations. They passed for a drained link's control frames,
so there was no gap, and records that lacked that tap's packets were whole.

## Fix
A frame without TCP no longer speaks for the mirror if the host may have sent it. Linux SLL says so. For the other link types, and behind VLAN tags too, it is what any
host sends on an interface that is up: ARP, LLDP, DHCP, IGMP, MLD, mDNS, LLMNR, and solicitations of routers and neighbours. Routing
protocols, BFD, LACP and spanning tree still count. `--interface` knows the direction, and is unchanged.

Ending a gap only at the next TCP packet would be simpler, but every drained link would then be a gap without end. Comparing source
addresses fails on bundles and switches, whose control frames come from other addresses than their traffic.

## Cost
In a file or a pipe, a busy link that is drained and then carries only those kinds is a gap until its traffic is back.

## Still open
Other frames of the host's, such as a ping or NTP from an address on that port, still end a gap, and pcapng's flag for the direction is not
read. One such frame looks just like one that crossed the link. Believing only routers' protocols would put gaps into ordinary captures
of a host whose TCP pauses while its UDP goes on.
`gaps::a_ping_from_the_capturing_host_…` is expected to fail.

## Tests
`gaps::frames_that_the_capturing_host_may_have_sent_…` in `crates/analyze`, and `lldp_shows_that_a_mirror_works_only_…` in `crates/protocol`.
