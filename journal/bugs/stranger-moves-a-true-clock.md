# Forty forged packets moved a true clock

**Found by** a tester, a model that wrote none of the code.

**How it showed.** One pair of hosts sent 20 ACKs, each 0.2 s before its segment. A clock was moved by 195 ms, for good.

**Cause.** One plain ACK made a connection established, and each port was another witness.

**Fix.** Only a connection with a whole handshake counts, and all of one client's count once. Ten such clients must show an effect before its cause.

**Test.** `steered::no_true_clock_…` in `crates/conntrack`.

**Cost.** Taps that shared fewer than ten clients corrected no clock, which was [a bug](few-clients-leave-a-wrong-clock.md). Whoever has ten addresses can still forge the evidence of a way that has little else.
