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
leader's start.

**Cost.** A needless change of leader is possible where commits take over a second. Not measured.

**Tests.** The three in `backlog.rs`, and `a_commit_that_waited_for_the_last_leader_excuses_no_slow_one_once_it_is_over`.
