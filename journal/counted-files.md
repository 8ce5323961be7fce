# Counting the sink's files

## Problem
Readers knew of a lost file only if another file named it. A model that read the manual listed what that left: a commit of `analyze`, one among the oldest, a node's last after 32 restarts or `reset-time`,
one whose successor came over a minute after the range, an `.open.summary` that no record file lists, and any file of the last 30 s. Nodes also went on in a copy of the sink that lacked only summaries of nodes that were off.
Each gave a short answer with status 0. They share a cause: only the writer knows what it has written.

## Options
Only the last was built. The others were judged by reasoning, and nothing was timed.

| Option | Verdict |
|---|---|
| Let names chain across epochs, and `analyze`'s too | It closes two of the cases, and lengthens every name |
| Keep the last file of every epoch | The state and the statement grow without bound, and readers pay a request for each |
| A list of every file's path | Exact, but about 1,600 paths a minute at full load would pass through the cluster state |
| Let starting nodes look for summaries too | The manual lets users delete those under a roll-up, so sound clusters would stop |
| Counts in `nodes/progress` | Shippers copy that statement into tables, and `nodes/` goes when a cluster is founded anew |
| **The number of files for each minute, in `counts/`** | It needs no name, and no guess from a file's age |

## Design
The cluster state counts a file as it leaves the outbox, which happens once for each. The counts are cut into pages of 360 entries by the state machine itself.
A first design let the leader write the counts and then propose to subtract them. Two leaders could then write one page with different contents, and a file that counts twice is a false alarm for ever.
Now every way to fail counts too few: a page that is absent, stale or deleted only makes readers miss less.

A reader reads the counts before it lists, so a young file needs no excuse. Each new leader states its pages again, which is what shows the hole in an older copy.
Late gaps go by their paths, since several nodes write the same file. The chains of names stay, for the sinks of 0.8.0 and because they can name the commit.

`reset-time` begins a new series of pages. Otherwise files that were stamped in the future and then deleted would be missed for good, since the leader would state them again.

The oldest end gives a note and no error. Deleting there is allowed, and leaves the same bytes as a loss.

## Cost
One more small upload every 2 s for each cluster, and four files a day that nothing deletes. An audit lists `counts/` and reads the pages of its range. The note costs a query some more listings.

## What is left
| Case | Why |
|---|---|
| A commit from before this release that no name covers | Nothing in the sink tells of it. A commit without files leaves the same hole in the sequence numbers |
| A file that goes before the leader's next count | The sink is then the same as one in which the upload is on its way |
| `counts/` is deleted with the files | A second fault. The leader restates the last eight days when it next changes |
| A leader's sample | It never passes the outbox, and a leader that dies leaves one out too. A commit's `.health.summary` is counted: its name tells it apart |
