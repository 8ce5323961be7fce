# A takeover ended the old agent with an error if the tap's file lacked the leader

**Found by.** A tester, a model that wrote none of the code. Release 0.7.0 has it too.

**How it showed.** After two of three nodes had been replaced, six takeovers of six ended the old agent with 1 and an `unanswered` spool. There was no gap.

**Cause.** The list of nodes came only with the welcome, so a waiting successor called only those in its file. A node that has not heard it wait turns its predecessor away.

**Fix.** A node's first answer to a successor has that list.

**Test.** `a_successor_learns_of_the_nodes_that_its_file_lacks_while_it_waits`.

**Cost.** One more message on each of a successor's links.
