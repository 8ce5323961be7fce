# A tap could be retired as of a time before its order

Suspected by an independent tester of the operator's tools, and reproduced by its fixer. Testers of the fixes found what those had left.

## How it showed
With a `max-lag` of 10 minutes and a `resume-window` of 5 s, an agent was frozen, and its tap retired 32 s later. Connections that began up to
17 s before the order were whole without that tap. With all agents paused and the node restarted, the retirement was dated 102 s back.

## Cause
A retirement holds from the committed position. That always trails by a batch or two, and stands still while the cluster waits for a tap.

## Fix
The leader keeps the order until the position has passed the time at which it was given (`node/retirement.rs`). A sound tap's packets are counted until then.
A silent one is given up on, which marks that time. For a tap that has broken off, every shard must have got there, since each ceases to miss it from where it stands.

The order's time is the clock's, unless the taps replay old traffic. A node that has heard no tap since its start knows that from the lag that its shards were committed with.
Its idea of the present then lacks the time for which it was down, so the order also moves on the taps that are given up on already. Or no tap could be retired once all were gone.

## Failed attempts
- 0.4.0 refused the order if the position trailed by over a minute. That left the minute, and measured it by a present that a restart had set back.
- A date in the order would need no wait, but changes a stored command, and would refuse the sound tap's last seconds.
- The first form of the wait trusted the node's running least lag. That grows while the cluster goes on without hearing a tap (seed 1720034), so the lag as it was loaded is kept.
- It also waited for good in a cluster that had never committed and whose agents were all dead (seed 1000085).

## Cost
`retire-tap` takes about as long as the commits trail, usually 2 to 4 s. It is refused if they trail by over 40 s, or have not arrived after 45 s.
If it runs out of time, a silent tap has been given up on although it is not retired. No format changed.

If no tap has been heard since the leader started, the order goes by the nodes' clocks. A lone node whose clock is then far ahead takes the cluster's time there, which `reset-time` undoes.
Traffic that is under an hour old then passes for new. And after two restarts with over an hour of outage between commits, new traffic passes for old, so the order can still be dated back by that outage.
`a_lag_that_a_long_outage_left_in_the_commits_dates_no_retirement_back` shows that, and is expected to fail.

## Tests
In the simulator's `waiting.rs`: `a_retirement_holds_from_its_order_…`, which failed before, `a_retirement_waits_for_the_commits_to_reach_its_order` and
`a_retirement_is_not_dated_back_by_a_restart_while_no_tap_is_heard`. The simulated operator now fails any seed in which a retirement holds from before its order.
