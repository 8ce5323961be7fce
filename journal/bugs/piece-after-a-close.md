# `records --joined --to` left out the piece after a `fin`

**Found by** an independent tester of the clients and connectors.

**How it showed.** A mirror missed a FIN, which its ACK proved. The FIN came again 30 s later, as a second piece. With `--to` between them the row
lacked it, and was not partial.

**Cause.** The look-up did not read beyond the range if every piece in it was closed. But a record does not say whether both FINs were seen.

**Fix.** That short cut is gone.

**Cost.** A look-up that finds only closed connections now reads to the end of the sink too, unless `--margin` is given. Not measured.

**Tests.** `a_piece_after_the_range_is_found_though_the_one_before_ended_as_closed`.
