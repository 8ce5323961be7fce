# T1: the test of links with real TCP failed by chance

**How it showed.** `links::loss_a_dead_link_and_delay_show_…` failed in 16 of 74 runs on busy cores, at `is_slow`, and once on a quiet
machine because the tap behind the dead link had no gap.

**Causes.** Both were the test's.
- Its relay is a thread, which runs 10 to 80 ms late on a busy machine. A long transfer is timed once in 10 s, so one late packet made
  a sound link slow, and the report said so truthfully.
- The faults began as soon as all links were in a report. If a booking line fell just after the start of the traffic, that took under
  3 s. A tap can go dark only after 3 s of steady traffic, so it rightly had no gap. That was so in all of the 3 failures in 7 runs that
  we looked at.

**Wrong guesses.** That the host's own frames lit the dead tap ([dark mirrors](../dark-mirrors.md)): a real fault, but the test went on
failing after its fix. That the last check ran so late that its 30 s missed the last gap: it runs 8 s after the end.

**Fix.**
- The relay notes each packet's real delay. A link's least and greatest delay must be those of some packet, and a link of many
  connections may be slow only if it truly was. The demand that exactly the delayed routes are slow has moved, unchanged, to
  `scripted::of_all_routes_only_those_with_a_delay_are_slow`, whose times are written.
- The faults wait until the traffic has run for 5 s.
- The other taps' gaps are judged from the end of the faults, over 10 s and over 30 s, and no longer from whenever the check runs.

## Once more, in 0.7.0

At b417d51a and a load average of 80, the tap behind the dead link had no gap. The test's own links had held packets for up to 490 ms. A pause of over 300 ms
ends a tap's steady traffic, and only a tap that has been steady for 3 s can go dark.
The faults now begin only once the links' thread has gone 5 s without a stall. The checks are the same.

Stalls that were put into the links' thread reproduce it. The last ended about 1 s before the faults were due. Each row is one run.

| Stalls | Without that wait | With it |
|---|---|---|
| 100 ms, then 150 ms | passes | |
| 450 ms | passes | |
| 100 ms, then 450 ms | fails at the same assertion, and only the dead link's tap lacks a gap | passes |

One stall in smooth traffic is a dropout, through which a tap stays busy. After a shorter stall it is not ten times the longest pause, so the traffic just seems to have pauses.
The agent then does as the manual says: a tap that is not busy is never dark. The log of [the earlier failure](../restored-checks.md) was not read.

## A transfer that was left out

At a load average of 200, a link showed 6,373 of its transfer's 12,590 packets. Starving the test's own threads alone, with 60 or 150 busy loops on their core, also loses long transfers from the reports; 15 loops do not.
The transfers were `ambiguous` then, which is what a packet that reaches the second tap long after the first makes them. Single stalls of 0.4 and 1.2 s did not do it.

The links' thread now has the highest priority, as a real link waits for no processor. The checks are the same. Three runs then passed at a load average of 360, with priority for the nodes too.
Eight copies at once, without any priority at a load average of 500, had all failed.

## Once more, in 0.8.0

At e187e565, at a low priority beside other work, the tap behind the dead link again had no gap. The faults had begun about 5 s after the hosts were started, and the links' thread had not stalled.
The likely cause, which was not reproduced, is a pause of the hosts' threads or their late start, of which the test knew nothing. The faults now also wait for 5 s of that link's own unbroken traffic. The checks are the same.
That a mirror which fails just after a pause gets no gap is a known issue, with its own test.
