# `node` and `analyze` died if their call about huge pages was refused

**Found by** a tester, a model that wrote none of the code, under qemu-user.

**Cause.** The error of a call that only saves memory ended the process.

**Fix.** It is a warning. Under `qemu-x86_64 -cpu Nehalem`, which lacks AVX2, `node` and `analyze` then gave the same records of 7,104 packets as a native run.

**Test.** `a_refused_call_about_huge_pages_stops_nothing`.
