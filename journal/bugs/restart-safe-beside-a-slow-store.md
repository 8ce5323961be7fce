# `restart safe` although the nodes that would stay could not store each other's copies

**Found by** a tester, a model that wrote none of the code.

**How it showed.** One of three nodes had syncs of 1 to 1.5 s, or a path that dropped large frames. Nothing was late, and `status` said `restart safe`. With another node off for 45 s, records took 42 to 67 s.

**Cause.** The evidence for a disk was its own node's small test, and that for a link its heartbeats. Each node knew that its commits went around that peer, and told nobody.

**Fix.** A node reports the peers that were slow again after it had spared them for 20 s. Without a node, each of the others must have enough disks that are quick for it.
One slow store does not count, or every hiccup and every restart would withhold the go-ahead for half a minute. So the fault shows after about 20 s of commits, and not in an idle cluster or between nodes that exchange no copies.

The tester's script was run again on a development build. Both faults withhold the go-ahead, and with no fault it comes and nothing is late.

Another tester, also a model, drained the slow node. It then got no copies, and was taken for quick 30 s later: records took 37 to 61 s. A node that lags as it is drained now keeps that verdict.
One that turns slow only after its drain is still missed. So was one that was off for 35 s, for its first 20 s back: records then took 62 s. A node that is down now keeps its verdict too.

**Cost.** The go-ahead comes up to 30 s after such a fault has ended. Beside a drained node that lagged, it comes only once that is retired or active again.

**Tests.** `no_restart_is_allowed_that_would_leave_commits_only_a_disk_that_they_go_around`, `a_node_lags_from_its_second_slow_spell_in_a_row_until_it_has_been_quick`, `a_node_that_is_drained_while_it_lags_goes_on_lagging`, `a_node_that_was_off_for_a_while_lags_until_it_has_shown_otherwise`.

## Stores that start again

In the same runs, the sound node committed nothing for 40 s and was fenced, while the slow one went on. Its log had a timeout of the copies' link every 5.6 s.
A node reads no more pack files while its disk has two to write. The kernel ends a link whose window stays shut for 5 s, and all its stores are sent again.

It is open, and no cure was built. Lifting that limit would leave a link in TCP's back-off after a short cut, which is the more ordinary fault. Slow disks are outside the deadline's promise.
`a_store_waits_for_a_peer_whose_disk_is_busy` is the expected failure.
