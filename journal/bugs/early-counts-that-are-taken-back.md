# After a wait, a connection's pieces can add up to too much

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** Each of two mirrors missed an ACK, so copies counted as packets until a later ACK proved the taps to be in series. The records were exported early in between.
The reports had the 1,080 packets that were sent, and the records 1,160. Two early records that prove to be one connection also stay two rows.

**Cause.** A later piece is the connection less what was exported, and stops at zero. The checks allowed any split record to exceed the summaries by its whole count.

**What changed.** A piece that cannot subtract all is now `ambiguous`, and `tools/verify` allows an excess only on keys with that mark. Whether packets are a handshake's may still differ on any split key.
**The counts themselves are not fixed.** These cures were reasoned, and none was built:

| Cure | Why not yet |
|---|---|
| Negative counts in the later piece | It is exact, but changes the record's types in every reader and shipper. |
| Leave doubtful copies out of an early record | If no packet follows, that is the only record, and it is too low. |
| A column that names a second first piece | It is a new format, and `resumed_from IS NULL` would still count two. |

**Tests.** In `early` of `crates/conntrack`: `a_later_piece_is_ambiguous_only_if_it_cannot_take_back_what_was_exported`, and the expected failures
`copies_that_an_early_record_took_for_packets_are_taken_back` and `early_records_that_prove_to_be_one_connection_have_one_first_piece`.
