# Sparse traffic over many taps left a moved clock's round trips wrong

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Eight connections a second took all 30 routes between six taps, and one clock slewed by 100 ms while the nodes were down. 21 unmarked records were off by over 10 ms, and 57 had a negative side.

**Cause.** A doubt needed ten clients on one way, although five ways accused the same tap. The records had left by then.

**Fix.** A node also counts all the ways from a tap together, and all those to it. They doubt that tap, unless one of them has most of the accusers.
The first try let words of ten minutes count, and seed 150 of `steered::a_wrong_clock_…` then had null round trips long after the correction. Now those of 30 s do.

**Test.** `ten_clients_on_several_ways_…` in `crates/clocks`.

**Cost.** A node keeps each sampled word three times. The correction still waits for one way to accuse.

**Still open.** The script passed once, before the limit of 30 s. With it, 2 records were still off by over 10 ms, and none had a negative side. The cause is not known.
