# A congested link between two sites makes records partial or late (open)

**Found by** an independent tester, a model that wrote none of the code.

**How it showed.** Each of two sites could send the other's node a little less than it had to. Up to a quarter of the records had `tap_behind`, and up to 13% were late, although the third site was idle and heard all taps on time.
That was before early exports [went by the batch's end](../one-origin.md), and the run was not repeated.

**Cause.** Only a tap's silence counts against a node. A tap that trails at one node is taken to have a narrow link of its own, which no move would help.

**Attempt.** [A patch](../experiments/spread-and-busy-second.patch) counts a node as cut off if its slowest tap trails by 5 s more than at another owner. In the simulator that left 369 partial records of 792, with none late either way.
It also fenced a sound node in seed 2,000,084, where the tap's own link is narrow. So it was not kept. To tell the two apart, the leader would need each node's bytes from that tap.

**Test.** `a_congested_link_between_two_sites_marks_nothing_while_the_third_is_idle` is expected to fail.
