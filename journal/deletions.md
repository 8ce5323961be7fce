# Every place that deletes

Retention had deleted on the absence of an objection: no shipper seen, no other owner looked for, a suffix that matched. So a model searched the product for every call that removes or cuts a file,
and asked of each what it rests on, and what happens if that is missing, damaged or out of date. This is from reading, unless a row links to a bug.

| Where | Deletes | Rests on | Found |
|---|---|---|---|
| `sink/src/retention/` | records and summaries | the cluster's claim, a name of crosstap's, counted minutes, all nodes' periods, and receipts | [a reset](bugs/retention-after-a-reset.md), [another cluster](bugs/move-into-another-clusters-sink.md), [shippers](bugs/retention-missed-a-shipper.md), [foreign files](bugs/retention-deleted-foreign-files.md), [a damaged period](bugs/damaged-note-of-periods.md) |
| `sink/src/expired.rs` | marks and notes | a later mark, or a lower one that was written first | Nothing. No deletion of data rests on a mark. |
| `sink/src/summaries.rs` | a roll-up | its successor, which is stored and was made from it. A damaged source stops that. | Nothing |
| `sink/src/digester.rs`, `digests.rs` | digests | an exact name. They are only a cache. | Nothing |
| `sink/src/shippers/` | a day's receipts; outdated marks of a registration | a listing with no record file of that day; the registration, written first | A bare mount point [listed as empty](bugs/short-answers-from-an-unmounted-sink.md). A shipper that runs in the middle of a copy would ship days twice, so the manual stops it. |
| `sink/src/store/directory.rs` | its own unfinished file, and others' in an expired minute | its own failed write, or retention's evidence | [Those of a dead writer stayed](bugs/unfinished-files-never-expired.md) |
| `cluster/src/sink_identity/serial.rs` | a node's lower numbers | the higher one, written first | Nothing |
| `sink/src/retention/periods.rs` | a node's note of its periods | its having none | Nothing. Without a note, nothing expires. [An outdated one counted](bugs/outdated-note-of-periods.md). |
| `analyze/src/destination.rs` | its claim, and `analyze-found-nothing` | holding the claim | Nothing |
| `cluster/src/copies/repair.rs` | packs | a cluster state in which their commit is decided and their objects are unused. An older state only keeps more. | Nothing |
| `node/src/store.rs` | packs that are unfinished, or whose write has failed | that nobody was told of them. A pack that is damaged or unreadable is kept. | Nothing |
| `consensus/src/store/disk.rs` | the log, by replacing it; an earlier release's `tenures` | the new log, synced. A damaged log is copied aside. | Nothing |
| `config/src/directory.rs`, `node/src/founding.rs` | the ticket, and `.crosstap.init` | the founding or move that they were for | Nothing |
| `agent/src/spool_file.rs` | the end of a failed append | its own count of whole bytes | Nothing |
| `agent/src/busy_mark.rs` | the mark that an interface was busy | the agent's own verdict | It holds no data. Whether a tap counts as busy is a matter of its own. |
| `output/src/clickhouse/prepare.rs` | rows, by a TTL | `--keep`, and the table's definition as read just before | Nothing more than the shipper's own bugs of this release |
