# Who gives up on a tap, and when

## The problem

A shard cannot move until every tap has covered the next step, so one dead tap stops all records. Going on without it
makes every record partial, and refuses packets that cannot be captured again. From one node a dead tap looks the same as a
broken link, a pause of the node itself, or a tap that the node has pushed back.

## Who decides

The first plan had each owner decide alone, with exceptions: not during its own failover, restart or back-pressure, and not
if the leader still hears the taps. Each exception is a timer that has to be stopped at the right moments.

We took the decision away from the owners. They wait for ever. Every node hears every tap's heartbeat, which credit
does not hold back, and reports the taps that it finds behind. The leader commits a **waiver** only when most nodes
agree. If a few nodes miss a tap that most hear, those nodes are deaf and lose their shards. The price is a Raft entry
every 250 ms while a tap is missing.

## When: the first answer, and why it went

Up to ea96e91 the rule came from the deadline. Of a record's 30 s the idle timeout takes 18, so a tap might lose at most 5 s
against the clock within any 23 s, be at most `max-lag` (10 s) behind the others, and let its backlog grow by 10 s before any
of that counted. It kept every record on time, and threw away packets that were safe in a buffer:

- A tap that stalled for 12 s had its packets refused, and 65 to 70% of a run's records were partial.
- On separate machines, a site that was cut off for 15 s had 470 M packets refused. When it came back the leader gave up on
  57 taps, healthy ones in other sites among them.

We read the second from the code, and did not replay it. The returning nodes had missed every tap on the other side, and
still had votes. While links came back one by one most nodes missed some tap, and for that case the rule was that one
node's word is enough.

## When: now

