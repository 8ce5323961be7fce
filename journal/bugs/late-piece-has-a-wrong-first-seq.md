# A piece of late packets has a wrong `first_seq`, and parts a NAT's legs

**Found by** a tester, a model that wrote none of the code.

**How it showed.** After a stall of 20 s, 600 connections had up to 663 joined rows, and their public endpoints found no subscriber.

**Cause.** A later piece begins where the stream stood. A piece of late packets can begin before the first piece, so the joined row took the stream's end for its start.

**Fix.** A piece that overlaps an earlier one has null there, unless it carries on a half. All readers skip nulls, so none changes. Records of 0.9.0 keep the wrong number.

**Test.** `a_piece_of_late_packets_does_not_claim_to_begin_where_the_stream_has_ended`.

**Cost.** None.
