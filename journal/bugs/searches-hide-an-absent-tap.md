# Searches lack a dead or stalled tap's connections, and say nothing

**Found by** a tester, a model that wrote none of the code. The check of 0.9.0's promises had met it too, and the manual had made it an exception.

**How it showed.** With an agent killed or paused, the console said "None matches" for a client that only that tap saw. One list of 63 lacked 45. `records` and `connections` exited with 0 and no note.

**Cause.** Wholeness went only by files and shards. A partial mark needs a record, and these connections have none.

**Fix.** Each search asks whoever knows.

| Search | A tap that is behind | A gap |
|---|---|---|
| `connections` | Each shard sends its debts with its answer. The leader's status names the taps that the shards still wait for | The cluster state's last gap, for as long as a connection that was last active in it would be open |
| `records` in a sink | `nodes/progress`, until the sink has the files that paid the debt | The summaries, through the code that reports use |
| `records` in a table | The same, passed on by the shipper | Only each tap's last gap, since a table has no summaries |

A debt follows the rule for a cluster that is behind: a note, and status 1 if `--to` is later than its start. A gap gets only a note, as a pause does, since asking again would not help.

**Test.** `searches_name_a_tap_that_has_stalled_or_died_but_none_before_that`, `a_search_names_a_tap_that_owes_time_of_its_range_and_no_other_search_does` and `a_tap_is_named_while_any_shard_awaits_its_packets_and_just_after_its_gap`.

**Cost.** A search now reads the small tables of the minutes that are not yet rolled up. The nodes' answer has two more fields, and `nodes/progress` two optional keys. `connections` fails for as long as a tap is missing and not retired.
