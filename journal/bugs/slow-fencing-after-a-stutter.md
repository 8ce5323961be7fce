# One stutter slowed fencing for a minute

**Found by** an independent review of the promises against those of 0209a84.

**How it showed.** For a minute after any owner had missed a tap briefly, a node that was cut off from the taps was fenced after 4.3 s, not 2.3 s.

**Cause.** On [full links](../recovery-traffic.md#real-tcp-on-a-narrow-link) TCP falls silent for seconds, and fencing for that made things worse. So the leader waited 2 s longer
while links stuttered. But one brief break anywhere counted as that, and it excused a silence of any kind.

**Fix.** Both ask for what a full link really shows.
- It stutters again and again: some 400 silences of over 0.5 s in a minute were measured. So it takes two within a minute, and at least 2 s apart, since the links of one break do not all go on at once.
- It holds its streams up one at a time. A node that misses most taps, and more than one, gets no extra time.

Remembering stutters for each node was weighed. Each node's first stutter would then be unprotected, and a cluster of 21 has 21 of those.

**Cost.** When links fill, the extra time begins with the second stutter. The run on a narrow link was not repeated.

**What is left.** While links do stutter, a node that is cut off from only a few taps is fenced after 4.3 s. For those 2 s it shows nothing that a full link does not. The deadline has room for it.

**Tests.** `a_node_that_misses_a_tap_is_fenced_as_soon_after_a_link_has_stuttered` in `controller/tests.rs`, and those on stutters in `controller/tap_monitor.rs`.
