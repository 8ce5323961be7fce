# L1: copies were counted that no disk had

**How it showed.** Disks were replaced one at a time, each after `status` showed no piece short of copies. Half the shards were lost,
with 3.2 M of 11.6 M acknowledged packets.

**Cause.** The cluster state says where an object was written. `status` and draining counted every listed holder that was up, also one
that had just started on an empty disk. `retire-node` took any node that was down.

**Fix.** A node reads its disk back when it starts, and each report says which of its listed objects it lacks. `Census` joins those reports,
and `status`, draining, `retire-node` and `abandon` all ask it. Two windows needed more:

- A dead process's last report stays fresh for `failure-timeout`. So `crosstap status` and the two commands count only reports that
  arrive after they asked.
- A commit can be accepted after one of its holders has lost its disk. A new process names the commits that were under way as doubtful,
  until it has seen them decided and looked for their objects.

The go-ahead is a line of its own, `restart`. It is also withheld while a voter is down, and with fewer than three voters (H11).

The first version could keep dead nodes in an idle cluster for good. A shard that was loaded on a third node still named their deltas, so
`retire-node` refused, and `abandon` found nothing to give up. Once all taps have ended, such a shard counts as lost too.

**Cost.** `crosstap status` takes up to 0.3 s longer, and 1 s just after a node has died. Each node compares its disk with the state once a second.

**Tests.** `tools/sim/src/replacing.rs`, the tests in `crates/cluster/src/copies/census.rs`, and the fault test's `disks-in-turn`.
Both of its scenarios passed in both of two runs. They replace each of five and of three disks twice, under 16.9 M packets, and the worst delay was 21.5 s.
