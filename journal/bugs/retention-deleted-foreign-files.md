# Retention deleted an operator's files by the ends of their names

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** `billing.rollup` in an expired minute's folder was deleted. By reading, so was any `NAME.1m.parquet`.

**Cause.** Only the suffix was checked.

**Fix** (`crates/sink/src/own_names.rs`). The whole name must have a form that some release gave. It costs nothing.

**Tests.** `an_operators_files_are_spared_whatever_their_names_end_in`, `the_names_of_every_release_are_known_and_no_others`.
