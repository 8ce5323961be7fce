# The writer says what is yet to come

**Problem.** Listings show that a file has gone, but not that one has never arrived. So `report` and `records` gave [short answers with status 0](bugs/answers-while-files-wait.md) during and after a sink outage.

| Option | Outcome |
|---|---|
| Doubt every minute after the leader's last health sample | Not built. Samples are 10 s apart and held back on purpose, a fast replay has few, and a finished run looks like an outage |
| Ask the nodes | Not built. Readers have no credentials |
| Publish in order, so that the newest file vouches for the others | Not built. One stuck file would hold up all, and nothing shows an outage that lasts |
| The leader rewrites one small file | Chosen |

The statement has the signs that `/health/data` goes by, so the two agree. `Evidence` in `crates/report/src/wholeness.rs` alone judges it, and is read before the answer: a later statement could vouch for files that the reader had missed.

**Silence has status 0 if the range has no end.** A cluster that was switched off, a backup, and a sink that the nodes have lost hold the same bytes. Failing would break every program that reads a stopped cluster's sink.
Such an answer gives the time up to which it holds. A range whose end lies after that time fails, and so does any range with files that are known to be overdue.

**A finished cluster's old statement gives the answer a time, and status 0.** Take a cluster that finishes and is switched off, and one that finishes, loses its sink, and is then fed a recording. Their sinks are the same, and nothing is wrong with the first.
So no reader of the sink can warn of the second alone, and both are told as of when the answer holds. The same goes for a table after its shipper has finished.
`status` waits up to 0.75 s for the statement before it says `finished`, since its caller may stop the nodes at once.

**Cost.** One write of up to 3 kB for each node every 2 s, and up to four more requests for an answer.
