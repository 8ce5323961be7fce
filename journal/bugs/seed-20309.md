# Seed 20309: lost stores during a wait make records late (open)

**How it showed.** A record took 30.67 s. One tap had fallen 8 s behind at a stroke. As the records that this held up came due, a cut of 0.6 s
dropped everything on its way to one of three nodes.

**Cause.** Read from the seed's history and the code: that node's next commit took 6 s. The answers to its stores were dropped, and when every
disk seems slow, none is asked again until its request has failed. A wait leaves 4 s for a node's fault. On a real link, TCP would send those
answers again unless the connection broke.

**Why it is open.** Asking sooner is what [sent every commit twice on full links](../recovery-traffic.md), and a node cannot tell the two apart.
No other change was tried. The records are counted as late, and nothing is lost.

**Test.** `a_node_may_lose_all_answers_to_its_stores_while_a_tap_falls_behind`, which is expected to fail.
