# A mirror stays dark until TCP is back

## Problem
In 0.8.0, darkness was one silence of a source that was busy at its last frame. So any frame ended it, and that frame made the source no longer busy. One LLDP frame left 546 of 1,623 records whole and wrong.
Two returns of half a second did the same. A mirror that lost one direction was no silence at all, and read as 55% asymmetry. Independent checks by models found all three.

## Darkness
A source now has a state. Its TCP is *cut* if it stops in mid-flight, and is then owed. A silence makes a cut source dark, and only TCP that stays ends that. A new agent inherits whether the tap was dark.

| Option | Verdict |
|---|---|
| Dark whenever TCP stops, whatever else comes | Every drained link would mark all records until an operator acts. Reasoned |
| Control frames vouch as before, and only no longer end darkness | Spanning tree comes every 2 s from the switch itself, so it would hide a dead mirror for good |
| Only unicast IP vouches | Built first. A tester's polled link with LDP hellos lost all 150 records, which 0.8.0 kept |
| **That, and OSPF or LDP from a router that carried the TCP** | Wrong only if the dead port falls into the routers' own VLAN, and their hellos are under 3 s apart |
| End the gap when the return is proved | Up to 3 s of needless gap, which the oracle forbids. The watermark waits instead, as it does for a silence |

Two wrong guesses about when TCP is owed:

- **Any pause of a crowd.** The tail of a lab capture, with a few SYN retries, was then dark. The accuracy gate left out 892 and 960 records in two cases, for 0. Generated traffic had not shown it. A thin crowd's usual pause now only keeps it steady.
- **Until traffic is steady again.** Senders that back off before a dead link never are, so the tap before the link was dark. What tells them from a flapping mirror is that they skip no data. `resumption.rs` checks that, and looks at packets only for 3 s after a pause.

Four generated captures of 140 taps (`carrier` at 40k and 10k packets/s, `nat` and `silences`) have no false gap, as in 0.8.0.

## A lost direction
Only the tap knows at once that it has stopped showing both ways, and only the shards know whether another tap shows the rest.

| Option | Verdict |
|---|---|
| Watch each Ethernet source address | A LAN has many, and raw IP has none. Reasoned |
| Mark each record that lacks a direction while a tap is one-sided | After a real change of route it would mark for good the 7% or so of generated connections that always were one way, and every unanswered SYN. Reasoned |
| Let each shard decide | At 1,024 shards a light tap gives each a connection a minute. Reasoned |
| Let the leader decide | It needs new replicated state, and `analyze` would need a second way |
| **The tap samples 256 connections a second, and all shards of a process count together** | One type serves nodes and `analyze`. Nothing is marked before the count |

The first version was wrong in ways that a tester, a model, showed within half an hour:

| Fault | Cure |
|---|---|
| A real outage behind the tap passed for a lost direction, since a request of two segments "moves". Reports had 0 of 3,467 real retransmissions | Only an acknowledgement that advances counts, or new data in three bursts. A later run had 3,494 of 3,494 |
| The result was a whole gap, which hid the direction that was still shown | Records are `unwatched`. A new reason would have changed every stored enumeration |
| The finding was final, so a route that took 2 s to converge left a sound tap missing | The shards count again at growing intervals |
| Sprayed taps, stray packets, and two-way traffic that merely ended passed for a failure | The count tells each |
| One two-way connection, or returns of 0.1 s, hid a loss | The tap goes by shares |

Subtracting the earlier share of one-way connections was not built. With small samples it would miss real failures, so that share only clears a tap whose two-way connections have all ended whole.

## A part of a tap
That rule needs connections that the tap shows both ways, and judged the tap as a whole. An independent check by a model objected: under asymmetric routing there are hardly any. Losing one side of such a link left 1,464 of 6,000 records whole and wrong.

