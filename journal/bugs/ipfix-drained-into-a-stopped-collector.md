# IPFIX over UDP drained the sink into a stopped collector

**Found by** a tester, a model that wrote none of the code.

**How it showed.** After 20 s without a collector on another host, 100 of 4,100 records had arrived, and `--once` exited with 0.

**Cause.** Each batch waited 100 ms for an ICMP refusal. Linux sends another host one a second, after a burst of six. Loopback is exempt, so no test saw it.

**Fix.** A file gets its receipt only after 3.5 s of datagrams, empty ones if need be, without an error. Other files are sent meanwhile. After an error all unconfirmed files are sent again,
once 3.5 s of empty messages have met none. The shipper is first silent for as long, so that it takes no refusal from another share. `IP_RECVERR` lets it hear of a host that is down.

**What stays.** A collector whose socket overflows, or a firewall that drops, sends nothing back, so the shipper cannot know. [No rate is safe](../ipfix.md#delivery) either.

**Test.** `a_file_is_sent_again_if_the_host_withholds_its_refusal_and_refuses_a_later_datagram`.

**Cost.** Receipts and `--once` take 3.5 s longer. A kill, or a collector's stop, repeats the files of the last 3.5 s. `nix` is now a direct dependency.

## A shaped link

A tester found that the fix sent the first 123 of a file's 2,472 datagrams again and again on a link of 20 Mbit/s. With `IP_RECVERR`, a drop in the host's own queue is `ENOBUFS`,
which passed for an absent collector. That datagram is now tried again each millisecond, up to 5,000 times.
The test is `a_datagram_is_tried_again_if_the_own_queue_drops_it_but_not_if_it_is_refused`.
