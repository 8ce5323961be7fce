# `node` and `analyze` died if their call about huge pages was refused

**Found by** a tester, a model that wrote none of the code, under qemu-user.

**Cause.** The error of a call that only saves memory ended the process.

**Fix.** It is a warning.

**Test.** `a_refused_call_about_huge_pages_stops_nothing`.
