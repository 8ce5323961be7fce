# Many files of real TCP

## Problem
On 140 files of real TCP, 0209a84 took 1.8 times the CPU of ea96e91, in `analyze` and in `demo`. The target was 1.2 times ea96e91's
speed, with the same findings about clocks, grouping and gaps.

`scripts/many-files.py` makes such files from copies of five lab scenarios, and checks that every run counts every connection and packet.

| set | files | packets |
|---|---|---|
| `whole` | Each is one lab capture of 2.6 MB, so the taps form 70 pairs. It reproduced the 1.8. | 3.6 M |
| `small` | The same traffic, with each direction of a connection at a tap of its own. | 3.6 M |
| `large` | Ten times as much, starting over 20 s. | 36 M |

Seed 1 was used for tuning. The machine was a Zen 4 EPYC under other load, with three cores for these runs. Only figures from
alternating runs are compared, and even those differ by a tenth: the first touch of memory costs between nothing and 0.5 s.

## Where the time went
The profile of `analyze` on `whole` had a third of its user time in the look beforehand. ea96e91 has no such look. A tap of under 6 MiB is
sampled whole, so every frame is copied and parsed twice, and a compressed one is decompressed twice. Each file is opened four times, and each time its first 1,024
frames were copied to be sorted.

| change | commit | effect |
|---|---|---|
| Frames that need no repair leave the reader in bursts, into the tap's own parser and folder: see [analyze](analyze.md#third-round-folding) | 70c07c9 | With folding on and a first try at the sample, `whole` went from 0.58 to 0.73 times ea96e91. |
| The sample parses in groups. One multiplication decides whether a number is kept, where there were five hashes a packet. | f69b2ac | With the next row, 0.87 to 0.9 times. |
| A start that the first look found in order is not sorted again. | f69b2ac | About 100 ms of the profile's 1,600. |
| No clock step is sought in a lull. | f69b2ac, a46a383 | `large` went from 0.82 to 1.67 times. |
| Small compressed files are kept decompressed, in up to an eighth of the budget. | a46a383 | `whole-gzip` went from 0.63 to 0.9 times, for 420 MB. |
| Keys on P-256, as the manual always said. The library's default is P-384. | 089d3a4 | P-384 had 12% of `demo`'s profile. |
| No huge pages for 32 taps or more in `demo` and `replay`. | a46a383 | `demo` went from 2.69 to 1.92 s, and from 355 to 119 MB. |
| A file without deadlines is reported as published at once. | 77e523d | `demo` ends up to 2 s sooner. |

The new hash keeps other packets once a sample is full. On 152 variants of 19 fresh scenarios (offsets of 0.7, 2 and -40 s, a step, a late start,
two early ends), every message was the same as before, seconds aside. The worst error of an offset was 180 ms with either.

## Silences in a lull
The largest cost on `large` was not the sample. As traffic dies down, each tap has silences far longer than any at its start. Each was
taken for a possible step of its clock, and the search read the tap's file and three others from their starts: 5 times the input in all.

The first cure let a silence pass if the traffic had become 8 times slower than in the sample. That was a bug: a step of 2 s in such a lull gave
wrong times without a mark, where 0209a84 corrected it. Now a silence is let pass only on proof. Frames that follow a pause of 8 ms or more are
noted with their TCP timestamps. If the frame after the silence has a noted direction, and its sender's clock has moved as far as the tap's,
nothing stepped. Any other silence is searched as before, so traffic without TCP timestamps pays the old price. On `large`, in one run each,
ea96e91 took 5.05 s, 0209a84 7.51 s, the first cure 3.05 s and this one (d1e913c, built without LTO) 3.61 s.

| considered | why not |
|---|---|
| bookmarks to start the search from | A compressed file cannot be entered in the middle. |
| keeping each file's last frames | It reads every file twice, and a lull need not be at the end. |

## Looking at less
The look still costs 260 of the 790 ms in the profile of `whole`. The second copy, parse and survey alone take 145, and the target leaves room for 60.
So no look that reads every frame can meet it. We tried one that does not: 2,048 frames of each tap, 200 KB of its end, and no search for steps.

| | `whole` | `small` | of 152 variants, other findings |
|---|--:|--:|--:|
| whole small files, as now | 0.94x | 0.86x | 0 |
| 2,048 frames | 1.27x | 1.17x | 35 |

**We kept the whole look.** A clock or an early end that goes unnoticed makes records wrong without a mark, and the look costs 0.15 s here.

Considered and not built:

| option | why not |
|---|---|
| Sample during the real reading, and start over if anything is found | It saves only the copy and the parse, 100 ms, and agents cannot start over. |
| `mmap` | It would save both copies, but a file that is cut meanwhile kills the process. |
| libdeflate | It decompresses `whole-gzip` in 0.2 s, and zlib-rs in about 0.4. It takes only whole files, and needs care with several members. |

