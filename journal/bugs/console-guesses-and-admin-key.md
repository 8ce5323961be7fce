# The console took any number of guesses, and fell back on the administrator's key

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** 5,000 wrong passwords were answered in 8 s, and none was logged. Without `console.pem`, the console silently used `admin.pem`.

**Cause.** Both were designed so: a long password in place of a limit, and a fallback for clusters from before `console.pem`.

**Fix.** A source's attempts are judged in turn, and a wrong one is logged and holds up the next for 0.1 s. Refusing a source after some failures was turned down, since behind
a proxy a stranger could then lock everybody out. Delaying only wrong answers was too, since a guesser need not wait for them. `crosstap console` now needs `console.pem`.
The console inside `up` and `demo` can still use `admin.pem`: it is on loopback behind a token, in a process that administers the cluster.

**Cost.** A user who shares a guesser's queue waits up to 6.4 s for a request, behind 64 connections. A console that ran on `admin.pem` needs an upgrade step.

**Tests.** `wrong_passwords_are_answered_slowly_and_lock_nobody_out`, `the_consoles_credentials_only_read`.
