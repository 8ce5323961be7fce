# A replaced voter that woke still voted, so a cut gave two leaders

**Found by** an independent tester of the fixes.

**How it showed.** A hung voter was replaced under its name at another address, and then woke. A cut put it and one voter on one side. Both sides
elected a leader. Of 1,046,502 acknowledged packets 495,145 reached the sink, and 918 records came twice. 0.3.0 does the same.

**Cause.** Callers try the address in their file beside the group's, so that a cluster can move. The old process had the same certificate, and had
never restarted, so the boot rule did not hold it back.

**Fix.** Each call says at which address the caller's group has the node. A process whose own address the group has once had answers only calls for
that address, and the caller then forgets its other addresses (`rpc/seat.rs`). One that has moved, and is not in the group there yet, answers all.

**Not covered.** A voter that is cut off before it hears of the new address still takes the old process for the node, and so does everybody until
`add-node` is given, or if the old host starts on an empty disk with its old file. The old process also still answers a booting node's questions. So
stop it.

**Cost.** A node whose own file keeps its old address is left out, and says so; the manual has always had it restarted with the new file.
`a_voter_is_reached_at_its_new_address` did not, and now does. Each Raft request carries an address more.

**Tests.** `a_voter_that_was_replaced_at_another_address_makes_no_majority`.

**The first version could stop a cluster for good.** A tester of the fixes gave `add-node` a mistyped address, or another name for the same one. The
running voter refused the very entry that needed its vote. Now a process that has itself taken the entry goes on answering, and a caller does without
one only once the new address is committed and there are over two voters (`another_name_for_a_needed_voters_address_stops_nothing`). So an old process
that runs and is reached while `add-node` is given is not shut out either.

**Open.** The same tester gave `add-node` while the old process still led, against the manual's order, and later let its host start again. Its log had
the new address, so it passed for a node that has moved back, and a cut cost 560,000 of 1.04 M acknowledged packets. The two look alike from inside.
Refusing `add-node` while the old address answers would forbid giving a node another name for the same address.
`nor_does_a_replaced_voter_that_knew_of_the_new_address` is expected to fail.
