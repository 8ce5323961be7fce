# After a tap's gap, its sound mirror has `missed_bytes`

**Found by.** A tester, a model that wrote none of the code. 0.9.0 has it too.

**How it showed.** Uploads passed four taps. The second's agent was down for 14 s, and the link before it was dead until 7 s after that. `report taps` gave it 2,800 `missed_bytes`, in 2 of 2 runs.

**Cause,** by reading. `booking/links.rs` clears `missed_bytes` only after late packets, and not after a gap.

**Open.** No cure was tried, and it has no test yet.
