# One way into a tap

## Problem
In 0.8.0, capture, clocks and the codec met in `FeedBuilder`, `ClockGuard` and `Batcher`, in two crates that were about other things. A review by a model counted sixteen methods of eleven types that reported a gap,
three types that held batches back, and six ways to give a feed frames. Most gaps that had gone unmarked arose there. The simulator could not have found them, since a pipe's logic and the wait for drop counters lived in the agent.

## Design
The logic crate `feed` has it all now.

| Type | Job |
|---|---|
| `Round` | What any source gives: a loss, frames, how far it has come, and how far it vouches |
| `GapLog` | All that may be missing. The capture and the watch for darkness each vouch for a time, and a batch leaves once both have for its end |
| `ClockMap` | A live stamp's capture time, and whether that is trusted |
| `PipeRounds` | Rounds from what a capture tool writes |

`Batcher` knows no gap. It seals quiet time in one piece, which `GapLog` splits where a gap begins or ends. So the wait for a card's counters is only a time that is vouched for later, and `Holdback` is gone.

| Option | Verdict |
|---|---|
| Parse every frame into a `Parcel` first, so that rounds have one type | The loop that parses in place would go. Reasoned. `Round` is generic over its iterator instead |
| Pick out the frames with notes in an adapter around that loop | Built first. It cost 8 instructions a packet. The loop now checks the notes itself |
| Let a generator's silences be judged for darkness like any other | It would change the timing of every fault test, for a source that knows its silences. It calls `skip_to` |
| Move the connections' activity out of `slice` | The sorter notes it in passing, eight packets at a time. Left there |
| Have files' clocks use `ClockMap` too | Those are corrected from all taps' files before any round, by other rules. Left in `inputs` |

## Results
`scripts/same-records.py` found no difference in 312 inputs. The review expected 1,300 lines to go, but they stayed about level: the rules are as many as before, and only their plumbing became one.

Instructions for each packet of a tap with 12,000 packets a second, by `.ci/count-instructions.py`:

| | instructions |
|---|--:|
| before | 468 |
| with the [sides of links](darkness-that-stays.md#a-part-of-a-tap) | 487 |
| with rounds | 494 |
| with notes checked in the loop, fewer samples, and a census in one pass | 478 |
| with a census that stops early | 473 |
| with a sample for each side | 474 |

The simulator's eighth family drives the same code with drops that are told late, stalls and restarts.
