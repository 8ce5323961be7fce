# Every RTT from an NFLOG capture was wrong

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** Real Linux, a path of 40 ms, and `tcpdump -i nflog:5` on a router. In 20 of 20 whole records, `rtt_min_us` was about 0.

**Cause.** The kernel hands NFLOG packets over in batches, and libpcap stamps them as it reads. The true time is in an attribute that the parser skipped.

**Fix.** The reader of files and pipes takes that attribute's time. A frame without it gets the time of the frame before, but no more than a batch's wait before its own record's. It is marked as restamped, so it gives no RTT.

**Test.** `nflog_frames_have_the_kernels_time_or_keep_their_place_as_restamped` in capture's `records/tests.rs`.

**Cost.** One comparison for each frame of a file. NFLOG frames take the reader's slower way.

## A regression of this fix

**Found by.** A second tester, also a model, before the release. On a client that logged with `queue-threshold 1`, `first_seen` was 1.125 s early in 5 of 5 whole records, and the RTTs were null. 0.7.0 had both right.

**Cause.** Outgoing frames have no kernel timestamp, and were backdated by a batch's wait although there were no batches.

**Fix.** They are backdated by at most four times the longest wait that stamped frames have shown, within 10 ms and 1.125 s. At a capture's start, the reader looks up to 32 buffered records ahead for one.
The test is `nflog_frames_are_not_backdated_by_a_batch_where_there_are_none`. The cost: a frame that waits much longer than any before it may be sorted behind its answer.

**The rest of it.** Such frames still gave no RTT, and were early by up to 10 ms. The reader now looks for proof that there are no batches: a group of frames that would not have filled one, and whose first has waited under 2 ms.
Each such group counts one, and each frame that has waited longer counts two against. While the sum is positive, an unstamped frame keeps its record's time, as in 0.7.0.
The tests are `unbatched_nflog_frames_are_timed_also_without_the_kernels_timestamp` and `an_unbatched_nflog_frame_without_the_kernels_time_has_its_records`, and for the other case `nflog_batches_that_fill_at_once_do_not_vouch_for_the_time_of_a_later_frame`.
