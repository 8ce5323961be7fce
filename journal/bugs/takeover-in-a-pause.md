# A takeover while shards were paused deleted their packets

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Narrow links paused 11 of 24 shards, and one agent was reloaded. 709,603 of 72 M packets were in no record, no spool and no waiting file. They were booked as `overlap`.

**Cause.** A shard refuses a new feed all the time that it has passed, and the successor took that for its predecessor's delivery. A paused shard has passed it without any slice.
Older files went unread too, since [a later note vouched for them](later-note-vouches-for-unspooled-slices.md).

**Fix.** What a shard refuses is no overlap once the agent has heard that it is paused. It goes to a `doubtful` spool.

**Test.** `what_a_paused_shard_has_passed_is_spooled_and_not_left_to_the_predecessor` in `crates/protocol`.

**Cost.** Both agents may spool the same slice, which `analyze` reads once. A pause that has ended before the successor's first answer is not covered: that needs the shard to say what it refused the predecessor.