| Option | Verdict |
|---|---|
| A side's darkness is a gap at once | Every change of route on one side, and every server that is shut down, would mark a tap for good. Reasoned |
| Tag each packet with its side | Some instructions for every packet, in the parser and the sorter. Reasoned |
| The tap names connections that were in flight | Each node would get a handful, and short connections give none. Reasoned |
| **The rule for darkness judges a sample of each side, and the nodes compare connections before and after** | The sample is about 130 packets a second for each side, at any rate. Each mirror already had its own count of both ways, which nothing read |

A fixed share cannot judge a part, since one mirror in ten is less than the connections that always lack a direction. A side that loses only acknowledgements leaves no bytes missing, so a sender that goes on unanswered counts too.
The connections from before are gone when a shard moves, so the shard's own gap carries the finding.

A tester, a model, broke the first version in three ways. It paired each side with its reverse, which a router behind VRRP does not have: 570 of 1,881 records were whole and wrong. It took any frame of a router for a sign
that its sides were drained, but a router may use one address on all its links. And a new agent inherited only the parts that were lost already.
It also took any gap of the tap at the loss for proof, so a failover with a link flap left the tap missing for good. Now only a long gap does, which has spoilt the comparison.
And it sampled every so-manyth packet of the tap, which costs nothing in the loop that parses. But a side with 400 of 50,000 packets a second was then never busy. Each side now has a sample every 7 ms, for a look-up on each packet.

The count comes 3 to 8 s after the loss. In `analyze`, a SYN that was retried after 16 s closed in that time, with no mark for its lost try. A late gap would have left the tap out of two minutes of every report, and printed records
have no reader to join it. So `analyze` keeps back its records for 6 s or until the count.

## An outage beside asymmetric connections
A tester, a model, cut one direction of a link for 50 s, and the tap behind it was called missing. Only the tap asked whether connections go on, and its asymmetric ones did.
The shards then counted every stalled connection as one that lacks the direction. Without asymmetric connections the tap tells of no loss, so the earlier tests passed.

| Option | Verdict |
|---|---|
| Many failed handshakes clear the tap | A scan would hide a failed mirror. Reasoned |
| Leave stalled connections out of the count | The asymmetric ones then end the inquiry, and a mirror that stays without the direction is never found. A test shows it |
| **That, and count again, at most 8 s apart, for as long as the tap lacks the direction** | A gap begins with the last count that found nothing |

A connection is stalled if its handshake is pending, or a side has repeated the byte that the other waits for. The rule for a part of a tap is unchanged.

`analyze` read four captures of real Linux TCP at six taps, each with an outage. One had the false gap before, and none has now. In 16 variants a mirror also lost a direction, before or during the outage.
The gap was found in 12 before, and in 15 now. In the last, the stalled connections did not reach the tap, so the inquiry seems to have ended as for a change of route. No live cluster was run, and the repeated counts were not timed.

## Cost
`tap_speed` on an AMD EPYC with no steal time, three alternating runs each of a2bd5dce and 0f944a8d. Medians and worst runs, in ns a packet:

| case | before | after |
|---|--:|--:|
| `full` | 57.7, 59.0 | 60.7, 61.3 |
| `bench` | 50.9, 58.8 | 52.4, 68.7 |
| `elephant` | 39.6, 40.7 | 43.5, 46.0 |
| `lone-syns` | 114.8, 129.9 | 119.1, 121.9 |
| `gtp` | 117.7, 118.5 | 123.0, 132.6 |

The rules were not timed apart, nor from other changes between those commits. Tunnels pay twice, since they are a source beside the port.

## What is left
- TCP that goes on without a silence of 1 s is taken for mirrored, however thin. A route change that leaves one connection has the same frames.
- A loss of one direction is missed if it lasts under 2 to 4 s. A side that was never busy is not watched.
- Bursts after a busy start have a gap for their first two pauses, unless routers' frames fill them.
- Each node counts by itself, so on a light tap one may mark what another does not.
- A cluster finds a lost direction some seconds late, and readers join those seconds as a whole gap. So records near its start also have `tap_gap`, and reports leave the tap's own out.
