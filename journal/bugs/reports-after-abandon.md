# Reports do not say that `abandon` gave up summaries of their time

Suspected by an independent tester of the core, and reproduced on a real node.

**How it shows.** Three replays of 5,010 packets each, with the sink away for the second. Its files lost their only copy, and were abandoned.
`report loss` then accounted for 10,020 packets, with no note of the rest, and `report gaps` had no row.

**Cause.** `abandon` takes the files out of the outbox, and nothing is written in their place. Reports read only the sink. They do leave out and note the later traffic
that the loss of a shard's state has made partial.

**Failed attempt.** The outbox knows each lost file's path, so an empty file there could mark the loss without a new format. This was tried by hand, on a sink that `analyze` wrote.
`report loss` then names the minute, but calls the file damaged and exits with 1, as would every later report of that time. By the code, that minute could never be rolled up either.
And a file can be in the sink while the outbox still lists it, so a mark that is written over it would destroy its last copy.

**Fix.** The leader writes [a mark of its own](../figures-in-summaries.md#abandoned-minutes) for each abandoned minute.

**Tests.** `a_report_says_that_summaries_of_its_time_were_abandoned` and `minutes_that_are_abandoned_while_the_sink_is_away` in `crates/cli`.
