# An interface of a large pcapng that stopped for good had no gap

**Superseded:** captures now [cover only their span](../capture-spans.md), and the code described here is gone.

**Found by** an independent tester of the clients and connectors.

**How it showed.** One of two interfaces was dark for the second half of a 16 MB file. 3,052 of 6,000 records were whole and wrong.

**Cause.** A large tap's end was judged from the last 2 MiB of the file, which held none of its frames.

**Fix.** It is judged from the tap's own last 32,768 frames, whose number the first reading gives. The counting of bytes is gone.

**Cost.** None is known. The interface is treated as a file of its own would be.

**Test.** `ends::an_interface_that_stops_…` in `crates/analyze`.
