# Searches, the outbox's list and tables of autonomous systems passed the memory budget

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** A wide search took each node 50 MiB further, and a long sink outage 26 MiB.

**Cause.** The budget reserved nothing for them.

**Fix.** A search keeps only as many rows as fit in what the process does not use at that moment, and says if it left some out. A fixed reserve would have cut every answer and every table short, also on an idle node.
The outbox's list and the table take their room from the connection tables. A small budget also ends the outbox sooner, and refuses a table that it cannot hold.

With that, nine nodes of 72 MiB still peaked at 81 as the outbox drained, in a development build. With a release build of 89f1c2a4, the outside script of the outbox passed its one run.
Peaks under eviction had [another cause](roll-ups-beyond-the-budget.md).

**Cost.** Nine nodes of 72 MiB stop acknowledging at about 900 files each, not 5,120. The table's reserve includes the room for reading its next version.

**Tests.** `a_search_keeps_within_a_small_budget`, `tables_make_room_for_the_longest_outbox_and_for_address_lists`.
