# Restarting an agent ended a dark mirror's gap

Found by an independent tester of the clients and connectors.

## How it showed
A busy mirror went dark for good, and its agent was restarted 11 s later. The tap went from `missing` to `live`, and 935 of 2,250 records
were whole and `one_way`.

## Cause
Only the agent's memory knew that the tap had been busy. To its successor the link was quiet.

## Fix
If an agent takes over a tap that was busy or dark, the gap of the takeover lasts until its first frame, and the tap is `missing` meanwhile.
Busy is enough, since a mirror may fail while its agent is down. The agent hears of it in two ways:

| | survives | does not survive |
|---|---|---|
| `.TAP.busy` in the spool directory | a crash, and restarts of the host and of all nodes | a new host, or `--spool-size 0` |
| `Welcome`, from any node whose last heartbeat of the tap said dark | a new host, a failover, and restarts of all nodes | the loss of every node's disk |

At first the nodes knew it only in memory, so an agent that moved while all of them restarted forgot the darkness, as the fixer found. Each now keeps it in `DATA/dark-taps`.

The buffer marks the gap, not the capture, because batches are made before the first `Welcome` and sent only after it.

A gap until the first frame after every takeover would need no memory. But restarting the agent of an idle link would then make every
record in the cluster partial. A field in the cluster state would replace both ways, but change a stored format. To assume darkness whenever nobody remembers would make
standby links `missing` after every upgrade.

The nodes' file caused a false gap, as an independent tester of the fix found. A node that was down while the mirror came back brought the old darkness back
to a later agent on an idle link, and 25 of 25 records of another tap were partial. So an agent now heeds the nodes only until 5 s after most of them have answered.
A node that returns just as the agent starts is still heeded, which errs on the safe side. Darkness that only a late minority knows of is forgotten.
`a_node_that_returns_long_after_…` in `crates/protocol` failed on the old code.

## Cost
`Welcome` has one more field. A busy link that falls wholly silent while its agent is down is `missing` until its next frame of any kind.
A node writes one small file whenever a tap goes dark or comes back.

## Tests
`a_new_agent_of_a_dark_tap_has_a_gap_until_its_first_frame` in `crates/protocol`, and `live::a_mirror_stays_dark_through_restarts_…` in `crates/cli`.
`live::a_mirror_stays_dark_if_its_agent_moves_…` failed on the old code.
