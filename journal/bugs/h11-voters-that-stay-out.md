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
2. A booting peer counts if both its disk and the asker's look sound. If the asker has forgotten something, the peer could be wrong
   only by a second loss. This holds for voters alone: a first attempt let a learner call itself ready on the word of two
   booting voters, and the power-cut test caught it.
3. The asker's own vote is left out of that test, as if its disk had lost it. It still counts for the floor.

The model check runs the changed rule, also with every peer answering as if it were booting: five voters, 2.6 M states each, no loss.

**Cost.** With five voters, two disks that are rolled back unnoticed while a third voter is away can now lose a commit. Promise 1 covers one disk,
and empty or damaged ones still wait. No rule that lets the four go on can tell the cases apart; a test in the model plays that trace.

**Not covered.** The four still wait if the silent voter was the last leader, which may hold an acknowledgement that one of them has forgotten,
or if the quorum was lost in the middle of an election.
The model's voters still do not change; this fix does not touch how the rule picks the membership.

**Tests.** `boot/rule.rs`, `boot/model.rs`, and `the_only_voter_moves_to_another_address`.
