# Clock offsets between files

## Problem
Files from different machines have different clocks. Beyond `max-skew`, ea96e91 gave up to six times the true
number of retransmissions, and marked nothing.

## Options
Only the last was built (19cb2c9).

| option | fault |
|---|---|
| raise `--max-skew` | The user must know of the offset, and it must be shorter than the idle timeout. |
| mark every record partial | It throws away a capture that one number would repair. It remains for clocks that no one offset fits. |
| line up the first frames | A capture that starts late looks the same. |
| **bound the offset by cause and effect** | It is off by half the difference between the delays each way. |

An answer cannot precede its question, nor a packet its copy upstream. Each such delay bounds the offset from one side,
and the estimate is the middle of the two bounds, as in NTP. Samples keep only hashes below a threshold, so that all taps
keep the same packets in bounded memory. Clocks within the tolerance are never touched.

## Results
| input | true offset | error of the estimate | records |
|---|---|---|---|
| `carrier,taps=2,pps=5k,duration=120s` | 2 s, 5 s, 1 h | 0.8 ms | the same 2,221, with the same 6,227 retransmissions |
| lab `route-change`, three taps | -2 s to 3 years | up to 3.2 ms | the same counts |
| lab `nat-port-reuse` | -2 s to 3 years | 2.8 ms | the same counts |
| lab `taps-in-series`, three taps | -2 s to 3 years | up to 2.7 ms | 286 or 287 retransmissions for 287 |
| 30 handshakes, one direction at each tap | -40 s to 10 s | none | the same RTT |

Nothing was corrected in the 13 lab scenarios, or in 27 generated runs of 2 to 140 taps, among them 10% loss, a NAT and
clocks 240 ms apart.

## Cost
CPU seconds of `analyze --threads 1 --out`, on about 6 M packets of `carrier,pps=400k,duration=15s`. Each is the median
of seven runs in alternation on a shared AMD EPYC machine, with the range.

| input | ea96e91 | 8096257 |
|---|---|---|
| one file | 0.50 (0.44 to 0.59) | 0.51 (0.50 to 0.51) |
| four taps | 0.62 (0.58 to 0.70) | 0.67 (0.63 to 0.71) |
| six files with `dumpcap`'s counters | 0.57 (0.55 to 0.59) | 0.58 (0.53 to 0.62) |
| six files with other numbers | 0.55 (0.49 to 0.59) | 0.71 (0.62 to 0.81) |

With four taps, looking at the files and comparing their clocks takes 1.8% of the `perf` samples. The last row pays for
[grouping](grouping-files.md#cost), which ea96e91 had to be told with `NAME=`.

Many small files cost most, since each is sampled whole. On 1 M packets in 140 files (`carrier,seed=9106,duration=1s`),
ea96e91 takes 0.21 s and f7cd17a 0.68 s. A third of that went on asking every tap's sample for every direction, in the
search for late starts and early ends. With one index of all directions it takes 0.40 s.

## Wrong guesses
- That many slow answers, with no traffic back, prove an offset. Thirty connections that fell idle and woke up at another
  tap moved a true clock by 15 s: their first packets there acknowledge old data. Now eight of the answers must be of a
  kind that is sent at once: a SYN-ACK, a refusal, a copy, or an ACK that advances at that tap.
- That one estimate holds for a whole capture. A clock may step forward after the sample, so an unusual silence has the
  clocks compared again.
- That a corrected clock needs no more words. The correction hid the offset from `report taps`, so summaries keep it.

## Left open
Drift is not followed. If questions go one way only, a clock that makes answers up to 3.5 s late passes for a slow path.

## What a small error changed (155a91a, 23943c5)
In `taps-in-series` the taps are 2.6 ms apart, so an error of 2.7 ms makes them take turns to be first. That exposed three faults:

- The handshake was timed only if one tap was first with both the SYN and the ACK. 173 of 237 had a time, and now 234 do. The reported fall of the mean
  from 32.6 to 22.6 ms was not reproduced: it probably counted the nulls as zero. The mean is now 33.2 ms, against 33.1 with true clocks.
- A retransmission that the other tap had shown 160 µs before passed for a mirror's copy: 286 for 287.
- A tap that joined with a retried SYN inherited the repeat, so its loss between the taps moved to `lost_after_tap`.

Retransmissions are now 287 at each offset tried, up to 250 ms. Offsets of 250 ms still move up to three of them between spurious and `lost_after_tap`.
The search also showed that the compact state played a lost SYN's retry back after the SYN-ACK, which made it spurious.

## The rules, at 2a82eec

| finding | result |
|---|---|
| no two differ by more than twice `max-skew` | Nothing is changed. |
| some do | The clock that most taps are close to is taken for right, and then the first by name, unless it shows a time before 2000. Taps more than `max-skew` from it are corrected, so records have that clock's times. `report taps` shows the offset. |
| no one offset fits, as when a clock moves within the sample | All records are partial. |
| a clock steps forward later on | It is corrected from there on, with a gap. This needs files, or pipes of under 8 MiB. |
| a clock steps back | See [capture time](capture-time.md). |

The sample is each tap's first 16,384 frames, or all of a tap of under about 6 MiB. While some tap shares no traffic with
the rest, it grows to 131,072 frames or a few percent of the files, and to about half of them if the taps begin at different
times. Of a pipe, up to 8 MiB is sampled. A second, thinner sample [covers all of the files](bugs/clocks-compared-only-at-the-start.md).
