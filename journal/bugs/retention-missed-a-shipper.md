# Retention deleted unshipped files in a move, and when a shipper registered during a sweep

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** With the old sink's `shippers/` copied 40 s after its records, 4,306 of 8,291 records were never shipped. A shipper that registered during a slow sweep lost 17,002 of 18,463.

**Cause.** The leader read the shippers once a sweep, and a new sink had none.

**Fix.** It reads them before every 32 deletions. `move-sink` carries the registrations over before the move takes effect (`crates/sink/src/moving.rs`). If the old sink cannot be read,
earlier records are held for a whole period instead. Holding them for ever would stop retention for a cluster that never had a shipper and whose old sink is dead.

The manual now copies `shippers/` first, and with `rsync`, which gives a file its name only once it is whole.

**Cost.** A listing of `shippers/`, and each shipper's registration and receipts, for every 32 files.

**Tests.** `a_move_takes_the_shippers_along_or_else_holds_what_is_copied`, `records_that_reach_a_new_sink_before_their_shippers_receipts_are_kept`,
`a_shipper_that_registers_during_a_sweep_loses_only_what_is_being_deleted`.
