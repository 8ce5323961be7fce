# Verdicts

**Read a connection's packets again, whole, and claim only what they show.**

## The problem

A model tried 0.8.0 as an operator would, with eight staged complaints. Only the access queue could be read from a record. A stalled download read "No loss seen",
and a server that thought for 8 s got a hint about the client's window.

## Options

| | Cost | Why not |
|---|---|---|
| More columns in the record | State and instructions for every connection | Not built. The tracker sees each packet once, so it cannot know yet whether a segment will be repeated or acknowledged |
| **A second reading of kept packets** | Nothing until somebody asks | It needs `--keep-packets`, and it is a second piece of TCP logic. Its counts can differ from the record's |

A prototype in Python read downloads at taps in a given order. The crate reads both directions, and finds the order itself.

## Method

One lab had ten complaints and 19 sound downloads behind a NAT, and twelve downloads over a link that died. The rules were written with those at hand, and all were read rightly at once.
The accuracy lab's captures, of real Linux with a known fate for each packet, were new to the rules. They showed these faults, which were then mended on the same captures.

| Capture | Wrong verdict | Rule |
|---|---|---|
| A mirror that shows each packet twice | Loss in 200 of 200 connections | One tap's equal copies are one pass |
| Sprayed taps, no timestamps | Loss and queues between two parallel taps | Taps stand in series only if a header proves a copy, or they share over a third |
| Reused ports | A slow server, and lost SYNs | What an end sends before its SYN is of an older connection |
| No SACK and no timestamps | 45 losses for 7, and 50 for 10 | Past the last tap, the receiver must have asked for that very segment |
| An answer that is lost before the first tap, found by a tester (a model) | A slow server, in IPv6 or after 16 lost segments | Only the next IP ID or a burst shows a first try. Otherwise both causes are named |
| Lost ACKs | A loss in 4 sound connections | A repeated FIN proves nothing, nor does an ACK that comes too soon after the repeat |

Of 3,193 established connections in 18 captures, 3,036 now have the true number of losses from their first tap on, and 6 have too many. One of the 2,548 without a loss gets a verdict, beside a mirror that drops packets.
It marks 1,550 losses for 2,083. It claims none past the last tap if no tap sees the ACKs, and few if the two directions' clocks are far apart.

## What it does not claim

- Only the first request can be slow. Later silences may be a long poll, so a slow answer inside TLS is not found.
- "Only large segments" needs a small packet that got through afterwards. Otherwise it says that no large one arrived.
- A window whose scale was cut off is not judged.
