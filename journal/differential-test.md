# Keeping the fast path equal to the general path

## Problem
Nearly every packet simply continues its stream, and takes a fast path (`short_cut.rs`, `lanes/short_cut.rs`). It was meant to do
the same as the general path or nothing, but it had its own copies of the rules, and no test compared the two. A review showed the
difference through the public interface alone: the fast path serves two or three taps in series, so a fourth tap that saw the very
same packets changed the record.

## Options
| option | verdict |
|---|---|
| Drop the fast path for taps in series | A fifth of all directions cross several taps. Not built or measured. |
| Compare records at the end | A difference in state can wait long for the packet that shows it. |
| **Compare the whole state after every packet** | Names the first packet at which the paths part. It demands equality even in fields that no record shows. |

## Choice
081a835 has both paths call one function each for what is new, timely, owed and overdue. `tests/tcp/fast_path.rs` runs two
connections side by side, one of them kept off the fast path, and compares them after each packet.

The traffic matters more than the comparison. One generator makes mostly plausible packets with nonsense mixed in. The other makes a
conversation with retransmissions, keep-alives and pauses, and then a capture of it: one to four taps for each direction, in series or
sprayed, with clocks up to 250 ms off, missed and delayed packets, late mirrors, and taps that come and go. Traffic so harsh could keep
every packet off the fast path and pass for that reason, so the test fails unless that path takes over a tenth of them.

## What it found
| difference | which path changed |
|---|---|
| A follower's copy swept the direction's holes, which turned a hole into a gap before its retransmission came | the general one: repeated bytes now sweep nothing |
| A copy from below a young stream's start was taken for known bytes | the fast one declines it |
| The first packet after the SYN came late, and was not noted as such | the fast one declines it |

The path with the visible fault was the general one, so the test shows only that the two agree. What is right stays with the scripted tests.

The test runs 1,500 seeds, or as many as `CROSSTAP_SEEDS` says. At 6fcc10d, 200,000 seeds of each generator agree.
