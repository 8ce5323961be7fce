# R5: a late mirror is missed in a connection that is picked up midway (open)

## How it shows
Generated traffic behind a mirror with copies up to 49 ms late has an error of 55,217 in `packets`, against 14 without the mirror. At 0209a84 it was 318,725.
In the [review](../review-of-speed-work.md)'s three seeds, one direction that 0209a84 had right now has twice its packets, in a whole record.

## Cause
Without a handshake, a late mirror is looked for in the copy of the direction's first packet, and of the one segment that is being timed. If a hole has been filled before that
copy comes, it is taken for an overtaken original, and the copies after it for retransmissions. That is one way to miss it. In the direction above, a
retransmission at a tap with a faster clock came first; it was not traced further.

## Why it is open
The headers do show the copies, by their old timestamps. But one old packet does not tell a copy from an original that was overtaken, so
a cure has to remember several and take them back afterwards. That was not built.

## Test
`bursts::a_late_mirror_is_found_midway_though_a_hole_is_filled_before_its_first_copy` in `crates/tcp` is expected to fail.
