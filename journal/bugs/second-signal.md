# A second signal killed an agent before it had spooled

Found by an independent tester of the clients and connectors.

## How it showed
Of 16 live agents under `timeout`, with no node up, 1 to 4 exited with 143 and an empty spool.

## Cause
A second SIGTERM or Ctrl-C ended the process, as a way out for the impatient. GNU `timeout` signals its child and then its process
group, microseconds apart. `analyze`, `replay`, `up`, `demo` and `bench` shared the handler.

## Fix
The rule is gone: any number of signals ask for the same orderly stop. An agent that has to wait says so in its log. A second
signal does not shorten the wait either, or `timeout` would send packets to the spool that the cluster was about to count.

## Cost
A command that is stuck, as on an output that nobody reads, needs SIGQUIT (Ctrl-\\) or SIGKILL.

## Test
`holding::no_number_of_signals_keeps_the_agent_from_spooling` in `crates/cli`.
