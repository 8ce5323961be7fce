# `analyze` merged the spools of taps whose names have a dot

Found by an independent tester of the clients and connectors.

The spools of `edge.osl` and `edge.ber` became one tap `edge`, and 100 asymmetric connections read `symmetric`. A spool was named like a
capture, up to its first dot.

A file called `TAP.TIME.KIND.spool` is now read from the right, by the function that the agent uses to find its own. Other names are read as before.

Test: `spools::spools_belong_to_the_taps_that_wrote_them_…` in `crates/analyze`.
