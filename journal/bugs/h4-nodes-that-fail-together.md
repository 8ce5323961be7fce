# H4: nodes that were cut from the taps together were fenced 10 s apart

**How it showed.** The taps lost their route to a site of three nodes, and records were 41 s late. The script also passes by chance: a fenced
node can boot again before the leader has seen it down, and then no cool-down began.

**Cause.** One node was fenced at a time, and for 10 s after that only silence counted. That is meant to keep a takeover's load from getting
the survivors fenced.

**Fix.** All failing nodes are fenced at once, unless they outnumber those that are well. The cool-down begins 2.25 s after a takeover, since no
symptom that it causes can show sooner. A takeover is now told by a node's losing its shards and its epoch, which a quick boot does not hide,
and a node without shards that comes and goes starts none.

**Cost.** Several nodes that are each four times slower than most can lose their shards together.

**Tests.** `the_nodes_of_a_site_that_no_tap_reaches_lose_their_shards_together` in the simulator, and
`a_takeover_excuses_only_the_symptoms_that_it_can_have_caused`.
