# A recorded pipe is copied, and read as a file

**Problem.** A file is read once for its interfaces, drops and clock, and then analysed. Of a pipe, 0.6.0 could look at only the first 1 or 8 MiB.
A longer one with two interfaces was one tap, so 40,000 asymmetric connections were whole and `symmetric`. Drops that it told at its end failed the command,
but left 1,000 whole `one_way` records for `report` to count.

**Decision.** All pipes are copied at once into unnamed files in `TMPDIR`, and nothing after that knows a pipe from a file. The second comparison of clocks, the reports of
surprises, the search for TCP during the reading, and the read-ahead for pipes that share a writer are gone.

| Option | Result |
|---|---|
| Refuse long pipes | Not chosen. `ssh probe cat east.pcap \| crosstap analyze -` is a documented use |
| Copy only pcapng and ERF | Not chosen. A plain pcap's clock and order also show only in a whole reading, so the branches would stay |
| Analyse what fitted when the disk is full | Not chosen. The statistics at the end would be missing, and the output may need the same disk |
| Let `tap` call the cluster first, and copy meanwhile | Built and undone. An agent states where its capture begins as it calls. Without that, all 2,106 records of a test were partial, for 435 |

The first MiB is checked before the copy goes on, so an endless stream that is no capture is refused. A file is read only to the length that it had at the first look,
so one that is still being written cannot bring drops that were not foreseen.

**Cost.** A pipe needs its size in `TMPDIR`, and gives no record before its end. For a pcap of 412 MB through `cat`, on three cores of a busy machine, in three alternating runs: 3.4 to 3.6 s for a
test build, which takes 2.6 to 3.0 s for the file, and 2.9 to 3.0 s for the release build of 0.6.0. In a cluster's later run, a tap whose pipe takes over `max-lag` longer than the others to copy is missing.
`replay` copies all its pipes first, and so avoids that.

**Size.** With [the refusal of overlaps](files-that-overlap.md), 415 lines of source added and 798 removed.

**Tests.** `pipes::` in `crates/analyze` gives the same bytes as files and as pipes, and asks for equal results.
