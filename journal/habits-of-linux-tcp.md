# Habits of Linux TCP

A model that tested 0.8.0 sent real Linux TCP through a modelled path, and found nine kinds of connection with wrong counts and no mark.
They have five causes.

## How it was measured

Linux 7.3 ran in two namespaces, with a relay between them that logged each packet's fate and sent the ICMP messages. Each scenario had
200 connections, half of them IPv6, so 400 directions. The rules were developed on one seed, and this table is of a second. The truth is
model-labelled: it follows from the fates. Each cell gives the wrong directions in the worst column, at one tap.
Two taps in series and one tap each way gave figures like these.

| Scenario | 0.8.0 | now | What is left |
|---|--:|--:|---|
| Path MTU of 1,280 to 1,492 | 91, and 26 null | 4 | A bare ACK opens the hole in the middle of the parts |
| The same without timestamps | 102 | 4 | The same |
| The same with 4% loss | 91, and 25 null | 6 | A tail that fits is lost too, and resent with the parts |
| The same at a tap that merges frames | 147, and 26 null | 153, and 26 null | [Now null](#parts-that-are-merged-again) |
| SYN-ACKs lost | 72 | 0 | |
| The same without timestamps | 71 | 18 | [Now the ACKs are counted](#two-syn-acks-in-one-round) |
| Late pushes, snap length 96 | 103 | 4 | Needless repeats without a D-SACK, as with whole headers |
| The same with no edge of a SACK in the capture | 200 | 0, and 200 null | |
| The same, picked up midway | 33 | 4 | As with whole headers |
| Loss in merged frames, picked up midway | 6 | 4 | As in frames that are not merged |

## A flight that is cut anew

Four kinds had one cause: each rule guessed anew from a single segment that the size had fallen, with an MSS that is rounded to 100 bytes.
Now the first part is recognised once, and the direction keeps the old size, the new one and the range. A part is a loss if a packet that
was too big starts in it. That replaced two rules in the search for copies.

| Option | Result |
|---|---|
| Keep the exact MSS | Not built. The compact handshake has four bits for it, and a tap before the link sees the old size anyway |
| Any short resend without PSH starts a recut, and any shorter one after it is a rest | Four cells of the accuracy gate failed, since generated traffic resends short segments without PSH. A short part must now end a message or an old packet |
| Any part that fills a hole is a retransmission | One generated connection's counts became null. A part must now leave some of its hole open |
| A rest is never spurious, as in 0.8.0 | 25 of 400 directions of the first seed lacked a spurious retransmission, since Linux often resends the parts. Now only a rest's first try is exempt |
| A D-SACK must cover each segment of a run wholly | The error in `lost_after_tap` with merged parts rose from 145 to 165 directions, as a frame's segments differ in length. Only a lone segment must be covered wholly |

### Parts that are merged again

A tap that merges frames joins the parts, often into a frame with the bounds and the timestamp of the original. It passes for a copy, a late original
or an ordinary repeat. This was first listed as a limit. But the receiver's ACKs or later frames often show the new size, so it is a bug, as a model
that checked the limits found. The number of packets stays unknown, so the counts become null on any of three signs:

- A merged frame of old bytes lies in a flight that is known to be cut anew.
- It has as many segments as its original, but shorter ones.
- A D-SACK also acknowledges less than a segment of new bytes, just before the reported ones. So one packet has crossed an old bound.

These are the directions that are wrong in any column, and those that are null. They are of 400 at one merging tap, on the second seed.

| Scenario | Before | Now |
|---|--:|--:|
| The MTU falls | 225, and 26 null | 9, and 242 null |
| The same without timestamps | 259 | 10, and 249 null |
| The same with 4% loss | 224, and 26 null | 21, and 229 null |
| Loss, late pushes or both, with a steady MTU | 0, 4 and 21 | The same, and none null |

| Option, on the first seed | Result |
|---|---|
| A SACK that acknowledges a part of its hole, in place of the D-SACK | `lost_after_tap` was wrong in 122 directions, against 152 before and 8 now. Most SACKs take the fast path, which does not look |
| The new bytes must be whole words | 26 were wrong, since an MTU of 1,450 is common |
| No exception for reported bytes that were resent alone | 1 in 400 sound directions was null, as when one ACK answers new data and a repeated FIN |
| That exception at taps in series too | 16 had a wrong `lost_between_taps`, against 3 |

That left flights whose new size shows only in plain ACKs. Those take the fast path. So the receiver now keeps the bounds of one resent frame, and leaves the
fast path until it has acknowledged that. An ACK or a SACK's edge inside the frame, and off the old bounds, is a fourth sign. Other connections pay nothing.

A new lab compared each merged capture with the same one unmerged. Cells are the directions of 400 that differ at one tap, and are not null. The rule was developed on these.

| Scenario | Three signs | With ACKs | With SACKs' edges too |
|---|--:|--:|--:|
| The MTU falls, two seeds | 38 and 51 | 0 and 0 | 0 and 0 |
| The same without timestamps | 42 | 0 | 0 |
| The same with 2% loss on two links | 48 | 8 | 1 |

The last showed its part only when that was resent alone, which now counts too. With a steady MTU, no direction became null.
A new seed then had 0 without loss and 2 with it. One is mended. In the other a lone part of 1,440 bytes passed for the old size, as it is under a clamped MSS. One direction of the first seed is wrong too, and is not understood.
Watching the frames of every tap nulled a sound connection in the accuracy gate, so only the timing tap's count. Keeping only the first frame missed two directions at taps in series, so a frame that is no run of full segments replaces one that is.
The exact MSS would spare the nulls under an MSS just below Ethernet's, but the compact handshake has no room for it.

## Cut-off D-SACKs

With IPv6 and timestamps, a snap length of 96 ends inside the first SACK block. Nulls for every such connection would have hidden real loss.
The left edge says whether the block is a D-SACK, and names its first segment. So only a cut option that could have reported an unreported
repeat raises a doubt. In a series, a tap that shows whole blocks takes over from one that does not.

## Two SYN-ACKs in one round

The compact handshake keeps no times of retries, and has one bit to spare. So it now gives way to the full state when a retry crosses a resent
SYN-ACK. A flood of single SYNs stays compact. The rule of 50 ms alone is wrong if the first of the two is lost as well, so the client's echo decides.
Giving way for any packet after a resent SYN-ACK also took ordinary retries at taps with differing clocks out of the compact state.

Without timestamps the rule of 50 ms decides. That was first listed as a limit. But a model that checked the limits found that the client's bare ACKs
equalled the SYN-ACKs that arrived, in all 400 connections. So they are counted now, also where two SYN-ACKs share a timestamp. Behind a mirror that copies packets the rule of 50 ms stays.
In 200 new connections without timestamps, 54 had a SYN-ACK that was lost and counted as needless. Six still do, and rightly, since an earlier one had arrived.
If the first of two arrives and the second is lost before the client's ACK passes, the headers are those of the reverse. It then counts as lost, which it was, and not as needless.
Counting every further ACK despite timestamps misread a capture that lacks one SYN-ACK, so only those count that no timestamp tells apart.

## Merged frames without a handshake

The longest payload that fits an Ethernet frame is the segment size, unless the direction has shown a full jumbo frame. Without it, the
frame's own length often leaves only one count. Otherwise the counts are null.

## Two D-SACKs that begin a capture

Without an IP ID they differ only in their echoes, which the fingerprint now covers for such ACKs. Without timestamps too, the second is
a packet if a repeat still waits for its report.
