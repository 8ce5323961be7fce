# A replaced voter that woke still voted, so a cut gave two leaders

**Found by** an independent tester of the fixes.

**How it showed.** A hung voter was replaced under its name at another address, and then woke. A cut put it and one voter on one side. Both sides
elected a leader. Of 1,046,502 acknowledged packets 495,145 reached the sink, and 918 records came twice. 0.3.0 does the same. With 0.4.0, `add-node` while
the old process still led, and a later start of its host, cost 560,000 of 1.04 M.

**Cause.** The [boot rule](../boot-rule.md) makes one process a safe successor of another, and assumes that the earlier one has died. Nothing made that so.

**Fix** (`rpc/seat.rs`). A process takes a *tenure*, a number above every earlier one of its name, before it asks for its floor. Every request and answer carries it.
- A peer that has heard of a tenure counts no request, answer or report of a lower one. It checks again before it answers, since the successor may have got its report meanwhile.
  The floor rests on all other voters or a quorum of them, so the earlier process is left with no majority.
- Polls and elections pass on all tenures, so a voter that restarts or was away learns them before it can act. The quarantine runs from when the last voter first answered.
- Every node keeps the latest tenures in `DATA/raft/tenures`, and writes them before it gives a report. It waits 0.3 s at most for that, so that a hung disk keeps no other node from starting.
- A process that hears of a higher tenure of its own name exits.

That needs no address, no `add-node` and no disk. But the process that starts last may be the unwanted one. So it leaves the name alone while another answers at the group's address, or
if the group has left an address that its log still shows and the other voters can commit (`boot/claim.rs`). Where those two miss, the wrong process runs, and nothing is lost.

The number is the clock, or the latest known plus one if that is higher.

**Failed attempts.**
- 0.4.0 had each call name the address that it meant. Its first form refused a mistyped address the very vote that would correct it. Its second missed a process that had taken the
  entry with the new address, one on an empty disk, and every voter that had not heard of the move. It is gone.
- At first the peers' tenures were only in memory. An independent tester of the fix restarted the other nodes while the successor was paused, and the old process voted again. A cut then lost
  60,000 to 177,000 acknowledged packets.
- At first a process that had once found its address left stood aside until `add-node`. The same tester moved a voter back and restarted another, which needed its report. So there was no leader for `add-node`.
- Taking a voter out of the group before it may move was not built. It needs a leader, which a cluster that has moved while off lacks, as does one of two voters. And it does nothing
  against a twin that is started without `add-node`.

**An old host's disk.** A process that has not taken the name yet answers a booting voter's questions. If it is an old host, its disk is as one that was rolled back, and with one lost disk beside it a commit
was lost. Refusing every such answer would stop a cluster whose voter has moved back. Now a report names its process's address, if its log has had the node there. Where the group has left that address,
the disk counts as lost, but only beside one that is empty or damaged. If those are most, the voters wait for the successor or for `--force-vote`, also if the voter had only moved back with its disk.
`an_old_host_does_not_answer_for_its_silent_successor_…` was an expected failure. An old host at the group's own address, or beside a disk that was rolled back unseen, still cannot be told.

**Not covered.** Each of the first three has a test that is expected to fail, and nothing is left to try for them.
- Two copies of the only voter that reach no common node. Each is a quorum, and sees just what it would if the other were dead, when it must go on (`only_one_of_two_copies_…`).
- If all other running nodes lose the file, or crash before a slow disk has written it, while the successor is silent, the old process counts again (`…_though_all_others_lose_their_tenures`).
  No node that can be reached then knows that a successor has run. The log may show a new address, but so it does if `add-node` was given and the successor never started, and that voter is needed.
  Keeping tenures in the log would take a commit before a voter may start, which a cluster without a leader cannot give.
- If the clock has gone back and all voters have lost the file, a new process can get a lower number than one that hung through all that, or that a learner remembers.
  It then exits once. The hung one is as a virtual machine that was rolled back with its memory. Nothing that the new process can read tells it of the higher number
  (`a_successor_keeps_its_seat_though_the_clock_…` in `rpc/seat.rs`).
- The model check has one process for each voter. The argument above is reasoned and tested, not modelled.

**Cost.** A start takes a second round of questions and a call to the node's own address: up to 1.5 s if that is dropped, and 3 s after a move from a host that is silent. Each heartbeat
carries two tenures, and each start costs every node a small write. Voters that restart wait for a silent successor, as for any silent voter. The wire changes, and the log does not. A node that is restarted with its former address stays out until `add-node` or until the others need it, even if the new one is another name for it.

**Tests.** Six in `tests/consensus/twins.rs` were seen to fail first. `nor_does_a_replaced_voter_that_knew_of_the_new_address` was an expected failure, and passed unchanged. It
now tries one commit, like its sibling, since twelve that fail take a minute. The tester's history kept all 5,025 records, none late.

**Since 0.6.0.** The first three cases under *Not covered* are closed: [tenures are in the log, and the only voter proves its seat](../seats-in-the-log.md).