## Result
Seed 2, which nothing was tuned to, at 412c269. CPU seconds of ea96e91, and others' speed as a multiple of its own. Medians of three alternating runs.

| set | `analyze`: ea96e91 | 0209a84 | now | `demo`: ea96e91 | 0209a84 | now |
|---|--:|--:|--:|--:|--:|--:|
| `whole` | 0.50 | 0.56x | **0.85x** | 2.66 | 0.66x | 1.44x |
| `whole-gzip` | 0.88 | 0.50x | **0.63x** | 2.73 | 0.56x | **0.91x** |
| `small` | 0.59 | 0.56x | **1.06x** | 2.66 | 0.69x | **1.14x** |
| `large` | 6.18 | | 1.67x | 10.64 | | 1.44x |
| `large-gzip` | 11.30 | | **1.18x** | 15.10 | | 1.22x |

Bold figures miss the target. It is met on large plain files, and missed on small ones, which are looked at whole. Keeping decompressed files gained nothing in these runs,
probably because the first touch of memory was slow. Nine more runs of `analyze` at 48d8e79, on two cores, gave 0.97x, 0.75x and 0.96x for the first three sets.

## Second round: the look is the reading
The table above rules out starting over, because records would have left by then. But nothing need leave. A small tap is looked at whole, and what the
folder makes of it is a tenth of the file. So the look now parses through the tap's own `Feed`, and the blocks (`analyze`) or batches (`demo`, `replay`) wait
in memory. A tap whose clock is corrected, that starts late, or that has any repair or fault, loses them and is read again. That replaced keeping files decompressed.

Every test of `analyze` on files now runs both ways and compares the records. The three sets gave the same records as before, and the 152 variants the same findings.

`analyze` on `whole` and `whole-gzip`, 2.8 M packets, as a multiple of ea96e91's speed. Builds without LTO, medians of 5 to 21 alternating runs on a busy Zen 4.
The same two builds gave ratios 15% apart within minutes, so the last column, from runs beside the row before, says more.

| change | commit | `whole` | `whole-gzip` | gain on `whole` |
|---|---|--:|--:|--:|
| before | d1e913c | 1.04 | 0.84 | |
| one reading; a file's start is read once, not three times; zlib-rs may use the processor's instructions | 6d9ae6c | 0.98 to 1.33 | 1.25 | 28% |
| no branch on whether a packet is noted | 6d9ae6c | 1.14 | | 6% |
| the sample starts about as coarse as it will end, and is taken again if that was too coarse | f1fc1a6 | 1.18 to 1.32 | | 6 to 15% |
| the first look at a file trusts that it is in order, and is repeated if not | bc20cc6 | 1.28 | | 6% |
| *not kept:* look-ups, updates and ranks in a loop each | | 1.27 | | 0% |
| *not kept:* and a direct-mapped guess before the hash table | [patch](experiments/split-survey-loops.patch) | 1.35 | | 2% |
| *not kept:* flate2's sirocco decoder | | | 1.48 | |

zlib-rs had been built without its detection of the processor, in ea96e91 too, and so took 90 ms for the CRC, where it now takes 27. sirocco inflates in about 150 ms
against 230, and gave the same frames and errors for 60 cut or damaged files. But it holds 320 KB for each open file, not 80, and 140 gzip files would no longer fit `--memory 64MiB`.

Of `demo`'s 1.8 s, the files are now a fifth. First touches of memory take up to 0.6 s, 420 TLS handshakes 0.3 s, and seeding the random generator from CPU jitter 0.12 s
in its four processes. A build setting would drop the last, but we did not want to change the source of every key for the sake of a demonstration.

### Result
At 0737fad, on other lab captures and a new seed, the three small sets gave 1.33 to 1.44 times ea96e91 in `analyze` and 1.32 to 1.50 in `demo`. That meets 1.2 and misses the goal of 2.

The large sets miss it: 1.11, and 1.00 with gzip, where the unsound rule for lulls gave about 1.4 and 1.1. Their last frames are retried SYNs without TCP timestamps, for which no sender's clock vouches.
So about 36 silences are searched, each in four files from their starts, and the input is read twice. Passing over peers that are known to have ended saved a fifth
of those files, and was not kept. Taking a SYN's back-off for a clock would hide a step of one second. Bookmarks in plain files are the next thing to try.

## Wrong guesses
- That hashing made the sample slow. Without the hashes it still takes 30 ns a frame: parsing, and a look-up for each direction.
- That `demo` was slow for the look. That was a tenth of it. Zeroing pages was a quarter, and handshakes a sixth.
