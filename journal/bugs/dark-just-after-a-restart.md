# A mirror that went dark just after its agent's restart had no gap

**Found by** an independent tester of the fixes.

**How it showed.** A busy mirror went dark 1.5 s after its agent had started again. The tap stayed `live`, and 1,157 of 2,100 records were whole and `one_way`.

**Cause.** [What the new agent knew](darkness-and-restarts.md) served only until its first frame. It then needed 3 s of traffic to call the tap busy.

**Fix.** If the tap was busy or dark, the new agent's traffic is steady from its first frame until its first pause.

**Cost.** If such a tap comes back with one burst of open connections and then falls silent, it is dark until its next frame.

**Limit.** The agent must still see five connections before the darkness, which takes up to 0.3 s.

**Test.** `darkness::tests::a_tap_that_was_busy_before_…` in `crates/slice`.
