# H1: a leader that could not be called stayed the leader

**How it showed.** With the leader's port blocked, commits were 43 s behind after 40 s, and 1,707 of 4,080 records were late.

**Cause.** Raft needs only the leader's own calls, and those worked. The controller saw that it got no reports, and only went passive.
A leader that was cut from some peers fenced them, although another voter heard them all.

**Fix.** `controller/leadership.rs` has the leader hand over if it gets no reports from most voters, if another voter hears everyone that
it does and also a node that it is about to fence, or if its copy of the state stays behind a voter's. Reports say whom their sender hears.
If no hand-over has come of it after 1 s, the silent node is fenced after all.

**A first attempt** fenced three healthy nodes in the fault test. Reports fall overdue up to 250 ms apart, and the leader fenced the first
while the voters' still counted as fresh. The simulator's reports are in step, and did not show it. Silence now counts only once most
voters have been heard 0.5 s after it began.

**A second** handed over without a quorum. The heir stayed a candidate, so two voters that came back found no leader to confirm, and H11's script
failed. A leader now hands over only while most voters answer it.

**Cost.** A report grows by a byte or two for each node that its sender hears. With a `failure-timeout` under 0.75 s, fencing takes up to that long.

**Not covered.** A single voter has nobody to hand over to.

**Tests.** `controller/tests.rs`, `tools/sim/src/half_working.rs`, `a_leader_that_takes_no_calls_can_step_down`, and the fault test's
`half-blocked-port-` and `half-cut-` scenarios.
