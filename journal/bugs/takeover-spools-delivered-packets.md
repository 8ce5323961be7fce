# A takeover on starved cores left a spool of delivered packets

**Found by** CI, once, in `takeovers_on_a_busy_port_count_every_frame_once_and_leave_no_partial_record_through_xdp`.

**How it showed.** With fourteen such tests on two cores, 7 of 42 old agents spooled up to 2 s of packets as `unanswered`. They had left none of those to their successor.

**Cause.** A successor tells the nodes four times a second from when on it has every packet, and they pass the latest word on to the old agent. If its capture was held up, its first whole batch was committed by the time it had sealed it.
It then took over at once, and its latest word was still that it had nothing. The first guess, that the nodes had answered slowly, was wrong for these runs.

That guess names a second way, found by reading. The old agent ended at the first node's farewell, although another might still owe it acks. And a node that learned of a commit and of the takeover together said farewell first.

**Fix.** A successor sends that word once more, just before each hello. A replaced agent waits, for up to 15 s, until what its successor lacks is answered or every node has said farewell. A node sends its acks first.

Then none of 56 such runs spooled. In 12 of them, at a load average over 100, the test's own sender fell 10 s behind and gave up, as it had before. One test takes 5 CPU-seconds in its 20 s, and compilers shared those cores. A later 28 runs all passed.

**Test.** `each_node_hears_from_when_a_successor_is_whole_before_it_hears_its_hello` and `a_replaced_agent_waits_for_the_nodes_that_may_yet_answer_what_its_successor_lacks`. The node's order has none.

**Cost.** None. The messages are unchanged.
