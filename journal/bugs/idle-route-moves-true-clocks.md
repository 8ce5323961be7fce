# An idle route moved true clocks, and kept a correction

**Found by** a tester, a model that wrote none of the code.

**How it showed.** One of four clocks slewed by 80 ms, and two true ones were moved instead. A clock that was set right kept its correction.

**Cause.** A way kept its connections for ten minutes, and spoke for a clock that had moved since.

**Fix.** A correction changes only when a way accuses a clock, and only by what has been seen since.

**Test.** `steered::a_wrong_clock_…` in `crates/conntrack`, and `an_idle_route_…` in `crates/clocks`.

**Cost.** A correction that breaks no bound stays, even if the clock has been set right.
