# Every RTT from an NFLOG capture was wrong

**Found by.** A tester, which is a model that wrote none of the code, in release 0.7.0.

**How it showed.** Real Linux, a path of 40 ms, and `tcpdump -i nflog:5` on a router. In 20 of 20 whole records, `rtt_min_us` was about 0.

**Cause.** The kernel hands NFLOG packets over in batches, and libpcap stamps them as it reads. The true time is in an attribute that the parser skipped.

**Fix.** The reader of files and pipes takes that attribute's time. A frame without it gets the time of the frame before, but no more than a batch's wait before its own record's. It is marked as restamped, so it gives no RTT.

**Test.** `nflog_frames_have_the_kernels_time_or_keep_their_place_as_restamped` in capture's `records/tests.rs`.

**Cost.** One comparison for each frame of a file. NFLOG frames take the reader's slower way.

**Still open.** A tester, a model, found that this fix backdates a host's outgoing frames by up to 1.125 s in a capture without batches, and takes its RTTs. 0.7.0 had those right. A first frame does not show whether
there are batches, so a cure must read ahead. The fix stays, since batches are the default. The expected failure is `an_unbatched_nflog_frame_without_the_kernels_time_has_its_records`.
