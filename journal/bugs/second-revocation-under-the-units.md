# Under the systemd units, only the first revocation was stored

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Three nodes ran under the units' filter of system calls, loaded with libseccomp. The second `admin revoke` failed at each. After a restart of all nodes the leaked key was valid again.

**Cause.** Replacing a file always asked to keep its owner, and the units forbid `fchown`.

**Fix.** It asks only if the owner would change. No other code makes such a call. The tester's script passes. systemd itself was not run.

**Test.** `replacing_ones_own_file_asks_for_no_change_of_owner`.
