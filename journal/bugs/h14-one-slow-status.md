# H14 and T4: `admin` and `replay` gave up after one slow `status`

**How it showed.** `settings::a_longer_timeout_…` and `generated::one_node` each failed 1 run of 37 on overloaded cores, with "no node can
give the cluster's status".

**Cause.** These commands ask for the status before and after their change, and while they wait for a drain. Each node gets 3 s, and one
miss ended the command, even after its change had been committed.

**Fix.** `AdminClient::status` asks again for up to 15 s while some node is slow or has not joined. A refused connection or certificate
still fails at once. `crosstap status` and the console use `status_now`, which asks once, since they report how things stand.

**Cost.** Against a cluster whose nodes all hang, `admin` fails after about 18 s, where it took 3.

**Test.** `a_command_outlasts_a_slow_status_and_a_node_that_is_joining` in `crates/net/tests`.
