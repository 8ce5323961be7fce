# A restarted agent threw its busy mark away

**Who found it.** A tester, which is a model, in an attack on the fix for dark mirrors. No release had it.

**How it showed.** A mirror became busy and died while the cluster was down. After a restart of the agent, 586 records that lacked packets were whole.

**Cause.** Meeting its first cluster reset the mark's revision, so any revision of the cluster outranked it.

**Fix.** Only what nodes have said is reset.

**Test.** `what_the_cluster_could_not_note_reaches_the_next_agent_unless_it_has_noted_more_since`.

**Cost.** None.
