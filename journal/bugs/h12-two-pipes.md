# H12: `analyze` deadlocked on two pipes with one writer

## How it showed
One program split a capture by direction into two named pipes. `analyze` waited for the thin one while the writer waited at the full one.
The first reproduction depended on how far a round reads ahead, and had come to pass by chance. A writer that fills one pipe with
12 MB before it begins the other hung every time.

## Fix
Each pipe has a thread that keeps 256 KiB ahead. Once a reader has waited a second for any pipe, the others double how far they may
read ahead, five times a second. What does not fit in memory waits in unnamed files in `TMPDIR`.

Failing with a message was the other choice. But a writer that is stuck looks just like one that is slow, and a slow `ssh` must not end a run.

## Cost
While one pipe stalls, a fast one goes to disk, at worst all of it. If that disk is full, the run says so and goes on waiting.

## Test
`pipes::one_writer_may_be_far_ahead_in_one_of_its_pipes` in `crates/analyze`.
