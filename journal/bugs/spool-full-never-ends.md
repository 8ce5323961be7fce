# `spool full` never ended

**Found by** a tester, a model that wrote none of the code.

**How it showed.** 45 s after an outage beyond `--outage-size` that lost nothing, `status` and the critical alert still said so.

**Cause.** Only a later write cleared the flag, and a sound cluster causes none.

**Fix.** The buffer says that its store is failing only while a batch that was refused still needs it. A spool that lacked room on its file system looks again.

**Test.** `a_store_is_failing_only_while_it_refuses_a_batch_that_needs_it` in `crates/agent`.

**Cost.** None.
