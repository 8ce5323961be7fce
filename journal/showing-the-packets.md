# Showing the packets

## The problem

A model in the role of an operator staged eight complaints on real Linux TCP, and could read one of them from its record. A peer or a
vendor does not accept a count either. Slices are lossless for the fields that they have, and a full tap makes about 26 MB/s of them, so
the tap's disk can hold hours. What was lacking was a way to ask for them, and a file that other tools read.

## What a prototype showed

It rebuilt IPv4 headers from slices with a script, and read them with tshark 4.0.

| Tried | Result |
|---|---|
| One tap's rebuilt file | The same retransmissions, reordering and duplicate ACKs as in the original. `analyze` gave 3,615 of 3,616 records again |
| SYNs without their window scale | Wireshark showed a window of 81,920 as 80 |
| SYNs whose options claim to be cut off | The scale read as unknown, but 16 repeated SYNs were no longer flagged |
| All taps in one file | 573 retransmissions instead of 35, since other taps' copies count. Hence `--split` |
| Further SACK blocks | 19% of the SACKs had some. Slices still lose them, and the file says so |

## Where the window scale goes

| Option | Cost | |
|---|---|---|
| A new field | A wider segment or another column for every packet, a new slice format, and a converter for the old one | not built |
| The MSS's upper bits | Nothing for a lone SYN, but old slices with a jumbo MSS would be misread, so a new format too | not built |
| The end of the SACK block, which a SYN does not use | No new format. A SYN takes the codec's path for rare fields, at 3 to 6 bytes (calculated) | chosen |

On `bench`'s traffic at a thousandth of full load, a packet took 3.93 bytes on the wire instead of 3.91. A replay's instructions were 0.4% and 0.5%
above the figures that CI expected for the tap and the worker.

The catch is that the hashes by which copies are matched take in that field. Linux sends the scale as a SYN's last option, so a VLAN tag
can push it past the snap length in one copy and not in the other, and some firewalls strip it. Those hashes now take the field only
under a SACK. A test of whole records could not be made to fail without that, since a SYN's copies are mostly matched by its number.

## How a question reaches a tap

Agents only dial out, and that was to stay.

| Option | Weakness | |
|---|---|---|
| Messages on the link that feeds the node | An answer of megabytes would queue before batches and heartbeats | not built |
| One parked link, at any node | It needs heartbeats to notice a hung node, a rule for moving, and the asker must call all nodes. A tap that is parked behind a cut cannot be reached | not built |
| A parked link at every node | Twice the links, but only for taps that keep packets | chosen |

A link is parked only once the tap's own link to that node works, so it adds nothing to the calls to a node that is down. The asker needs
one node, and tries the next only for the taps that are left. Answers stay slices until the file is written, at a tenth of its size or less.

The store's search first read 64 files at a time. For a prefix without an index each of those can be 50 MB, so it now reads four.

## Which packets

Going by records for every filter would have been one rule. But a search of the sink is slower than the tap's index, and fails just when
packets are wanted most: when the cluster has not counted them. So addresses, ports and times go straight to the taps.

A range without an end stops at one instant for all taps. If each gave all that it had, the tap that wrote last would show segments that
seem lost at the others. A range without a start cannot count expired time as missing, or every such fetch would fail. There a tap lacks
something only from the first packet that another tap has.

A question first had one range of time for all its connections. A hundred connections of one subscriber, spread over a day, would then have
had a tenth of the day's slices read. Each connection now has its own time, and files outside those are not opened.

## Which taps a verdict may use

A hole in one tap's packets looks just like loss before that tap. Giving no verdict whenever any tap has a hole would have left none on a
network where one tap does not keep packets. So a tap with a hole is left out whole, which makes a place less exact and never wrong.

## On real TCP

A live cluster of three nodes and six taps watched Linux downloads through a NAT, with ten staged complaints and a crowd of sound
downloads. The last two runs added a tap at the access line, or merged frames at the peers.

| Run | Complaints | Sound downloads | `analyze` on all fetched packets |
|---|---|---|---|
| Legs joined | One wrong place, see below | No verdict on 121 | 244 of 244 records with the same counts |
| With the access tap | All right | No verdict on 127 | 266 of 266 |
| Merged frames | All right | No verdict on 122 | 250 of 250 |

Up to four sound downloads of each run began before the agents were capturing, and could not be judged. Of those, one in each of two runs
differed in its round trips. tshark reported no error. On one tap it flagged the same 30 retransmissions as in tcpdump's capture.
Without the access tap, the black hole at the access line is a stall with "check the MTU", since nothing shows that small packets still arrive.

What was wrong at first:

- A stall was placed where its last try ended. After the fault was mended one more try got through and drew a reset, which moved a black
  hole at the peer to behind the last tap. A stall is now where most tries ended, and a reset counts as an answer.
- A model that tested it let one mirror drop frames. Real losses behind that tap were then blamed on the link before it. The ladder has
  the evidence, in acknowledged segments that the tap lacks.
- Drops that a pipe reports late did not reach batches that were on the disk already, so their time passed for whole. The agent now writes
  an empty file for such a gap. A lost direction gets none: the tap only suspects it, and a changed route would mark the tap for good.
- The same model found a stall timed from the first kept packet, not from the connection's start, and a retired tap that was left out of
  an answer without a word. `status` now gives the time of a tap's retirement for that.
