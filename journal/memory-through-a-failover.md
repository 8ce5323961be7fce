# Memory through a failover

This entry was written after the work. Figures in the list of causes are from the commits' messages, and the table is from new runs.

## Problem
`--memory` was kept by counting tables, slices and commits, with a small fixed allowance for the rest. No test looked at the
resident size. With the default 1,024 shards, the survivors of a failover went far past their budget.

## Causes
There were five.

| cause | size | change |
|---|---|---|
| Each piece that a takeover read got a blocking thread | over 500 threads, over 100 MiB | a fixed number of threads (9a0d5cf, 346f227) |
| The disk's index took 300 bytes a piece | 27 MiB in a burst | 24 bytes, by commit (346f227) |
| New shards were loaded beside tables that still filled the budget | | evict when the budget shrinks, not at the shard's next step (229bf5b) |
| That eviction made one huge record file, held three times | over twice a commit's budget | evictions pause when a commit is full, and loads wait (075fded) |
| The program needs 43 MiB, not 24, and more with shards, taps and deltas | | a reserve for each, in `budget.rs` (b54ace8) |

Two first tries fell short. Limiting the reads did not limit the threads, since the blocking pool grew past the number of reads allowed.
And the fourth cause was made by the fix for the third.

## Result
Three nodes with `--memory 256MiB --workers 2` and four taps, on a 32-core virtual machine that was heavily overloaded by other work, so the
taps did not reach their rates. One node is killed at 25 s. Each cell has the two survivors' `VmHWM` in MiB. One run each.

| build and traffic | before | 5 s after | 25 s after | threads then |
|---|---|---|---|---|
| ea96e91, `carrier,pps=8M` | 136, 130 | 254, 252 | **386, 352** | 520, 327 |
| 7f6cf15, the same | 123, 118 | 173, 176 | 186, 192 | 21, 29 |
| 7f6cf15, `carrier,pps=1M,burst=1M` | 186, 187 | 194, 196 | 218, 219 | 22, 29 |

`tests/memory.rs` does the same in a burst with 112 MiB, and peaked at 88 and 91 MiB.

## The price
Less of a small budget goes to tables: the second run evicted 7,178 records and the first none, though their loads were not equal.
And a budget that cannot be kept is now refused. The first release took 32 MiB, less than the program alone needs, and did not keep to it. Starting with a
warning would have left a node that its cgroup kills at the next failover.

## How the budget is divided, at 2a82eec

A node first sets aside what does not depend on traffic: 52 MiB for the program, 2 MiB for each worker, 22 KiB for each of the
cluster's shards, and a 32nd of the budget for the allocator. `init`, `check` and `node` refuse a budget that leaves too little, and name the least one:

| shards | taps | workers | least budget |
|---|---|---|---|
| 96 | 4 | 1 | 71 MiB |
| 1,024 | 4 | 1 | 91 MiB |
| 1,024 | 140 | 8 | 253 MiB |

The tables shrink as a node runs if it has over 16 taps, long chains of deltas, or a very large shard to load. A node that
takes over shards evicts first and loads afterwards. `cargo test -p crosstap --test memory` kills one of three nodes in a
SYN burst, and holds the others' peak resident size to their budget of 112 MiB.

The tables get nine sixteenths of what is left, and more on a node above 8 GiB. A commit gets a sixteenth, up to 512 MiB, and one
that fills it early pauses the analysis. [Since then](resident-memory.md#the-guides-smallest-size) a commit gets a twentieth.

## How low the least budget can go
Refusing a released setting needs a reason, so we measured the need. Three release-built nodes with one worker each take `carrier,pps=50k` and a SYN burst, and one is
killed at 22 s. The last column has the survivors' `VmHWM` 25 s later. One run each, on a busy machine.

| build | shards | taps | SYN/s | `--memory`, MiB | peak, MiB |
|---|---|---|---|---|---|
| ea96e91 | 96 | 4 | 100,000 | 32 | 86, 84 |
| ea96e91 | 1,024 | 4 | 100,000 | 32 | 246, 254 |
| c7b1de1 | 96 | 4 | 100,000 | 71, the least | 62, 64 |
| c7b1de1 | 1,024 | 4 | 100,000 | 91, the least | 76, 77 |
| c7b1de1 | 1,024 | 140 | 100,000 | 240 | 151, 149, with no eviction |
| ab68b7d | 1,024 | 140 | 300,000 | 181, the least | 150, 158 |

An idle node has 27 to 30 MiB resident, 20 of them the program's file, so 32 MiB cannot be kept, and the first release took more than today's least.
With few taps the least budget is within a fifth of the peak, and stays. With many, the rule had been that their links may take half of the tables. They may
now take nearly all but the least table, which brought 238 MiB down to 181. The default number of workers also shrinks to fit: `check` counts
on one worker, and a node had refused budgets for the sake of workers that nobody asked for.

## The leader's roll-ups

At 0209a84 the leader alone passed a small budget, and only after a minute, which is longer than the test ran. Three nodes with
`--memory 96MiB`, 1,024 shards and 4 taps took 100,000 SYNs a second for 100 s. So small a budget commits some 15 times a second,
and a minute has thousands of summary files. One run each, on a busy machine:

| build | the leader's `VmHWM`, MiB | the others' |
|---|--:|--:|
| 0209a84 | 98, and rising | 79, 78 |
| no roll-ups | 77 | 78, 76 |
| the merged table of servers cut from 16,384 rows to 1,024 | 95, and rising | 80, 79 |
| roll-ups on two threads of their own, which return their spare memory afterwards | 80 | 80, 79 |

The first guess was the table of servers, the largest thing that a roll-up holds. It was wrong: little was held at any one time.
Each file's work went to whichever of tokio's blocking threads was free, and the allocator keeps freed memory for the thread that
allocated it, so every thread of the pool came to hold its share of many roll-ups. The price is that files in a directory are now
read one at a time. With 140 taps and 190 MiB, the leader and the others all peak at 135 to 140 MiB.

The guide's smallest size had also stopped holding: `bench --nodes 2 --shards 1024` needs 320 MiB at 0209a84, not 256.
