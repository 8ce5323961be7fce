# A new agent waited for tunnels that were only traffic

**Who found it.** A tester, which is a model, in an attack on the fix for dark mirrors. No release had it.

**How it showed.** After a reload, one VXLAN frame to a second address made a sound tap dark for good. So did VXLAN traffic that was drained during a restart.

**Cause.** Senders that were no longer watched lost their first frames, and were awaited again. Control frames vouched only for tunnels that the agent had itself seen.

**Fix.** Such senders count as a part of all tunnels. Control frames vouch for inherited tunnels too, unless one of them is made for mirrors.

**Test.** `tunnels_that_turn_out_to_be_traffic_or_are_drained_do_not_keep_a_new_agent_dark`.

**Cost.** None.
