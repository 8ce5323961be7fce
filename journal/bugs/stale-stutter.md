# A failover took 4.2 s after a leader's second term

**How it showed.** `series-leader` of the fault test failed `Failover` once: a node that was cut from the taps was fenced after 4.1 s, not 2.3 s.

**Cause.** For a minute after an owner has missed a tap and heard it again, a silence must last 2 s longer to count. The leader had been cut
off in an earlier term, and had noted that it missed the taps. It kept that note while it did not lead, and on its next election took it for
a link that had stuttered. This was read from the run's logs and the code; the test below shows the same 2 s.

**Fix.** A node forgets what was missed when it stops leading.

**Test.** `a_leader_that_was_cut_off_does_not_take_that_for_stuttering_links_when_it_leads_again`.
