# A slow name look-up stopped all new links

**Found by** an independent tester of the core.

**How it showed.** The nodes' addresses were host names, and the first of two resolvers was down, so each look-up took 5 s. A restarted cluster had no leader until the resolver was back. A mere leader's death had both learners fenced.

**Cause.** The look-up was part of each attempt to connect, which lasts 1.5 or 3 s. So every answer was thrown away.

**Fix.** A look-up runs apart from the attempts, one for each name at a time, and its answer is kept (`crates/net/src/names.rs`). Each attempt still asks afresh, but after 100 ms, or if that fails, it takes the last addresses. A node looks up all nodes' names as soon as it knows them, since a new leader calls nodes that it may never have called.

**Cost.** While the resolver is slow, a new link takes up to 100 ms longer, and a changed address is used only once a look-up has ended. A name that is deleted keeps its last address until the process ends. A node that starts waits for the look-ups of the two addresses that it listens on, which run side by side.

**Measured.** With the leader killed, no record is late. With all three nodes killed and started 3 s later, none of 15,096 is, and the worst delay is 25.7 s. At first 7,720 were late, and 277 while those two look-ups ran one after the other.

**Tests.** Those in `names.rs` have a stand-in for the resolver. They test new code, so they could not be run on the old. `a_starting_node_looks_up_the_two_names_…` in `crates/cli` preloads a resolver that answers only two look-ups at once. It fails if they run one after the other.
Three more were each seen to fail without one use of the kept answers: `a_connection_goes_to_the_last_answer_…` in `crates/net`, and `a_starting_node_looks_up_the_other_nodes_…` and `a_follower_looks_up_an_added_node_…` in `crates/cli`.
