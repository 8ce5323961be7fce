# W14: values as people type them

**How it showed.** `--from 15M` meant months. `::ffff:10.0.0.1`, and a mistyped tap, site or link, matched nothing, as if there were no
such records. A prefix list was refused for a quoted line break in a column that is not even read.

**Causes and fixes.**
- humantime reads `M` as months. `crates/duration` refuses it, and names `m` and `months`.
- Addresses were compared as typed. Filters, prefix lists and the records' own addresses now go through `to_canonical`.
- Names were never checked. `crates/report/src/names.rs` refuses one that is in neither the range's summaries nor the latest, and
  lists those that are. `records` asks only when it found nothing, since records may outlive the summaries that named their taps.
- The list was split into lines before it was read as CSV. A row now goes on within a properly quoted cell.

**What did not work.** Handing the whole list to the CSV reader lets one stray quote swallow the rows after it, silently.
Reading `A->B` as a link would misread a tap whose name ends in `-`, so it gets the message for an unknown tap.

**Tests.** `names::*` in `crates/report`; `titles_say_which_columns_to_read` and `lines_within_a_cell_count_in_an_errors_number` in
`crates/export`; those of `crates/duration`.
