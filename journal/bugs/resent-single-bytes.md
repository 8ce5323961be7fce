# A resent single byte passed for a keep-alive in two more places

**Found by** a tester, a model, with real Linux TCP.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A needless resend counted as lost, although it drew a D-SACK | Every D-SACK of one byte was taken for a keep-alive's | Not if that byte was counted as resent | `a_byte_whose_resend_draws_a_dsack_was_not_lost` |
| A sound link lost a byte that both its taps saw twice, if no ACK was seen | Without ACKs only the silence decided, and the second tap's copy is given a long one | The test for a retried byte applies there too | `a_resent_byte_that_both_taps_see_is_no_loss_of_their_link_if_no_ack_is_seen` |
