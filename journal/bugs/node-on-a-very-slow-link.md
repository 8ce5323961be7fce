# A node on a link of 0.7 Mb/s never caught up

**Found by** an outside check, by a model that read the code. It was then reproduced.

**How it showed.** A node that lacked 400 kB of the Raft log had not got them after a minute.

**Cause.** A request holds up to 1 MiB, has a fixed time, and was repeated at the same size.

**Fix.** After one runs out of time, the next has a quarter of its entries. Each quick answer doubles that.

**Cost.** After a long cut, catching up takes up to eight more round trips. A snapshot still has a fixed 10.5 s, which at that speed carries under 1 MB. That is reasoned, and no fix was tried.

**Test.** `a_node_catches_up_on_a_link_that_is_too_slow_for_a_whole_request`.
