# Two targets shared one cursor's receipts

**Found by** two testers, models that wrote none of the code.

**How it showed.** With one `--name`, a topic of the same name in another Kafka cluster got 0 of 1,404 records, and `--once` exited with 0.
Two shippers that ran at once to different targets each skipped the other's files. That needs no `--name`: two hosts that each ship to `clickhouse://127.0.0.1` got 112 and 183 of 224 records.

**Cause.** [The earlier fix](name-vouches-for-another-topic.md) tied receipts only to a topic's name, and only at a shipper's start.

**Fix.** A topic's id includes its cluster's, and a topic that has never had a message has no receipts. A table without an id has its server's. A starting shipper marks the cursor before it drops receipts.
A running one looks for another's mark every 5 s, and before and after each receipt. It then withdraws what it may have written, and stops with an error.

A third tester, also a model, found two faults in that. Two shippers that started together deleted each other's marks, and both ran on: a topic had 70,331 of 72,550 records.
Each now deletes the other's mark only while it has its own, and a running one puts back a mark that has gone. And under the unit's restarts, two took the cursor from each other for ever. A displaced one now exits with 3, which the unit respects.

**Cost.** Two listings of the cursor's folder for each batch of receipts.

**Tests.** `a_name_carries_no_receipts_to_a_topic_of_the_same_name_in_another_cluster`, `a_shipper_stops_when_one_to_another_target_takes_its_cursor`, `of_two_tables_that_take_a_cursor_at_once_at_most_one_keeps_it`.
