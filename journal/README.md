# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Figures are those of the time and machine that an entry names. The [manual](../README.md#manual) has the current ones.
Entries also keep the words of their time: the [glossary](../docs/glossary.md) has today's.

## Bugs

| Entry | Holds |
|---|---|
| [Every known bug](known-bugs.md) | Those that are open, and a file for each that was fixed |
| The check of the promises, on [turns and commits in flight](promise-check-of-turns-and-commits.md), [0.7.0](promise-check-of-0.7.0.md), [0.6.0](promise-check-of-0.6.0.md), [0.5.0](promise-check-of-0.5.0.md), [0.4.0](promise-check-of-0.4.0.md) and [before](promise-check.md) | Each promise, held against real processes from the outside |
| [Upgrades](upgrade-check.md), [load](load-on-one-machine.md) | Killing and upgrading the released versions; killing a node in a burst |
| [Review of the speed work](review-of-speed-work.md) | Why folding was removed. The entries on folding and stretches below are history |
| Second looks at the [tracker](second-look-tracker.md), [agent](second-look-agent.md), [copies](second-look-copies.md), [controller](second-look-control.md), and [sink and inputs](second-look-sink-and-inputs.md) | Independent attempts to break each fix |
| [Failed runs of CI](failed-ci-runs.md) | The cause and fix of each |
| [Testers](testers.md) | What independent testers found in 0.3.0 to 0.5.0 and their fixes, and which fixes were undone |
| [Review of 0.7.0](review-of-0.7.0.md) | A model's verdicts on three reclassified issues, the changed tests, and the riskiest logic |
| [What the fixes cost](cost-of-the-fixes.md) | Speed, memory, availability and formats |

## The goal, and how it is measured

| Entry | Decided |
|---|---|
| [The main job](main-job.md) | Steer by acknowledged packets per CPU-second of the whole system. The target is 7 M; the baseline is f8d0d2a. |
| [Layout](layout.md) | The crates and the vocabulary, with the old words that these entries use. |
| [Benchmark method](benchmark-method.md) | `bench` runs a hundredth of full load, paced, because running flat out flatters it. |
| [Compiler flags and the idle cost](flags-and-idle-cost.md) | Keep thin LTO and the timers: neither change gained anything. |
| [Traffic generator](traffic-generator.md) | A connection is a pure function of the seed, so 140 taps agree without talking. |
| [Checking against the truth](checking-against-the-truth.md) | Check each connection, exactly, with `partial` excusing as little as it can. |

## Captures and taps

