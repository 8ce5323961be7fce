# An interface that returned under its old index left the agent deaf

**Who found it.** An outside check by a model that wrote none of the code.

**How it showed.** The port went to another namespace and back while the agent was paused. The tap stayed `live`, and 60 of 160 records were whole and `one_way`.

**Cause.** The removal unbinds packet sockets. The agent only asked whether the index exists.

**Fix.** Each poll asks the socket what it is bound to. The agent exits with the usual error.

**Test.** `an_interface_that_returns_under_its_index_between_two_rounds_was_removed`.

**Cost.** One system call in 5 ms.
