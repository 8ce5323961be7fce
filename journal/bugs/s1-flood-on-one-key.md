# S1: a flood on one pair of ports stalled a shard

## How it showed
200,000 ACKs a second with random numbers, all on one key, made other customers' records late. So did a few hundred resets a second
beside 64 handshakes. One key needs no knowledge of the hash to reach one shard.

| case | before | after |
|---|---|---|
| a reset beside 64 handshakes of 15 rounds, at 1, 2 and 3 taps | 229, 2,488 and 4,998 µs | 9, 14 and 20 µs |
| a stray ACK beside a dormant connection with 4,000 holes | 106 µs | 7 µs, as without holes |
| a random ACK on a full key, with its record's export | 10.4 µs | 2.3 µs |

These are single runs of `analyze --threads 1` on a busy machine.

## Causes and fixes
| cause | fix |
|---|---|
| To ask a compact handshake about a segment, all its packets were played back. | `HalfOpen::outline` gives the flags and numbers directly. A random test holds it against the played-back state. Only the best two fits, and three candidates for a rejected SYN-ACK, are played back. |
| A dormant connection was decoded whole before its numbers were checked. | Its holes and vantages follow their length, so they are skipped until a segment proves to resume it. |
| Spreading taint built a whole record of each sibling, to read one field. | `knows_client_isn` and `is_picked_up` read the state. |
| Each random ACK was matched against 64 siblings, twice, and tainted each again. | On a *swamped* key only the newest four are asked. Every record there has `overflow` already, so no whole record changes. |

## Failed attempt
Asking only four was not enough: ten other passes over the 64 remained, for expiry, taint, ids and order. A packet took 4.9 µs, and
the flood still put commits 32 s behind. One pass is left on a swamped key, to find the longest silent. Displacing the oldest
instead would let the key stop being full while that one's retry could still come, unmarked.

## What remained
This has [since been replaced](../flood-on-one-key.md).
Each such packet is still a record, as in a flood on many keys, but all on one thread. Enough of them will fill it.

## Cost
A dormant connection takes a byte or two more. Entries that version 2 stored are still decoded whole, until they expire.
A real connection on a swamped key falls into more pieces, all of them partial as before.

## Tests
`work::…` in `crates/tcp` count the steps of playback and decoding, without a clock. `floods::on_a_swamped_key_…` and `floods::a_key_that_is_swamped_…` are in `crates/conntrack`.
