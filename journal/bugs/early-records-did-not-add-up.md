# After a wait, a connection's pieces did not add up (N12)

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** A tap was cut off for 19 s, so records left early. `records --joined` then had more packets than were sent, and than the reports.
And a connection whose two directions had left as two records stayed two rows.

**Cause.** A record cannot be changed once it has left. A later piece's counts stopped at zero, so it could not take back copies that the early record had taken for packets.
It also names only one origin. `tools/verify` allowed any excess for `ambiguous` pieces.

**Fix** (`crates/record/src/inferred.rs`, `crates/report/src/joined/halves.rs`, both `views.sql`). The columns were signed already, so the later piece now has a negative count, and every plain `sum` is exact.
Readers join a `one_way` early record to the older connection whose piece begins where it ended. That also mends sinks of 0.7.0.
A joined row also lacked what a silent side's counts had gained from its peer's packets, such as a D-SACK.

| Option | Why not |
|---|---|
| Columns for what is taken back, and for a second origin | Each ClickHouse table would need them, and a plain `sum` would stay wrong |
| Join the two directions when they are exported | Hosts give successive connections on the same ports nearby numbers, so it would join strangers |

`tools/verify` now sorts pieces into connections and finds late handshakes with code of its own. Summaries must equal the records exactly, less only the counts that a later piece has nulled.
That found one more bug at once: reports took a `midstream` record for a failed handshake if a proxy had nulled its loss. `no_record_depends_on_where_the_lines_fall` showed it.

**Left, with proof.** `resumed_from IS NULL` counts such a connection twice. When both records are due, the packet that ties them is still at the silent tap. In another history it never comes, and they are
two connections. Both histories have given the cluster the same packets by then, and in the second both records must be first pieces.

**Tests.** `copies_that_an_early_record_took_for_packets_are_taken_back`, `early_records_that_prove_to_be_one_connection_are_one_row_with_exact_counts`, `the_views_join_early_halves_as_the_look_up_does`.

## What a tester found in the fix
A model paused a tap for 17 s on a real cluster.

- `connections` counted a half twice, which the fix had caused. A node's open piece already includes the halves of its own time, so only earlier ones are now read from the sink.
- A link's ranking kept losses that had been taken back. That piece now names the link, and the ranking and `--joined --link` add it.

Tests: `an_open_piece_is_not_joined_with_the_half_that_it_includes`, `a_loss_that_is_taken_back_is_on_no_link`.
