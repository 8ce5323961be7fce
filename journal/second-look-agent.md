# A second look at the fixes to the tap agent

An independent review reran the reproductions with real processes, and tried what the fixes had left unchecked.

| bug | tried | what happened |
|---|---|---|
| W1 | Its reproductions. `replay --live` without `admin.pem`: over a running agent, over an interrupted replay, and after retiring the tap. | The first threw the agent out and finished its tap. [Fixed](bugs/w1-recording-among-live-taps.md). The others work. |
| L9, L11, L13, H12 | Their reproductions, L9's also with links that break. | Right. |
| L10 | Seven agents started while all nodes were down: with a right clock, 0.3 s or 400 days ahead, an hour ahead or behind, and set right before or after the nodes came. | With three nodes, each of 2,100 packets was in a record or a spool, never both, and none was counted on a wrong clock. With one new node, two taps that were an hour behind alike won the vote for 2 s, and one's packets were counted at that time. [Fixed](bugs/two-wrong-taps-and-a-lone-node.md). |
| L12 | Files copied, and removed 2.5 s later, while the agent spooled. | 1,324 of 2,500 packets were left. [Fixed](bugs/l12-moved-and-empty-spool-files.md): all are. |
| W12, spool | Answers withheld for 4.5 s, two of five disks destroyed, and `abandon`. | All 94 refused packets were `doubtful`, and 20 of them were in records. Each of 7,609 was somewhere. |
| W12, late count | Three kinds of restart of all nodes, and a leader that takes no calls. | Once 2,627 for 1,359, [from an error of a quarter of a second](bugs/w12-late-count.md). Never too few. |
| H8 | Both reproductions. The single node now needs the sink's `nodes` folder removed. | The agents go on. |
| S3, T3 | 140 taps in one process and three nodes on loopback: all killed, one alone for 13 s, one frozen for 20 s. | No link met a limit. All 145,770 packets were counted. T3 was not provoked again. |
| files | Captures that stop 0.95 s apart, and a rotation that changes file in a pause. | Each is fixed in part: [the first](bugs/captures-that-stop-apart.md), [the second](bugs/rotation-in-a-pause.md). |

63 generated sets of 2 to 12 complete captures have as many partial records as before these fixes.

With two of three voters gone, `abandon` said that everything had a readable copy, and exited with 0. Only a leader knows that, and the command now fails and says so.

While a node waits to join, it closes each link at once, and an agent logged ten lines a second about it. That is [fixed](bugs/log-of-a-node-that-waits.md).

## The changed tests
- **The fault test's `Spool` check** reads `doubtful` files with `lost` ones, and still wants each refused slice exactly once. It does not check which kind a slice is in. A test in `crates/protocol` does.
- **The simulator's recorded tap** among live ones must now be turned away, as the fix intends. Only that tap may have a gap for all time, and the new `Mixed` check holds on every seed.

## A look at this review's own fixes
Another independent review tried these.

| fix | tried | what happened |
|---|---|---|
| Captures that stop apart | Nine fresh scenarios, whose taps all stop at one instant, at three points each | No tap is called missing. |
| | Two taps in series stop 0.5 s early, or one of two sprayed taps does, under one connection | The first is marked. The second is marked only if the segment that is acknowledged last is among those missed. Otherwise the record is whole, and `gap_bytes` has the missed bytes, as at 0209a84. |
| A rotation's counter | Three kinds of consecutive names, complete and with 5 s lost at the change of file | Whole, and partial, as they should be. |
| Spool files | 1,000 writes while a loop moves the files to another file system with `mv`, `cp` and `rm`, or `tar --remove-files`, or only reads them | All 1,000 were kept each time. |
| | The same with `mv` of the whole folder | One write found the folder gone, and its packets were counted as unspooled. The manual speaks only of moving files. |

By reading: an agent that is killed while it makes a file leaves a hidden one of at most one entry, which `analyze DIR` and `--spool-size` leave out.
