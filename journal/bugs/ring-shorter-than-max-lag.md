# The capture rings could overflow in a pause shorter than `max-lag`, at any rate

Found by an independent tester of the clients and connectors, who saw a ring of 16 MiB lose packets in a pause of 23 s at 6 packets a second.
The loss was a gap, so no record was wrong.

## Cause
The kernel hands a block over after 20 ms, however little it holds. With 512 blocks of 128 KiB in each of the default rings, and traffic on
all four, that is 10 s. A tap that is stalled for up to `max-lag`, 24 s, should lose nothing.

## Fix
Blocks have 64 KiB and are handed over after 30 ms, which makes 30 s. Smaller blocks would not suit kernels with pages of 64 KiB. A longer
wait would take room from a full tap, since the merge keeps every ring's blocks until the slowest has handed its own over.
The manual now says what the rings hold.

## Cost
A lightly loaded tap's watermark is about 10 ms later. A full tap has twice as many blocks to hand over, which was not measured.

## Test
`the_default_rings_hold_light_traffic_for_longer_than_the_default_max_lag` in `crates/capture`.

The same tester saw that `init --help` gave `--max-lag` its former default of 30 s. That is corrected, and so is the size of the buffer that follows from it.
