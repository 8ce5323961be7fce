# A tap could be retired as of a time long past

Suspected by an independent tester of the operator's tools, and reproduced by its fixer.

## How it showed
With a `max-lag` of 10 minutes and a `resume-window` of 5 s, an agent was frozen, and its tap retired 32 s later. Connections that began up to
17 s before the order were whole without that tap. With the default window it takes a stall of minutes.

## Cause
A retirement holds from the committed position, which stands still while the cluster waits for a tap, or is stalled.

The first try at reproducing it killed the agent, and showed nothing: an agent that closes its links is not waited for.

## Fix
The shards still stop waiting for the tap at the committed position. But the leader dates the order (`node/retirement.rs`), and the time from where a shard stops
counting the tap up to that date is a gap. The date moves no shard and gives no other tap up, so a wrong one can only make records partial.

- The date is the foremost of the taps' watermarks, the present, and the wall clock less the least lag that the shards have committed. The last holds after a restart with no
  tap heard, also for a live replay of old traffic. Nodes report that lag, since the leader may have no shard. With neither a tap nor a lag, it is the wall clock.
- Only taps that were declared before the order miss the retired one. A tap that was never fed leaves no gap, as before.
- A sibling: a shard that had taken slices past the retirement ignored the gaps that the tap had declared among them.

An independent tester of this fix found two wrong dates in live replays of old traffic. Both made records partial for no reason:

- An order given as all nodes restarted came before any shard was loaded, and was dated by the wall clock. With no tap heard, the leader now puts the order off until it knows the
  wall clock, and a lag or that no shard has one. The command tries again by itself. Test: `nor_if_the_order_comes_before_the_shards_are_loaded`.
- A drained node reported its last lag for ever, since only commits renew it. Test: `a_node_without_shards_reports_no_lag_since_it_cannot_renew_it`.

Both tests were seen to fail first.

## A first fix, which was not enough
Release 0.4.0 refused the order while the position trailed the live taps by over a minute. That left up to a minute, and any time after a restart with no tap heard.
The refusal stays, since a retired tap's backlog is refused.

## A fix that was undone
In 51273c4 the leader kept the order until the commits had reached its time, and gave up on silent taps to get there. Both tests passed. An independent
tester of that fix then showed on real processes that it lost packets in three ways, which is worse than the bug:

- It gave up, without a vote, on other taps that only the leader did not hear. About 16,700 packets were refused.
- An order that was refused in the end had still given its tap up, within `max-lag`.
- It had to guess the order's capture time. After a live replay of older traffic it moved the cluster's time to the wall clock for good.

The command also hung for a minute if the leader did, and Ctrl-C did not withdraw it.

## Cost
Retiring a sound tap books a gap of up to a batch. The Raft log has a new command, `RetireTapAt`, and `RetireTap` in old logs does what it did. Nodes' reports have two new fields.

## Tests
The four in `tools/sim/src/retiring.rs` look at the records, and all failed on the old code. They replace two expected failures, which asked for a refusal or a wait.
`a_retirement_in_the_log_of_release_0_5_0_does_what_it_did` has a stored entry. The refusal's is `a_tap_is_not_retired_as_of_a_time_long_past`.
