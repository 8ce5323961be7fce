# IPFIX over TCP repeated whole files

**Found by** a tester, a model that wrote none of the code.

**How it showed.** One kill of the shipper repeated 302,000 of a file's 503,053 records, where the manual allows 16,384. Two shares on one host also gave nfdump sequence errors without a loss.

**Cause.** The bound held only for one failed batch. Receipts are for whole files, and four workers each had a batch on its way. All shares had the domain 1.

**Fix.** The workers share a budget of 16,384 records that the cursor does not show yet. The cursor gets a note after each batch but a file's last. The domain is the share's number.

**Test.** `a_kill_repeats_at_most_16384_records_over_tcp_and_loses_none`, `each_share_has_its_own_domain`.

**Cost.** One write to the cursor for each 16,384 records of a large file, and only one full batch on its way at a time. A file of 503,053 records took 2.6 to 3.1 s against 2.5 to 2.9 s, in test builds on a busy machine. A bucket was not measured.
Batches of 4,096 were no faster on one file.
