# The program's code outgrew its reserve, and the least budget was not kept

**Found by** a check of the promises, by a model that wrote none of the code. A node once took 74 MiB of 72.

**How it showed.** Three nodes with 16 shards and two workers, in a SYN burst with faults. The first rerun with 0.8.0 showed it again, at 75.4 and 73.2 MiB, just after the third node had been cut off.

**Cause.** Of that peak, 37 MiB were pages of the program's file. They were 20 when the [reserve of 52 MiB](../memory-through-a-failover.md) was chosen.
The program now has 48 MB of code, and the kernel maps the neighbours of each page that is used. The same file written in blocks of 4 KiB left an idle node with 31 MiB of it, not 34.
The nodes' own memory was up to 32 MiB in samples four times a second, so about 38 at the peak. What those last 6 MiB are was not traced.

**Fix.** The least budget is 8 MiB higher. That margin shrinks to nothing over the next 32 MiB, since larger budgets have slack of their own. These are single runs of release builds, with no steal time:

| Build | `--memory`, MiB | The nodes' peaks |
|---|--:|---|
| 0.8.0 | 72, about its least | 75.4, 73.2, 68.6 |
| with the fix | 79, its least | 77.4, 76.0, 72.4 |
| with the fix | 96 | 82.4, 81.9, 81.1 |

| Option | Why not (reasoned) |
|---|---|
| A larger reserve for all | It takes tables from budgets that are kept, such as the guide's smallest |
| Unmap the code now and then | The figure would fall, but the pages stay in the kernel's cache, so the machine gains nothing |
| Smaller tables at the least budget | They have only about 8 MiB |

**Cost.** Budgets within 9 MiB of the old least are refused, which [was turned down once](roll-ups-beyond-the-budget.md). The margin at the least budget is under 2 MiB, and code that grows will use it up.

**Still open.** At ff67d72e, the same model ran random faults twice with 80 MiB. The highest peaks were 82 and 77 MiB, and 377,379 and 54,788 records were evicted. 0.8.0 peaked at 71 and 70 MiB, and evicted none,
since the margin comes out of the tables. The faults differ between runs.

**Test.** `a_small_budget_has_room_for_the_code_and_a_larger_one_pays_nothing_for_that` holds the arithmetic only.
