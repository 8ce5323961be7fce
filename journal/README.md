# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Figures are those of the time and machine that an entry names. The [manual](../README.md#manual) has the current ones.
Entries also keep the words of their time: the [glossary](../docs/glossary.md) has today's.

## The goal, and how it is measured

| Entry | Decided |
|---|---|
| [The main job](main-job.md) | Steer by acknowledged packets per CPU-second of the whole system. The target is 7 M; the baseline is f8d0d2a. |
| [Layout](layout.md) | The crates and the vocabulary, with the old words that these entries use. |
| [Benchmark method](benchmark-method.md) | `bench` runs a hundredth of full load, paced, because running flat out flatters it. |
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
| [Live capture](live-capture.md) | Take the watermark from the rings' own state, not from the clock. |
| [The tap agent](tap-agent.md) | A thread for each job that can block; links pull; no batch before a node's clock is heard. |
| [Grouping at the tap](grouping-at-the-tap.md) | Code each packet at once into its connection's run, and sort runs by shard when sealing. |
| [Slice codec](slice-codec.md) | Byte fields behind a one-byte control, in batches of 250 ms, against varints, columns and bit fields. |

## One connection

| Entry | Decided |
|---|---|
| [Closing rule](closing-rule.md) | One idle timeout of 18 s closes every record. A longer silence splits a connection. |
| [Connection state](connection-state.md) | A 36-byte form for handshakes, which the full state wraps, and a short cut for ordinary packets. |
| [Telling copies](telling-copies.md) | Sequence state for each tap, against a table of packet fingerprints. |
| [Joining on evidence](joining-on-evidence.md) | A segment joins a connection on evidence. Nearness alone makes the records ambiguous. |
| [Shifted sequence numbers](shifted-sequence-numbers.md) | Translate a middlebox's second numbering into the first. |
| [Timing round trips](timing-round-trips.md) | Only a prompt answer times a round trip. |
| [Differential test](differential-test.md) | The fast path shares its rules with the general path, and a test compares them after each packet. |
| [Dormant connections](dormant-connections.md) | Remember a silent connection compactly, and rewrite it in deltas, against an archive each minute. |
| [Dead links](dead-links.md) | Name a link from retransmissions and handshakes that stop at its near tap. |
| [Fresh captures](fresh-captures.md) | What captures that nothing was tuned to broke, what was fixed, and what still fails. |
| [Public captures](public-captures.md) | Each disagreement with tshark, and which side is right. |

## One shard

