# Where reports claimed more than the sink shows

| It showed | Cause | Now | Rejected |
|---|---|---|---|
| Bounds of 100 to 100% for a true 80.8%, with a dead tap | The bounds covered the connections in a row, but a dead tap keeps others out of it. The same held for its own row, its site's and the total | Such rows have 0 and 100. One missing tap can hide no asymmetric connection from the total, so that keeps its maximum | Estimating the hidden ones from the tap's earlier rate: that is a guess, and a tap can be dead for the whole range. The cost is that one second of gap takes the total's minimum to 0 |
| A link that died twelve minutes after a deleted summary vanished | The doubt covered every minute of the commit's record file, and a doubted death was dropped without a word | Only the minute that lacks its file is doubted. A doubted death, or a stall whose start is in no summary, has a note and no rate | Failing a report for a file outside its range |
| "Missing since" was the range's start | Nothing before the range was read | Each worker remembers where a tap's latest gap began, and writes it into every minute as `earlier_minutes`. A report reads one more minute for the second. Older summaries are walked for 30 minutes, and then it says "or earlier" | Walking back without limit: a tap that is dead for three days costs 4,320 roll-ups for each report. Probing at doubling distances: wrong for a tap that flaps |
| A resumed connection had 1 s and no loss as "the totals of its whole life" | An open piece is in no file | The console marks each row that was not seen to end, and shows its figures as "≥" | Nothing in the sink can tell a silent connection from one that is open again |
| A joined sum passed over a piece that was null | SQL's `sum` does | Null, unless that side was only silent in the piece | Null for silent sides too: one unanswered keep-alive would void a whole connection's counts |

On `silences,seed=203,taps=6,scale=0.1`, the last change makes `c2s_retransmissions` null in 70 more of 20,622 joined rows, `c2s_lost_after_tap` in 551 and `c2s_gaps` in 526.

With each of six captures of `carrier,seed=5,taps=6,pps=2k,packets=20,established=300,duration=200s` cut short in turn, at 0.3% and at 40%, the bounds held the uncut run's share in all 551 rows by pair, tap,
minute and total.
