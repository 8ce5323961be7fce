# Timestamps that misbehave

## Problem
Batches need time that never decreases. Real captures step back by microseconds (several receive queues), by a quarter
of a second (several interfaces written in turns) or by hours (joined files, a clock being set). One public capture has
its second frame stamped 46 years ahead, and a whole interface with impossible times.

## Options
| option | fault |
|---|---|
| clamp to the latest time seen | one frame far ahead gives the rest of the file one instant; so does a large step back |
| always sort in a window | every frame is copied and held: 264 ns a frame against 20 when every frame is jittered by up to 200 µs; a pipe would hold frames back |
| sort what happens to be in the read buffer | the result depends on where reads end, so a restarted tap could send different slices |
| **hold frames only around disorder** | the first late frames after a long ordered stretch are restamped, not sorted |

The last is built. A file starts in the holding mode, leaves it after 1,024 ordered frames, and returns on any anomaly,
for 65,536 ordered frames after a small step back. While holding, the next 64 frames vote on each jump of more than a
second. A step back that they confirm shifts the rest, so that intervals survive. Pipes never sort, because they must
not wait.

## Wrong guesses
- That steps back need no vote, since the shift undoes itself when the clock returns. It does for one stray frame. But a
  few late frames that span more than a second move time on, the return no longer fits, and the rest of the file stays
  shifted. Files now vote both ways; pipes keep this weakness.
- That the heap was the cost of sorting. Passing ordered frames through a queue and only late ones through the heap took
  the fully jittered file from 282 to 264 ns, which is within the noise.

## Left open
A stray last frame cannot be told from a silence, and is believed. Two interfaces whose clocks are more than a second
apart share one timeline, and the minority is restamped.

## The repairs, at 2a82eec

| timestamps | in a file or a recorded pipe | in a live pipe |
|---|---|---|
| up to 1 s out of order | sorted, within 8 MiB of frames. The first late frames after a long ordered stretch are restamped, with a gap if two in a row are over 10 ms late | restamped |
| a few frames more than 1 s ahead or behind | restamped, if most of the next 64 frames return to the earlier time | one frame more than an hour ahead is restamped, unless it is the first; anything else is a step |
| a step forward | kept, as a silence, unless other taps show it to be a step | kept. After more than an hour, the frame waits for the next |
| a step back of 10 ms to 1 s | told from disorder by sequence numbers that go on. Frames keep their order and are restamped until the clock is back, with a gap | restamped |
| a step back of more than 1 s | a gap. Later frames are shifted to go on from where time stood, until a step forward makes up for it | shifted likewise |
| none, zero, or after 2106 | restamped | restamped |
| all the same, or whole seconds that mostly repeat | kept, but marked as restamped | kept |