| Entry | Decided |
|---|---|
| [Connection tables](connection-tables.md) | Dense pages with a time bound each and our own index, against Swiss tables with timers. |
| [Eviction filter](eviction-filter.md) | Remember evicted keys in generations of Bloom filters. |
| [Partial records](partial-records.md) | Keep one gap for each tap, and pass doubt between connections on a key only on contact. |
| [The scope of partial](scope-of-partial.md) | Reports use what whole taps saw, and bound what a missing tap leaves open. |
| [Booking](booking.md) | Every 10 s, book the difference between two records of a connection. |
| [Commit deltas](commit-deltas.md) | Every 2 s, write each changed connection whole and uncompressed. |
| [The nodes' CPU time](node-cpu-time.md) | Decode by table, and sort keys by shape. The aim of 70 ns a packet is missed, with no hot spot left. |
| [Analyze](analyze.md) | Cut files into rounds by count, and give the tracker packets, not slices. |

## The cluster

| Entry | Decided |
|---|---|
| [Ack after commit](ack-after-commit.md) | The tap's buffer is the second copy. A replicated packet log was built, and lost. |
| [Commits and failover](commit-and-failover.md) | A commit is accepted whole in its node's epoch. Overload makes the cluster lag, and pieces are read back in turn. |
| [Giving up on a tap](giving-up-on-a-tap.md) | The leader gives up, when most nodes agree that the tap is `max-lag` behind or its agent is dead. |
| [Control plane](control-plane.md) | Raft's timers and links for a new leader in about 1.5 s, and a log in one file. |
| [Boot rule](boot-rule.md) | Every restarted voter is suspect until the others tell it what it may have forgotten. |
| [Commands apply once](commands-apply-once.md) | Each command names the state that it was made for. |
| [Copies in two sites](copies-in-two-sites.md) | A commit needs its copies in two sites, not on any two disks. |
| [Ledger versions](ledger-versions.md) | Keep the old rules frozen, and upgrade at the log's first new entry. |
| [Changing settings](changing-settings.md) | Timeouts change at one capture time for all shards. |
| [Wrong clocks](wrong-clocks.md) | All hosts' clocks vote, and a tie goes to the earlier time. |
| [Panics](panics.md) | A panic in the analysis stops its shard, and any other ends the process. |
| [Memory through a failover](memory-through-a-failover.md) | Why survivors passed their budget, and what keeps them within it. |
| [Counting late records](counting-late-records.md) | A commit stores when its records' deadlines began, so any node can count them. |

## Export

| Entry | Decided |
|---|---|
| [Parquet encoding](parquet-encoding.md) | Encode page bodies ourselves, and leave headers and footer to the library. |
| [Summaries](summaries.md) | Each commit writes sums by minute, and roll-ups merge them without a lock. |
| [One row for a connection](one-row-for-a-connection.md) | How `records` and the views join a connection's pieces. |
| [Sink marker](sink-marker.md) | A marker file tells a sink from its bare mount point. |
| [Sink checks](sink-checks.md) | A checksum for each column chunk; files know their path and their counterparts. |
| [Outbox backlog](outbox-backlog.md) | Uploads adapt to the link, so that a backlog drains. |
| [Private by default](private-by-default.md) | Files are for their owner alone, and the console has a token. |

## Testing the whole

| Entry | Decided |
|---|---|
| [Simulator](simulator.md) | Drive the real logic on a simulated clock with a model of Raft, and prove the checkers with planted bugs. |
| [Fault test](fault-test-findings.md) | Judge real processes from the taps' own histories; the bugs that this found. |
| [Tighter checks](tighter-checks.md) | Where the checkers were too loose, and what they found afterwards. |
| [Site cut](site-cut.md) | An independent check on separate machines: nothing is lost, but waiting makes records late. |
| [Full load](full-load.md) | What limits the cluster on separate machines, and why bundles bypass the page cache. |
| [Bursts and hot spots](bursts-and-hot-spots.md) | Keep freed memory only while the budget has room; results of a SYN burst, a NAT and one 40 Gb/s connection. |

## Results in full

| Entry | Holds |
|---|---|
| [Accuracy](accuracy-results.md) | Every scenario, beside tshark and tcptrace |
| [Speed and memory](performance-results.md) | The runs up to the first release |
| [Fault test](fault-test-results.md) | Failover time and worst delay for every fault |

## Experiments

`experiments/` holds the options that lost. Each folder with a `Cargo.toml` is a workspace of its own, which CI does not build and
nobody updates. Build an experiment at the commit that last changed it:

    git worktree add ../experiment $(git log -1 --format=%h -- journal/experiments/NAME)

| Folder | Entry |
|---|---|
| `booking` | [Booking](booking.md) |
| `dead-link-rules` | [Dead links](dead-links.md) |
| `dormant-archives.patch` | [Dormant connections](dormant-connections.md) |
| `partial-scope` | [The scope of partial](scope-of-partial.md) |
| `copy-fingerprints` | [Telling copies](telling-copies.md) |
| `packet-log` | [Ack after commit](ack-after-commit.md) |
| `parquet-writers` | [Parquet encoding](parquet-encoding.md) |
| `slice-codecs`, `tap-encoder` | [Slice codec](slice-codec.md), [grouping at the tap](grouping-at-the-tap.md) |
| `tracker` | [Connection tables](connection-tables.md), [eviction filter](eviction-filter.md), [commit deltas](commit-deltas.md) |
| `tracker-pair` | [The nodes' CPU time](node-cpu-time.md). Its `Cargo.toml` says how to set it up |
