# A leader on a narrow link kept its office, and held up every shard

**Found by** an independent tester of the core.

**How it showed.** With the leader's uplink cut to 300 kbit/s, or dropping large packets, all commits stood still for up to 38 s. Records took up to
56 s.

**Cause.** Heartbeats and reports are small, and still passed. Nothing asked whether the leader's entries commit, and its order to fence itself was
one of them.

**Fix.** `consensus/src/backlog.rs` has a leader step down when an entry takes over 1 s, plus four times what its own disk took. It stays out of
elections for 4 s, since its longer log would win. The limit doubles each time, in case all leaders fare alike.

**A first attempt** watched one entry at a time, with a limit of 2 s. It acted up to 12 s late, and the next leader then waited 10 s to fence the
node: the commits that had waited for a leader passed for overload. Records took up to 40 s. A finished commit now counts only from the present
leader's start. With a limit of 1.5 s, the worst delay was 29 to 34 s on a very busy machine.

**Result.** With 1 s, three nodes, and the leader's uplink at 300 kbit/s for 40 s, three runs had no late or partial record among 12,555.
Their worst delays were 23.8, 26.8 and 25.6 s. Until the leader steps down, proposals that are repeated every 500 ms still pile up in its log. That was left as it is.

With five nodes, one run took 24.3 s, and one with large packets dropped 21.5 s.

**Narrow towards the leader,** 99 records were still late (32.2 s). Its entries went out in time, so it stayed, fenced itself twice and a healthy node once, and all commits still
came in over its link. Now a leader that is fenced also steps down (`node/follow.rs`). Two runs then had none late, with 20.7 and 22.0 s.

**Cost.** A needless change of leader is possible where commits take over a second. Not measured.

**Tests.** The three in `backlog.rs`, the simulator's `a_leader_that_is_fenced_leaves_its_office`, and `a_commit_that_waited_for_the_last_leader_excuses_no_slow_one_once_it_is_over`.

**The fix caused a stop.** A tester of the fixes slowed two followers' disks to 1.5 s a sync, with one of five voters down. The leader stepped down,
and no election finished for 42 s. Followers now say when a write is slow, and a leader stays unless most voters could do without both it and them
(`it_stays_if_a_majority_without_it_would_need_a_slow_disk`).

**A leader that had fenced itself was elected again.** Its fixer saw that in one run, with 1,787 records up to 17 s late. The old leader has the longest log. It then stayed for 19 s, probably because a
follower that it had left over 100 entries behind did not count as able to elect another. Now every leader that hands over stays out of elections for 4 s if the others can hold one, and a voter counts for that if it
answers (`voters_that_it_has_left_far_behind_can_elect_another_if_they_answer`). `a_leader_that_has_handed_over_stays_out_…` tests that it stays out. If its successor dies in those 4 s, the next election can take that much longer.

**It was still late at times.** One of eight runs with the narrow uplink had 79 records up to 2 s late. The leader's entries took just under the 1 s, and it went only after 10 s. In the other runs the others' commits, which go through it, took
2 to 2.7 s. That raises the age at which its own counts as stalled, four times theirs, from 5 s to about 10 s.

It was tried to have a leader step down once its own commit is over 5 s and twice most nodes', while theirs are under 3 s. That acted in 10 of 18 runs, and one run still had 350 records up to 7 s late. It showed no gain, and
risks elections under overload, so it was taken back.

**The second cause** showed in the fault test's `half-narrow-leader`. Another node led after 3 to 5 s, and then timed the old leader's stalled commit afresh, for 5 s more.
But that commit lacked a copy, and copies need no leader. Nodes now report that age apart. It is compared with the others' copies only, and counts across a change of leader.

| Six runs each, on a busy machine | From the election to the fencing | Worst delay, s |
|---|--:|---|
| Before | 5.1 s | 28.5, 29.0, 29.0, 29.3, 30.4, 34.8 |
| With that | 2.1 to 2.6 s | 26.1, 26.4, 26.4, 26.5, 26.7, 27.3 |

In the worst run the election came only after 10 s: followers went on hearing a leader that had lost its lease. The likely reason is that a call which is given up closed its link,
after which the kernel still delivers it. Such links are now reset. That alone showed no gain: one of the next five runs had its election after 11 s, and a worst delay of 33.0 s.

**The third cause.** In both slow runs the leader never stepped down. It did so only if most other voters had answered within 0.8 s, and on such a link their answers cease first.
A voter now counts for 3 s after its last answer. The leader then also sends no entry or heartbeat until it has a successor, for up to 4 s.
Fourteen runs side by side all passed, with worst delays of 26.3 to 27.1 s. Two of the 17 runs before had the slow election, so that is evidence and no proof.
The price: if one of three voters dies, and an entry is overdue within 3 s for another reason, no entry commits for those 4 s.

`a_leader_on_a_narrow_link_goes_in_time_though_…` and `a_new_leader_does_not_time_a_stalled_copy_afresh_…` in `crates/cluster` test the rule.
