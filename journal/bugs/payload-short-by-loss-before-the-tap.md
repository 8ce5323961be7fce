# `--explain` and the console understated the payload

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** Real Linux downloaded 1,000,000 bytes, and a tenth was lost before the tap. `--explain` said "890 kB".

**Cause.** Both took `bytes - retransmitted_bytes`. A retransmission whose original no tap saw is in `bytes` only once.

**Fix.** Unless nothing was lost before the taps, the sequence numbers correct that estimate, which in turn says how often they wrapped. The console shows the explanation's figure, and has no sum of its own.
A FIN of a connection that was not closed by both sides can add one byte.

**Test.** `the_payload_includes_what_was_lost_before_the_taps_and_sent_again` in report's `explain.rs`.

**Cost.** None.
