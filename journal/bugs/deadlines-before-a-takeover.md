# The fault test checked no deadline before a takeover

A bug of the test, not of the product.

**How it showed.** A trial of the promise check overloaded a cluster, and then took its taps over. `status` counted 97,670 late records, and the worst took 70 s. The checker said that none could have been late.

**Cause.** A record's 30 s begin when the last tap passes its last packet, which the checker reads from the batches in the taps' histories. Every agent's first batch runs from time zero.
So a successor seemed to pass all earlier packets only at its own start, and their 30 s began anew. That blunted `Deadline`, `SummaryDeadline` and the late records in `Status`,
for everything before the last takeover. An agent that follows a noted gap was already left out.

**Fix.** A tap has one watermark, whichever agent raises it, and a batch counts only for the time beyond it.

| Five minutes with ten takeovers, and the first record file delayed by 32 s | Verdict |
|---|---|
| Before | Passed, with a worst delay of 55.4 s |
| After | `Deadline` and `Status` fail, for 57 records |
| After, with nothing delayed | Passed |

CI now doctors a history in that way.
