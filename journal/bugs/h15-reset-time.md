# H15: `reset-time` turned files away, and could hang

**How it showed.** A file that had been refused while the time was ahead was turned away after the reset, as taken over. With a frozen shard, the
command retired every tap and waited for ever. After a host's death it exported cut records as whole.

**Cause.** A file's feed id follows from its content, and the reset kept every earlier id fenced. The command waits until all connections
are exported, which those of a frozen or lost shard never are.

**Fix.** A reset forgets the earlier feeds, except each tap's last live one, whose agent may still run. That is a new command in the log, so that
stored ones replay as they did. `reset-time` refuses before it retires a tap if a shard is frozen or data has no readable copy, and stops waiting
if that comes about later. The cut records were already partial, since a retired tap marks its open connections.

**Cost.** None.

**Tests.** The last three in `crates/cli/tests/cluster/clocks.rs`. They cover a lost shard; a frozen one takes a build with a planted panic.
