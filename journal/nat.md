# Counting a connection through a NAT once

## The problem

With taps on both sides of a NAT, a connection is two records in different shards. In a lab carrier with real Linux TCP, a trial of 0.8.0 by a
model gave 3,996 connections for 2,212. The NAT dropped 1,026 packets while its link read 0.000%, and a group of subscribers read 0% asymmetric for 17%.

## The options

Prototypes ran on 2,009 connections at seven taps, of which the NAT dropped 113 segments and 41 SYNs.

| Option | Result | Weakness |
|---|---|---|
| Sums by leg, and a join when reading | 113 and 41 | The sink keeps two rows. Groups' paths need a sample |
| The agent rewrites addresses | 113, but the SYNs are on no link | A far inside tap brings back 3,616 connections. Over four hashed ports, only a quarter meet at one agent. Restarts split records |
| A second shuffle between shards | Not tried | Needs exactly-once messages between shards, within 4 spare seconds |
| The NAT's logs or port blocks | Not tried | Blocks lack the private port. Logs mean 1.5 M mappings a second, late or lost |

The first costs nothing for a packet and adds no connection state, so every promise holds for each leg. [Readers join the legs](joining-legs.md).

## What building it changed

- **The loss is a difference of repeats.** The prototype took `up.lost_after − down.lost_between − down.lost_after`. That depends on which
  repeats each leg calls spurious, and a NAT that drops an ACK or a SYN-ACK shows the two legs different evidence. Repeats need no ACKs. With 3% of
  data, ACKs, SYNs, SYN-ACKs and FINs dropped in the NAT, they gave 746 inbound, 59 outbound and 31 SYNs, as the firewall counted.
- **Balance decides, not pairing.** The plan was to make figures null under 99% paired. But a NAT that rewrites sequence numbers pairs nothing and has right
  sums, and one small server that bypasses the NAT hardly moves the share while its own row lacks a direction. So each row keeps its inside less its outside
  connections, and the bytes that left the NAT less those that entered. Undeclared bypass traffic, which gave the prototype a loss of −84, is null.
- **A row cannot fall back to one leg.** That would keep both legs whole in every server's row, which makes a worker's table of servers several times larger. Not tried.
- **The link is named by the traffic.** A passage says which tap is nearest, so a declaration with far taps still gives `nat-out>nat-in`.
  A first version renamed the link during a gap of `nat-out`, and left the old name with only the untranslated traffic. It also dropped an idle tap from the name, so
  that a quiet minute's loss became the worst minute of another link. Declared taps now stay unless they are shown to be farther.
- **An inside leg needs an inside tap.** That tells reused private ranges apart, and spares declaring caches that are reached before the tap.
  A wrong guess: that a lacking inside leg always shows in the row it harms. Its group passed for 0% asymmetric, so all groups' paths are now null then.
- **Balanced legs can still be blind.** An independent tester, a model, let one side see only one direction. The legs balanced, and the NAT was charged 924 segments for 94,
  or the total went to −793. Each row now also keeps the packets of legs that lack a direction, and the repeats that a leg cannot place. The same tester showed that a
  pool with an address left out looks like bypass traffic and counts its connections twice, so the count is null then too.
- **A third column.** `nat_end` says which end is rewritten, so that no reader needs the declarations.
- **Retried SYNs made a tap dark.** Behind a NAT without ports, two of them passed for connections in mid-flight when the lab's traffic thinned out. It now takes five.

The false loss that a black hole outside charged the NAT in 0.8.0 had gone with the tracker's fix for black holes.

## Measured

| | Truth | Reports |
|---|--:|--:|
| A live cluster at six taps, one of three nodes killed: connections | 2,037 | 2,037 |
| Retransmissions, by the sockets | 1,444 | 1,444 |
| Segments and SYNs that the NAT dropped | 124, 39 | 124, 39 |
| Asymmetric connections in two groups of subscribers | 156, 166 | 156, 166 |
| Captures of another run: the NAT's segments, with all taps; with only its own two; without `nat-out` | 129 | 129 each |
| With a mirror that drops 0.1% at one of the NAT's taps, in four layouts | 129 | 125 to 132 |
| With one that drops 1% | 129 | null |

A worker's instructions, by callgrind, in the replay of `.ci/count-instructions.py`:

| Traffic | Change | Instructions |
|---|---|--:|
| No NAT | The columns, the legs' tables and the search for undeclared NATs | +0.15% |
| | Merging rows with vectors, and finding a tap's row without a hash | −0.23% |
| `nat=50%`, 14 NATs | Declaring them, at first | +2.84% |
| | With a bitmap of /12s before the search for an address | +2.50% |
| | With the two gains above, which help the undeclared run more | +2.55% |
| | With what legs cannot see, and a tracker that has got quicker | +2.69% |

A tap's instructions do not depend on a declaration. Most of the rest is that a leg is added twice: whole to its taps' rows, and as a share to the others.

## Finding an undeclared NAT

Reading records for it would cost nothing when writing, but the two legs lie in different files of a 10 GB minute. So summaries keep up to 64 connections for each
worker and minute, chosen by their initial sequence numbers, with the client's /24. Three pairs make a note. Exact pool addresses would need the clients' own.
