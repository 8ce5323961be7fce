# Slow retries after a gap or an eviction

## Problem
A handshake's late retries are over 18 s apart, so each is a later piece. Nothing in a SYN says that it is a retry. If a gap hid the
earlier tries, the next one began a whole first record, 548 times in one outside run. [That was left open on purpose](dormant-connections.md#gaps),
and three checks excused it, but the promise has no such exception.

Eviction had the same hole twice. An evicted attempt's key was noted for 136 s, so its retry after 247 s came out whole. And a repeated
SYN-ACK can resume an established connection, whose key was not noted at all. A review found 65 wrong among 200,856 whole records.

## How far a missed try reaches
The first plan was to mark what begins within 136 s of a gap, the longest wait between two tries. That is not enough. With nothing missing,
the retry at 63 s is remembered because of the back-off before it, and so is the one at 127 s, and so on without end. After a gap each is a lone
SYN, and is forgotten. These were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| Remember every lone SYN that is marked | At full load that is 365 M entries after any gap, and all the time while a tap is down. |
| Keep their keys in the eviction filter, and let each marked retry renew its key | False positives renew themselves too. A filter that was once too full would mark every SYN, and so stay full. |
| Resume no attempt that is older than a limit | After a gap the two runs would cut a long chain of bursts at different tries, for ever. |
| **Let earlier pieces speak for another retry only for 144 s after the first try** | |

So a chain of lone retries ends at most 144 + 136 = 280 s after it began. That covers Linux's ninth try, three more than its default. A piece
that shows a back-off by itself is remembered in both runs, and passes its mark on. One note in the eviction filter now covers a whole
back-off, so nothing is renewed. A refusal no longer resumes an established connection, since it answers a SYN.

This is not a proof. A sender that repeats one ISN for over five minutes, in bursts and lone SYNs by turns, could still put the two runs out of step.

## The mark
It has to go on every connection that begins within 298 s of a gap: the 280 s, and an idle timeout for the earliest piece. So what it costs matters.

| Mark | Why not |
|---|---|
| `tap_gap`, naming the tap | The scope would be `own_taps` wherever that tap saw the connection, and reports would lose the tap for five minutes. |
| A new reason with the scope `other_taps` | That scope promises the record of a run without those taps. The test of it would have kept its exception. |
| **`after_gap`, with the new scope `origin`** | |

The reason is added only to the exported record, from the outages that the tracker keeps anyway. Bookings never see it, and
nothing is stored for it. A tap that is in `missing_taps` does not add it, so a long outage leaves `other_taps` as it was.

The time before a live tap's first start is a gap too, so a new cluster's first five minutes have the mark. Exempting it was considered.
But a tap may first start long after the others, and then it did hide tries of the run.

Short runs would have been left with hardly a whole record after a gap to check. So the fault test and the simulator still compare
records that have only this reason with the fault-free run. One may differ only where that run has the same packets in a piece with another origin.

## What was deleted
- An attempt whose own tap had a gap was remembered, even a lone SYN. After a gap at all taps, 18 s of lone SYNs stayed for 136 s.
- An attempt outlasted a short resume window if a gap could have hidden a retry.
- The checks' second reference run, with no resume window, and their search for hidden SYNs.

The first two linked a few retries that are now marked first records, and so count again in the reports.

## One table for a handshake's whole back-off
A review suggested that, with one eviction rule. It would not have helped here: the table still cannot keep every lone SYN for
minutes, so the limit and the mark would be needed all the same. [It was not taken for speed either](lone-syns.md#decisions-inside).

## A run that remembers for longer
The two runs did get out of step in the simulator's seed 4,800,515, with a `resume-window` of 10 and then 30 s. A gap hid an attempt's first tries, so its back-off seemed to begin later, and
a retry at 95 s was linked to it. The run with nothing missing had forgotten it by then. The record had `after_gap`, and its link was true, so the product was left alone.
The checks allowed another origin only if it was an earlier one. They now allow this case too, if every record of that ISN is an attempt.
