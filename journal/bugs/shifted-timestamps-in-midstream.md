# Copies with shifted timestamps counted as packets

**Found by** a model that judged [the record's limits](../one-answer-for-a-connection.md#the-limits-in-docsrecordmd).

**How it showed.** A device between two taps added to the timestamps, and no tap had seen the handshake. An upload had up to 186 packets for 101, and 45 retransmissions for 4.

**Cause.** Until taps are proved to be in series, a newer timestamp means a newer packet.

**Fix.** A packet whose IP ID is no newer than another tap's latest, but whose timestamp is far newer, is that tap's packet with another stamp. It proves the series.

**Tried.** Marking the record once a tap showed another's latest packet with another timestamp. The series was often proved before that, with the counts already wrong.

**Left.** Without IP IDs that count, or with a shift of under twice `max-skew` and 0.1 s, nothing has changed.

**Test.** `shifted_timestamps_without_a_handshake_change_no_count`.
