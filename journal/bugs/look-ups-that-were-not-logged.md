# The console answered look-ups that it had not logged

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With `--user-header`, a search was answered and left no line if `CROSSTAP_LOG` was `warn`, or if standard error could not be written.

**Cause.** The line took the way of all others: through the level's filter, into a queue that drops lines, to a writer whose errors are ignored.

**Fix.** It is written directly, whatever the level, and the look-up is refused if that fails.

**Cost.** While standard error is blocked, so are look-ups.

**Test.** `a_look_up_is_answered_only_once_it_is_in_the_log_whatever_the_level`.
