# A sound link was called dead while its far tap was dark

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** 1,500 phones got one message every 20 to 40 s, and the far tap had a gap of a minute. The few phones that lost coverage made the link dead.

**Cause.** Stalls were weighed against the directions that went on without the far tap, but those counted only from their third missed packet.

**Fix.** A direction's first missed packet counts too, if it was acknowledged or no retransmission followed within 2 s. The second form is for ACKs that only the dark tap would have shown.
Summaries keep these by the second, so their format is now version 5, and only those after the link's last crossing count.

| Option, each only reasoned | Why not |
|---|---|
| One miss counts as a bypass of its 10 s | What a lossy mirror dropped just before a real death would outvote the stalls. |
| The same, only in a gap | The tap behind a dead link has a gap too, and a drained link's has none. |
| An acknowledged miss counts as a crossing | One connection that has long had another route would end a real spell. |

**Test.** `links::scripted::single_messages_that_arrive_past_a_dark_tap_show_that_its_link_lives` in `crates/cli`. It also holds that a real death is still found.

**Cost.** Two or three bytes in a summary for each link and second in which its far tap missed a packet.
