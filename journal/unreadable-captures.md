# A capture of which nothing can be read

## Problem
A capture of 802.11, or of a tunnel that the parser does not know, gave no records and exit status 0. Beside other
taps it is worse: it passes for a quiet link, and their connections come out as one-way and whole.

## Options
- **Fail whenever there is no TCP.** A quiet tap with only ARP and DNS would stop a run over 140 taps.
- **Fail on the skip reasons.** `unknown_link` is clear, but VXLAN on an odd port and DNS are both `not_tcp`, and no
  reason says which tunnel it was. More reasons would also change what agents send.
- **Chosen: look into the skipped frames, only until the first TCP segment.** A second walk names the header at which the
  parser stopped. A UDP payload counts if an IP header scores 20 bits somewhere in its first 128 bytes. One frame in a
  hundred must agree, because among millions of encrypted datagrams some will score that by chance.

Files are judged before any work, so no wrong record is written. That costs 1,000 frames for an ordinary capture, and a
second reading for one without TCP. The unit is the tap, since a quiet file of a rotation may hold one ESP packet and
nothing else. A live tap only logs: its TCP may still come.

At first the search ended at the first segment, so one SSH session beside an unknown tunnel silenced it. Now the first
1,000 frames are always looked into, and an obstacle in a tenth of them is a warning. It is no error, because a link may
well carry IPsec beside the TCP that its operator wants. The tenth is a guess, and was not tuned.

## Not covered
An encrypted tunnel on a port of its own looks like any other UDP. A tunnel that starts after the first 1,000 frames, beside
plain TCP, shows only in the books.
