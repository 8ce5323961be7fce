# Payloads that no header announces

## Problem
An MPLS label stack does not say whether IP, Ethernet or a control word follows. The parser looked at the first four
bits, the IP length and the two bytes where an EtherType would be. It misread IPv6 from `2001:db8:8100::1` once a packet
broker had cut the frame, since the length no longer fitted and `8100` looked like a tag. It took a pseudowire to a MAC
beginning with 0 for one with a control word if the flow label ended in `8100`, and missed 802.1ah in a pseudowire. Such a
connection loses the same kind of packet every time, so its record is wrong and looks plausible. L2TPv3 has the same
problem with its cookie, and GTP-U with 5G's Ethernet sessions.

## Options
| | |
|---|---|
| Configure each label's payload | Right, but labels change, and the default stays wrong |
| Learn each label's payload from its traffic | Not built. A frame's reading would depend on those before it, so two taps or a restarted agent could disagree |
| Add special cases to the test of two bytes | That was the old code's way. Each new EtherType is one more way for an address to mislead |
| **Follow every reading to its IP header, and score it** | Chosen |

A score is roughly the bits that had to fall right: 12 for an EtherType, 8 for `0x45`, 10 for a length that fits, 16
for a valid checksum, 10 for TCP with a sane header. It is only computed when two readings pass the cheap test.

## Measured
`addresses_that_look_like_headers_do_not_mislead` draws addresses in which one word in four is an EtherType or the start of
a header. It reads 180,000 frames: IP, and pseudowires with and without a control word, whole and cut to 110 bytes.

| | misread |
|---|---|
| the old test | 1,295 |
| scores, 12 bits for every tag | 29 |
| scores, 12 bits for any run of tags | 0 |

We first took each tag for independent evidence. An IPv6 address with three lookalikes then beat a true header, though
that reading never reached IP. The last row was tuned on this test, so it shows no more than that the known traps are closed.

Two more wrong guesses came from the test with random bytes. IPv6's version and a sane TCP header, 14 bits, are not enough
to believe a tunnel on a port that a QUIC client may have picked: those ports need 18. And ARP or LLDP in a pseudowire must
score above those 14 bits, or a MAC beginning with 6 gives a segment that never was.

Speed is in [Reading captures](reading-captures.md).
