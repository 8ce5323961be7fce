# A second look at the controller and the voters

An independent review of the fixes for H1, H2, H3, H4, H7, H11, H15's `reset-time`, seed 4340618 and the Raft log's version 3. Each run with real
processes was made once, on a busy host. The nine scripts that first showed these bugs pass; the one for four of five voters is open again.

## Changed
- **H11's second fix could lose a commit**, and [is undone](bugs/h11-voters-that-stay-out.md). With real nodes the four stay stopped, their log names the fifth and
  `--force-vote`, and after that every packet is counted once.
- **New copies came late**, and [come after 10 s again](bugs/promises-that-had-become-weaker.md). That entry lists the four promises that stay weaker.
- [Seed 4501049](bugs/seed-4501049.md) then showed a record that named a tap without cause.
- The file may now have two or four voters, which the boot rule's model had never run. It finds no loss with either. Four voters with two boots did not finish in 150 s.

## Tried

| Fixes | Run | Result |
|---|---|---|
| H1, H2 | Five voters, with 300 ms between all. The leader restarts, a follower dies, and then the leader is retired. | No healthy node is fenced, and no record is late. The founder hands over once without need, which costs 1.5 s at the start: the others took over 3 s to report. |
| H1, H2, H4 | Every sync on all three nodes takes 0.3 to 2 s, 1 to 3.5 s, or 0.5 to 7 s, for a minute. | No hand-over. Nodes were fenced 0, 0 and 1 times, and 0, 3 and 0 times before the fixes. That [stays open](bugs/disks-that-all-turn-slow.md). |
| H1, H2, H4 | Five nodes take 1 M packets/s on one core, which 30 or 150 busy loops share. | Nobody is fenced or steps down. With 150, Raft itself elects four times, and records are late. All packets are counted. |
| H2, H4 | 160 simulator seeds with only their taps' and the sink's faults, half of them with a small outbox and an outage of 50 s. | Nobody is fenced. |
| H3, H7 | Two voters are added to three, and not started. Then a restart, a power cut, and one of them is retired. | It goes on. Retiring a running voter meanwhile is refused, although Raft could have done without it. |
| H7 | Three of five voters are retired at once, the leader among them. Of the two that remain, one restarts and the other loses its log. | It goes on, with every packet. A retired node that is started again waits with a warning, and does not exit. |
| H15, version 3 | Read, and H15's script rerun. | Nothing found. No frozen shard was tried. |

## Tests that the fixes changed
- Two voters are no longer invalid in the configuration's test. Its replacement tries 0 to 6, and two are needed to retire one of three.
- `disks::slow` holds up the same calls for as long, and still demands that one was held up.
- The hung disk's scenario does not demand that the node is fenced. It demands the promise: no late record, and no other node fenced.
- Seed 4340618's excuse is a rule that the protocol states, and holds only if no heartbeat of the tap has arrived since the restart.

## A third look, at these changes
Their diffs were read and their tests run, with no new run of real nodes. Nothing was found.

- The boot rule's floor differs from 0209a84's only in H11's third fix. Leaving out the asker's vote decides as 0209a84 did for a disk that had lost it, and the floor is no lower.
- New copies wait as long as in 0209a84. The deleted test demanded the longer wait, and its successor demands two copies of everything.
- The model's new trace is stricter than the two tests that it replaced: it demands the wait, and shows the loss without it.
- Seed 4501049 passes, and its fix changed no check.
