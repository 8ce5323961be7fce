# A second look at the tracker's fixes

An independent review reran each bug's script on 7646716, and then tried siblings of its input. The scripts pass, but for S5's, which is open by default. So do the 226 small cases.

| fix | what was tried | what happened |
|---|---|---|
| W3 | A mirror drops 1 to 3,000 copies in a row, and goes on | **Broken:** the rest counted twice, unmarked. [Mended](bugs/w3-copies-of-a-burst.md). |
| S1 | One connection whose repeats each come twice, 49 ms apart | **Broken by W3's fix:** 4 to 10 s of processor a second. Now 0.4 s. |
| W6 | The lab captures with their routes moved halfway | **A false gap** in one of eleven. [Mended](bugs/w6-missing-time.md). |
| R4, R5 | Generated traffic behind a late mirror, with its errors sorted by direction | Five causes, [mostly mended](bugs/r5-late-mirror-midway.md). |
| W16 | A tap joins in front, the first leaves or restarts, the route moves or flaps; clocks 100 ms apart either way | All 15 have the true RTT. At 0209a84, three had not. |
| W4, bounds | 4.8 GB with all ACKs, one in 500, none for 1 GB, and none at all | Whole and right. If they stop for good, the record is partial, as the manual says. |
| W11 | Three hours of requests | Right. |
| S2 | Ten more floods, with other flags, with data, and with each packet twice | None evicts a real connection. At 0209a84, nine did. |
| S5 | The 20 formats with `--tunnel-ends none`, and with every address; malformed lists | Only tunnels and the home address change. Bad prefixes are refused by name. |
| `verify --gaps` | `silences` traffic with holes of 4 and 30 s at all taps | No false alarm. |
| R3 | By reading: `reset-time` and a failover | Both forget the steps' sizes, as they should. What is open has a test now. |
| L2, W5, W15, R1, R2 | Only their scripts, cases and tests | They pass. |

## What was right at 0209a84 and is wrong
The captures and seed 7101 have 87 such counts, against 9,756 that were mended. Most are off by one.

| counts | kind | verdict |
|---|---|---|
| 39 | `lost_between_taps` and `lost_after_tap` | Mostly one segment that moved from one to the other. A tap that falls silent may have left the route, so what it then misses is no longer its link's loss. |
| 28 | `spurious_retransmissions`, behind a late mirror | Probably a SYN's copy that counts as a retransmission, and now as a needless one too. |
| 20 | the other columns | Nearly all behind mirrors, or with clocks 250 ms apart. |

The first two verdicts come from reading the rules, and the single connections were not traced. One real fault was among those of seed 7104: an overtaken segment
from before a `midstream` record's first was dropped as a copy. It is mended.

After 0.3.0, some were traced, which leaves 68.

| counts | cause | verdict |
|---|---|---|
| 15 | The late copy of a retried SYN | [Mended](bugs/copy-of-a-retried-syn.md). 13 other spurious counts behind late mirrors are left, and were not traced. |
| 4 | Two taps that each show two TTLs | [Mended](bugs/loss-between-taps-of-two-ttls.md). |
| 10 | One connection, whose last packet in the capture is a retransmission at the first of two taps | No bug: it may be on its way to the second. |
| 6 | One connection, whose first SYN reached only the first taps, with clocks 250 ms apart | Probably that SYN, of which nothing shows the route. |

Also examined: a handshake that succeeds in a later piece is `inferred` in its joined row and in reports, and its last retry is in `retransmissions`. That is no bug. Both count as established,
the manual says so, and the retry is a retransmission in the record too.

## The inputs of earlier bug reports, without folding
These hold: truncated frames; drops in a compressed pcapng; a link's 0.217% with clocks 3 ms apart; a null rate on merged frames; the RTT spike; the stall that is no dead
link; late copies; the four slow handshakes; the route that leaves a tap; counted dormant evictions; and the pile on one key, at 0.25 s against 0.06.

Of the real reroutes, `failover` and `name-lost` name the dead link and no other. They also call its far tap missing, since it shows no frame. `phantom-dead`, `drained-dead` and `ghost-link` blame
no healthy link, and `lag` has its loss in the right minute. `nat`, `synproxy` and `mirror-drops` are limits, as before. The inputs that need a live interface or a cluster were not run.

## Changed tests
- The 4 GiB stream that resumes now has ACKs. Without them it passes a bound, and its assertions are unchanged.
- `run_booking` keeps all its checks. Only the new hostile test leaves one out.
- The tests of bursts keep their expectations without folding, and two comparisons became fixed values. The fault test's `is_among` is as strict for whole packets.

## A look at this review's own fixes
Another independent review tried sound input on them, beside 0209a84.

| fix | what was tried | what happened |
|---|---|---|
| Late mirrors midway | No mirror; 100 segments are lost, and resent after a timeout | **Broken** without counting IP IDs or timestamps: 75 retransmissions, and `overflow`. [Mended](bugs/r5-late-mirror-midway.md). The gate's figures did not change. |
| | Nine fresh scenarios, with each connection cut at a random packet, twice | No `overflow`. Up to 0.2% of the packets differ from 0209a84's count, either way. |
| Mirrors after a pause | A prompt and a late mirror with 1% loss, alone and before a plain tap, with three kinds of headers | All 12 are exact and whole. |
| A direction that is taken over | Its test, on the merged code | **It failed.** [The input was at fault](bugs/w6-missing-time.md). |
| | The new tap stops at once, or 0.5 or 3 s early | Marked. |
| | The route returns, and a last segment is dropped | **A false gap,** [open](bugs/w6-missing-time.md). |
| W5 | Fresh captures with reordering or spraying | **Broken:** up to 17 losses of a direction counted as spurious. [Mended](bugs/w5-dsack-of-several-segments.md). |

Random IP IDs made [retransmissions pass for copies](bugs/random-ip-ids.md).
