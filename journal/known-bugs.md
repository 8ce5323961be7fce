# Every known bug

The manual lists [those that are open](../docs/known-issues.md). This page has the rest.

## Seen once, or suspected

No test shows these. [The testers of 0.8.0](testers-of-0.8.0.md#leads) left more.

| | |
|---|---|
| A side of a link may go unwatched if one large transfer has nearly all its packets, if more than 32 sides are lost or have moved, or if it fails just after an agent's restart. `analyze` holds records back for a lost direction only within a sixteenth of its memory. Reasoned, not seen | [darkness](darkness-that-stays.md) |
| `a_table_gets_once_each_row_that_its_rules_keep` once found 4 rows for 2 under a rule on `first_seen`, on an overloaded machine. It kept no rows, so they may have been doubled or not yet expired. 30 more runs passed, and it now prints them | [shipping](asking-the-table.md) |
| With `SEEDS=600`, seed 557 of `unruly_late_packets_are_counted_once_change_no_whole_record_and_survive_failovers` has two partial records that name a second tap only without failovers. 6678324b has that too. Not traced | |
| After an upgrade from 0.8.0, `status` once did not count the records that the nodes' stop had made late. In 13 upgrades of real processes it did | [counting late](counting-late.md#late-records-in-an-upgrade) |
| The fault test's own test once missed a planted fault, "a refused slice is in records", on starved cores. It passed when run again, and was not traced | |
| A hang that catches only a request of the upkeep may restart no upkeep. Reasoned, not seen | [dead mounts](bugs/writes-to-a-dead-mount.md) |
| Other nodes' questions may use up the threads of a node whose mount is dead, in about two hours. Reasoned, not seen | [dead mounts](bugs/writes-to-a-dead-mount.md) |
| A node on a lossy link made 27 records 1 s late in one run of 13. Some runs with many random faults had late records. Neither was traced | [testers](testers.md) |
| One `bench --packets 10` on an overloaded machine gave no result. Its log was lost, and four more passed | [profile](flat-profile.md) |
| `records` once exited with 1 after four runs of `analyze` had raced for one S3 prefix. The message was lost, and it did not recur | [sink](second-look-sink-and-inputs.md) |

## Suspicions about taps and clocks

| Suspected | Outcome |
|---|---|
| A bond's member that loses its carrier; one tunnel frame to a second address; a router's interfaces in a pipe | Real by reading, and [fixed](bugs/sources-that-were-not-watched.md) |
| A hung spool disk blocks the supervisor | Shown, and [fixed](bugs/spool-disk-holds-up-the-agent.md) |
| The busy mark takes a failed look for "not busy", and is not synced | By reading, no longer: it is a checked, synced file, and a damaged one means busy |
| A node does not retry its write of dark taps | That file is only read now. The cluster state has the sources |
| A tap's `max-skew` is not compared with the cluster's | [Fixed](bugs/a-taps-own-max-skew.md) |
| Files' clocks drift | [Marked, where a long connection shows it](bugs/clocks-that-drift.md). [The other admitted limits](admitted-limits.md) stand as judged |
| Steps of 50 to 400 ms in a pipe's timestamps | A step forward was [real, and is mostly a gap now](bugs/small-steps-in-a-pipe.md) |
| Link outages that pass for a conflict of clocks | Not shown. In 60 runs of two to four generated taps, each with an outage of up to 49 s, no clock was shifted and some records always stayed whole |
| Two customers in different VLANs | Tried on 16 made-up pairs with equal addresses and ports. With clients' ISNs 1 to 10⁹ apart, each had its own record, right or `ambiguous`. With equal ones, 5 of 6 pairs shared one whole record with false retransmissions: the manual defines a connection by that ISN, and ignores tags |
| Five of nDPI's captures in other layouts | Not tried: we did not have them |
| A ninth tunnel address ends the watch; a restarted agent takes a bond's dead member for a spare | Shown by tests, and [fixed](bugs/sources-that-were-not-watched.md) |

Two known issues have no cure that keeps the sound case. Another host's TCP in an Ethernet pipe has the same bytes as a mirrored link on which all but one station fall silent.
A file that holds only a forged tunnel has the same bytes as a mirror's capture, which must be read without `--tunnel-ends`.
An independent check did not accept either as a proof. A live pipe now heeds pcapng's `if_MACaddr`, which was tested only on made-up bytes. The check's other cures were not tried: the same for files, pcapng's direction flags, an option that names the host, and demanding `--tunnel-ends` for files, which would end what 0.7.0's manual promises of them.

## Suspected wrong answers that were tried

| Suspicion | Outcome |
|---|---|
| `report --established` after SYN back-offs | [Real, and fixed](bugs/late-handshake-stays-failed.md) |
| Keys that are analysed across an upgrade | [Real, and partly fixed](bugs/counts-across-an-upgrade.md) |
| RTTs of 0 with a coarse clock | [Real, and fixed](bugs/round-trip-of-zero.md) |
| 43 retransmissions too many in IPv6 at three taps | Not shown in 405 real IPv4 connections with their IP IDs removed, at four sets of clocks. [Some had too few](bugs/resent-flight-taken-for-copies.md). With clocks 0.2 s apart, up to 13 differed from one tap alone, those looked at by one. They were not traced |
| Counts change when numbers or timestamps are shifted | Not shown in 29 shifts each of up to 15,812 generated and 3,330 real keys. By reading, a SYN that is retried within 50 ms passes for a copy if a hash of 10 bits collides |
| A tiny run reported 260 packets for 180 | Not shown in 0.8.0: in 400 random tiny runs, the packets equal the records', with and without `--established` |
| A reroute lists links that no packet crossed | [Real, and mostly fixed](bugs/reroute-makes-a-link.md) |
| `ongoing` 19 s after a return | [Real by reading, and fixed](bugs/gap-ongoing-too-long.md) |
| An open connection ranked with one of its four losses | Not shown. In one live run, each loss was ranked within three questions, about a second apart |
| `"64,500"` read as 64 | [Real, and fixed](bugs/as-tables-as-saved.md) |
| A late file took 101 s to ship | [Real by reading, and fixed](bugs/slow-store-slows-the-sweep.md) |
| `connections/` or `summaries/` alone unmounted | [Fixed](bugs/one-folder-unmounted.md) |
| A search of pseudonyms without the key is not refused | [It now fails if it finds nothing](bugs/real-address-taken-for-a-pseudonym.md) |
| A finished statement outlives a `TRUNCATE`, or later input | [Fixed](bugs/finished-statements-never-aged.md) |
| SeaweedFS's emptied folders | [Fixed](bugs/emptied-cursor-in-a-bucket.md) |
| Handshakes booked as failed after `abandon` | [The result is lost, so the rates are null](bugs/handshakes-before-an-abandon.md) |
## Suspected losses and leaks, and what came of them

| Suspicion | Outcome |
|---|---|
| 1,760 records lacked after moves of the sink | [`cp` can skip a folder](bugs/copy-of-a-sink-skipped-a-folder.md). The manual uses `rsync` |
| `retire-tap` while stopped shards trailed | [Fixed](bugs/tap-retired-while-some-shards-trail.md) |
| A rolling restart cut off a tap with an expired certificate | [Fixed](bugs/safe-steps-that-were-not.md) |
| `EUCLEAN`; one hung write stopped repairs | [Fixed](bugs/restart-safe-with-an-unreadable-disk.md) |
| A node on a link of 0.7 Mb/s | [Fixed for entries](bugs/node-on-a-very-slow-link.md). Large snapshots were not tried |
| A sweep by outdated `nodes/*.keep` | [Fixed](bugs/outdated-note-of-periods.md) |
| A retired key sends clocks | [Fixed](bugs/expired-key-at-a-lone-node.md) |
| A retired key sends revocations | No bug, by reading: a revocation is a later certificate, which only the authority can sign |
| `revoke` counted the file's voters; a hung write of revocations | [Fixed](bugs/revocation-by-an-outdated-file.md) |
| `add-tap --site` brings back retired taps | No bug, by reading: it is documented to declare all that the file lists there, and names them |
| Damage to a running node's Raft log goes unnoticed; a removed `pieces/` | [Fixed](bugs/raft-log-damaged-while-running.md) |
| `ship --once` on a sink with `analyze-unfinished` | [Fixed](bugs/unfinished-analysis-shipped-as-whole.md) |
| A registered `--name` skips a topic's check of pseudonyms | [Fixed](bugs/name-vouches-for-another-topic.md) |
| After founding anew, reports lacked 5 to 8% with no gap | Not tried. The lost cluster's open connections go with its disks, and the new one knows nothing of them |

## Limits that are not counted as bugs

| | |
|---|---|
| Version 2 of the summaries kept only the last hour of a gap without traffic, and its roll-ups from `analyze` count twice if they are copied to another minute. The files lack the facts | [W9](bugs/w9-gaps-and-lag.md), [W10](bugs/w10-unnoticed-files.md) |
| A table in ClickHouse cannot name pauses of shards. `records` says so | [overload](overload.md) |
| Even a short gap takes asymmetry's lower bound to 0%, since it can hide any number of connections | [trial](operator-trial.md) |
| A record gives its taps in path order only where something was lost between them | [trial](operator-trial.md) |
| A node with less memory than the guide asks for falls behind distant taps | [windows](bugs/window-taken-for-a-narrow-link.md) |
| With a store that takes 3 s a request, a node's restart made 200 to 730 of 10,035 records late. That is two faults at once | [moved sink](bugs/sink-moved-while-a-node-is-away.md) |
| An earlier run's empty capture that is fed after the next run has begun counts for that one. The two look the same | [empty captures](bugs/empty-capture-again.md) |
| `cargo install --git` needs the allocator's setting in the environment, and warns without it | [installing](installing.md) |

These are by design, and the manual states them: lost SYNs name no link; a report keeps the path that a connection had when it was counted;
the authority and the shard key cannot be replaced.

## Every entry

Each is fixed, but for what is listed above or in the manual. Outside checks of 0209a84 found those with an L, W, H, S or T, and an independent review those
with an R. The others say who found them. Bugs that came before this list are in the [changelog](../CHANGELOG.md).

### Lost data

- [L1: copies were counted that no disk had](bugs/l1-unconfirmed-copies.md)
- [L2: a scrubber's challenges were in no record](bugs/l2-scrubber-loses-packets.md)
- [L3: sound shards were called lost, and `abandon` threw them away](bugs/l3-false-stopped.md)
- [L4: a node published to a sink that it had never checked](bugs/l4-unchecked-sink.md)
- [L5: a commit of over 65,536 files lost most of its records](bugs/l5-commit-of-many-files.md)
- [L6: a cluster took another history's objects, directories or sink for its own](bugs/l6-another-clusters-leftovers.md)
- [L7: removing a day removed records of the next](bugs/l7-files-span-midnight.md)
- [L8: two runs of `analyze` overwrote each other on S3](bugs/l8-two-analyses-on-s3.md)
- [L9: a tap on a narrow link was never given up](bugs/l9-narrow-link.md)
- [L10: an agent that started while the cluster was down held nothing](bugs/l10-agent-started-in-an-outage.md)
- [L11: a failing log or a closed terminal lost an agent's packets](bugs/l11-log-and-terminal.md)
- [L12: packets went to a removed spool file, and a full disk left empty ones](bugs/l12-moved-and-empty-spool-files.md)
- [L13: after all clocks stepped back, packets piled up in memory](bugs/l13-strays-pile-up.md)
- [L14: a linked folder was skipped, and a signal on a quiet pipe lost everything](bugs/l14-links-and-signals.md)

### Wrong answers

- [W1: a recording ended a live tap, or halted the cluster](bugs/w1-recording-among-live-taps.md)
- [W2: reported drops marked nothing](bugs/w2-reported-drops.md)
- [W3: a mirror's copies of a burst counted as retransmissions](bugs/w3-copies-of-a-burst.md)
- [W4: one loss froze the acknowledgement of a large flight](bugs/w4-frozen-acknowledgement.md)
- [W5: a D-SACK for four segments counted one](bugs/w5-dsack-of-several-segments.md)
- [W6: missing time went unmarked](bugs/w6-missing-time.md)
- [W7: `/health/data` passed while data was lost or delayed](bugs/w7-health-by-outcome.md)
- [W8: files as capture tools really write them](bugs/w8-as-tools-write-them.md)
- [W9: gaps, lag and drops were misreported](bugs/w9-gaps-and-lag.md)
- [W10: a lost file, a copied roll-up and two non-sinks went unnoticed](bugs/w10-unnoticed-files.md)
- [W11: a connection's times wrapped every 71.6 minutes](bugs/w11-times-that-wrap.md)
- [W12: `status` miscounted late records](bugs/w12-late-count.md)
- [W12: a `lost` spool held packets that were in records](bugs/w12-lost-spool-with-counted-packets.md)
- [W13: a missing file and an ERF file that were none](bugs/w13-false-alarms-in-files.md)
- [W14: values as people type them](bugs/w14-values-as-typed.md)
- [W15: two simulator seeds failed as `SilentlyWrong`](bugs/w15-silently-wrong-seeds.md)
- [W16: a tap that joined in front made the RTT ten times too high](bugs/w16-rtt-after-a-tap-joins.md)
- [W17: a damaged file read as a dead link, and an empty folder as a sink](bugs/w17-damage-read-as-fact.md)
- [W18: the console said wrong things](bugs/w18-console.md)

### Hangs and crashes

- [H1: a leader that could not be called stayed the leader](bugs/h1-leader-takes-no-calls.md)
- [H2: a node that crashed over and over kept its shards](bugs/h2-crash-loop.md)
- [H3: a node that was added but not started stopped failover, or the cluster](bugs/h3-voter-yet-to-start.md)
- [H4: nodes that were cut from the taps together were fenced 10 s apart](bugs/h4-nodes-that-fail-together.md)
- [H5: a hung disk stalled shards for good, or filled its node's memory](bugs/h5-hung-disks.md)
- [H6: an object that marks a folder aborted every reader](bugs/h6-folder-markers.md)
- [H7: retiring a voter could leave no leader for good](bugs/h7-retiring-a-voter.md)
- [H8: running agents hung after a recovery from an older state](bugs/h8-agents-hang-after-a-recovery.md)
- [H9: a sink outage filled a smaller disk, and its node never started again](bugs/h9-copies-fill-a-disk.md)
- [H10: a long `idle-timeout` passed the memory budget with no load](bugs/h10-long-idle-timeout.md)
- [H11: voters that could not rejoin, or move](bugs/h11-voters-that-stay-out.md)
- [H12: an agent hung on a file that was once refused as too far ahead](bugs/h12-file-fed-again.md)
- [H12: an agent hung on a slice of over 256 MiB](bugs/h12-oversize-slice.md)
- [H12: `analyze` deadlocked on two pipes with one writer](bugs/h12-two-pipes.md)
- [H13: a huge duration aborted the console and the commands](bugs/h13-huge-duration.md)
- [H14: a listing that broke off was not repeated](bugs/h14-listing-cut-short.md)
- [H14 and T4: `admin` and `replay` gave up after one slow `status`](bugs/h14-one-slow-status.md)
- [H14: roll-ups stopped after `reset-time`](bugs/h14-roll-ups-after-reset-time.md)
- [H15: with 65,535 shards, one crash stalled commits for 18 s](bugs/h15-many-shards.md)
- [H15: `reset-time` turned files away, and could hang](bugs/h15-reset-time.md)
- [H16: a report's memory grew with its range](bugs/h16-report-memory.md)
- [H16: sorters passed the budget, and a pcapng cost its size times its interfaces](bugs/h16-sorters-and-interfaces.md)

### Security

- [S1: a flood on one pair of ports stalled a shard](bugs/s1-flood-on-one-key.md)
- [S2: lone ACKs and resets evicted real connections](bugs/s2-flood-of-strays.md)
- [S3: a retired tap's key could fill a node's memory and move its time](bugs/s3-retired-key.md)
- [S4: unfinished HTTP requests used up a node](bugs/s4-unfinished-requests.md)
- [S5: anything that looked like a tunnel was believed](bugs/s5-forged-tunnels.md)

### Tests that failed by chance

- [T1: the test of links with real TCP failed by chance](bugs/t1-links-test.md)
- [T2: a tampering could go uncaught by chance](bugs/t2-tamperings.md)
- [T3 and W12: a finished tap's counters stayed stale](bugs/t3-stale-final-counters.md)

### From the work on speed

- [R1: folding made right counts wrong](bugs/r1-folding-spoiled-counts.md)
- [R2: a node believed a run's count of packets](bugs/r2-slice-counts-believed.md)
- [R3: a batch's slices took a node past its memory budget](bugs/r3-batch-beyond-the-budget.md)
- [R4: two late mirrors that 0209a84 found were missed](bugs/r4-late-mirrors-missed.md)
- [R5: a late mirror was missed in a connection that is picked up midway](bugs/r5-late-mirror-midway.md)

### Found on the way

- [`abandon` threw away what a starting node held](bugs/abandon-before-a-holder-joins.md)
- [What followed a partial connection's reset was whole](bugs/after-a-partial-reset.md)
- [Agents called a moved cluster's old address for ever](bugs/agents-after-all-nodes-move.md)
- [One unreadable sector kept a node down](bugs/bad-sector-in-the-raft-log.md)
- [Every bound in `tcp` and `conntrack`](bugs/bounds-of-the-tracker.md)
- [Captures that stop or start under a second apart](bugs/captures-that-stop-apart.md)
- [A node whose clock was a few seconds behind exported too late in a stall](bugs/clock-a-few-seconds-behind.md)
- [Clock steps that were neither corrected nor a gap](bugs/clock-steps-that-hide.md)
- [Large captures' clocks were compared only near their start](bugs/clocks-compared-only-at-the-start.md)
- [A node with a longer `commit-interval` than the leader's was fenced](bugs/commit-interval-rolled-out.md)
- [A late mirror's copy of a retried SYN counted as a retransmission](bugs/copy-of-a-retried-syn.md)
- [Packets that a finished feed had counted went to a `lost` spool](bugs/counted-packets-in-a-lost-spool.md)
- [Frames before a failed checksum were believed](bugs/damaged-compression.md)
- [One flipped bit in a data directory's owner file kept the node down](bugs/damaged-owner-file.md)
- [A mirror of short connections went dark without a gap](bugs/dark-among-short-connections.md)
- [A mirror that went dark just after its agent's restart had no gap](bugs/dark-just-after-a-restart.md)
- [Restarting an agent ended a dark mirror's gap](bugs/darkness-and-restarts.md)
- [Times after the year 9999 could abort a command](bugs/dates-beyond-9999.md)
- [The fault test checked no deadline before a takeover](bugs/deadlines-before-a-takeover.md)
- [When all disks turn slow, one node can be fenced (open)](bugs/disks-that-all-turn-slow.md)
- [Distant nodes caught up too slowly after a cut, and exported nothing early](bugs/distant-nodes-catch-up-late.md)
- [Draining two of three nodes never ended](bugs/draining-two-of-three.md)
- [A drop before the first frame hid a late start](bugs/drop-before-the-first-frame.md)
- [A frame's drop count marked too little when several interfaces were one tap](bugs/drop-count-among-interfaces.md)
- [Drops after a clock step were marked at the wrong time](bugs/drops-after-a-clock-step.md)
- [What a held-up capture tool dropped was no gap](bugs/drops-behind-a-backlog.md)
- [`report taps` booked refusals and drops on the next minute, and lost some in a restart](bugs/drops-booked-on-the-next-minute.md)
- [An idle link's next empty capture was turned away](bugs/empty-capture-again.md)
- [`records` called expired files missing if their folders were left](bugs/empty-folders-after-expiry.md)
- [A capture that started late or ended early among short connections had no gap](bugs/ends-among-short-connections.md)
- [`verify --extract` wrote its sample into the sink that it read](bugs/extract-into-the-sink.md)
- [A slow failover made a long wait's busy connections late](bugs/failover-as-busy-connections-come-due.md)
- [A failover between distant sites fenced healthy nodes, and the new leader stepped down](bugs/failover-between-distant-sites.md)
- [A failover made `analyze` shift a sound clock](bugs/false-offsets-from-a-failover.md)
- [A rotation's file that was cut before its first frame ended left no gap](bugs/file-cut-in-its-first-frame.md)
- [`status` took a late file for one on time, after a hung sync](bugs/file-dated-before-it-appeared.md)
- [A tap that had finished a recording was never waited for or missed again](bugs/finished-taps-in-the-next-run.md)
- [Eleven lines of fixes could be switched off, and no test failed](bugs/fixes-that-no-test-covered.md)
- [The cluster collapsed when the sink came back after a long outage](bugs/flood-of-reports-after-a-sink-outage.md)
- [A node with a full disk was chosen to make new copies, and nobody took its place](bugs/full-disk-chosen-for-new-copies.md)
- [`report taps` booked a gap's first seconds on the next minute](bugs/gap-booked-on-the-next-minute.md)
- [`report taps` put a gap during a sink outage in the wrong minute](bugs/gap-in-a-sink-outage.md)
- [`/health/data` passed while a live tap had one gap after another](bugs/gaps-that-health-did-not-show.md)
- [Descriptors and an agent's memory grew in soaks](bugs/growth-in-soaks.md)
- [A guessed shift of sequence numbers counted bytes twice](bugs/guessed-shift.md)
- [Runs of the fault test with half-working faults](bugs/half-working-runs.md)
- [After one slow upload, a node that was cut from the sink got no help in time](bugs/head-start-after-a-slow-upload.md)
- [A node without a vote passed `/health` while shards were stopped](bugs/health-without-a-vote.md)
- [A live pipe that was held up gave whole wrong records](bugs/held-up-pipe.md)
- [A holder that had lost its copy, and could not write it again, still counted](bugs/holder-that-cannot-write-its-copy-again.md)
- [A host's own frames ended a dark mirror's gap, in files and pipes](bugs/hosts-own-frames.md)
- [An interface of a large pcapng that stopped for good had no gap](bugs/interface-that-stops.md)
- [`records --joined` and DuckDB's view gave different rows](bugs/joined-rows-that-differ.md)
- [The new only voter waited for the retired one](bugs/last-voter-waits-for-the-retired.md)
- [`status` could not tell a stalled tap from one that was cut off](bugs/late-count-after-a-stall.md)
- [Records that were on time counted as late after quick restarts](bugs/late-count-in-a-restart-loop.md)
- [`status` dated a file by its second upload](bugs/late-for-a-second-upload.md)
- [A route change passes for a late start where ports are reused](bugs/late-start-at-a-route-change.md)
- [A leader on a narrow link kept its office, and held up every shard](bugs/leader-on-a-narrow-link.md)
- [A leap in capture time had all dormant connections written in one commit](bugs/leap-in-time-passes-the-budget.md)
- [An agent logged ten lines a second while a node waited to join](bugs/log-of-a-node-that-waits.md)
- [What long runs of the property tests and the simulator found](bugs/long-property-runs.md)
- [A retransmission that crossed two taps counted as lost between them](bugs/loss-between-taps-of-two-ttls.md)
- [A mirror that flapped and then went dark had no gap](bugs/mirror-that-flaps.md)
- [A tap that most nodes went on without was `live` in `status`](bugs/missing-tap-that-the-leader-hears.md)
- [A leader's death late in a stall marked later records `tap_behind`](bugs/needless-tap-behind.md)
- [A new cluster on an old sink changed an old minute's report](bugs/new-cluster-changes-the-past.md)
- [New nodes that heard no tap outvoted the old ones, and were given shards](bugs/new-nodes-that-hear-no-tap.md)
- [A node on a lossy link got its shards back over and over, and was excused while they stood still](bugs/node-on-a-lossy-link.md)
- [A node that was started before `add-node` had answered exited](bugs/node-started-before-it-is-added.md)
- [A retired node that woke gave agents old addresses](bugs/old-addresses-from-a-retired-node.md)
- [A disk from its time as the only voter ran the old cluster by itself](bugs/old-disk-of-a-lone-voter.md)
- [A node of 0209a84 started on upgraded data](bugs/old-node-on-upgraded-data.md)
- [A live replay of old captures stopped all commits](bugs/old-replay-outnumbers-live-taps.md)
- [A cluster of two stops while its drained node is off (open)](bugs/one-of-two-nodes-is-off.md)
- [Moving one of two voters stopped the cluster](bugs/one-of-two-voters-moves.md)
- [Records depended on the order in which taps were declared](bugs/order-of-declared-taps.md)
- [The outbox kept the limit of a disk that was full at the start](bugs/outbox-limit-of-the-start.md)
- [An agent that is paused as it seals a batch makes its records late (the count is fixed)](bugs/paused-as-it-seals.md)
- [A paused recording was taken over by the agent that waited its turn](bugs/paused-recording-taken-over.md)
- [`records --joined --to` left out the piece after a `fin`](bugs/piece-after-a-close.md)
- [`report taps` gave 0 drops for a pipe that had not told any](bugs/pipe-drops-read-as-zero.md)
- [A pipe's agent went by its file's `max-lag`](bugs/pipe-ignored-max-lag-in-force.md)
- [A live pipe whose clock was a little behind gave whole wrong records](bugs/pipe-with-a-slow-clock.md)
- [Promises that had become weaker since 0209a84](bugs/promises-that-had-become-weaker.md)
- [A proxy that kept source ports passed for the agent's host](bugs/proxy-that-keeps-ports.md)
- [A quiet pipe's agent was given up on before `max-lag` was over](bugs/quiet-pipe-has-less-than-max-lag.md)
- [Retransmissions with random IP IDs passed for copies](bugs/random-ip-ids.md)
- [A tap that was fed again after Ctrl-C stopped all commits for good](bugs/refeed-after-an-announced-end.md)
- [An admin command could be called refused, and then apply](bugs/refused-and-yet-applied.md)
- [A recording's refused first packets left no gap](bugs/refused-start-of-a-recording.md)
- [Packets were refused within `max-lag`](bugs/refused-within-max-lag.md)
- [A replaced node that woke kept its successor from having shards](bugs/replaced-node-wakes.md)
- [A replaced voter that woke still voted, so a cut gave two leaders](bugs/replaced-voter-still-votes.md)
- [Reports do not say that `abandon` gave up summaries of their time](bugs/reports-after-abandon.md)
- [A tap that was cut off by resets was taken for dead](bugs/reset-taken-for-a-dead-agent.md)
- [A node that restarted in a stall exported nothing early, if that tap had once been given up on](bugs/restart-in-a-stall-after-a-give-up.md)
- [A frozen shard that was resumed could lose its connections](bugs/resumed-shard-drops-its-deltas.md)
- [A file that was resumed with other companions was told that lost packets were counted](bugs/resumed-without-its-clock-step.md)
- [A node that was retired while it was cut off never exited](bugs/retired-while-cut-off.md)
- [A tap could be retired as of a time long past](bugs/retirement-dated-in-the-past.md)
- [The capture rings could overflow in a pause shorter than `max-lag`, at any rate](bugs/ring-shorter-than-max-lag.md)
- [Whole records that an eviction on the same ports had changed](bugs/rivals-of-an-evicted-connection.md)
- [A complete rotation that changes file in a long pause was partial](bugs/rotation-in-a-pause.md)
- [Rotations of light links were split, or had the wrong gaps](bugs/rotations-of-light-links.md)
- [After `reset-time`, `report taps` multiplied a tap's gaps](bugs/samples-of-two-runs.md)
- [A second cluster could be founded once the nodes' marks had expired](bugs/second-cluster-after-marks-expire.md)
- [A second signal killed an agent before it had spooled](bugs/second-signal.md)
- [Seed 1710092: the simulator called a rightly idle record wrong](bugs/seed-1710092.md)
- [Seed 20309: the simulator lost answers that TCP would have sent again](bugs/seed-20309.md)
- [Seed 4340618: a give-up that the simulator called needless](bugs/seed-4340618.md)
- [Seed 4501049: a record named a tap that had long ceased to hold it up](bugs/seed-4501049.md)
- [Seed 4640180: the simulator held records to a timeout that was ordered after them](bugs/seed-4640180.md)
- [A rotation into files of a few seconds can have needless gaps, or be split](bugs/short-files-of-a-rotation.md)
- [In a rolling move away from a sink that was down, the last node published there](bugs/sink-moved-during-its-outage.md)
- [A node that was away while the sink was moved published to the old one](bugs/sink-moved-while-a-node-is-away.md)
- [`--site` gave a site what its tap had seen at another](bugs/site-given-a-moved-taps-traffic.md)
- [`--site` denied a site that `--by site` showed](bugs/site-that-a-tap-has-left.md)
- [A node whose clock was behind exported nothing early in a stall](bugs/slow-clock-without-a-vote.md)
- [One stutter slowed fencing for a minute](bugs/slow-fencing-after-a-stutter.md)
- [A slow name look-up stopped new links to S3, and `status`](bugs/slow-look-up-for-s3-and-status.md)
- [A slow name look-up stopped all new links](bugs/slow-name-look-up.md)
- [A small node among large ones passed its budget after a failover](bugs/small-node-among-large.md)
- [An agent did not notice a reader of its spool on another host](bugs/spool-read-over-nfs.md)
- [`analyze` merged the spools of taps whose names have a dot](bugs/spools-of-dotted-names.md)
- [A single voter that was given a stale log blamed the network](bugs/stale-log-for-a-single-voter.md)
- [A failover took 4.2 s after a leader's second term](bugs/stale-stutter.md)
- [Restarting the pipe agent of a standby link made it missing for good](bugs/standby-pipe-dark-for-good.md)
- [A step back at the end of a file has the next file left out](bugs/step-at-the-end-of-a-file.md)
- [A stray timestamp on a file's first frame split a rotation](bugs/stray-at-the-start-of-a-file.md)
- [A third site that had yet to start let one full disk stop all commits](bugs/third-site-yet-to-start.md)
- [Two early records of one connection are two first pieces](bugs/two-early-records-of-one-connection.md)
- [Two simulator seeds in which `status` showed too little lateness](bugs/two-seeds-that-count-too-little.md)
- [Two of 12,000 new seeds failed](bugs/two-seeds-that-fail.md)
- [Two taps with the same wrong clock outvoted a new lone node](bugs/two-wrong-taps-and-a-lone-node.md)
- [A retry was told that the packets of a file which nobody had read were counted](bugs/unread-file-called-counted.md)
- [A file could be acknowledged in a folder that was not durable](bugs/unsynced-sink-folder.md)
- [`verify --gaps` failed sound records](bugs/verify-gaps-false-alarm.md)
- [The SQL views counted a connection twice while the sink grew](bugs/views-on-a-running-sink.md)
- [A new voter that refused to start had been given its vote](bugs/vote-for-a-node-that-refuses-to-start.md)
- [`init` put three of five voters in one of three sites](bugs/voters-in-one-site.md)
- [A node's window was taken for a tap's narrow link](bugs/window-taken-for-a-narrow-link.md)
- [Writes to a sink's directory that never returned stopped publishing, or filled a node's memory](bugs/writes-to-a-dead-mount.md)
- [`feed_gap_ms` was far too small after a buffer overflowed](bugs/feed-gap-too-small.md)
- [After `abandon`, records named healthy recorded taps as missing](bugs/abandoned-shard-blames-a-recording.md)
- [A sink that the cluster had left vouched for an old disk](bugs/a-left-sink-vouches-for-an-old-disk.md)

### Found in 0.7.0, or in its fixes

- [An agent went by its own `max-skew`](bugs/a-taps-own-max-skew.md)
- [A table that was restored from a backup stayed short](bugs/restored-table-stayed-short.md)
- [A sink that had lost a file became a table that passed for whole](bugs/lost-file-shipped-as-whole.md)
- [A dropped table's cursor vouched for the new table](bugs/old-cursor-vouched-for-a-new-table.md)
- [The statement of a finished cluster or shipper held for ever](bugs/finished-statements-never-aged.md)
- [A search without the key took a real address for a pseudonym](bugs/real-address-taken-for-a-pseudonym.md)
- [A shipper's `--name` vouched for another topic](bugs/name-vouches-for-another-topic.md)
- [Damage to a running node's Raft log or `pieces/` went unnoticed](bugs/raft-log-damaged-while-running.md)
- [A link's ranking counted a connection twice if its ports were reused](bugs/ranking-of-reused-ports.md)
- [Receipts vouched for another table, and a running share missed their withdrawal](bugs/receipts-of-another-table.md)
- [`CrosstapSynFlood` did not fire for a flood that was all evicted](bugs/evicted-flood-raised-no-alert.md)
- [Reports did not miss summaries whose records had expired](bugs/summaries-that-outlive-their-records.md)
- [A reroute during a stall listed links that no packet had crossed](bugs/reroute-makes-a-link.md)
- [`report gaps` said `ongoing` for up to 19 s after a tap's return](bugs/gap-ongoing-too-long.md)
- [Readers did not notice that `connections/` or `summaries/` alone was unmounted](bugs/one-folder-unmounted.md)
- [A late file took 101 s to ship from a slow store](bugs/slow-store-slows-the-sweep.md)
- [`ship` refused to start just after its cursor was deleted from SeaweedFS](bugs/emptied-cursor-in-a-bucket.md)
- [Handshakes from just before `abandon` counted as failed, unmarked](bugs/handshakes-before-an-abandon.md)
- [A handshake that succeeded left its retries in the row of its first taps](bugs/retries-stay-with-the-first-taps.md)
- [Retries of a SYN passed for a handshake that succeeded](bugs/retries-pass-for-a-success.md)
- [A paced download hid a rise of the RTT (N15)](bugs/rise-that-pauses-hide.md)
- [A needless retransmission counted as two](bugs/needless-retransmission-counted-twice.md)
- [Copies with shifted timestamps counted as packets](bugs/shifted-timestamps-in-midstream.md)
- [A mirror's late copy of a SYN-ACK counted as a retransmission at a second tap](bugs/late-copy-of-a-syn-ack-in-series.md)
- [After a wait, a connection's pieces did not add up](bugs/early-records-did-not-add-up.md)
- [A retransmission that a mirror dropped cancelled a link's loss](bugs/dropped-retransmissions-in-series.md)
- [A clock error that began and ended marked nothing](bugs/clock-error-that-begins-and-ends.md)
- [Wrong figures for a link whose taps' clocks differ](bugs/links-with-clock-offsets.md)
- [Four small miscounts that 0.8.0's first fixes left or caused](bugs/rests-probes-and-retried-answers.md)
- [Agents obeyed a retired node](bugs/agents-obeyed-a-retired-node.md)
- [Answers passed for whole while files waited in the outbox](bugs/answers-while-files-wait.md)
- [Tables of autonomous systems were misread](bugs/as-tables-as-saved.md)
- [One link that led nowhere failed its folder's listing, and so stopped all shipping](bugs/broken-link-failed-a-listing.md)
- [A restarted agent threw its busy mark away](bugs/busy-mark-is-outranked.md)
- [`check-upgrade` said safe for a new agent that could never take over](bugs/check-upgrade-trusted-any-successor.md)
- [A ClickHouse user's profile cut searches short, doubled rows or forbade searching](bugs/clickhouse-profile-cuts-or-doubles.md)
- [A small step of a pipe's clock marked nothing](bugs/small-steps-in-a-pipe.md)
- [The drift of files' clocks passed for a change of the RTT](bugs/clocks-that-drift.md)
- [Readers did not miss a commit whose files were all gone](bugs/commit-with-no-file-left.md)
- [A comparison lost a flood's figures, and rows by hour shortened a gap](bugs/compared-prefixes-and-hour-rows.md)
- [The console took any number of guesses, and fell back on the administrator's key](bugs/console-guesses-and-admin-key.md)
- [Copying the old sink after a move could skip a folder](bugs/copy-of-a-sink-skipped-a-folder.md)
- [A node that was cut off gave a revoked key its open connections](bugs/cut-off-node-answers-a-revoked-key.md)
- [One changed bit in a tap's credentials split connections](bugs/damaged-hash-key.md)
- [A flipped bit in `nodes/NAME.keep` could shorten that node's period](bugs/damaged-note-of-periods.md)
- [One flipped bit in `revoked.pem` kept a node down](bugs/damaged-revocations-keep-a-node-down.md)
- [A sound link was called dead while its far tap was dark](bugs/dead-link-behind-a-dark-tap.md)
- [The slowest servers vanished from a long report](bugs/digests-drop-servers.md)
- [Digests hid files that were copied in, or published after `reset-time`](bugs/digests-hid-new-files.md)
- [`report taps` lacked drops if every node restarted during a sink outage](bugs/drops-forgotten-in-an-outage.md)
- [After a wait, a connection's pieces can add up to too much](bugs/early-counts-that-are-taken-back.md)
- [A change of leader resolved and repeated alerts](bugs/election-resolves-alerts.md)
- [`move-sink` took an emptied bucket for another cluster's](bugs/emptied-bucket-refused.md)
- [`records --established` listed the later pieces of failed handshakes](bugs/established-lists-later-retries.md)
- [A lone node admitted an expired key whose holder claimed an earlier time](bugs/expired-key-at-a-lone-node.md)
- [A failover still made `analyze` shift a sound clock](bugs/failover-shifts-a-sound-clock.md)
- [A Fast Open SYN that was lost between two taps counted as two losses](bugs/fast-open-syn-lost-twice.md)
- [`CrosstapSynFlood` fired because the share that succeeds was unknown](bugs/flood-alert-on-an-unknown-share.md)
- [After `reset-time`, reports called live taps missing, and `/metrics` stayed in the future](bugs/future-gaps-after-a-reset.md)
- [A gap that a live tap found late began only then](bugs/gaps-that-are-found-late.md)
- [The host's connections made the port pass for busy](bugs/hosts-connections-make-the-port-busy.md)
- [The tap's own host ended or hid a dark mirror's gap](bugs/hosts-frames-hide-darkness.md)
- [Seen from the server alone, a connection that waited after its handshake counted twice](bugs/idle-after-handshake-one-way.md)
- [A power cut soon after `init` emptied its files](bugs/init-not-synced.md)
- [An interface that returned under its old index left the agent deaf](bugs/interface-back-under-its-index.md)
- [A joined search of a table of pseudonyms found no customer](bugs/joined-search-of-pseudonyms.md)
- [The new Kafka client lacked gzip, and trusted fewer authorities](bugs/kafka-client-regressions.md)
- [Under a Kafka quota every throttled batch was sent again, and three set-ups did not work](bugs/kafka-client-repeats-and-stalls.md)
- [Catching up after a site cut filled the links, and made records late](bugs/catching-up-fills-the-links.md), mended only in part
- [After a site cut, repeated proposals filled the leader's link](bugs/repeated-proposals-fill-the-leaders-link.md)
- [When a site cut healed, its taps took seconds to connect](bugs/handshakes-when-a-cut-heals.md)
- [Records that came due just after a wait waited for a slow node's next step](bugs/due-just-after-a-wait.md)
- [`status` counted too few late records after a long site cut](bugs/late-count-after-a-long-cut.md)
- [`status` counted too few late records after an agent was killed on a narrow link](bugs/late-count-of-a-killed-agents-backlog.md)
- [A handshake that succeeded in a later piece kept its packets among the failed ones](bugs/late-handshake-stays-failed.md)
- [A leader that alone lost its sink hid drops and stopped the traffic metrics](bugs/leader-without-its-sink.md)
- [One cut link cost two sites' packets, and a cool-down blamed sound taps](bugs/link-between-two-sites.md)
- [What a link lost of connections that pause was booked after the taps](bugs/link-loss-of-pausing-connections.md)
- [A switched link took the opposite direction's segments](bugs/link-takes-the-opposite-traffic.md)
- [A node kept its old prefix list for good](bugs/lists-never-read-again.md)
- [A dead link's loss was booked on the sound link that took over](bugs/loss-on-the-link-that-takes-over.md)
- [Merged datagrams hid a named tunnel's TCP](bugs/merged-datagrams-hide-tcp.md)
- [A resend that covered a hole and later bytes moved the loss behind the taps](bugs/merged-resend-moves-the-loss.md)
- [A mirror that failed just after a pause passed for a quiet link](bugs/mirror-fails-after-a-pause.md)
- [`move-sink` accepted a running cluster's sink, and retention deleted that cluster's records](bugs/move-into-another-clusters-sink.md)
- [A new agent waited for tunnels that were only traffic](bugs/new-agent-awaits-tunnels-in-vain.md)
- [A reload, a move or a retirement ended a dead mirror's gap](bugs/new-agent-forgets-a-busy-mirror.md)
- [Every RTT from an NFLOG capture was wrong](bugs/nflog-times-are-the-batchs.md)
- [A node on a link of 0.7 Mb/s never caught up](bugs/node-on-a-very-slow-link.md)
- [Nodes went on in an older copy of the sink, or took the real one for such a copy](bugs/older-copy-of-the-sink.md)
- [Readers called a commit missing that had been removed by age, or was in the old sink](bugs/oldest-commit-called-missing.md)
- [`ship --once` exited with 0 without having delivered](bugs/once-exits-0-undelivered.md)
- [A dead mount, a broken link or a few bad objects held up all shipping](bugs/one-bad-file-stops-shipping.md)
- [One of a tap's two ERSPAN mirrors failed, and the gap was 2 s](bugs/one-of-two-mirrors.md)
- [The only voter's old disk lost acknowledged commits](bugs/only-voters-last-commits.md)
- [Miscounts of ordinary TCP](bugs/ordinary-tcp.md)
- [A leader swept by a node's earlier period of retention](bugs/outdated-note-of-periods.md)
- [Overlapping spools counted twice](bugs/overlapping-spools-counted-twice.md)
- [A pause of a live agent put its frames out of order](bugs/pause-within-a-poll.md)
- [`--explain` and the console understated the payload](bugs/payload-short-by-loss-before-the-tap.md)
- [A sound pipe of two interfaces was nearly all gap](bugs/pipe-of-two-interfaces.md)
- [The time in which a pipe's tool was down was no gap](bugs/pipes-tool-restarts.md)
- [The console ranked customers without logging it](bugs/ranking-missing-from-the-log.md)
- [Subscribers' real addresses were shipped in spite of pseudonyms](bugs/real-addresses-among-pseudonyms.md)
- [Receipts vouched for rows that the target no longer had](bugs/receipts-outlive-their-rows.md)
- [`node` and `analyze` died if their call about huge pages was refused](bugs/refused-call-about-huge-pages.md)
- [A shipper whose registration had vanished or was damaged lost files to retention](bugs/registration-vanishes-or-is-damaged.md)
- [After IPv6 path MTU discovery, the resent flight was taken for copies](bugs/resends-after-mtu-discovery-taken-for-copies.md)
- [A resent single byte whose ACK had passed the tap was taken for a keep-alive](bugs/resent-byte-taken-for-a-keep-alive.md)
- [A resent single byte passed for a keep-alive in two more places](bugs/resent-single-bytes.md)
- [Among three taps, a sound link was called dead, and a dead one was not](bugs/sound-link-dead-behind-a-dead-one.md)
- [A flight that was resent past new taps was not counted](bugs/flight-resent-past-new-taps.md), mended only in part
- [With three taps in series, a dead link's loss reaches sound links](bugs/three-taps-and-a-dead-link.md), mended only in part
- [A timeout became an RTT sample](bugs/rtt-across-a-retransmission.md)
- [`restart safe` beside a disk that failed every read](bugs/restart-safe-with-an-unreadable-disk.md)
- [After `reset-time`, retention deleted every new record](bugs/retention-after-a-reset.md)
- [Retention deleted an operator's files by the ends of their names](bugs/retention-deleted-foreign-files.md)
- [Retention deleted unshipped files in a move, and when a shipper registered during a sweep](bugs/retention-missed-a-shipper.md)
- [The rings dropped frames although they had room](bugs/rings-dropped-frames-with-room.md)
- [`revoke` succeeded with a minority, and a hung write of revocations blocked renewals](bugs/revocation-by-an-outdated-file.md)
- [The rings held under half of the promised frames unless those were plain TCP](bugs/rings-hold-half.md)
- [Restarts, retirements and upgrades were called safe when they were not](bugs/safe-steps-that-were-not.md)
- [A search of ClickHouse cannot tell that files were never shipped](bugs/search-of-a-table-that-lacks-files.md)
- [A node that fell ever further behind kept its shards](bugs/node-that-trails-but-moves.md)
- [Searches, the outbox's list and tables of autonomous systems passed the memory budget](bugs/searches-and-lists-beyond-the-budget.md)
- [A leader's roll-up took a small node past its memory budget](bugs/roll-ups-beyond-the-budget.md)
- [The program's code outgrew its reserve](bugs/code-outgrew-its-reserve.md)
- [A needless retransmission at a change of route was loss on a sound link](bugs/needless-repeat-at-a-reroute.md)
- [`restart safe` although the nodes that would stay could not store each other's copies](bugs/restart-safe-beside-a-slow-store.md)
- [The console answered look-ups that it had not logged](bugs/look-ups-that-were-not-logged.md)
- [A pack file with a damaged index passed for a copy](bugs/damaged-index-of-a-pack-file.md)
- [A data directory that was cleared under a running node was only half mended](bugs/cleared-data-directory.md)
- [A sink that was restored from a backup read as whole after `move-sink`](bugs/restored-sink-read-as-whole.md)
- [A shipper of 0.7.0 sent the new negative counts as null](bugs/old-shipper-nulls-negative-counts.md)
- [A record was glued to the line that an earlier run had cut short](bugs/record-after-a-cut-line.md)
- [Under the systemd units, only the first revocation was stored](bugs/second-revocation-under-the-units.md)
- [Two targets shared one cursor's receipts](bugs/one-cursor-for-two-targets.md)
- [One erased row made a whole block come twice](bugs/erased-row-doubles-a-block.md)
- [A search of ClickHouse said nothing of a range that had expired](bugs/expired-range-of-a-table.md)
- [`check-upgrade` let an only voter stop while its sink was away](bugs/upgrade-without-the-sink.md)
- [What the fix for a restored table left, or caused](bugs/after-a-restored-table.md)
- [Timestamps that tick slowly voided a steady RTT](bugs/slow-timestamps-voided-a-steady-rtt.md)
- [Readers learnt of stuck files up to 2 s after their deadline](bugs/stuck-files-were-told-late.md)
- [One disk with slow reads held up the failover of sound nodes](bugs/slow-reads-hold-up-sound-nodes.md)
- [Paused shards never returned beside a late tap](bugs/late-tap-keeps-shards-paused.md)
- [A storm of repeats in an old connection was analysed in full](bugs/storm-in-an-old-connection.md)
- [A congested link between two sites makes records partial or late](bugs/congested-link-between-two-sites.md) (open)
- [A second cut soon after a first made records late](bugs/second-cut-makes-records-late.md)
- [A sink that was unmounted for a moment gave short answers with status 0](bugs/short-answers-from-an-unmounted-sink.md)
- [A blackout of 6 to 9 s was a dead spell only at some times](bugs/short-blackouts.md)
- [A switch's own frames, a stray frame, a router's interfaces and a bond hid missing traffic](bugs/sources-that-were-not-watched.md)
- [A lost segment that was resent in two parts counted as two losses](bugs/split-resend-doubles-the-loss.md)
- [A read-only or hung spool disk held up takeovers and stops](bugs/spool-disk-holds-up-the-agent.md)
- [A power cut could take whole spool files](bugs/spool-names-were-not-synced.md)
- [Spools were wrong while a successor waited](bugs/spools-beside-a-successor.md)
- [A `lost` spool held packets that an agent with another directory delivered](bugs/spools-in-two-directories.md)
- [A tap that stalled briefly as nodes came back lost its backlog](bugs/stall-as-nodes-wake.md)
- [A takeover ended the old agent with an error if the tap's file lacked the leader](bugs/successor-called-only-its-files-nodes.md)
- [A takeover counted frames twice that the two agents had timed differently](bugs/takeovers-counted-movable-frames-twice.md)
- [`retire-tap` was accepted while some shards trailed by over a minute](bugs/tap-retired-while-some-shards-trail.md)
- [After `add-tap` or `reset-time`, finished taps were neither waited for nor missing](bugs/taps-forgotten-between-runs.md)
- [The shipper misread a table's TTL, and called records delivered that it never sent](bugs/ttl-rule-taken-for-retention.md)
- [An unfinished analysis was shipped as if it were whole](bugs/unfinished-analysis-shipped-as-whole.md)
- [A node that died in a write left records that never expired](bugs/unfinished-files-never-expired.md)
- [The shared environment outranked a unit's own, and the package's user has no fixed number](bugs/units-and-the-packages-user.md)
- [The loss report said 0% where the records said unknown](bugs/unknown-retransmissions-counted-as-zero.md)
- [Unreadable frames passed for a working mirror](bugs/unreadable-frames-are-no-gap.md)
- [A ring slot that the kernel left unwritten counted an old packet again](bugs/unwritten-ring-slot.md)
- [An upgrade could lose a packet on a veth, unmarked](bugs/upgrade-lost-a-packet-on-a-veth.md)
- [A lone node forgot its revocations if their file vanished](bugs/vanished-list-of-revocations.md)
