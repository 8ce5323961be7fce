# H11: voters that could not rejoin, or move

**How it showed.**
1. The only voter's address could not be changed.
2. With two of five voters down and a third restarted, the cluster stayed stopped after a fourth was back.
3. With one of five down, a voter that was killed while it campaigned never rejoined.

**Cause.**
1. `admin` sent its change to the leader's address in the cluster state, which was the old one.
2. While a voter is silent, the [boot rule](../boot-rule.md) wants a leader confirmed by a quorum of running peers. Each of the two that were
   booting needed the other.
3. The highest vote had to be a leader's, and the node's own candidacy was higher.

**Fix.**
1. `admin` tries the file's address too.
2. **Open, since no fix is safe.** See below.
3. The asker's own vote is left out of that test, as if its disk had lost it. It still counts for the floor.

**The second was fixed, and the fix undone.** It let a booting peer confirm a leader if both disks looked sound. The model check passed, but with five
voters it allows one boot. With two, this history loses a commit:

1. A leads, and all five hold its entry.
2. C, D and E are cut off from A and B. They elect E, and commit.
3. E goes away. C and D come back on images of their disks from step 1.

A, B, C and D now hold exactly what they would if C, D and E had only been down. So any rule that lets those four go on after plain restarts also lets them
go on here, without E's commit. Two of five disks are a minority, for which the rule promised no loss. A silent loss is worse than a stop that names
the missing voter, and that `--force-vote` ends: the operator knows whether a disk was restored, and the nodes do not.

**Not covered.** The model's voters still do not change; the third fix does not touch how the rule picks the membership.

**Tests.** `boot/rule.rs`, where `four_of_five_voters_go_on_when_two_of_them_are_booting` is an expected failure, and `the_only_voter_moves_to_another_address`.
`two_booting_voters_wait_for_a_fifth_that_may_have_committed_with_them` in `boot/model.rs` plays both histories, and the loss.
