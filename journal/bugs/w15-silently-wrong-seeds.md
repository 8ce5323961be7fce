# W15: two simulator seeds failed as `SilentlyWrong`

Both were replayed and traced on 0209a84. Neither fails now, but a seed's history changes with the code, so that alone shows little.

## Seed 7104076: a real bug, since fixed
All taps were cut off, under an `idle-timeout` of 2 s. The gap hid a SYN and the first SYN-ACKs. The server's retry at 7 s came
over one idle timeout after the gap, so it began a whole first piece. The retry at 31 s resumed that, with a wrong `resumed_from`
and `one_way` for `no_reply`.

The reason `after_gap` ([slow retries](../slow-retries.md)) had cured this before it was traced. Its tests had only a client's retries.
`retries::the_same_holds_for_a_servers_retries_…` in `crates/conntrack` has this case, and fails if that reason is not given.
The seed now draws another family's scenario. Its old scenario passes too.

## Seed 1701399: the checker was wrong
One tap read a recording among live ones, and all taps died. The cluster waited for the recorded tap, which is W1, and stood at 10.4 s.
The operator retired all taps, so the input ended there, and a connection that was last seen at 2.4 s was rightly closed as `end_of_feed`.
Then two taps were added again, and ended at 79.8 s. The reference tracker knows only that last end, so it had the record as `idle`.

The checker [now knows of earlier ends](long-property-runs.md#seed-1860614-the-input-ended-twice). Before that, with recorded taps only, an `idle-timeout` of 40 s, and
those seeds of 1,600,000 to 1,607,999 in which a tap is retired and all die, it raised none.

## One whole record in 10 M, with dormant evictions: two bugs
That run was not kept. A fuzzer with malformed traffic on 20 to 200 keys, small budgets and failovers compared each whole record with a
roomy run's, and found four that differed in about 1,900 seeds. They had two causes. Whether either was that record's is not known.

| cause | fix | test in `retries::` |
|---|---|---|
| A segment with SYN, RST and ACK can resume an established connection, as any reset can. But after an eviction it passed for a handshake's, and was not marked. | Eviction reads the flags as resuming does. | `so_does_a_reset_that_also_has_the_syn_flag` |
| An attempt was evicted before it was long enough to be remembered, and its next packets went to a sibling. So no record began, and nothing noted that a late packet could have resumed it. | An eviction that leaves siblings puts the key into the filter of evicted attempts. | `so_does_the_end_of_an_evicted_attempt_…` |

The second fix gives `after_eviction` to all records that begin on such a key within 280 s.
