# The boot rule

## Problem
Raft assumes that a disk keeps what was synced. A voter restored from an older image, or wiped, has forgotten promises and
acknowledgements, and cannot tell. With three voters, one such voter and one that missed a commit can elect each other.

## The rule as first written
Every boot is suspect. A voter votes only after catching up through a leader that a quorum confirms. With no leader it
polls every other voter, then votes only in a later term and for a log as fresh as the freshest. An empty disk joins under
a new id.

## What the model found
`crates/consensus/src/boot/model.rs` runs the production function under stateright, on an abstract openraft in which
candidates and leaders keep counting what a voter said before it forgot. Each variant takes one part out.

| variant | voters | result | the trace |
|---|---|---|---|
| no rule | 3 | loss | a wiped leader votes for a lower ballot and helps it commit |
| no floor on the vote | 3 | loss | the same |
| no floor on the log | 3 | loss | a rolled-back leader is re-elected by the voter that missed its entry |
| the booting voter counts in the confirming quorum | 3 | loss | the same, with only that voter's answer |
| no quarantine | 5 | loss | see flaw 2 |
| a candidate at the head of the answers is taken for a leader | 5 | loss | see flaw 3 |
| a peer that is booting counts in the confirming quorum | 5 | loss | [two rolled-back disks](bugs/h11-voters-that-stay-out.md), played by hand |
| whole; 2 campaigns, 1 boot, answers from different moments | 3 | safe, 151 k states | in CI |
| whole; 2 campaigns, 2 boots | 3 | safe, 215 k states | in CI |
| whole; 3 campaigns, 3 boots | 3 | safe, 13.0 M states | |
| whole; 2 campaigns, 2 boots, answers from different moments | 3 | safe, 9.0 M states | |
| whole; 3 campaigns, 3 boots, answers from different moments | 2 | safe, 781 k states | |
| whole; 2 campaigns, 1 boot | 4 | safe, 239 k states | |
| whole; 2 campaigns, 1 boot | 5 | safe, 2.7 M states | |

The first rule had three flaws. All were suspected while writing the model, which then gave a trace for each.
1. **It held back only votes.** A voter that acknowledges while it catches up counts in the quorum that confirms the
   leader, and so can confirm a leader that it had promised to leave. Now it says nothing in Raft until it has a floor.
2. **With five voters, a confirmed leader is not enough.** Candidate E holds the forgotten vote of C, and nobody else has
   heard of E. A, B and leader D confirm D to C. Then A votes for E, which wins with C's old vote, while C helps D commit.
   Three voters cannot show this, because there the confirming quorum is everybody.
3. **The highest vote in a quorum's answers must be a leader's own.** A newer candidate can hide a leader that is still
   counting a forgotten acknowledgement.

For flaw 2 there were three ways out, of which only the last was built.

| option | cost |
|---|---|
| a second round of voting, from the same boots | a round trip and a barrier in every election, around openraft |
| voters pass on whose boots they have seen | new state in every vote message, and boots cannot be ordered without a disk |
| **a campaign counts votes for 1.5 s; a boot that cannot hear every voter waits 2 s** | assumes that monotonic clocks keep running; costs nothing while all voters are up |

## No new ids
The plan was a new Raft id for an empty disk. But a rolled-back disk keeps its id, so the rule has to be right for any
loss anyway, and an empty disk is the largest rollback. A new id would also need a quorum to admit it, which a power cut
with one dead disk does not have. So the name is the id, `allow_log_reversion` is on, and one mechanism covers empty,
damaged and old disks, and even a copy of another node's. The log is one file, so that any damage leaves a prefix, which is
a state that the node once had. Learners follow the rule too: an old disk cannot know that its node has become a voter.

Where most voters are visibly empty or damaged, the rule could still produce a floor, and would silently drop what only
they held. It waits for `--force-vote` instead.

A process must also be the only one of its name. Its [tenure](bugs/replaced-voter-still-votes.md) sees to that.

## Founding
The first voter by name founds the cluster when every configured voter says that it has none, and no other node that
answers has one. The first state is a snapshot at index 0 with a random cluster id, so a second founding, if every voter
is wiped, cannot overwrite a survivor of the first.

## The price, and what is not covered
- With one of three voters down, restarting another stops the cluster until the first is back. The two that remain cannot
  rule out that the restarted one and the absent one committed something.
- The model has fixed voters. Changes of membership are reasoned (the freshest log's voters are asked, and so is every
  recent leader or candidate) and tested on the real code: `tests/consensus/random.rs` mixes them with partitions,
  crashes, power cuts and one empty, cut or old disk a round. 24 seeds of 40 rounds confirmed 125,700 commands and lost none.
- A rollback of a running virtual machine, memory included, is no boot and is not detected. Nor is a rollback of most voters,
  or of a single voter whose learners are all down.
