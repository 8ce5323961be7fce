# Sampled mirrors, proxies and handovers again, and nine sets for the gate

## Problem

[Three kinds of wrong, unmarked counts](doubtful-repeats.md#what-is-left) were left, and the gate against 0.6.0 failed two cells of sprayed layers.
Those captures were gone. So six new sets of three runs were made and traced. Three more were made after the last change, 8aa17983.
"Before" is 22be0903. Each set has 190 cells, and is scored with `--complete`.

## Result

The three cases' tests pass. **The gate still fails on most new sets, and very rare miscounts remain.**

| Seeds | Traced | Cells that failed before | now | Which |
|---|---|--:|--:|---|
| 9781 to 9783 | yes | 2 | 1 | `lost_between_taps` after a route change, 0 → 1 |
| 9791 to 9793 | yes | 2 | 0 | |
| 9801 to 9803 | yes | 13 | 11 | seven for a false clock step; three of `lost_between_taps`, 5 → 6, which are new; spurious ones behind layers, 59 → 69 |
| 9811 to 9813 | yes | 4 | 0 | |
| 9821 to 9823 | yes | 4 | 2 | marks under spraying, 6 → 7; `unclassified` behind layers, 2 → 4 |
| 9831 to 9833 | yes | 0 | 0 | |
| 9841 to 9843 | no | 5 | 2 | marks under spraying, 6 → 8, and behind late mirrors, 18 → 20 |
| 9851 to 9853 | no | 5 | 2 | marks under spraying, 9 → 11; `lost_between_taps` with merged frames, 80 → 150 |
| 9861 to 9863 | no | 1 | 1 | `bytes`, 23,807 → 26,719 |

At most 0.37% of the directions became null in any case. The lab captures and the generated traffic of seed 7101 pass, and so do all 246 cases of capture files.

The uploads below are those of `crates/tcp/tests/tcp/misreadings.rs`, with seeds from 200,000, which no rule was chosen by. Seeds under 100,000 were traced until none was wrong.

| Kind | Uploads | Right, null, wrong before | Now |
|---|--:|---|---|
| Handover | 100,000 | 53,089, 46,833, 11 | 53,514, 46,416, 2 |
| Sampled mirror | 100,000 | 97,725, 2,203, 66 | 97,920, 2,073, 4 |
| Proxy whose sender repeats past it | 30,000 | not counted | no link is blamed |

The rest are too high by no more than their `unclassified`, but for one sampled upload, which has two `ambiguous` records in both builds.

## The changes

Most were measured together, so the last column names the connection or cell that led to each.

| Cause | Change | What it mended |
|---|---|---|
| One bit for the whole direction said that its sender repeats selectively | Each tap in series tallies its own selective retransmissions. A proxy is suspected if the one that seems upstream has more | The proxy's test |
| Two rules doubted a sampled mirror's copies, and both missed a series that was found late or never | One counter replaces them. It counts if one tap has shown every byte and another has not | 30 wrong of 40,000 sampled uploads → 0 |
| A sampled tap timed a retransmission as an original, or missed the ACKs that asked for it | Only a repeat's own headers then make it a stray copy | 3 wrong of 100,000 → 0 |
| A trailing tap that owed a repeat looked for no stray copies. And a packet's age was taken from a later packet that its tap had missed | It looks once another tap has shown strays, and the age is the packet's own | 6 wrong of 40,000 handovers → 0 |
| A sprayed ACK passed for the SYN-ACK's copy. The next duplicate ACK then seemed to copy a first packet, which shows a mirror | That rule holds only without a SYN | Marks behind layers, 3 → 0 in two sets |
| Bare duplicate ACKs matched the packet with which a tap had joined | That match needs sequence numbers or a SACK | Marks under spraying, 12 → at most 11 |
| When a stall ended, a tap with a slow clock was retired before it could show that. It then counted retransmissions again | The wait includes the time by which the last tap trails | `lost_between_taps` with merged frames, 244 → 63 |
| A trailing tap took over the counts of a leader that had missed the SYN, and then counted the same events | A tap that has shown everything in order keeps its own counts | Alone: null sampled uploads, 2,327 → 2,049 of 100,000 |
| A tap's own packets made its repeats timely enough for copies | Another tap must have shown a packet lately | `bytes` after a route change, 71,028 where 0.6.0 has 1,644 |
| ACKs that had moved to an early clock made retransmissions `unclassified` | ACKs at parallel taps do not say that a hole was filled too late | `retransmissions` after a route change, 1,684 → 1,513 |
| The distance from the front was counted in merged frames | It is counted in segments | One false loss of 7 on a link |
| A route change kept the loss of a series that one chance match had made | Only a firm series is settled | One false loss of 1 on a link |

## What failed

| Tried | Cost |
|---|---|
| Take a SYN's age from its own tap too | The compact state keeps one time for all taps. The error in `lost_between_taps` behind late mirrors doubled |
| Use the RTT sample against duplicates only at the tap that took it | 36 scripted duplicates counted as retransmissions |
| In series, doubt each repeat and not only each retransmission that raises the count | Right sampled uploads fell from 97.7% to 95.5% |
| Add up the retransmissions of a layer's taps | It mended the spurious ones. The error in `bytes` grew from 1,817 to 119,308 |
| Match a first ACK only in a direction without data | The error in `packets` of generated traffic with a lossy mirror grew from 31 to 146 |
| Tally only selective repeats, and not filled holes | A real link's loss became null in generated traffic: 5 → 12 |

## Cost

`crates/tcp/src` grows by about 290 lines. Cachegrind counted the instructions of `tcp` and `conntrack` in `analyze --threads 1`.

| Input | Before | Now |
|---|--:|--:|
| `full,scale=0.0005,taps=7,duration=40s,seed=4242`, 17.5 M packets | 5,532 M | 5,555 M, +0.4% |
| A lossy capture at taps in series | 14.8 M | 15.0 M, +1.5% |
| A sprayed capture | 150 M | 160 M, +6.5% |

`bench --profile full,scale=0.01,taps=14,duration=20s` ran in six pairs on six cores of a busy machine, three in each order. Up to 3.6 s were stolen in a run.

| ns a packet | Before | Now |
|---|---|---|
| Nodes | 107, 117, 116, 113, 119, 109 | 116, 124, 116, 115, 129, 122 |
| Agents | 64, 63, 55, 61, 58, 51 | 66, 67, 68, 66, 63, 58 |

The new build was slower in every pair, by 4 to 11%. It also has that day's changes to overload, and its agents, which run no tracker, slowed as much as its nodes.
**An idle machine showed no such loss.** In four alternating pairs of the default `bench` with `seed=51877`, 22be0903 gave 4.46, 4.72, 4.67 and 4.70 M packets per CPU-second, and 7f8dd913 gave 4.73, 4.71, 4.69 and 4.70 M. The host held the processors back for 1.6 to 5.3 s a run. Commits took 1.43 B a packet for 1.41.
But in one profile of each build, `tcp` had 16% more samples, and the other large parts 3 to 5% more. That is about 2% of the CPU of agents and nodes.
Some of it is in the general path for several taps, which now compares counters after every sighting, and in `note_missed_by_others`. The rest was not isolated.

## What is left

| Situation | What is known |
|---|---|
| An ACK that waits over 10 s for a retransmission, while a tap is silent, makes all records of the capture files partial | `clocks::long_steps` takes it for a prompt answer, and so the wait for a clock step. It does not ask whether later delays have changed |
| Marks under spraying | In both new connections, four sprayed taps were taken for a series in the direction of the ACKs |
| A null `lost_between_taps` at four taps with merged frames and a clock 250 ms off | A trailing tap is still retired. One busy direction fails the cell |
| The wrong uploads | Each is off by one retransmission. They were not traced |
