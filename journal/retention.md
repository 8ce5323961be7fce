# Retention

## The problem

Full load writes over 10 TB a day, and only the operator could delete it. Readers then guessed that whatever was gone from the oldest end had expired,
and said nothing: a report of an expired hour looked like an hour without traffic. A lifecycle rule also knows nothing of shippers.

## What makes a file old

These were weighed by argument. Only the last was built.

| age by | fails when |
|---|---|
| the leader's clock | That clock jumps ahead. |
| the committed capture time | The taps' clocks do. |
| both, and the store's time of the file | All run on one machine, or follow one wrong time server. |
| a horizon that moves no faster than the steady clock | It has no safe first value, and never catches up after a stop. |
| **the number of later minutes that have a folder** | The cluster stands still: files are then kept longer. |

A running cluster leaves a summary in each minute, and a jump of a year adds no year of folders. It does add some: a gap gets files for its first minute and its last 61.
So 62 minutes are kept beyond the period. That covers one jump in a period, and each further one can take up to an hour from the oldest end.
Minutes ahead of the leader's clock are not counted, so traffic that is dated in the future ages nothing.

A new leader lists each hour's folder once, and from then on only the newest.

## Expired or missing

The leader writes a mark before it deletes. The mark's name holds the minute, and the latest counts, so it needs no conditional write and two leaders do no harm.
Reports start at the mark, so a half-deleted minute is never counted. The audit stops guessing where there is a mark. If it finds a problem and the mark has moved meanwhile, it looks again.

A shipper that is stuck does not hold the mark back, only the files that it lacks. Otherwise one damaged file would stop all deletion.

## Where the setting lives

In the configuration file, like `memory`, and not in the cluster state. That needs no new command or state version, and a restart applies it.
At first the leader went by its own file. A node that had missed a longer period would then have deleted by the old one, once it was elected.
So each node leaves its periods in the sink, and the leader takes the longest. The price is that a node which is down holds back a new or shorter period.
