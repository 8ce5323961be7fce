# `abandon` threw away what a starting node held

**Found by** an independent tester of the operator's tools, from the code.

**How it showed.** Both holders of six files were down. One was started again, and had yet to join when `abandon` came. The files were given up.

**Cause.** A holder counted as down unless it sent reports, and a node sends none until it has joined. Other nodes do copy from such a holder, but only after a while, and only if they are active.

**Fix.** Before it proposes `abandon`, the leader calls every holder that is down. If one answers under its certificate, the command is refused, and names it.

**The first fix fell short twice.**
- An independent tester of the fix started one holder while the call to the other, whose host was silent, took its 5 s. The order had been judged before that wait, and threw away files that had been readable
  for 4 s: 6,757 of 197,381 acknowledged packets. Now holders that were off are called a second time, and the order is judged again after the calls.
- Its fixer saw that a process which is paused, or is still opening its data directory, answers no call. Its port is open all the same, so a holder also counts as running if that takes a connection and stays silent.

What is left is a holder that starts in the second or so between its last call and the commit. It was off when the order was given, and no check can come after the commit.

**Open: a long pause.** Another tester showed that the others' calls fill a paused holder's accept queue in about 35 s. Its host then drops SYNs, as a dead one does, so no call can tell the two apart.
A longer queue would only put that off. `a_holder_that_has_been_paused_for_long_…` is expected to fail.

**Cost.** `abandon` waits for a call's time limit if a holder's host is silent. A holder that can never join has to be stopped first. So has a proxy at its address that takes calls and stays silent for 5 s.

**Tests.** The three named `nothing_is_abandoned_that_…` in `crates/cli` were each seen to fail first.

**Since 0.6.0.** The calls are gone, and the long pause is closed: a holder that is down [has to be retired first](../abandon-needs-retirement.md).
