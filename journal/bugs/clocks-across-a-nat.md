# Beside a NAT, a sound clock was moved to the wrong one

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Of four files in series, the one just outside a NAT was 37 s off. Its sound neighbour was moved, and no legs were joined.

**Cause.** Only taps that share endpoints were compared.

**Fix.** The files of a declared NAT's two sides are compared by the first sequence numbers of their handshakes.

**Test.** `a_wrong_clock_beside_a_declared_nat_…` in `crates/analyze`.

**Cost.** None. A cluster of live taps still compares no clocks across a NAT, whose legs are at different shards. Files must share some of their first 2,048 directions.
