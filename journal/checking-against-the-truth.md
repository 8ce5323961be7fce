# What counts as a right answer

## The problem
Totals can balance while packets sit in the wrong records, so the check has to be per connection. It must also judge runs
with evictions and gaps without letting `partial` excuse everything, and work on a billion records.

## The rules
Sightings, sighted bytes and taps are facts of the input, so they must be exact. Everything that the tracker infers is
reported beside the truth and fails nothing, because some of it cannot be known from the packets.

A partial mark excuses as little as it can. Pieces must all be marked and must add up. Under eviction, with ports reused,
a piece can hold a neighbour's packets; then the key's total must still be exact. Only a run declared to have gaps may lose
packets, and there a connection that is missing altogether cannot be told from a lost record: the taps' books have to
cover that. `tests/verify/faults.rs` plants each kind of fault and sees it caught.

## The method
Records are cut down to about 200 bytes and sorted by a hash of the key. The truth is never stored: all connections of a
key come from one arrival, so each thread simulates a key, looks up its records, and judges them together. Records that no
key claimed are extra. Sorting both sides and merging would need twice the memory.

Sampling is by key hash, so whole keys are in or out, and an unsampled arrival costs only the drawing of its key. One key in
10,000 of five minutes of full load with the burst (1.2 billion connections) took 77 CPU-seconds and 12 MB.

The first version decoded one file per thread, but `analyze` writes one large file, so it used one core. Row groups are now
decoded in parallel: comparing two sinks of 4.9 M records fell from 20 s to 5 s on 8 threads. Checking 20 M records against
the truth took 23 s and 6.3 GB on 8 threads, on a machine with three times more work than cores.

## What it found
On its first runs against the tracker: about one overtaken segment in eight taken for a mirror's copy, and port reuse with
a nearby ISN misassigned in 0.1% of connections when taps' clocks differ by up to 250 ms
(`nat,seed=25,scale=0.3,duration=20s,clock-skew=250ms`).