| Entry | Decided |
|---|---|
| [Reading captures](reading-captures.md) | Our own pcap and pcapng framing, fuzzed, in place of a library's. |
| [Capture time](capture-time.md) | Hold and sort frames only around disorder, and let later frames vote on a jump. |
| [Fragments](fragments.md) | Keep a datagram's first 256 bytes and its length, and reassemble nothing. |
| [Unannounced payloads](unannounced-payloads.md) | Under MPLS and the like, follow every reading to its IP header, and score it. |
| [Unreadable captures](unreadable-captures.md) | Look into skipped frames until the first TCP segment, and fail if they may hide some. |
| [Grouping files](grouping-files.md) | Files are one tap if their names differ only in numbers and their times follow each other. |
| [Clock offsets](clock-offsets.md) | Bound the offset between files by cause and effect, and correct it. |
| [Capture spans](capture-spans.md) | A capture covers only its frames' span. This replaces all guessing at late starts and early ends. |
| [Files that overlap](files-that-overlap.md) | Files follow each other, run together, or are refused. |
| [Recorded pipes](recorded-pipes.md) | Copy a recorded pipe whole, and read it as a file. |
| [Fresh frames](fresh-frames.md) | Only a fresh frame moves a live pipe's watermark. |
| [Named tunnels](bugs/s5-forged-tunnels.md) | Read a tunnel only if it is named, or holds a file's shallowest TCP. |
| [ERSPAN](erspan.md) | Order a mirror's frames by its own numbers, and time them by its own clock. |
| [Live capture](live-capture.md) | Take the watermark from the rings' own state, not from the clock. How far a card's counters can be trusted. |
| [Dark mirrors](dark-mirrors.md) | A tap is dark if many open connections fall silent at once, and holds its watermark until it knows. |
| [The tap agent](tap-agent.md) | A thread for each job that can block; links pull; no batch before a node's clock is heard. |
| [Grouping at the tap](grouping-at-the-tap.md) | Code each packet at once into its connection's run, and sort runs by shard when sealing. |
| [Folding fast](folding-fast.md) | Parse by shuffles, judge sixteen packets at a time by the reference's own rule, and seal between rounds of capture. 0.7 of the old cost, not 0.5. |
| [SYNs at the tap](syns-at-the-tap.md) | Folding forgets a window's first SYN or RST, so it needs no direction. A fifth less time, where half was the aim. |
| [The open batch](open-batch.md) | A step that outgrows its room is coded in parts, which are joined when it ends. |
| [Slice codec](slice-codec.md) | Byte fields behind a one-byte control, in batches of 250 ms, against varints, columns and bit fields. |
| [Coding stretches](coding-stretches.md) | Eight lanes of whole bytes an item, and a table of stretches that a node adds up, against bit fields and a list of layouts. |
| [Layouts for lanes](slice-layouts.md) | Numbered layouts of bit widths: 14% fewer bytes for 1.7 ns. A stream of bits was too slow. |
| [Slice format 3](column-codec.md) | Lossless columns with trained codes. It replaces the earlier codec and its layouts. |
| [Rows at the tap](rows-at-the-tap.md) | Rows of 32 bytes and a cache of directions, and why the speed targets are missed. |
| [The tap, a second time](tap-speed.md) | One stream of bits, smaller chunks, and the designs that gained nothing. |
| [Takeovers](takeovers.md) | Restarts and upgrades with no gap, and the frames that the kernel stamps twice. |
| [Several cores](live-cores.md) | One feed with threads before and behind it, against fanout. |
| [Reading files](reading-files.md) | Bookmarks and a cheaper first reading; the fixed costs of `demo`. |

## One connection

| Entry | Decided |
|---|---|
| [Closing rule](closing-rule.md) | One idle timeout of 18 s closes every record. A longer silence splits a connection. |
| [Connection state](connection-state.md) | A 36-byte form for handshakes, which the full state wraps, and a short cut for ordinary packets. |
| [Telling copies](telling-copies.md) | Sequence state for each tap, against a table of packet fingerprints. |
| [Queues and handovers](queues-and-handovers.md) | A copy at the next tap has no time limit. What each rule for copies is worth. |
| [Changing TTLs](changing-ttls.md) | A tap's vantage follows a new TTL; four more faults of taps in series. |
| [The same transmission](the-same-transmission.md) | Runs of retransmissions for D-SACKs, copies of single packets, and late originals. |
| [Lookalikes](lookalikes.md) | What new captures made of the rules for copies, and packing the runs. |
| [Contradicted clocks](connections-that-contradict-clocks.md) | A connection that contradicts the clocks marks itself. |
| [Joining on evidence](joining-on-evidence.md) | A segment joins a connection on evidence. Nearness alone makes the records ambiguous. |
| [Shifted sequence numbers](shifted-sequence-numbers.md) | Translate a middlebox's second numbering into the first. |
| [Timing round trips](timing-round-trips.md) | Only a prompt answer times a round trip. |
| [Folding](folding.md) | A stretch keeps its first segment whole and ends at a pause, against lossless coding and against longer stretches. |
| [Milestones](milestones.md) | A handshake's last steps and FINs get a fast path: a fifth less for a short connection. Compiling that path for each kind of item did not pay. |
| [Differential test](differential-test.md) | The fast path shares its rules with the general path, and a test compares them after each packet. |
| [Dormant connections](dormant-connections.md) | Remember a silent connection compactly, and rewrite it in deltas, against an archive each minute. |
| [Dead links](dead-links.md) | Name a link only when transfers to three receivers stop on it together. What handshakes as evidence cost, and what was deleted. |
| [Fresh captures](fresh-captures.md) | What captures that nothing was tuned to broke, what was fixed, and what still fails. |
| [Public captures](public-captures.md) | Each disagreement with tshark, and which side is right. |
| [Needless marks under spraying](needless-marks-under-spraying.md) | The rules that failed the accuracy gate on new captures, and what replaced them. |
| [Spans](spans.md) | Ordinary packets go many at a time, in place of the fast path. |

