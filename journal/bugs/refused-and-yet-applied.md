# An admin command could be called refused, and then apply

**Found by** an independent tester of the core, by reading. Its fixer confirmed it with scripted replies; it was not seen on real processes.

**How it showed.** A leader proposes a change, and cannot confirm it. The command tries again, and by now the change looks risky, say because a voter is down.
It is refused, but the first attempt is still in the log, and applies once a majority is back.

**Cause.** A refusal for risk is the leader's own. Unlike a refusal in the log, it does not use up the command's number.

**Fix.** If an attempt has gone unanswered, the client follows a refusal with a command that the log is sure to refuse, under the same number and id (`net/src/admin.rs`).
Only one of them counts. It then reports what the log says, or else that the change may yet take effect.

**Cost.** Such a refusal needs a commit, and without a majority it takes the command's whole time limit. No format changed.

**Test.** `a_change_is_called_refused_only_once_no_earlier_attempt_can_apply`, which was seen to fail first.
