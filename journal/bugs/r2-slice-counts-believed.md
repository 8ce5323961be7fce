# R2: a node believed a run's count of packets

## How it showed
By reading the codec. `check` held a slice's directory against its length, and never looked at the items. The reader then made the
counts true: it changed a stretch that was impossible, invented or dropped followers, and read on into the next run for items that were not there.
So a faulty tap's slice became packets that nobody had sent, without an error.

## Fix
Stretches went with [folding](r1-folding-spoiled-counts.md). `check` now walks each run's items, and refuses the slice unless they end exactly where the run does.
A node then closes the link, as for any malformed slice.

A time beyond the step is still read as the step's last microsecond, as in 0209a84. It changes no count.

## Cost
One more pass over the items' control bytes. It was not timed alone.

## Test
`codec::a_run_that_claims_more_or_fewer_items_than_its_bytes_hold_is_refused` in `crates/slice`.
