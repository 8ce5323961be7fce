# Restored checks

An outside review of 0209a84 listed checks that had become weaker than the promises, or than at ea96e91. Several had been changed in the
commit that made them fail, with no word in the journal. This entry lists what was done to each, for a second review. The excuses for a silent tap
and for a hidden try went with the faults that they excused, and are not listed here.

## The checks

| Check | At 0209a84 | Now | Commit |
|---|---|---|---|
| `Deadline`, `Status`, and the simulator's `Late` and `UncountedLateness` | The limit was the system's idle timeout plus 12 s, so a longer default would have moved it. | 30 s, from `tools/verify/src/deadline.rs`. Only a timeout that the test orders moves it, and `status` may not date that order over 5 s and a batch ahead. | 8d46086 |
| `Late` | It ran from the last packet, and grew with `batch`. | It runs from 250 ms before the end of the packet's batch. That is never later than before, nor than the promise's watermark. | 8d46086 |
| `SummaryDeadline`, `LateSummary` | A packet was timed from the end of its minute: up to 90 s. | The n-th packet is counted 30 s after it came, and each commit's summary is due with its records. The doctored summary is 30 s late, not 90. | 8d46086 |
| `tap-then-leader-die` | The leader died after 2.5 s, since 8cddc5c. | After 4.5 s again. The 2.5 s are `tap-then-leader-die-sooner`. | 8d46086 |
| conntrack's outage test | 80% of records had to be whole, not counting pieces that an earlier gap exposed (bf11fbd). | That stays. The old denominator is back in a second run, [with no resume window](#the-outage-test). | 7660ce9 |
| The fast path's floor on nonsense | 500 segments, since 41b0457. | 1,000 again, [of twice the input](#the-fast-path). | 7660ce9 |
| `SilentlyWrong` | Skipped if a wrong clock could mislead a tap (db0cdfc). | Runs in every seed. It [found a fault](#a-misled-tap). | 77708ee |
| `agents.rs` | Pieces of connections that began within 3 s after the outage were skipped. | Each is partial exactly if its first piece is. | 6b060d2 |
| The `resume-` scenarios | They would have passed with nothing resumed, and a partial piece's link was never read. | The new check `Resumption`. | eeab996 |
| `PartialHasCause` on `midstream` records | The excuse lasted 636 s, and no run did. | `resume-window-passes` sets 10 s. The excuse ends at about 72 s of 105, and 100 whole ones must follow. | eeab996 |
| `GapIsMarked` | Nothing was asked of records at an added or retired tap. | They must name it. `tap-added`'s excuse is 5 s longer, to reach the time from which the tap counts. | eeab996 |
| Every scenario's `max-lag` | 30 s. | The default, now 24 s. `tap-25s-late` keeps 30 s. | eeab996 |
| `Status` in `sink-outage` | [Wrong.](#two-checks-that-were-wrong) | The store's own date decides whether a file came before the outage. | eeab996 |
| The checks of `both-copies-lost` | [Wrong.](#two-checks-that-were-wrong) | A last commit's refused slices count as acknowledged. | eeab996 |

Two are not the old check again, and need the second review most.

### The outage test
With the old denominator it fails: 11,871 of 16,943 records are whole, which is 70%. Of the rest, 3,685 are later pieces or `midstream`
first ones that only an earlier gap exposes. 212 of those do differ from the run with nothing missing, and we know no way to tell them
from the others. So the marks stay, since promise 3 outranks the share. With no resume window, as at ea96e91, 15,420 of the same 16,943 are whole: 91%.

### The fast path
With the old input it takes 611 segments. Since 41b0457 it leaves to the general path whatever looks sprayed or may get a late
copy, as most of this input does. The floor is there so that the comparison is not empty, and is no measure of speed. So each seed now has a second sequence.

### Timing a packet in the summaries
A summary tells only the minute, so packets can be timed only by their number. Later packets then stand in for those of one late
file, as long as it is a small part of the whole. Hence the second rule, which ties a file to its commit's records. The expected
number leaves out packets that look alike, so it never exceeds the tracker's.

## A misled tap
With the reference back, 5 of 1,500 seeds of the fourth family were `SilentlyWrong`. A tap that starts beside a lone node, on a clock that is an hour
ahead, has to believe it. But it went on believing it after it had heard a right host, since a tie goes to the last result. Whole records were dated an hour ahead.

A result now wins ties only once another host has been heard, or the cluster has committed past it (f9b2505). All 1,500 pass. Dropping the tie-break altogether was
not tried: a running cluster would then follow any newcomer whose clock is a few seconds behind.

The misled tap's watermark still cannot be taken back, so it loses its packets until that time comes. `NeedlesslyLost` and `RanAway` allow for that, as they always have.

## Two checks that were wrong
**`sink-outage`.** Pausing the S3 server also blinds the watcher, which dated files from just before the pause 25 s later. It now notes
each file's time in the store. A file from before an outage has arrived by its start, and no other file's time changes. Going by the watcher's last listing
was rejected on paper: it would also have excused the backlog that arrives first after the outage.

**`both-copies-lost`.** An abandoned shard refuses slices that it had counted, if its owner died before the acks. Their packets were in view, so there is no gap to
name. Such slices are now held to all that acknowledged ones are, and must be in the spool too. That covers only shards that `status` showed as unreadable, and the 5 s before
the death. The moment used to be a matter of luck. `both-copies-lost-unanswered` cuts the acks off first, and had 5,985 such packets.

## A wrong guess
`Resumption` at first asked for the reference's `resumed_from` exactly, and failed 5 times in each of two scenarios. A gap makes the tracker remember a
half-open connection that it would otherwise drop, so the cluster named an earlier piece than the reference did. It may now do so.

## For longer batches
The limits above do not depend on `batch`. These do, and may need a second look if the default grows: the 1 s by which a give-up may differ from
`max-lag`, the 5 s of uncommitted packets, and the 3 s in `agents.rs`. The simulator sets its own `batch`, so it does not follow the default.

## The second review

A second reader, who wrote none of it, went through every check and test expectation that changed from 0209a84 to 47afa8c. The question for each was whether it
is as strict as the promises. The simulator's and the fault test's checks were read whole. Of the tests of links, reports and `tcp`, only the removed assertions were looked at.

### Tightened

| Check | What it let through at 47afa8c | Now |
|---|---|---|
| `Late`, a failover while a tap is 8 s behind (47afa8c) | 4 s of lateness, counted or not, also if the tap fell behind after the record had closed. | 2 s, only for a record that the tap held up, and it must be counted. [More below.](#a-failover-while-a-tap-is-behind) |
| `Late`, `TRANSIT_US` (47afa8c) | It was added to a whole batch of slack, so a batch that had been heard could wait with the silent tap. | A silence holds up a batch only if it begins before that batch's end plus 0.1 s. That is stricter than at 0209a84. |
| Silences joined across a blackout (88e9fd5) | Any two, however short the first. A tap that was 3 s late was timed from the blackout's start. | Only after a wait of over 4 s, which is what the cluster commits. The join itself is right: a restart must not begin the wait afresh. |
| `tap_behind` after an order (47afa8c) | The shortest timeout of the whole run, for every later record. | A replaced timeout counts only for records from before the order. |
| `UncountedLateness` | Nothing was checked once a fault could delay a tap. So no excuse of `Late` was held to "late records are counted". | Checked in every live seed, overlapping faults too, but for wrong clocks. |
| `Summaries`, `made_partial` (0f8c22f) | Unchecked after any wait. That is how the failure of `set-max-lag-longer` went away. | The old check was wrong, since a later piece names the tap in the minute in which it ends. Each minute must now name taps as often as its records do. |
| `Sums::totals` | No handshake or path was held to the records'. | `unanswered` and `half_open` are again, where nothing is missing. [More below.](#handshakes-and-paths) |
| `both-copies-lost` | It noted an outage of the whole cluster, which excused every shard's deadline for 24 s. | No outage is noted. |

### Accepted

| Check or expectation | Why |
|---|---|
| `Deadline`, `SummaryDeadline`, `WholeIsRight`, `SilentlyWrong`, `Resumption`, `GapIsMarked`, and the rest of the first table | No excuse is left for a silent tap or a hidden try. `after_gap` excuses only an origin, in a record that is marked. |
| `sink-outage` | Only a file that the store dates before the outage moves, and only to the outage's start. |
| The refused slices of `both-copies-lost` | Two lost disks are outside promise 1, and whole records are still compared. But the claim that those slices are held to all that counted ones are was empty, since an abandoned shard may lack them. The manual now says so. |
| Seeds 4,000,957 and 4,001,513 | Their clusters are overloaded. They must catch up at half the speed of the clock, and their late records are now held to the count. |
| `Late` for what a cut site had not committed | Only with a `max-lag` or `idle-timeout` that is not the default. The promises say so for the first. |
| The test of short connections | It compares counts, since traffic now goes to the taps of its period, which has a test of its own. |
| The test of a retried handshake | Its 61 s and `[3, 0]` follow from counting at a retry and from keeping retries in the first minute. Both are still exact. |
| 45,000 B in the test of dormant evictions | It is the input. With 50,000 all 600 entries go, and the order of eviction is no longer tested. |
| `Connection` of 240 B, not 232 | A guard against growth, raised for the extremes of RTT. No promise depends on it. |
| Lost SYNs left out of the test of links (ca7df6e) | Failed handshakes name no link by design, and `tcp`'s tests hold that. |
| Memory after a burst, looked at after 300 s, not 150 | Evicted attempts are remembered for a back-off of 280 s. |
| `forgotten` of up to 1 in 10,000 in `verify`'s test of silences | Those records are now marked. An unmarked one still fails it. |
| The outage test's 80%, and the fast path's floor | As argued above. The old denominator holds only with no resume window. |

### A failover while a tap is behind
In seed 1075 a tap falls 8 s behind at 12.5 s and stays so. The records that were open then close 26 s after their last packet. A node fails at 36.7 s, and one record takes 30.15 s.
The requirements have no such exception, though their lagging tap is only 3 s behind. The design has one, for a node that fails during a wait, and the wait does go on for those records.
No export at an age of 26 s can outlast a failover of 4 s. Exporting 2 s sooner would, and would leave a stall of 4 s almost no margin. So the excuse stays, narrowed.

### Handshakes and paths
Over 960 runs of `conntrack`'s tests with nothing missing, and 297,984 connections, the counts differed from the records' by these sums:

| `unanswered` | `half_open` | `refused` | `complete` | `inferred` | `midstream` | `symmetric` | `asymmetric` | `one_way` | `no_reply` |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 0 | 3 | 56 | 57 | 8 | 94 | 445 | 535 | 0 |

That is the price of [counting once](booking.md#counting-once), on traffic that is made to be unruly. The manual says that a count is what a connection had shown after 8 to 18 s.

### What the long runs found

| Found by | Cause | Fix |
|---|---|---|
| `conntrack`'s seeds 1081 and 1426: records and bookings depended on steps and commits | A connection that was picked up midway passed its exposure to all siblings, itself included. That ran only while an expired sibling was still in the table. | It passes nothing to itself. |
| Seed 5,000,044: reports had 85 `one_way` connections for 81 | A wait had them counted before their other direction was in, finally and with no mark. The third promise forbids just that. | Such a count is replaced like an attempt's, up to its usual line. A wider tolerance was the other way, and would have kept the wrong count. |
| `site-away-follower`: taps were given up on until 3.4 s after the cut healed | Their links took 2.6 to 3.8 s to return, and the nodes' 0.4 s. Each had ten attempts under way, and so ten TLS handshakes to make on cores that were full. This was read from the code, not traced. | At most two attempts are under way. |

Two undercounts of late records remained, and the check allowed for both. It [no longer does](counting-late-records.md#what-no-node-witnessed). A node that has just started takes a late tap to have always been so, and dates older deadlines late by that lag
(seed 30: 0 for at least 3). And seed 3,000,181, where one of two nodes has a clock that is 18 years off, counts 101 for at least 138. Its cause was not looked for.

## The third review

A third reader went through the second review's own changes (511da88, d74ef63), and those of c4dc1d5, 5597b90, 83459d8 and 606960c. Most of the slack came from
no edit at all: limits that were written in batches grew eightfold with the default batch.

### Tightened

| Check | What it let through | Now |
|---|---|---|
| `UncountedLateness` (511da88, d74ef63) | With overlapping faults a late tap counted as always late, by up to 8 s. A wrong clock beside a cut or a pause turned the check off. | Both allowances are gone, with the [fault](counting-late-records.md#what-no-node-witnessed). |
| The same, where no fault delays a tap (5597b90) | A deadline began a whole batch after the packet, which is up to 2 s after its batch's end. | It begins at that end. |
| `NeedlessGiveUp` (5597b90) | A tap could be given up on a batch and a second before `max-lag`: 3 s, where it had been 1.25 s. | 1.75 s. The 0.75 s are what a long batch may cost by design. |
| `NeedlesslyPartial` (5597b90) | A gap could reach two batches beyond its fault on each side: 4 s, where it had been 0.5 s. | One batch, since gaps are on the grid, and 250 ms. |
| `LateSummary` (83459d8) | Followers were timed by the last of them, and left out where stretches overlapped. | The simulator goes back to the frames, and the count is the old one again. The fault test always gave it frames. |
| `Summaries`, missing taps (511da88) | Sorted counts were compared, so the wrong tap could be named. A minute without a summary was skipped. | Each tap of each minute is compared by name. |

### Accepted

| Change | Why |
|---|---|
| The rest of 511da88 | Each only narrows an excuse or adds a check. With overlapping faults the late count allows 6 s for a silent tap's links to return, where nothing had been checked. |
| c4dc1d5 | One more tap must have a gap. The link that is dead no longer carries hellos, as the design has it. |
| The lateness tests start at the batch's end (5597b90) | That is when a watermark passes a packet. The tolerance is the same, on both sides. |
| Smaller buffers in `tap-overflows` and a test of panics (5597b90) | They are inputs. The scenario still fails unless packets are dropped. |
| 38 s of refusals, not 150 slices (5597b90) | 150 slices were 37.5 s. |
| The tampering's record, and the seeds' batches (5597b90) | The tampering must still be caught. Seeds that found bugs run with both lengths, so also as they were found. The others no longer run with 250 ms. |
| `Spool` (83459d8) | Each item must match as many packets in a row, by its head, its bytes and its last time. A slice holds no more. |

### Weaker, and left so
606960c holds records equal in every column only across batches that are multiples of 250 ms. For others it compares endpoints, times, sightings and taps. The test
is true to the product, which folds within windows of 250 ms. So with such a `batch` the cluster may differ from `analyze`, where it did not before. Refusing the setting would shut out
clusters that have it, since it is fixed. The manual did not say so, and now does.

## The fourth review

A fourth reader went through what the first three had not, from 47afa8c on. Every change to `tools/faults`, `tools/sim` and `tools/verify` was read. Of the other
tests, mostly the removed assertions were. No check had to be tightened. [The long runs](fault-test-results.md#at-87492ed) came after it.

| Change | Verdict |
|---|---|
| `UncountedLateness` (d079c9f) | Stricter. Two allowances go, and a deadline begins at the batch's end. It asks only for at least so many late records, so the new rule could count too many unseen. A new test holds the count from both sides, and so does the fault test's `Status`. |
| 54ab244 | Stricter in all four places. With 250 ms batches the limits are those of 47afa8c. |
| The simulator's links (b39eebd, 4ae8725, 56f6994) | No seed narrows them, so no seed's workload changed. Reading back follows the product's new request, and still finds damage only in what was asked for. |
| Seed 2,000,585 (0f95f0f) | The product was changed, and the seed joined the tests. |
| A narrow link ends with its fault (439874d) | Right, though it changed a workload after seed 2,010,416 failed. Replayed at 3314311, that fault ends at 42.5 s, and the tap is given up on at 46.1 s. Its link was still blocked, for two batches from its last message, so it was rightly taken as `max-lag` behind. A narrow tap now falls up to 4 s less behind, and the check's allowance is unchanged. |
| The fault test's reference (70c07c9) | It folds as the taps do, so `WholeIsRight` cannot see a fault of folding. The expected packets and bytes still come from single frames. |
| Short batches in the quick clusters (3e82189) | Accepted: it is the workload of 47afa8c again, and hides no wrong answer that we found. [More below.](#the-quick-clusters-with-long-batches) |
| `max-lag` of 24 s in a test (f704121) | It is the default. |
| The fuzzer of slices (16d3099) | Stricter: each packet must also reach a record. |
| The test of patches (5739806) | Weaker as a guard of size: a delta of patches may be three quarters of a whole one, not half. It now holds bookings too. No promise depends on it, and the test of failovers is unchanged. |
| No move during a cool-down (fffb290), held credit (56f6994) | The assertions went with their rules. |

### The quick clusters with long batches
22 of those tests were built with batches of 2 s again, and all passed once. Among them were those against the generator's truth. Ten whose outcome could depend on
the clock then ran five more times. The test of a dark mirror failed each time, and no other did. Its gap begins on the grid, so more of the records
before the darkness are partial. In four further runs the last 122 to 197 of 250 were marked. The test asks for the last 100 and allows 120.

So CI holds a real cluster to the truth only with 250 ms. With 2 s it is held to `analyze`, and to the frames for packets and bytes.

### What shares the product's folding
The simulator's one tracker reads the taps' own slices, so its `Miscounted` takes each stretch's count on trust. `LateSummary` would notice too few packets, but not
too many. The fault test counts the frames, and so does the generator's truth. Only the gate holds the inferred columns of folded traffic against whole traffic. It is run by hand,
and six of its cells fail.

## A tampering that was no lie

CI failed once with "Deadline missed that a record waits with a silent tap". The tampering had a record arrive 31 s after its last packet. But the 30 s
begin when the watermark passes, and with 2 s batches that is up to 2 s later. Tried on 40 records of one run, it was caught for the 24 that ended in the second
half of a batch, and for none of the other 16, which were rightly on time. Which record was picked depended on the second in which the run began.
It now arrives 31 s after the batch was sent, and is caught for all 40. The checker is unchanged.

## The fifth review

A fifth reader went through every changed check, test expectation and workload from aa811d1 to cf932af, and through the generator.

### Too loose

| Check | What it let through | Now |
|---|---|---|
| `NeedlesslyPartial`, `gap_of_lost_state` (0759abb) | With overlapping faults, any silence of 22 s excused that tap from the run's start. No node had to fail, and `max-lag` could be the default. | It needs a `max-lag` over 24 s and a node's fault, and covers only the seconds before the silence (447364e). [It went with a real loss.](#a-backlog-that-was-refused) |
| `is_in_reference` (be6753c) | The excuse is right, since the record has `after_gap`. But its `resumed_from` could be any time after the attempt's first try. | It must lie within a piece of that attempt. Both seeds still pass. |

### Accepted

| Change | Verdict |
|---|---|
| The tampering of 3f0291d | As strict as the promise, whose 30 s begin at the watermark. The lie is still 1 s over the limit, and the checker is unchanged. |
| `Late` (0759abb) | Stricter. The excuse for a failover during a wait is gone, and a site cut's holds only with a short `idle-timeout`. |
| `UncountedLateness` (0759abb) | No deadline begins before the traffic does. That only drops records which a wrong clock had made look late. |
| The generator (76c8ffd) | No friendlier. `gen` wrote the same bytes as aa811d1 for seven presets with a new seed. A live agent now finds its frames in its own cache, which can flatter a tap's cost in a load test. `bench` always had them there. |
| `judge.py --excuse` (a21b031) | The same without the option. With it, a reason is excused for the whole run and in any number, so such a run says nothing about needless marks. Counts, the sample and the deadline are still checked. |
| The gate (43e9808) | Stricter: two more columns, with the same limits. Unlike `reordered`, a null `spurious_retransmissions` is left out without being counted. |
| A burst's budget of 1,000,000 B | It is the input. A quarter of the smaller log would have been another workload. |
| A stretch of more packets than bytes (929915b) | It is mended where it was refused, so bad input is less visible. No encoder writes one, and the count of packets is still exact. |
| Tables' shares, and busy connections due a second later | They follow from the new budget, and from records being due at 25 s. Both are still exact. |
| The unit test of released protocols (8a1937c) | Deleted, and it only compared two lists. By hand, `status` and agents of ea96e91 and 0209a84 are still told to upgrade. |
| A gap's end, rounded up to the simulator's 10 ms (447364e) | A fault does end only then. |
| CI's lints in the background (e705304) | The same lints, and the script waits for their verdict. |
| The gate's results (3b3a5de) | Its limits are unchanged. It fails on some new seeds, which the manual lists. |
| Lone SYNs' tests, `analyze`'s files, sprayed taps, steps in a lull | Each became wider or exact. |

### A backlog that was refused
With a `max-lag` over 24 s, a shard went on without a silent tap as far as that tap's watermark. That was meant for what a failed node had not committed. But a watermark also
covers backlog that the cluster has caused. With a sink outage, a stall of 40 s and a `max-lag` of 60 s, the simulator refused 143,848 packets though no node had failed, and none without the rule.
The new excuse would have hidden it in any seed. Since 447364e the rule holds only on a node that has taken shards over since the tap
fell silent, and only while their deadline can be kept. That run is now a test.

### Tried, and nothing found
These ran on a release build of f2f57dc.

| Run | Result |
|---|---|
| 300 sets of three small captures with broken times, holes and cuts, against aa811d1 | The same records, messages and exit codes, with `rtt_mean_us` and `rtt_samples` left out |
| Five profiles through `analyze` with 1 and 5 threads, and through `demo` | Equal in every column |
| An answered SYN burst of 7.8 M connections on three nodes, with 3 kills | Equal to `analyze` |
| The same with 200 MiB a node and 4 kills | 5.2 M records partial, and every sighting in one record |
| Clusters of ea96e91 and 0209a84 with a `batch` of 300 ms, killed midway and upgraded, and then a disk emptied | All 102,337 connections exact |

## Two tests that failed now and then

Eight copies of the fault test's CI form ran at once at 7627dda, beside two runs of the cluster's tests.

- In one of the eight, a tampering found no spooled slice with as many packets as the first. It now takes any two with as many.
- In one of the two, `loss_a_dead_link_and_delay_show_within_30_s_while_other_taps_fail` named the dead link in time, but `report gaps` had no gap for the dark tap behind it,
  over 30 s later. The cause is not known, and may be a darkness that the agent missed. The test is unchanged.

## After the outside review of 0.7.0

| Check | What it let through | Now |
|---|---|---|
| The simulator's `Late` | Faults were 12 to 30 s apart, and a tap's cut put its deadlines off. | A seventh family draws the time between faults from zero. With the default settings, a cut puts nothing off. |
| The fault test's `Deadline` | A tap's cut put it off too. 0.7.0 passed `succession-cuts-4s` with 3,832 late records. | Likewise. |
| Sooner exports (3adbc06b, 27f7c6b7) | One busy node excused all. In the simulator, any work that took time excused the whole 4 s. | Both go by the backlog and the reported load of the node that exported the record. |
| The simulator's reference | It took each tap's time from the cluster state, whatever had changed that. | Only the operator's orders add or retire a tap, though the cluster still dates them. No seed has traffic after a tap's clean end, so forgotten taps are still shown only by the tests of `state/runs`. |
| `NeedlessGiveUp` (a7643cab) | A finished tap could be given up on as soon as a new run began. | Only `max-lag` later, less 1 s. |
| Fencing | No seed asked why a node was fenced. | `NeedlessFence` |

The check of early records assumed that shards are at most 4 s behind when a wait begins. Seeds 6,001,285, 6,001,348 and 6,001,390 failed it with marks that were needed: another fault had ended
under a second before. Within 4 s of a fault's end, the backlog now reaches back to that fault's start. On de92340c, 12 of the seventh family's first 100 seeds failed before this change, 7 of them as `Late` or `NeedlessGiveUp`.
