# A disk from its time as the only voter ran the old cluster by itself

**Found by** an independent tester of the operator's tools.

**How it showed.** A cluster grew from one voter to three. After a power cut the first node came back with a copy of its disk from before that, 12 s ahead of the others. It led, and acknowledged packets.
When the others returned, their history won, and the sink lacked 36,271 of 519,542 acknowledged packets.

**Cause.** The [boot rule](../boot-rule.md) waits for the voters of the freshest log that answers. That was the node's own, which had no other.

**Fix.** A node that would be the only voter also waits for each voter in its file that its state has neither as a voter nor as retired.

**A regression.** An independent tester of the fix killed the only voter just after `add-node` was confirmed, and it then waited for the added voter. The rule went by the entries that the disk knew to be committed,
and the disk learns that only with the next write. It now goes by the whole log, all of which a lone voter will commit.

**Still open.** The file was rolled back too, or the copy dates from between `add-node` and the new voters' first start. The node then reads just what a cluster of one does, which [must go on](h3-voter-yet-to-start.md).
Only the sink could tell the two apart, by the other nodes' marks. But a cluster of one must also restart while its sink is away, so no rule closes this.
`a_lone_voters_old_disk_does_not_go_on_though_its_file_is_as_old` is expected to fail.

**Cost.** If the only voter is restarted after further voters were put in its file, but before `add-node`, it waits until they run, or for `--force-vote`.

**Tests.** `a_disk_from_its_time_as_the_only_voter_…` in `crates/consensus` fails without the fix. `the_only_voter_does_not_wait_for_one_that_it_added_…` was seen to fail before the second.

**Since 0.6.0.** What is called open above is closed: the only voter now [goes by the marks in the sink](../seats-in-the-log.md), and waits while that is away.