One limit, `max-lag`, at 30 s. [The protocol](../docs/protocol.md#waiting-for-a-tap) has the rules. Each alternative
below is one edit of the code, run on 300 simulated seeds by `tools/sim/planted-bugs.sh waiting:`.

| Alternative | Seeds that fail |
|---|---|
| Give up after 5 s, as before | 55 with needlessly partial records |
| Give up 12 s after `max-lag` | 38 with late records |
| Waive only what is over `max-lag` old. This saves the last 30 s of a tap that returns, but delays every record by as much while it is away | 50 late |
| Wait `max-lag` for a killed agent too | 6 late, in the first family of seeds, where few kill one |
| Take any closed link for a dead agent | 41 needlessly partial |
| One node's word is enough | 30 with a waiver for a healthy tap |

**A dead agent is told from a cut by what comes before the link closes.** A process that dies is heard until its kernel
closes the link. A cut or a stall is silent for the 5 s of the link's timeout first. So no goodbye message is needed, and
SIGKILL is handled like SIGTERM. ([Not every cut is silent](bugs/reset-taken-for-a-dead-agent.md), as it turned out.) Giving up takes 3 s, in which an agent that only lost its links would have new ones.

**Being given up on needs no new state.** A tap is given up on while its waiver is beyond both its watermark and every
shard's position. A restarted node reads that from the ledger, and does not wait another 30 s.

**Votes.** A fenced node has none until it has booted again. No node asks for a new waiver until it has had a leader for 3 s,
because a partition of all sites fences nobody, and Raft may recover before the taps' links do. The one-node rule is left
only for nodes that own shards, and needs a full `max-lag` too.

On real processes (`crosstap-faults run` at 752c676, 150,000 packets/s), with delays from a record's last packet to the sink:

| Fault | Partial records | Worst delay | Records late for the wait |
|---|---|---|---|
| A tap stalls for 12 s, at fb43123 | 65% | 25.7 s | 0 |
| The same now | 0 | 32.4 s | 2,335 of 112,977 |
| The leader's site and its taps are cut off for 20 s | 0 | 40.1 s | 15,474 of 135,263 |
| The same for 70 s | 83%, naming only that site's taps | 50.0 s | 29,244 of 171,247 |
| An agent is killed, at fb43123 | 95% | 25.7 s | 0 |
| The same now | 95% | 21.8 s | 0 |

## What waiting costs

We expected it to be free, since the deadline runs from the lagging tap's watermark. That holds for connections that go on into the
silence. It does not for one that ended just before: the watermark has passed its last packet, so its 30 s are running, but
nobody can know that the packet was the last until the watermark is 18 s further on. A wait of more than about 9 s makes such
records late. They could be on time only by being partial, or by closing early and differing from `analyze`. We chose late
and whole. `status` counts them as late, and the fault test counts them apart and holds them to 12 s after the wait.

**By the promise's words these records are late**, and at scale they are many: a 20 s cut of a site at 109 M packets/s held 6.4 M of 54 M past
their 30 s, the worst for 48 s. If the tap stays away, they are late and partial too: 27,023 of 162,498 in `tap-stalled-45s`.
Nothing tells the two cases apart in time, since the deadline of the oldest runs out 12 s into the silence. They are now [exported early](early-exports.md).

## A narrow link

Heartbeats get through a narrow uplink while slices do not. The tap subtracts from its watermark any backlog that has *grown*
while the node was ready for it. A backlog that the cluster caused, and that is shrinking, is excused. Such lag once got a node
fenced as deaf, which is why it had [10 s of grace](commit-and-failover.md#overload). Now only silence makes a node deaf, and
the grace is gone.

Dropping the whole account was tempting: the narrow tap would overflow its own buffer and declare its own gaps. But buffers
are sized in bytes, so a light tap on a narrow link would hold the cluster back until the heavy, healthy ones overflowed.
What remains is that most nodes' links being too narrow looks, from the slowest tap, like its own being so.

## What we got wrong

- **An added tap's first slices were counted by chance.** No shard waits for a tap before its declared start, but we
  accepted what came in time. The fault test found 70 whole records that lacked packets. Now nothing outside a tap's
  declared time is counted.
- **A truncated file looked like a clean end**, so the cluster called 339 of 1,846 records whole that `analyze` marked
  partial. A feed's end now says whether it broke off.
- **A finished tap could exit before the ledger knew its end**, always so for an empty file, and the cluster waited for
  ever. The agent now waits for a node to confirm it.
- **A wait holds up more than the open connections.** Records that a cut-off node had closed but not committed are made again
  from the taps' buffers, and some of those are behind the cut too. That adds a commit interval to the 18 s above.
- **Records do not show every wrong waiver.** A node that hears the tap ignores it, so "one node's word is enough" passed 300 seeds
  until the simulator looked at the ledger as well.
- **Three ways to give up too soon showed only in storms,** each in one of 10,000 seeds.
  A restarted node measured an unheard tap from the committed position, so after a long outage the first other tap put it `max-lag` behind at once (1000990).
  A late tap that came back, and stalled before its watermark had passed its waiver, counted as still given up on (1001834), so nodes do keep a little state about that.
  And a waiver was renewed while the tap's new agent waited for a leader to register it (2469).
  A fourth seed, 1001699, was the checker's mistake: the tap came back during a power cut and stalled before any node could hear it.

## The rules, at 2a82eec

A shard waits for every declared tap. Only a **waiver** in the ledger lets it go on without a live one. The leader proposes
it when most nodes ask for it, counting those that are in their current epoch.

| A node asks for a waiver if | Unless |
|---|---|
| the tap's watermark is more than `max-lag` behind the median of the live taps, or has stood still for that long | the node has been without a leader or an epoch, or paused, in the last 3 s |
| the agent closed its link within 3 s of a heartbeat, as a dying process does, and has been away for 3 s | any node still hears the tap |
| the tap has a waiver, and is still away | it has been back since, or its new agent is waiting to register with a leader that is under 3 s old |

- A waiver reaches to the present and is renewed four times a second, so the tap holds up nothing more.
- The tap is back as soon as it is heard within `max-lag`. A shard that has not used the waiver yet takes its slices after all.
- A heartbeat needs no credit. Its watermark is what the tap has captured, less any backlog that has grown while the node
  was ready for more. So backlog from push-back, a failover or a reconnection is not held against the tap.
- A node that misses a tap that most nodes hear is fenced instead. If that would be most nodes, they keep their shards,
  and the word of one is enough for a waiver.
- A machine that loses power closes no link, and is waited for. A firewall that resets all of an agent's links, and
  refuses new ones, looks like the agent's death.
- **A pause made a cut look like a death** (4181, 4434). A node that wakes reads old heartbeats as new, so a link that was cut during the pause
  timed out "within 3 s of a heartbeat". We had guarded the time of the close, and should have guarded that of the heartbeat.
  Seed 1003782 was the checker's mistake of 1001699 again, with the only node killed instead of a power cut; it now goes by when no node really ran.
  After that seeds 0 to 4,999 of the first two families passed, and so did 10,000 that we had not run before.
- **The fault test's exception for held records had a crack.** `tap-stalled-45s` once failed with 439 late records, and we suspected the moment of giving up.
  The tap had been stopped 0.4 ms after a batch, which was counted, and before the other taps had sent theirs. So the silence began after those records'
  last packets but before their clocks started, and neither case of the check took them. They were as late as the 26,584 that it did count as held.
  ad13aa0 excused them too, and was taken back: it made a failing check looser, and these records do miss the deadline. So the scenario
  still fails when the stall falls just after a batch.
- **Waiting made the spool lose packets.** A tap that returns after `max-lag` has its whole buffer refused at once, and the spool's queue
  of 256 MiB discarded the rest without a word: 71% at full load. The queue may now use the room that the refused slices left in the buffer.
  Counting them against the buffer would have been simpler, but a slow spool disk would then drop new packets that the cluster could still use.
  With one tap at 2 M packets/s, cut off for 32 s with a `max-lag` of 5 s, 32.8 M of 61.6 M refused packets were spooled before, and all 62.0 M after.
- **A planted bug went uncaught.** Since the cluster waits, the first 300 seeds no longer catch "a refused slice is called counted".
  110 of the first 300 of the third family do. The script now uses those, and fails if a bug is missed.
- **One partial record in runs that should have none was no gap.** `analyze` gives the same 1 of 112,977: a midstream connection seen in one direction,
  marked `ambiguous`. The generator's truth has only one connection on those ports, so the mark is cautious, and the packet counts are right.
