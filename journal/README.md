# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Figures are those of the time and machine that an entry names. The [manual](../README.md#manual) has the current ones.

## The goal, and how it is measured

| Entry | Decided |
|---|---|
| [The main job](main-job.md) | Steer by acknowledged packets per CPU-second of the whole system. The target is 7 M; the baseline is tagged. |
| [Benchmark method](benchmark-method.md) | `bench` runs a hundredth of full load, paced, because running flat out flatters it. |
| [Traffic generator](traffic-generator.md) | A connection is a pure function of the seed, so 140 taps agree without talking. |
| [Checking against the truth](checking-against-the-truth.md) | Check each connection, exactly, with `partial` excusing as little as it can. |

## Captures and taps

| Entry | Decided |
|---|---|
| [Reading captures](reading-captures.md) | Our own pcap and pcapng framing, fuzzed, in place of a library's. |
| [Capture time](capture-time.md) | Hold and sort frames only around disorder, and let later frames vote on a jump. |
| [Fragments](fragments.md) | Keep a datagram's first 256 bytes and its length, and reassemble nothing. |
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
| [Fresh captures](fresh-captures.md) | What captures that nothing was tuned to broke, what was fixed, and what still fails. |
| [Public captures](public-captures.md) | Each disagreement with tshark, and which side is right. |

## One shard

| Entry | Decided |
|---|---|
| [Connection tables](connection-tables.md) | Dense pages with a time bound each and our own index, against Swiss tables with timers. |
| [Eviction filter](eviction-filter.md) | Remember evicted keys in generations of Bloom filters. |
| [Partial records](partial-records.md) | Keep one gap for each tap, and pass doubt between connections on a key only on contact. |
| [Commit deltas](commit-deltas.md) | Every 2 s, write each changed connection whole and uncompressed. |
| [The nodes' CPU time](node-cpu-time.md) | Decode by table, and sort keys by shape. The aim of 70 ns a packet is missed, with no hot spot left. |
| [Analyze](analyze.md) | Cut files into rounds by count, and give the tracker packets, not slices. |

## The cluster

| Entry | Decided |
|---|---|
| [Ack after commit](ack-after-commit.md) | The tap's buffer is the second copy. A replicated packet log was built, and lost. |
| [Commits and failover](commit-and-failover.md) | A commit is accepted whole in its node's epoch. Overload makes the cluster lag, and pieces are read back in turn. |
| [Giving up on a tap](giving-up-on-a-tap.md) | The leader gives up, when most nodes agree that the tap has lost 5 s. |
| [Control plane](control-plane.md) | Raft's timers and links for a new leader in about 1.5 s, and a log in one file. |
| [Boot rule](boot-rule.md) | Every restarted voter is suspect until the others tell it what it may have forgotten. |

## Export

| Entry | Decided |
|---|---|
| [Parquet encoding](parquet-encoding.md) | Encode page bodies ourselves, and leave headers and footer to the library. |
| [Summaries](summaries.md) | Each commit writes sums by minute, and roll-ups merge them without a lock. |

## Testing the whole

| Entry | Decided |
|---|---|
| [Simulator](simulator.md) | Drive the real logic on a simulated clock with a model of Raft, and prove the checkers with planted bugs. |
| [Fault test](fault-test-findings.md) | Judge real processes from the taps' own histories; the bugs that this found. |
| [Full load](full-load.md) | What limits the cluster on separate machines, and why bundles bypass the page cache. |
| [Bursts and hot spots](bursts-and-hot-spots.md) | Keep freed memory only while the budget has room; results of a SYN burst, a NAT and one 40 Gb/s connection. |

## Experiments

`experiments/` holds the options that lost. Each folder with a `Cargo.toml` is a workspace of its own, which CI does not
build. All of them compile at commit 5c2b2ad.

| Folder | Entry |
|---|---|
| `copy-fingerprints` | [Telling copies](telling-copies.md) |
| `fresh-captures` | [Fresh captures](fresh-captures.md) |
| `packet-log` | [Ack after commit](ack-after-commit.md) |
| `parquet-writers` | [Parquet encoding](parquet-encoding.md) |
| `planted-bugs` | [Simulator](simulator.md) |
| `slice-codecs`, `tap-encoder` | [Slice codec](slice-codec.md), [grouping at the tap](grouping-at-the-tap.md) |
| `tracker` | [Connection tables](connection-tables.md), [eviction filter](eviction-filter.md), [commit deltas](commit-deltas.md) |
| `tracker-pair` | [The nodes' CPU time](node-cpu-time.md). Its `Cargo.toml` says how to set it up |
