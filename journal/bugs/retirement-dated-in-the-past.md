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

**Still open.** If the node has also restarted meanwhile, it knows no present, and takes the order. And a retirement holds from up to a minute before
its order: `a_retirement_holds_from_its_order_though_the_cluster_trails_by_under_a_minute` is expected to fail.
