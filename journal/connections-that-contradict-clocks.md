# A connection that contradicts the clocks marks itself

**Problem.** `analyze` sampled its files for times at which two corrected clocks disagreed, and made gaps of them. A failover or a queue
gives the same delays, so the search had a dozen thresholds, and tests that demanded opposite answers of the same bytes. Three kinds of
clock error still gave whole wrong records, and separate `tap --read` agents compared nothing.

**Choice.** The tracker marks a record `ambiguous` if a tap shows a packet over `Rules::lag_us` after another showed it or its answer.
Connections that are resent past another tap, or queue that long between two, are left out of reports too. No bystander is.

| Option | Result |
|---|---|
| Mark when an early acknowledgement's sample completes too late, and at a direction's first segment | Kept. It finds split directions. |
| Mark a joining tap's first sighting if it repeats bytes after a silence | It marked a generated route change and a failed first handshake. It is kept only with a timestamp, or for the stream's first bytes. |
| Mark a late copy of the probe that times links | [Tried later](last-rows.md). A busy connection replaces its probe once `lag_us` is over. Holding it longer would cost a lossy link its delay samples, and a lost probe's retransmission can look like it. |
| Mark the copy of a tap's latest packet if it comes over `lag_us` after it | Kept instead. It needs no state, and one comparison in the fast path. An error that begins and ends while a series never pauses is missed. |
| Mark half-open connections too | Three property tests then booked one `half_open` more than the records had. The marks now wait for a plain acknowledgement. |

**What stays of the search.** A step of over the idle timeout parts a connection into records that never meet, so none can mark itself.
Such a step needs a silence to hide in. `clocks::long_steps` looks for it only then, and makes all records partial, as when no offset fits.

**Cost.** The accuracy gate has no new mark. Large captures that share traffic from their start are read once less.

**Lines.** `inputs` loses about 220, and `tcp` gains about 60.
