# The console took any number of guesses, and fell back on the administrator's key

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** 5,000 wrong passwords were answered in 8 s, and none was logged. Without `console.pem`, the console silently used `admin.pem`.

**Cause.** Both were designed so: a long password in place of a limit, and a fallback for clusters from before `console.pem`.

**Fix.** A wrong password is logged, and answered after 1 s. The first fix judged each source's attempts in turn, right ones too, so that a guesser could not learn from silence. A tester, also a model, showed that
15 guesses a second then shut out 17 of 30 users behind the same proxy. The second let right ones pass at once, and so did not slow a guesser who hangs up.
Now all queue again, but only 20 ms follow a wrong one, and one who hangs up leaves the queue. With 64 connections, nobody waits over 1.3 s. Browsers that have logged in queue apart, by a cookie.
What is left cannot be told apart: a first login from the very address of a stranger who keeps over 64 connections open. Such a stranger could always end others' requests.
Another tester showed that held guesses then pushed users' searches out of the 64 connections, so they are ended first: `more_guesses_than_there_are_connections_end_no_users_request`.
`crosstap console` now needs `console.pem`.
The console inside `up` and `demo` can still use `admin.pem`: it is on loopback behind a token, in a process that administers the cluster.

**Cost.** A console that ran on `admin.pem` needs an upgrade step.

**Tests.** `a_guesser_who_waits_for_no_answer_is_bounded_and_holds_up_no_other_queue`, `wrong_passwords_are_answered_slowly_and_lock_nobody_out`, `the_consoles_credentials_only_read`.
