# A tap that is given up leaves slow handshakes `one_way`

**Found by.** A tester, a model that wrote none of the code. 0.9.0 has it too.

**How it showed.** 100 SYNs began in a minute's last 10 s, and were answered 31 s later at a tap that was cut off and then given up. `report asymmetry` kept them as definite `one_way`, in 2 of 2 runs.

**Cause,** by reading. `booking/doubts.rs` doubts only the minutes within 18 s before a debt. But an attempt's count is revised in the minute of its first SYN for as long as it retries.

**Open.** No cure was tried, and it has no test yet.
