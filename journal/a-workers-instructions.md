# A worker's instructions

**Problem.** The fixes since 0.8.0 had taken a worker from 678 to 767 instructions a packet, and busy nodes [need a third less time](where-the-time-goes.md#after-counting-late-and-one-budget-for-the-link).

## Each change
| change | instructions | time |
|---|--:|--:|
| A train's lengths by vectors; the census in place; the ledger's search skips unlike entries | 772 → 731 | |
| Acknowledgements that say nothing of a resent frame take the short cuts | 731 → 729 | 0.93 with the above |
| One code generation unit for each of a worker's crates | 729 → 717 | 0.98 |
