# The console's search

## Problem
The console's figures come from reports, and their links opened a plain search of records. The two count differently:

| Reports count | The search found |
|---|---|
| a connection once | each piece, without totals |
| loss in the minute in which it happened | records that were last seen in that minute |
| no retries of failed handshakes | those too |
| `own_taps` as left out | every partial record |

The page also read times itself, by the browser's rules: in its own zone, with 30 February as 2 March, and an unknown range as one hour.

## Choice
The search is the command line's `records --joined`, with three new filters that say what a report means: `--active`, `--established`
and `--partial-scope`. Deleted: the page's parser of times and its table of ranges. The server answers with the period that it read.

| How to show connections | Verdict |
|---|---|
| Group the 200 records in the browser | No second reading, but the totals would be those of whichever pieces were found. |
| Find 200 records, then their other pieces | Filters would judge pieces, so `unanswered` would list connections that were answered later. |
| Join on the server, and keep the 200 seen last | Chosen. The same rows as the command line and the views. |

Joining has no answer until it has read the range twice: 2.4 s for 525,000 records of `silences`, against 0.2 s for the newest 200
(one run of the development build). A minute of full load would never finish. So after 6 s the page asks for records, and calls them that.

A record does not hold the time of its loss. So a minute's link finds every connection that lost packets then and has a record, and
also those whose piece of that minute lost them at another time. The page says so.
