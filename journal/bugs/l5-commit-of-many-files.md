# L5: a commit of over 65,536 files lost most of its records

**How it showed.** A recording with one SYN a minute for 50 days put 72,000 summaries into one commit, and its record file was never published.

**Cause.** A file's index in its commit had 16 bits and wrapped, so a summary took the record file's id.

**Fix.** The index has 32 bits, which postcard stores alike. That alone left a hang at about twice as many files, since Raft takes no entry over
16 MiB. So a worker also pauses for a commit once its shards have stopped in 256 different minutes.

That made the recording wait for the outbox, where each upload looked up all 5,120 files in the cluster state, at some 330 files a second.
Without the look-ups it is about twice that.

**Cost.** Sparse recordings take more commits, and are acknowledged only as fast as their files are published.
The end of all feeds still closes every open connection in one commit. With `idle-timeout = 30d` that made some 44,000 files of the same recording,
which took over six minutes to publish on a busy machine, since each upload goes through them all. All 72,000 records arrived.

**Tests.** `each_of_more_than_65_536_files_has_an_id_of_its_own` and `sparse_traffic_is_committed_before_its_files_outgrow_a_raft_entry`.
