# A tap's grace after an outage

A tap is behind once the shards are 5 s overdue for its sake. After an outage they are overdue by all of it, so [a tap that was 3 s late](bugs/late-tap-is-charged-the-outage.md) was
passed for the whole outage. Going on without a tap serves the deadline, and that is missed already.

## The rule

A node is *catching up* if the foremost shard is past its records' deadlines within 5 s of the node's return, and until it no longer is. Meanwhile:

- no tap is behind, unless it was given up before;
- none is given up within `max-lag` of the return;
- a dead agent has `max-lag` too, not 3 s, since its backlog is on its disk.

After a shorter outage, a tap has its usual 5 s from the nodes' start. A node knows that all were down if no running one has committed anything.

## Wrong guesses

- **That late shards alone prove an outage.** In a cluster's first 30 s no record is due, so shards that hear no tap stand still for longer. With a `max-lag` of 60 s the grace then began in a
  plain cut, and made 585 records late. So it must begin with the return.
- **That the shards' position says how long it was.** They may have trailed for a tap's sake before. A power cut of 3 s then made 185 records late. So the present of their last commit counts.
- **That `max-lag` from the return is enough.** An agent that was away for 8 s, 26 s into the catching up, was passed and then given up: a gap of 78 s. So the waiting lasts until the shards have caught up.

## An agent that comes later still

Its tap is given up, and its files go to the spool. The shards have exported the outage by then, marked `tap_gap`.

**The attempt** let the shards go on after `max-lag`, but gave the tap up only 5 minutes after the return, so that its outage stayed owed. It was simulated with three taps, 150 packets a second, an outage of 60 s, and an agent 60 s after the nodes.

| | The outage's packets | Records | If the agent never comes |
|---|---|---|---|
| As it is | Spooled | 848, all partial | Given up 31 s after the return, with a `max-lag` of 30 s |
| The attempt | Counted late | 970, all partial | Not given up in the run's remaining 80 s |

So it works at that size, and every promise that the simulator checks held. It was not kept, for two reasons. It only moves the line, which `max-lag` does too. And while a tap owes time, shards remember every connection that
closes: at 3 M a second that is 900 M in 5 minutes, beside 40 M open ones, for a tap that may be gone for good. What that does to a node's budget was not measured. A debt that lasts as long as memory allows is still to be tried.
