# Independent tests of 0.9.0 and of its first fixes

All testers were models that wrote none of the code. Each find was shown on unchanged programs, twice or more unless it says otherwise, with a control. The machine was busy, so little here tells of lateness.

## On f264a581
| Part | Time | Finds | What held |
|---|---|---|---|
| The core: 47 recorded histories, seeds from 910001, and paused shards with a further fault | 50 min | A takeover in a pause deleted unspooled packets. Searches passed for whole while no tap was heard. Founding anew left a silent hole | No acknowledged packet was lost or doubled in the 46 that finished |
| ERSPAN, pipes, clock steps, Kafka | 30 min | Eleven: an ERSPAN III mirror undid its correction, four kinds of clock step were no gap, two losses were forgotten in a takeover, two lost records on pipes, and two lost more than promised | Kafka under broker faults, and mirrors under takeovers and outages |
| Retention, restores, credentials, `packets` | 55 min | Seven: digests hid missing summaries, and a restore undid revocations, doubled rows and voided `forget-mirrors` | `move-sink` and retention under kills, roles, and `packets` with 140 agents |

## On the fixes
Four testers had 15 to 30 minutes each. They showed 26 bugs, of which 16 came from the fixes, and two checkers that had become looser. Every area's fixes had some.
The fixed ones are in [bugs/](bugs/), and the others in the [known issues](../docs/known-issues.md).

A fifth had 20 minutes for the fixes of those finds, and only read about half of them. It showed four bugs, which are open. Two came from those fixes: the shorter wait for a
[bad file](bugs/read-error-deletes-a-batch.md) gives up a backlog after a brief further error, and [a few clients](bugs/few-clients-leave-a-wrong-clock.md) can again move a true clock. Neither fix was undone,
since each mends a likelier fault, and 0.9.0 is worse in both cases. For the first, a bad file should be passed over without holding its shards up. For the second, a tap's clients should include those that it shares with no other.

A live upgrade from 0.9.0 gave 34,288 records, none partial or late. 28 takeovers on three nodes left no gap or spool.

## Leads
- While any other tap is missing, a moved route that returns to a failed mirror leaves its tap `live`. Its records have the scope `other_taps`.
- History `latefail` 920000: a link's `rtt_max_us` was 208,795 for 188,810. 0.9.0 passes that check.
- History `lategap` 910026 had 2 more connections in reports than joined rows, and `lateidle` 910049 had 1,175 `handshake_retries` for 1,213.
- After `abandon` within 18 s of a tap's payment, reports called that tap missing for good, in one run. `retire-tap` during a debt leaves its note.
- On narrowed links, sound taps got `tap_behind` on 15 to 46% of records. In a pause's first minute, counts scaled by `sampled_pct` were up to 12% low.
- `status` said `restart safe` twice while no node could write to the sink. Shippers of a sink and of its moved copy overwrite each other's progress.
- On a link of 3 Mb/s, two or three of 20 sound taps gave `packets` nothing. They were named.
- One share's lost receipt made the other falsely report a restore, once. A late gap between a shipper's kill and restart may shift a filtered IPFIX file's batches.
- An agent that woke from a stop of 18 s once took its clock for 0.4 s off, and dropped 4 s.
- A queue of 30 ms on an ERSPAN III session of 10 frames a second made a gap of 7 s.
- `records_are_on_time_after_such_a_cut_on_fuller_links` fenced a sound node on two interim trees. It depends on a commit's bytes.
