# Current evidence of clocks

## Problem
Testers, which are models, had 0.9.0 move true clocks by 37 to 215 ms: with [an outage](bugs/outage-moves-a-true-clock.md), [an idle route](bugs/idle-route-moves-true-clocks.md) and
[forty packets](bugs/stranger-moves-a-true-clock.md). A right correction [was forgotten](bugs/correction-forgotten-in-an-outage.md), and a move [came too late](bugs/clock-moves-in-a-backlog.md) for a backlog.

## Options
Only those in bold were built. The others were rejected by reading the scripts' traffic.

| Question | Option | Result |
|---|---|---|
| What was sent before this step? | The sampler remembers its keys | A failover forgets them, and so does each change of its threshold |
| | **The tracker says it** | It has the handshake and both sides' highest numbers already |
| What is a client's network? | An IPv4 /24 | Subscribers that are numbered in order give one in 25 s at 10 connections a second, so a correction would take four minutes |
| | **An IPv4 address, or an IPv6 /48** | It is what one subscriber can have. Files still count connections, since a lab has one client |
| When is a route idle? | After a shorter time | The route had been idle for 20 s when the clock moved. Any limit below that starves quiet routes |
| | **When it has shown nothing since the accusation began** | No limit is needed. An accuser waits as long again for ways that have begun to speak |
| What does an old word say after a correction? | The same of the uncorrected clocks | An idle route then accuses the clock that was just corrected |
| | **Nothing after a large change. After a small one it must be early either way** | A correction changes only when a way accuses, so an idle route undoes none |
| Who may show a drift? | Always ten clients | Three long connections that are all the traffic would have wrong round trips |
| | **Ten, or most of the tap's** | One stranger among others makes nothing null |
| Who may show an offset? | **Always ten clients** | Eight proxies [left a clock wrong and unmarked](bugs/few-clients-leave-a-wrong-clock.md), so it was replaced |
| | Ten, or most of one tap's | A lone stranger is most of the clients of a tap that shares no other traffic |
| | **Ten, or ten connections of at least two that are most of both taps'** | For a doubt, most of one tap's will do, or the only client of both |
| A backlog outruns the leader | Shards wait for its review | A round takes seconds, so an outage would be worked off at two to four times real time |
| | Each record judges by its own negative side | It misses connections whose sides are longer than the step |
| | **Each node doubts by its own evidence** | It needs no message. It also covers evidence that no correction fits |
| An agent starts without nodes | Each batch carries its correction, and the shard compares | Round trips would be null, but durations wrong, and the store would need a new version |
| | **It keeps the correction in a file, and tells the shards if that was not the ordered one** | The sound case keeps its whole answer. Tallies carry the correction, for a takeover |

## Results
`steered` in `crates/conntrack` has a real tracker, with outages, idle routes, a NAT and a stranger.

| Clocks | Seeds | Result |
|---|--:|---|
| True | 10,000 | None was moved or doubted. Without the rule for resends, for handshakes or for clients, the first 40 seeds fail |
| One is 30 to 200 ms off, during a backlog, and may be set right | 1,000 | All were corrected to within 1 ms. Every round trip was within 2 ms or null, and none was null at the end |

The second found two wrong guesses: that a shard [needs only the moves that began last](bugs/long-clock-move-forgotten.md), and that a node [needs no word of a correction](bugs/stranger-keeps-up-a-doubt.md) to forget its doubts.

## What is left
- A node sees only its shards' samples. Among many nodes, it may lack ten clients of a tap before a quick backlog's records have left.
- Whoever has ten addresses and both ends can forge a way that has little other traffic. Two addresses do if neither tap shares more than one other client with any tap.
- A tap's only client cannot be told from a stranger, if the other tap has more.
- Live taps compare no clocks across a NAT.
