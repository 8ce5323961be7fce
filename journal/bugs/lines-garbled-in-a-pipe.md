# Lines were garbled in a pipe

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Two shares on one pipe lost about 670 of 19,200 records, and 255 garbled lines were valid JSON. A shipper that was killed and started again into the same pipe lost one record.

**Cause.** A batch of 512 lines was one write, and a pipe keeps a write whole only up to 4,096 bytes.

**Fix.** A pipe or socket gets whole lines in pieces of that size, under a lock that also covers longer lines.

**Test.** `shares_on_one_pipe_garble_no_line_and_neither_does_a_kill`.

**Cost.** One write for every two or three records. A kill can still cut a line of over 4,096 bytes, which takes well over a hundred taps' names.
