# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Start with the [decisions that hold](#decisions-that-hold). [Replaced ones](#replaced-decisions), [checks and runs](#checks-runs-and-bugs) and [experiments](#experiments) follow.

Figures are those of the time and machine that an entry names. The [manual](../README.md#manual) has the current ones.
Entries also keep the words of their time, such as *ledger* for the cluster state and *lane* for a vantage. The [glossary](../docs/glossary.md) has today's.

## Decisions that hold

### The goal, and how it is measured

| Entry | Decided |
|---|---|
| [The main job](main-job.md) | Steer by acknowledged packets per CPU-second of the whole system. The target is 7 M; the baseline is f8d0d2a. |
| [Where the time goes](where-the-time-goes.md) | Each phase of a batch at full load, beside the hardware's limit. |
| [Layout](layout.md) | The crates and the vocabulary, with the old words that these entries use. |
| [Installing from Git](installing.md) | The tools' manifests lie in hidden folders, so that Cargo finds only the product's binary. |
| [Benchmark method](benchmark-method.md) | `bench` runs a hundredth of full load, paced, because running flat out flatters it. |
| [From the wire to the sink](from-the-wire.md) | `bench --wire` times the capture against a twin veth. It gives 4.7 times 0.8.0's figure, where the aim was 5 to 7. |
| [Compiler flags and the idle cost](flags-and-idle-cost.md) | Keep thin LTO and the timers: neither change gained anything. |
| [Traffic generator](traffic-generator.md) | A connection is a pure function of the seed, so 140 taps agree without talking. |
| [Generating in lanes](generating-in-lanes.md) | A heavy generating tap uses several threads and works ahead, so it keeps up on slow cores. |
| [Checking against the truth](checking-against-the-truth.md) | Check each connection, exactly, with `partial` excusing as little as it can. |

### Captures and taps

| Entry | Decided |
|---|---|
| [Reading captures](reading-captures.md) | Our own pcap and pcapng framing, fuzzed, in place of a library's. |
| [Capture time](capture-time.md) | Hold and sort frames only around disorder, and let later frames vote on a jump. |
| [Fragments](fragments.md) | Keep a datagram's first 256 bytes and its length, and reassemble nothing. |
| [Unannounced payloads](unannounced-payloads.md) | Where a header such as MPLS does not say what follows, try each possibility, and take the most plausible. |
| [Unreadable captures](unreadable-captures.md) | Look into skipped frames until the first TCP segment, and fail if they may hide some. |
| [Grouping files](grouping-files.md) | Files are one tap if their names differ only in numbers and their times follow each other. |
| [Clock offsets](clock-offsets.md) | Bound the offset between files by cause and effect, and correct it. |
| [Capture spans](capture-spans.md) | A capture covers only the time from its first frame to its last. |
| [Files that overlap](files-that-overlap.md) | Files follow each other, run together, or are refused. |
| [Recorded pipes](recorded-pipes.md) | Copy a recorded pipe whole, and read it as a file. |
| [Fresh frames](fresh-frames.md) | Only a fresh frame moves a live pipe's watermark. |
| [Named tunnels](bugs/s5-forged-tunnels.md) | Read a tunnel only if it is named, or holds a file's shallowest TCP. |
| [One clock estimator](one-clock-estimator.md) | Move a clock only where many connections show an effect before its cause, in files and live. |
| [Current evidence of clocks](current-evidence-of-clocks.md) | Change a correction only when ten clients, or most of two taps', accuse a clock, and by what has been seen since. Each node doubts round trips by itself. |
| [ERSPAN](erspan.md) | Order a mirror's frames by its own numbers, and time them by its own clock. |
| [What agents pass on](what-agents-pass-on.md) | Leave the mirrors' last numbers and all late gaps in the spool directory. |
| [Live capture](live-capture.md) | Take the watermark from the rings' own state, not from the clock. How far a card's counters can be trusted. |
| [Dark mirrors](dark-mirrors.md) | A tap is dark if many open connections fall silent at once, and holds its watermark until it knows. |
| [Darkness that stays](darkness-that-stays.md) | TCP that is cut is owed until it is back. A lost direction is looked for at the other taps. |
| [A bound on work](a-bound-on-work.md) | Loops over holes and vantages count their steps. A key that takes too many in one batch is a flood. |
| [One verdict on a lost direction](one-verdict-on-a-lost-direction.md) | It is a gap until it is seen elsewhere. All shards count every 4 s, and the cluster state holds the verdict. |
| [One way into a tap](one-way-into-a-tap.md) | Every source gives the same rounds, and one log has all gaps. |
| [Capture through XDP](capture-through-xdp.md) | One shared program stamps and decides, and each agent records into a pool of chunks. Frames are dropped only under a lease. |
| [Rings that cannot jam](rings-that-cannot-jam.md) | An eBPF filter tells segment sizes. A tap counts the drops of all interfaces below its own. |
| [The tap agent](tap-agent.md) | Each job that can block has its own thread, so that none holds up the heartbeats. |
| [The open batch](open-batch.md) | A step that outgrows its room is coded in parts, which are joined when it ends. |
| [Slice format 3](column-codec.md) | Lossless columns with trained codes. |
| [Rows at the tap](rows-at-the-tap.md) | A tap logs each packet as a row of 32 bytes, and codes the rows when the batch ends. |
| [The tap, a second time](tap-speed.md) | One stream of bits, smaller chunks, and the designs that gained nothing. |
| [Takeovers](takeovers.md) | Restarts and upgrades with no gap, and the frames that the kernel stamps twice. |
| [The tap's store](tap-store.md) | Overdue batches go to the disk, and the next agent sends them in its own feed. |
| [Two lanes to a tap's disk](two-lanes-to-the-disk.md) | Reads do not wait for writes, and an I/O error is neither damage nor an empty folder. |
| [A tap's grace after an outage](a-taps-grace-after-an-outage.md) | Shards wait for every tap while they catch up. What an agent that comes later loses. |
| [Several cores](live-cores.md) | One thread keeps the packets in order, while others parse and code. The kernel's fanout lost. |
| [Routing alone](routing-alone.md) | A live tap's thread only routes packets, and another files them by shard. Dividing the connections among threads lost. |
| [Reading files](reading-files.md) | Bookmarks and a cheaper first reading; the fixed costs of `demo`. |

### One connection

| Entry | Decided |
|---|---|
| [Closing rule](closing-rule.md) | One idle timeout of 18 s closes every record. A longer silence splits a connection. |
| [Connection state](connection-state.md) | A 36-byte form for handshakes, which the full state wraps, and a short cut for ordinary packets. |
| [Telling copies](telling-copies.md) | Sequence state for each tap, against a table of packet fingerprints. |
| [Queues and handovers](queues-and-handovers.md) | A copy at the next tap has no time limit. What each rule for copies is worth. |
| [Identity](identity.md) | A ledger of the latest headers corrects the vantages' count, while they are no plain series. |
| [Changing TTLs](changing-ttls.md) | A tap's vantage follows a new TTL; four more faults of taps in series. |
| [The same transmission](the-same-transmission.md) | Runs of retransmissions for D-SACKs, copies of single packets, and late originals. |
| [Lookalikes](lookalikes.md) | Which real retransmissions passed for copies on new captures, and how the rules were narrowed. |
| [The last misreadings](last-misreadings.md) | Six rules for proxies, handovers and sprayed taps, and seven that failed. |
| [Doubtful repeats](doubtful-repeats.md) | Counts become null where a repeat may be a copy or a proxy's, and what headers cannot decide. |
| [Samples, proxies and the gate](samples-proxies-and-the-gate.md) | Each tap tallies its selective retransmissions. What nine sets of captures showed, and which cells still fail. |
| [The gate against 0.6.0](gate-against-0.6.0.md) | Why cells of generated traffic fail, and the two bugs among the causes. |
| [Contradicted clocks](connections-that-contradict-clocks.md) | A connection that contradicts the clocks marks itself. |
| [Joining on evidence](joining-on-evidence.md) | A segment joins a connection on evidence. Nearness alone makes the records ambiguous. |
| [Shifted sequence numbers](shifted-sequence-numbers.md) | Translate a middlebox's second numbering into the first. |
| [Timing round trips](timing-round-trips.md) | Only a prompt answer times a round trip. |
| [Milestones](milestones.md) | A handshake's last steps and FINs take the fast path too. |
| [Differential test](differential-test.md) | The fast path shares its rules with the general path, and a test compares them after each packet. |
| [Dormant connections](dormant-connections.md) | Remember a silent connection compactly, and rewrite it in deltas, against an archive each minute. |
| [Where a stall stopped](where-a-stall-stopped.md) | Black holes, quick reroutes, taps with one TTL, a middle tap's gap, and receivers behind a NAT. |
| [The gate against 0.8.0](gate-against-0.8.0.md) | Every run on new captures, what each failing cell came from, and counts under far clocks. |
| [Who neighbours whom](who-neighbours-whom.md) | The outermost taps give the total, and the report decides which taps are links. |
| [Dead links](dead-links.md) | Name a link only when transfers to three receivers stop on it together. What handshakes as evidence cost, and what was deleted. |
| [Fresh captures](fresh-captures.md) | What captures that nothing was tuned to broke, what was fixed, and what still fails. |
| [Public captures](public-captures.md) | Each disagreement with tshark, and which side is right. |
| [Needless marks under spraying](needless-marks-under-spraying.md) | The rules that failed the accuracy gate on new captures, and what replaced them. |
| [Trains](spans.md) | Ordinary packets are analysed many at a time. |
| [Sides at the nearest tap](sides-at-the-nearest-tap.md) | Take the sampled segment's own passage between the taps off its side, not a probe's. |
| [Verdicts](verdicts.md) | Read a connection's packets again, whole, and claim only what they show. |

### One shard

| Entry | Decided |
|---|---|
| [Connection tables](connection-tables.md) | Dense pages with a time bound each and our own index, against Swiss tables with timers. |
| [Eviction filter](eviction-filter.md) | Remember evicted keys in generations of Bloom filters. |
| [A flood on one key](flood-on-one-key.md) | Only count a flooded key's packets; wait for a busy node, and stop a shard that hangs two. |
| [Partial records](partial-records.md) | Keep one gap for each tap. A connection makes another on its ports partial only if a packet could belong to both. |
| [Slow retries](slow-retries.md) | Follow a SYN's retries for 280 s, and mark connections that begin that soon after a gap as `after_gap`. |
| [The scope of partial](scope-of-partial.md) | Reports use what whole taps saw, give no rate from a biased remainder, and bound what a missing tap leaves open. |
| [Booking](booking.md) | Every 10 s, add what a connection has done since to the summaries. Count it once, at least 8 s after it began. |
| [Late facts](late-facts.md) | Write a late gap or a changed path where it is found, and let readers join it. |
| [Commit deltas](commit-deltas.md) | Every 2 s, write the numbers that changed in each connection. Shards take turns at writing them whole, every 16 s. |
| [Resident memory](resident-memory.md) | Even out the commits, give the allocator smaller pages, hold less in flight, and let shards lend each other memory. Packing silent connections lost. |
| [The nodes' CPU time](node-cpu-time.md) | Decode by table, and sort keys by shape. The aim of 70 ns a packet is missed, with no hot spot left. |
| [Analyze](analyze.md) | Cut files into rounds by size, and hand the tracker their packets without coding them as slices. |
| [Many files](many-files.md) | Scan small files whole, since a sample misses clock errors and gaps, and analyse the packets from that same reading. |
| [The tracker's stages](tracker-stages.md) | Each mechanism owns its state, and records leave in one kind of batch. |
| [Smaller deltas](smaller-deltas.md) | Fitted bit widths, and how far the entropy lets that go. |

### The cluster

| Entry | Decided |
|---|---|
| [Ack after commit](ack-after-commit.md) | The tap's buffer is the second copy. A replicated packet log was built, and lost. |
| [Commits and failover](commit-and-failover.md) | A commit is accepted whole, and only in its node's current epoch. |
| [Recovery on full links](recovery-traffic.md) | Blame a node only if others do better; move shards along their second copies; send copies in stripes. |
| [Long batches](long-batches.md) | Batches of 2 s, each committed at once. Committing state less often than records was built, and lost. |
| [Giving up on a tap](giving-up-on-a-tap.md) | The leader gives up, when most nodes agree that the tap is `max-lag` behind or its agent is dead. |
| [One origin for a deadline](one-origin.md) | The late count goes by when the tap sealed the batch. |
| [Counting late](counting-late.md) | Go on without a tap that has lost 5 s, and count its packets when they come. |
| [Booking owed time](booking-owed-time.md) | Shards book as if all were whole, and tell readers which minutes to doubt until the packets have come. |
| [Taps that come and go](taps-that-come-and-go.md) | Each shard leaves a gap where it starts or stops counting a tap. |
| [Control plane](control-plane.md) | Raft's timers and links for a new leader in about 1.5 s, and a log in one file. |
| [Boot rule](boot-rule.md) | Every restarted voter is suspect until the others tell it what it may have forgotten. |
| [Seats in the log](seats-in-the-log.md) | The Raft log records which process holds each node's name. An only voter checks that its disk is current. |
| [What openraft asks for](openrafts-duties.md) | Sync every vote; what that costs on slow disks. |
| [Admission](admission.md) | A node gets shards once every live tap has reached it. |
| [Abandoning](abandon-needs-retirement.md) | A copy is gone only if its holder says so or is retired. |
| [A stated sink](stated-sink.md) | The founding and the sink are stated once, in the cluster state. |
| [Stated progress](stated-progress.md) | The writer says what is yet to come, and readers judge their answers by that. |
| [Simulating the start](simulating-the-start.md) | Founding, the only voter's check and serial numbers are logic over a trait, which the simulator runs. |
| [Counting the sink's files](counted-files.md) | Writers state how many files each minute has had, so readers miss any that is gone. |
| [Old disks, clones, strangers and revoked keys](old-disks-clones-and-keys.md) | Six rules, and what no observer can tell. |
| [The last known losses](last-rows.md) | Four fixes, four proofs that no observer can tell, and five attempts that were not kept. |
| [Commands apply once](commands-apply-once.md) | Each command names the state that it was made for. |
| [Three copies](three-copies.md) | A third disk and site are asked for while the cluster has them, and never stop its commits. |
| [Copies in two sites](copies-in-two-sites.md) | A commit needs its copies in two sites, not on any two disks. |
| [Ledger versions](ledger-versions.md) | Keep the old rules frozen, and upgrade at the log's first new entry. |
| [One version for the wire](wire-version.md) | It ends in a digest of every message's layout, so it cannot be forgotten. |
| [Changing settings](changing-settings.md) | Timeouts change at one capture time for all shards. |
| [Wrong clocks](wrong-clocks.md) | All hosts' clocks vote, and a tie goes to the earlier time. |
| [Panics](panics.md) | A panic in the analysis stops its shard, and any other ends the process. |
| [A queue for log lines](log-queue.md) | A thread of its own writes a server's log, so a slow disk or reader stalls no answer. |
| [Memory through a failover](memory-through-a-failover.md) | Why survivors passed their budget, and what keeps them within it. |
| [Counting late records](counting-late-records.md) | A commit stores when its records' deadlines began, so any node can count them. |
| [21 nodes on one machine](21-nodes-on-one-machine.md) | After a site cut, few taps of a site send at once. |
| [Turns](turns.md) | A node lets only a few taps send at a time, which leaves room for copies. |
| [A node's link](link-budget.md) | One budget ranks what goes onto it, and paces the bursts once streams stall. Shards move only into spare room. |
| [Dark links](dark-links.md) | A tap whose way to one node is dark sends through another. |
| [Commits in flight](commits-in-flight.md) | A node has up to four commits under way at once. |
| [Capacity](capacity.md) | Place shards by how busy each node is. Any thread takes any shard. |
| [A flat profile](flat-profile.md) | Some twenty attempts at a node's processor time, and why the target is missed. |
| [A worker's instructions](a-workers-instructions.md) | What each change took off a worker and `demo` after 0.8.0, and why a third off is missed. |
| [Whole pieces of work](whole-pieces-of-work.md) | Page faults, huge pages, a smaller cache and profile-guided builds in `bench`, and why none was kept. |
| [The cost of a connection](short-connections.md) | Profiles of short connections and lone SYNs, six small gains, and why the targets are missed. |
| [Short connections, again](short-connections-again.md) | Addresses in vectors, and bookings summed by route. Code in huge pages gained nothing. |
| [The cost of missing taps](cost-of-missing-taps.md) | Lone SYNs keep their short cut while taps are late or dead. |
| [Overload](overload.md) | Under overload, give up the same shards everywhere, so that the rest stay whole. |
| [Sizing a pause](sizing-a-pause.md) | Pause before the backlog is large, and correct a cut that frees too little. |
| [Low shards first](low-shards-first.md) | Under overload, let the backlog gather in the shards that a pause would take. |
| [Overload on real nodes](overload-on-real-nodes.md) | Ten minutes with too little processor or link, and what a node does when its own link is full. |
| [Certificates](certificates.md) | A new certificate can revoke all earlier ones of its holder. Several clocks must agree on an expiry. |
| [Idle links and many nodes](idle-links-and-many-nodes.md) | What an idle link costs, and runs with up to 200 nodes. |

### Export

| Entry | Decided |
|---|---|
| [Parquet encoding](parquet-encoding.md) | Encode page bodies ourselves, and leave headers and footer to the library. |
| [Connections without data](lone-syns.md) | Keep short handshakes in a log of columns, and export them in batches of one shape. |
| [Summaries](summaries.md) | Each commit writes sums by minute, and roll-ups merge them without a lock. |
| [Figures in summaries](figures-in-summaries.md) | Store drops, segments and abandoned minutes, where reports derived them. |
| [Reports that say less](reports-that-say-less.md) | Where a report cannot know a figure, it gives wider bounds or a note. |
| [One row for a connection](one-row-for-a-connection.md) | How `records` and the views join a connection's pieces. |
| [Counting through a NAT](nat.md) | Each figure from one leg, the NAT's loss from repeats, and a paired sample. |
| [Joining a NAT's legs](joining-legs.md) | Both ISNs and no rival, found by a second search. The pool always has pseudonyms. |
| [The console's search](console-search.md) | Join on the server, and search by what reports count; fall back to records when that takes too long. |
| [Sieving a joined search](sieving-joined-searches.md) | Each pass names the records that it may need, and the console reads the latest minutes first. |
| [What got in an operator's way](friction.md) | The first screen, times without a day, groups in `records`, and the order of taps. |
| [Showing the packets](showing-the-packets.md) | Agents park a link at every node, and the window scale lies in a SYN's unused field. |
| [Open connections](open-connections.md) | Ask the workers, a bounded part of a shard at a time. |
| [Traffic alerts](traffic-alerts.md) | The console exports gauges of one finished minute; the thresholds, and the times to fire. |
| [Incidents on a link](link-incidents.md) | A link's addresses come from records and open connections, not from summaries. |
| [Sink marker](sink-marker.md) | A marker file tells a sink from its bare mount point. |
| [Sink checks](sink-checks.md) | A checksum for each column chunk; files know their path and their counterparts. |
| [S3 and containers](s3-answers-and-container-capture.md) | Three habits of the S3 library, the sink's mount, and capturing in a container. |
| [Outbox backlog](outbox-backlog.md) | Uploads adapt to the link, so that a backlog drains. |
| [Private by default](private-by-default.md) | Files are for their owner alone, and the console has a token. |
| [The next questions](next-questions.md) | Percentiles, victims, autonomous systems, plain words and the login proxy. |
| [Routes](routes.md) | Count established connections by their ordered taps in bounded tables, and join a NAT's legs only where counts prove it. |
| [Digests](digests.md) | A week's report reads merged hours and days. |
| [What got worse](changes.md) | A rise must pass a bar, and a test that counts bursts and not packets. Groups within links and systems have bounded tables. |
| [Look-ups](look-ups.md) | Bloom filters, page indexes and a quick printer, each with its cost. |
| [Retention](retention.md) | Age by counted minutes, and marks that tell expired from missing. |
| [Shipping](shipping.md) | The cursor, exactly once in ClickHouse, Kafka's client, and pseudonyms. |
| [Several ClickHouse servers](several-servers.md) | Each file goes to one server, which keeps its place for life. Why the list cannot grow. |
| [Real peers](real-peers.md) | Shipping to tansu, each target's rate, the package under systemd, and why `backon` was not taken. |
| [IPFIX](ipfix.md) | A partial record says so in the one element that every collector keeps. Over TCP, the collector's close is the receipt. |

### Evidence in place of defaults

| Entry | Decided |
|---|---|
| [What is safe](what-is-safe.md) | One predicate judges the cluster as a step would leave it. |
| [Sources vouch](sources-vouch.md) | Only a source's own readable frames vouch for its time. |
| [Habits of Linux TCP](habits-of-linux-tcp.md) | Flights that are cut anew, cut-off D-SACKs, crossing SYN-ACKs and merged frames without a handshake. |
| [One answer for a connection](one-answer-for-a-connection.md) | Counts are the same in every layout and across any silence, or null, or marked. |
| [Asking the table](asking-the-table.md) | Receipts name blocks, and the operator says why some are gone. |
| [Kafka's client](kafka-client.md) | librdkafka, which takes a throttled write for a success. |

### Testing the whole

| Entry | Decided |
|---|---|
| [Simulator](simulator.md) | Drive the real logic on a simulated clock with a model of Raft, and prove the checkers with planted bugs. |
| [Fault test](fault-test-findings.md) | Judge real processes from the taps' own histories; the bugs that this found. |
| [Tighter checks](tighter-checks.md) | Where the checkers were too loose, and what they found afterwards. |
| [Restored checks](restored-checks.md) | Each check that had become weaker than the promises, what it is now, and what it found. |
| [Looser checks](looser-checks.md) | Four checks, narrowed to what a run's evidence shows. |
| [Bursts and hot spots](bursts-and-hot-spots.md) | Keep freed memory only while the budget has room; results of a SYN burst, a NAT and one 40 Gb/s connection. |

## Replaced decisions

None of these describes today's code, apart from the readers of old spools.

| Entry | Decided then | Replaced by |
|---|---|---|
| [Folding](folding.md) | Taps merged ordinary packets of a connection into one *stretch*, and lost some detail. | [Removed after a review](review-of-speed-work.md), since it made counts wrong |
| [Folding fast](folding-fast.md) | How a tap parsed and folded sixteen packets at a time. | [Rows at the tap](rows-at-the-tap.md) |
| [SYNs at the tap](syns-at-the-tap.md) | A short cut for SYNs in the folding tap. | [Rows at the tap](rows-at-the-tap.md) |
| [Grouping at the tap](grouping-at-the-tap.md) | A tap coded each packet at once, and sorted by shard at the end of a batch. | [Rows at the tap](rows-at-the-tap.md) |
| [Slice codec](slice-codec.md) | Slice format 1: byte fields behind a control byte. | [Slice format 3](column-codec.md) |
| [Coding stretches](coding-stretches.md) | Slice format 2: eight lanes of whole bytes. | [Slice format 3](column-codec.md) |
| [Layouts for lanes](slice-layouts.md) | Format 2's lanes, packed by the bit. | [Slice format 3](column-codec.md) |
| [Exporting early](early-exports.md) | The cluster waited with a silent tap's packets, and exported records as they stood after 25 s. | [Counting late](counting-late.md) |
| [Catching up](catching-up.md) | After a wait for a tap, a node limited how much it analysed for each commit. | [Commits in flight](commits-in-flight.md) |

These mechanisms are gone too, though entries that still hold speak of them:

| Mechanism | In | Replaced by |
|---|---|---|
| Folding | [Analyze](analyze.md), [the open batch](open-batch.md), [milestones](milestones.md), [long batches](long-batches.md), [the nodes' CPU time](node-cpu-time.md) | [Trains](spans.md), which lose nothing |
| Credit, which limited what taps sent | [Commits and failover](commit-and-failover.md), [recovery on full links](recovery-traffic.md), [giving up on a tap](giving-up-on-a-tap.md), [the tap agent](tap-agent.md) | [Turns](turns.md) |
| The stock of slices, and fewer turns for late heartbeats | [Turns](turns.md), [21 nodes on one machine](21-nodes-on-one-machine.md) | [A node's link](link-budget.md) |
| One commit at a time | [Commits and failover](commit-and-failover.md) | [Commits in flight](commits-in-flight.md) |
| Load shedding by a slow node | [Recovery on full links](recovery-traffic.md), [long batches](long-batches.md), [the simulator](simulator.md) | [Capacity](capacity.md) |
| Guessing at a capture's late start or early end | [Grouping files](grouping-files.md), [clock offsets](clock-offsets.md), [many files](many-files.md) | [Capture spans](capture-spans.md) |

## Checks, runs and bugs

| Entry | Holds |
|---|---|
| [Every known bug](known-bugs.md) | A file for each bug, and what is only suspected |
| [Real TCP through dying links](real-tcp-through-dying-links.md) | Whether a sound link is blamed or called dead, run by run |
| [The testers of 0.8.0](testers-of-0.8.0.md) | What they found and checked, their leads, and the runs after the fixes |
| [The testers of 0.9.0](testers-of-0.9.0.md) | What they found in it and in its first fixes, and their leads |
| [Deletions](deletions.md), [what counts as delivered](what-counts-as-delivered.md), [admitted limits](admitted-limits.md) | Every place that deletes or calls something delivered; which limits are bugs |
| [The last check of 0.7.0](check-after-low-shards.md), and those at [2a164900](check-after-spare-copies.md) and [cf5fbd9d](last-check-of-0.7.0.md) | The promises, the fault test, the simulator and a soak, after the last fix |
| The check of the promises, on [0.9.0](promise-check-of-0.9.0.md), [takeovers and pauses](promise-check-of-takeovers-and-pauses.md), [turns and commits in flight](promise-check-of-turns-and-commits.md), [0.7.0](promise-check-of-0.7.0.md), [0.6.0](promise-check-of-0.6.0.md), [0.5.0](promise-check-of-0.5.0.md), [0.4.0](promise-check-of-0.4.0.md) and [before](promise-check.md) | Each promise, held against real processes from the outside |
| [Upgrades](upgrade-check.md), [load](load-on-one-machine.md) | Killing and upgrading the released versions; killing a node in a burst |
| [Review of the speed work](review-of-speed-work.md) | Why folding was removed |
| Second looks at the [tracker](second-look-tracker.md), [agent](second-look-agent.md), [copies](second-look-copies.md), [controller](second-look-control.md), and [sink and inputs](second-look-sink-and-inputs.md) | Independent attempts to break each fix |
| [Failed runs of CI](failed-ci-runs.md) | The cause and fix of each |
| [Testers](testers.md) | What independent testers found in 0.3.0 to 0.5.0 and their fixes, and which fixes were undone |
| [Review of 0.7.0](review-of-0.7.0.md) | A model's verdicts on three reclassified issues, the changed tests, and the riskiest logic |
| [What the fixes cost](cost-of-the-fixes.md) | Speed, memory, availability and formats |
| [Site cut](site-cut.md) | An independent check on separate machines: nothing is lost, but waiting makes records late |
| [Full load with turns](full-load-with-turns.md) | Every run of 0.7.0 on separate machines, and what each led to |
| [Stragglers](stragglers.md) | The reasons of our own why single nodes and shards fell behind at full load |
| [Full load](full-load.md) | What limits the cluster on separate machines, and why bundles bypass the page cache |
| [Reading the manual](reading-the-manual.md) | A deployment, an incident and the upgrade from 0.8.0, by the manual alone |
| [An operator's trial](operator-trial.md) | Alerts, console and reports against real TCP, and thirty healthy minutes |
| [Accuracy](accuracy-results.md) | Every scenario, beside tshark and tcptrace |
| [The cost of alerts and look-ups](cost-of-alerts-and-look-ups.md) | `bench` beside builds without each, and their other goals measured again |
| [Speed and memory](performance-results.md) | The runs before the manual's |
| [The checks and figures of 0.9.0](release-0.9.0.md) | Every run before the release, and its speed beside 0.8.0 and the baseline |
| [Performance](performance-before-0.9.0.md) and [accuracy](accuracy-before-0.9.0.md) before 0.9.0 | The manual's longer pages, with the figures that it no longer has |
| [Fault test](fault-test-results.md) | Failover time and worst delay for every fault |

## Experiments

`experiments/` holds the options that lost. CI does not build them, and nobody updates them. `git grep NAME journal/*.md` finds an experiment's entry.
A patch applies to the commit that it or its entry names. Build any other experiment at the commit that last changed its source:

    git worktree add ../experiment $(git log -1 --format=%h --diff-filter=AM -- journal/experiments/NAME ':!*/.package/*')

There its manifest lies in its own folder. Here it is in `.package/`, so that `cargo install --git` passes it over.
