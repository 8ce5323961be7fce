# What summaries of version 4 store, so that reports need not guess

Four figures were derived from what happened to be stored, and each was wrong in some case.

## Refusals and drops
They were differences of the agents' running totals, which the leader sampled. A new leader booked on the wrong minute, and an old sample after `reset-time` read as a gain.

| option | verdict |
|---|---|
| Each node books the rises between heartbeats, and summaries merge by maximum | Rejected on paper. A node that was paused over a minute's edge books the same packets on the later minute, and the maximum then counts them twice. |
| Store each feed's totals at both ends of a minute | Rejected on paper. It never counts twice, but keeps all the reader's rules for a range's edges. |
| The agent counts by minute, tells every node, and summaries merge by maximum | Chosen. There is one source, so any leader may repeat anything, and the reader only adds. |

On three nodes whose leader was paused for 40 s, `report taps` had all 331,258 packets that a live agent with a small buffer dropped.

Nodes first forgot a count after an hour, so a change of leader in a longer outage of the sink lost it. That hour now stands still while a file has waited in the outbox for over 10 s.
Keeping every count for a week was rejected on paper: each new leader would write all those minutes again.
A node that restarts in an outage is still told only the last 15 committed minutes, and lacks the earlier ones if it leads when the sink returns. [The other nodes now write those](last-rows.md).

A refused packet now counts in the minute of its timestamp, also if that is long past. The leader's microsecond-apart samples for replaced agents are gone. A running total that falls is null,
whether old or that of the gaps, unless an opening of zero says that a cluster began. **Limit:** nodes keep the counts for an hour. A leader keeps unwritten ones until its upkeep restarts.

## A link's rate of loss
`lost_pct` was of all packets, but only a lost segment is sent again. A direction with mostly ACKs lost 1.89% and read 0.13%.

Bytes divided by the MSS would need no state, but are 15 times too few for segments of 100 bytes. Making the rate null above some share of ACKs needs the same count. So directions at several
taps count their segments, in 8 more bytes each. On `silences,seed=203,taps=6,scale=0.1` the three worst links went from 5.0, 3.6 and 4.1% to 7.3, 11.1 and 6.6%. Old summaries keep their
figure, with a note, since null would take away what is right for a link of data.

## Connections that are counted before their other side speaks
On the same traffic the report had 1,114 `one_way` connections, and the joined records 960. Calling every midstream one undetermined would do, but says nothing of a return path that is really untapped.
So one stays certain if its acknowledgements moved, or if over 64 KiB went through. That gives 694 certain and 420 undetermined. Of the first pieces, all 129 that later showed both sides meet the rule.

They have a count of their own. Added to those that a missing tap leaves open, one keep-alive would have made `asymmetric_pct` null on any symmetric network.

## Abandoned minutes
The minutes of abandoned summaries, and the last 20 s of an abandoned shard with open connections, stay in the replicated state until the leader has written `abandoned.lost` in each. The name is
fixed and the file is empty, so it can be written any number of times, replaces no summary, and is in no roll-up. Nobody knows how much was lost, so every row that covers such a minute has null rates.

## Lines
With the changes of [the other reports](reports-that-say-less.md): 1,375 lines added and 505 removed in sources, their unit tests and queries, and 445 and 101 in the other tests.
