# A lone node admitted an expired key whose holder claimed an earlier time

**Found by** a model that judged the [admitted limits](../admitted-limits.md). A tester, also a model, suspected the retired node's part.

**Cause.** Two clocks must agree that a certificate has expired. A node that heard no other node asked only the holder. And a retired node's clock counted among the nodes', so its key could turn the time back in a cluster of two.

**Fix.** The second clock can be that of any tap, administrator or node on another host that has opened a link since the start. The greeting names the host, since a command on the node's own host shares its wrong clock. Retired nodes' clocks do not count.

An independent check by a model did not accept the proof below for a node that had merely been restarted. So the node also notes on its disk, each minute, the time that both clocks have reached.

**Left, with proof,** which that check accepts for this case. Take a node that has heard nobody on another host since the key expired. In one history its clock is right, and the caller's key has expired and it lies. In the other its clock is ahead, and the caller is honest.
Its clock, its disk and every message can be the same in both. The second caller must be admitted, since no single clock may lock anybody out.

**Tests.** `a_peer_cannot_talk_its_expiry_away_at_a_lone_node_that_has_ever_heard_another_host`, `nor_can_it_after_that_nodes_restart`, `the_time_that_has_passed_outlasts_the_process` and `a_retired_node_cannot_turn_the_time_back`.
