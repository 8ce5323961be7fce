# A tap could be retired as of a time long past

Suspected by an independent tester of the operator's tools, and reproduced by its fixer.

## How it showed
With a `max-lag` of 10 minutes and a `resume-window` of 5 s, an agent was frozen, and its tap retired 32 s later. Connections that began up to
17 s before the order were whole without that tap. With the default window it takes a stall of minutes.

## Cause
A retirement holds from the committed position, which stands still while the cluster waits for a tap, or is stalled.

## Fix
The leader refuses to retire a live tap while the position trails the live taps by over a minute. Lowering `max-lag` first gives the tap up, which
marks that time as a gap. A date in the order would be exact, but changes a stored command.

The first try at reproducing it killed the agent, and showed nothing: an agent that closes its links is not waited for.

## Cost, and what is left
No live tap can be retired during a long stall. A retirement still holds from up to a minute before its order, so the run above ends as it did.

## Test
`waiting::a_tap_is_not_retired_as_of_a_time_long_past` in the simulator.

**A tester of the fixes** paused all agents for 100 s, so that no watermark showed the lag, and the retirement was dated 102 s back. The lag is now
also measured against the present, which runs on without them.

**Still open.** If the node has also restarted meanwhile, it knows no present, and takes the order
(`a_retirement_is_not_dated_back_by_a_restart_…`). And a retirement holds from up to a minute before
its order: `a_retirement_holds_from_its_order_though_the_cluster_trails_by_under_a_minute` is expected to fail.

## A fix that was undone
In 51273c4 the leader kept the order until the commits had reached its time, and gave up on silent taps to get there. Both tests passed. An independent
tester of that fix then showed on real processes that it lost packets in three ways, which is worse than the bug:

- It gave up, without a vote, on other taps that only the leader did not hear. About 16,700 packets were refused.
- An order that was refused in the end had still given its tap up, within `max-lag`.
- It had to guess the order's capture time. After a live replay of older traffic it moved the cluster's time to the wall clock for good.

The command also hung for a minute if the leader did, and Ctrl-C did not withdraw it. What is left to try is a date in the order, taken from the taps'
watermarks, with a gap up to it. That needs a new stored command, and would not help after a restart with no tap heard.
