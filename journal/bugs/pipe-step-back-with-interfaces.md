# A step back was no gap on a pipe of several interfaces

**Found by.** A tester, a model that wrote none of the code, in 0.9.0.

**How it showed.** After a step of 60 ms, 15 whole records had round trips of 40 ms for 100.

**Cause.** The reader takes each change of interface for a step, so its findings were thrown away, and nothing replaced them.

**Fix.** Each interface's own order is checked. Two frames in a row that are over 10 ms behind are a step, as for the reader.

**Test.** `a_step_back_is_a_gap_on_a_pipe_of_several_interfaces`

**Cost.** None known. An interface that is silent for longer than the step cannot show it.
