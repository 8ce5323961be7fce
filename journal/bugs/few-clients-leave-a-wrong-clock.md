# With under ten clients, a wrong clock was neither corrected nor marked

**Found by** a tester, a model that wrote none of the code. It was never released.

**How it showed.** Twelve connections a second came from eight addresses, and one clock was 100 ms ahead. After a minute, 198 of 292 unmarked records had a negative side. 0.9.0 corrected that clock.

**Cause.** The [fix for a stranger](stranger-moves-a-true-clock.md) asked for ten clients, and only drifts had an exception. It also gave each connection of the tests its own client.

**Fix.** A way also keeps the latest word of each connection. Ten of those accuse a clock if at least two clients agree, and are most of both taps' clients. No bound is less than two clients have shown.
Round trips are null if they are most of one tap's, or if one client is all that both taps share with any.

**Test.** `a_few_clients_…` in `crates/clocks`. `one_client_…` there holds the other side.

**Cost.** Each precedence on the wire names its connection. Two addresses can forge a way between taps that share next to nothing else.
A tap's only client still has wrong round trips if the other tap has more clients, since a stranger looks the same.
