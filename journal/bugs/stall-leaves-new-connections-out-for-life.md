# Connections that begin in a stall are left out for life

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Forty downloads began in a stall of 10 s. They were `ambiguous`, and a later minute without any fault had none of its 7,901 packets.

**Cause.** A late packet at a new tap takes the general path, where it seems to contradict the clocks. That flag lasts.

**Fix.** A late packet sets no such flag.

**Test.** `no_report_claims_anything_during_or_after_stalls_that_is_not_so_without_them` wants nothing left out of the last minute.

**Cost.** None. The record still has `tap_behind` and `own_taps`.
