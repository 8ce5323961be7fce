# A shipper's `--name` vouched for another topic

**Found by** a tester, a model that wrote none of the code, as a lead.

**What reading showed.** A cursor that was registered with real addresses could ship to a topic that held pseudonyms. And a cursor that was given another topic, or `-`, sent none of the files that its earlier target had.

**Cause.** Only a new cursor read the topic's latest messages, and receipts were tied to their target only for ClickHouse.

**Fix.** Every start reads the topic. Receipts are tied to the topic's name, or to standard output, as they are to a table. The brokers' addresses may change, which is what `--name` is for.

**Test.** `a_name_that_was_used_for_another_target_vouches_for_neither_pseudonyms_nor_receipts`.
