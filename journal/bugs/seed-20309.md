# Seed 20309: the simulator lost answers that TCP would have sent again

**Found by** a long run of the simulator.

**How it showed.** A record took 30.67 s. One tap had fallen 8 s behind at a stroke. As the records that this held up came due, a cut of 0.6 s
dropped everything on its way to one of three nodes. That node's next commit took 6 s.

**Cause.** The model. It lost a store or its answer for good if a cut covered that one instant, and failed the request 5 s later. Stores travel on TCP, and their link ends only after
5 s of silence, so a short cut only holds them up. The simulator's links from taps already behaved so.

**Evidence.** The fault test's `tap-stalled-and-short-cuts` makes three such cuts of 1 s on real links, while held-up records come due. Release 0.3.0 passes it unchanged,
with no late record and a worst delay of 28.9 s from the last packet. That is one run, and one of the next build had 29.2 s.

**Fix.** In the simulator, what a cut drops of a store is sent again after 0.25, 0.75, 1.75 and 3.75 s, and the store still fails after 5 s. The product is unchanged.
With cuts of 0.6 to 4.5 s, one way or both, at 20 moments each, none of 240 runs had a late record. The worst took 29.1 s.

**Both models are kept.** A review noted that the old one is right for a firewall that has lost its state: the link is then dead, and its sender is not told. Seeds use that harder one again,
and `--stores-outlast-cuts` picks the other. With dead links the seed fails as before, by 0.67 s. That takes two faults at once, a tap that falls 8 s behind and all of a node's links dead, which the deadline is
not promised for. `a_nodes_links_may_all_go_dead_unnoticed_while_a_tap_falls_behind` shows it, and is expected to fail.

On real processes, the fault test's `dead-links-` scenarios kill every link of a node while held-up records come due. In four runs none was late, and the worst took 28.4 s.
The model is harder, since it kills only the stores' links. Replacing those sooner was not tried.

**Wrong guess.** That the node should try other disks sooner when none answers. That would pass the old model, and gain nothing on real links: answers come in order, so a second
request waits behind the first. It is also what [sent every commit twice on full links](../recovery-traffic.md).

**Tests.** `a_node_may_lose_all_answers_to_its_stores_while_a_tap_falls_behind`, the seed itself with stores that outlast cuts, and that scenario.