## One shard

| Entry | Decided |
|---|---|
| [Connection tables](connection-tables.md) | Dense pages with a time bound each and our own index, against Swiss tables with timers. |
| [Eviction filter](eviction-filter.md) | Remember evicted keys in generations of Bloom filters. |
| [A flood on one key](flood-on-one-key.md) | Only count a flooded key's packets; wait for a busy node, and stop a shard that hangs two. |
| [Partial records](partial-records.md) | Keep one gap for each tap, and pass doubt between connections on a key only on contact. |
| [Slow retries](slow-retries.md) | Limit a back-off to 280 s, and mark what begins that soon after a gap in a way that reports ignore. |
| [The scope of partial](scope-of-partial.md) | Reports use what whole taps saw, give no rate from a biased remainder, and bound what a missing tap leaves open. |
| [Booking](booking.md) | Every 10 s, book the difference between two records of a connection. Count it once, 8 s after it began. |
| [Commit deltas](commit-deltas.md) | Every 2 s, write the numbers that changed in each connection. Shards take turns at writing them whole, every 16 s. |
| [Resident memory](resident-memory.md) | Even out the commits, give the allocator smaller pages, hold less in flight, and let shards lend each other memory. Packing silent connections lost. |
| [The nodes' CPU time](node-cpu-time.md) | Decode by table, and sort keys by shape. The aim of 70 ns a packet is missed, with no hot spot left. |
| [Analyze](analyze.md) | Fold files as a tap does, cut them into rounds by size, and give the tracker runs, not slices. |
| [Many files](many-files.md) | Look at small files whole, since looking at less loses findings, and let that be their only reading. |
| [The tracker's stages](tracker-stages.md) | Each mechanism owns its state, and records leave in one kind of batch. |
| [Smaller deltas](smaller-deltas.md) | Fitted bit widths, and how far the entropy lets that go. |

## The cluster

| Entry | Decided |
|---|---|
| [Ack after commit](ack-after-commit.md) | The tap's buffer is the second copy. A replicated packet log was built, and lost. |
| [Commits and failover](commit-and-failover.md) | A commit is accepted whole in its node's epoch. Overload makes the cluster lag, and pieces are read back in turn. |
| [Recovery on full links](recovery-traffic.md) | Blame a node only if others do better; move shards along their second copies; send copies in stripes. |
| [Long batches](long-batches.md) | Batches of 2 s, each committed at once. Committing state less often than records was built, and lost. |
| [Giving up on a tap](giving-up-on-a-tap.md) | The leader gives up, when most nodes agree that the tap is `max-lag` behind or its agent is dead. |
| [Exporting early](early-exports.md) | Wait with a silent tap's packets, but export records as they stand after 25 s. |
| [Catching up](catching-up.md) | Keep commits to a second after a wait, since a due record waits for two of them. |
| [Taps that come and go](taps-that-come-and-go.md) | Each shard leaves a gap where it starts or stops counting a tap. |
| [Control plane](control-plane.md) | Raft's timers and links for a new leader in about 1.5 s, and a log in one file. |
| [Boot rule](boot-rule.md) | Every restarted voter is suspect until the others tell it what it may have forgotten. |
| [Seats in the log](seats-in-the-log.md) | Tenures are records of the Raft log, and the only voter proves its seat. |
| [What openraft asks for](openrafts-duties.md) | Sync every vote; what that costs on slow disks. |
| [Admission](admission.md) | A node gets shards once every live tap has reached it. |
| [Abandoning](abandon-needs-retirement.md) | A copy is gone only if its holder says so or is retired. |
| [A stated sink](stated-sink.md) | The founding and the sink are stated once, in the cluster state. |
| [Commands apply once](commands-apply-once.md) | Each command names the state that it was made for. |
| [Copies in two sites](copies-in-two-sites.md) | A commit needs its copies in two sites, not on any two disks. |
| [Ledger versions](ledger-versions.md) | Keep the old rules frozen, and upgrade at the log's first new entry. |
| [One version for the wire](wire-version.md) | It ends in a digest of every message's layout, so it cannot be forgotten. |
| [Changing settings](changing-settings.md) | Timeouts change at one capture time for all shards. |
| [Wrong clocks](wrong-clocks.md) | All hosts' clocks vote, and a tie goes to the earlier time. |
| [Panics](panics.md) | A panic in the analysis stops its shard, and any other ends the process. |
| [A queue for log lines](log-queue.md) | A thread of its own writes a server's log, so a slow disk or reader stalls no answer. |
| [Memory through a failover](memory-through-a-failover.md) | Why survivors passed their budget, and what keeps them within it. |
| [Counting late records](counting-late-records.md) | A commit stores when its records' deadlines began, so any node can count them. |
| [Turns](turns.md) | A node calls on a few taps at a time. It replaces credit. |
| [Commits in flight](commits-in-flight.md) | Four at once, in place of the ration; no staged upload. |
| [Capacity](capacity.md) | Placement by how busy a node is, in place of load shedding; any thread takes any shard. |
| [A flat profile](flat-profile.md) | Some twenty attempts at a node's processor time, and why the target is missed. |
| [The cost of missing taps](cost-of-missing-taps.md) | Lone SYNs keep their short cut while taps are late or dead. |
| [Overload](overload.md) | The order of drops, when shards pause, and copies before slices. |
| [Certificates](certificates.md) | Revocation by successor, spread on links, and expiry by several clocks. |
| [Idle links and many nodes](idle-links-and-many-nodes.md) | What an idle link costs, and runs with up to 200 nodes. |

## Export

| Entry | Decided |
|---|---|
| [Parquet encoding](parquet-encoding.md) | Encode page bodies ourselves, and leave headers and footer to the library. |
| [Connections without data](lone-syns.md) | Keep the brief ones in a log of columns, and export all in batches of one shape. |
| [Summaries](summaries.md) | Each commit writes sums by minute, and roll-ups merge them without a lock. |
| [Figures in summaries](figures-in-summaries.md) | Store drops, segments and abandoned minutes, where reports derived them. |
| [Reports that say less](reports-that-say-less.md) | Bounds, deleted summaries, the starts of gaps, and open pieces. |
| [One row for a connection](one-row-for-a-connection.md) | How `records` and the views join a connection's pieces. |
| [The console's search](console-search.md) | Join on the server, and search by what reports count; fall back to records when that takes too long. |
| [Open connections](open-connections.md) | Ask the workers, a bounded part of a shard at a time. |
| [Traffic alerts](traffic-alerts.md) | The console exports gauges of one finished minute; the thresholds, and the times to fire. |
| [Incidents on a link](link-incidents.md) | A link's addresses come from records and open connections, not from summaries. |
| [Sink marker](sink-marker.md) | A marker file tells a sink from its bare mount point. |
| [Sink checks](sink-checks.md) | A checksum for each column chunk; files know their path and their counterparts. |
| [S3 and containers](s3-answers-and-container-capture.md) | Three habits of the S3 library, the sink's mount, and capturing in a container. |
| [Outbox backlog](outbox-backlog.md) | Uploads adapt to the link, so that a backlog drains. |
| [Private by default](private-by-default.md) | Files are for their owner alone, and the console has a token. |
| [The next questions](next-questions.md) | Percentiles, victims, autonomous systems, plain words and the login proxy. |
| [An operator's trial](operator-trial.md) | Alerts, console and reports against real TCP, and thirty healthy minutes. |
| [Digests](digests.md) | A week's report reads merged hours and days. |
| [Look-ups](look-ups.md) | Bloom filters, page indexes and a quick printer, each with its cost. |
| [Retention](retention.md) | Age by counted minutes, and marks that tell expired from missing. |
| [Shipping](shipping.md) | The cursor, exactly once in ClickHouse, Kafka's client, and pseudonyms. |

## Testing the whole

| Entry | Decided |
|---|---|
| [Simulator](simulator.md) | Drive the real logic on a simulated clock with a model of Raft, and prove the checkers with planted bugs. |
| [Fault test](fault-test-findings.md) | Judge real processes from the taps' own histories; the bugs that this found. |
| [Tighter checks](tighter-checks.md) | Where the checkers were too loose, and what they found afterwards. |
| [Restored checks](restored-checks.md) | Each check that had become weaker than the brief, what it is now, and what it found. |
| [Looser checks](looser-checks.md) | Four checks, narrowed to what a run's evidence shows. |
| [Site cut](site-cut.md) | An independent check on separate machines: nothing is lost, but waiting makes records late. |
| [Full load](full-load.md) | What limits the cluster on separate machines, and why bundles bypass the page cache. |
| [Promises with takeovers and pauses](promise-check-of-takeovers-and-pauses.md) | An independent check of 65bbd4ad. |
| [Full load with turns](full-load-with-turns.md) | Every run of 0.7.0 on separate machines, and what each led to. |
| [Bursts and hot spots](bursts-and-hot-spots.md) | Keep freed memory only while the budget has room; results of a SYN burst, a NAT and one 40 Gb/s connection. |

## Results in full

| Entry | Holds |
|---|---|
| [Accuracy](accuracy-results.md) | Every scenario, beside tshark and tcptrace |
| [Speed and memory](performance-results.md) | The runs before the manual's |
| [Fault test](fault-test-results.md) | Failover time and worst delay for every fault |

## Experiments

`experiments/` holds the options that lost. Each folder with a `Cargo.toml` is a workspace of its own, which CI does not build and
nobody updates. Build an experiment at the commit that last changed it:

    git worktree add ../experiment $(git log -1 --format=%h -- journal/experiments/NAME)

| Folder | Entry |
|---|---|
| `booking` | [Booking](booking.md) |
| `dead-link-rules` | [Dead links](dead-links.md) |
| `dark-rules.rs` | [Dark mirrors](dark-mirrors.md) |
| `dormant-archives.patch` | [Dormant connections](dormant-connections.md) |
| `folding` | [Folding](folding.md), [milestones](milestones.md) |
| `partial-scope` | [The scope of partial](scope-of-partial.md) |
| `copy-fingerprints` | [Telling copies](telling-copies.md) |
| `packet-log` | [Ack after commit](ack-after-commit.md) |
| `lone-syns` | [Connections without data](lone-syns.md) |
| `parquet-writers` | [Parquet encoding](parquet-encoding.md) |
| `large-blocks-apart.patch`, `little-spare-memory.patch`, `packed-connections.patch` | [Resident memory](resident-memory.md) |
| `rare-state.patch` | [Long batches](long-batches.md) |
| `slice-layouts.patch` | [Coding stretches](coding-stretches.md) |
| `slice-layouts/` | [Layouts for lanes](slice-layouts.md) |
| `slice-codecs`, `tap-encoder` | [Slice codec](slice-codec.md), [grouping at the tap](grouping-at-the-tap.md) |
| `tap-folder` | [Folding fast](folding-fast.md) |
| `tap-syns` | [SYNs at the tap](syns-at-the-tap.md) |
| `tracker` | [Connection tables](connection-tables.md), [eviction filter](eviction-filter.md), [commit deltas](commit-deltas.md) |
| `book-within-step.patch`, `group-by-first-run.patch` | [The nodes' CPU time](node-cpu-time.md#the-cost-of-a-connection) |
| `tracker-pair` | [The nodes' CPU time](node-cpu-time.md). Its `Cargo.toml` says how to set it up |
