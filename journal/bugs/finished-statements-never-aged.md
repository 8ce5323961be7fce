# The statement of a finished cluster or shipper held for ever

**Found by** testers, models that wrote none of the code, by reading. The manual admitted it.

**How it showed.** Answers were short, with status 0 and no word, if a finished cluster was fed a recording while it could not reach its sink, or if files arrived after `ship --once`.

**Cause.** `finished` was taken for a fact about the present.

**Fix.** A finished cluster repeats its statement like any other. Once one is old, the answer names the time as of which it holds. A shipper passes that time on to its table.
The status stays 0, since [no reader can tell](../stated-progress.md) such a writer from one that is off and has nothing more.

**Tests.** `readers_date_their_answer_while_a_finished_cluster_is_fed_in_a_sink_outage` and `a_finished_shippers_statement_grows_old_and_does_not_outlive_its_rows`.
