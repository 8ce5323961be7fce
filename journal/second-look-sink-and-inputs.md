# A second look at the fixes to the sink, the inputs and the console

An independent review reran each bug's reproduction, and then tried to break its fix. It found two new bugs that fixes had caused, and
one fix that was incomplete.

| bug | tried | what happened |
|---|---|---|
| L4 | Restarts of one node of one, two of three (`--force-vote`), three of five, and three with one frozen. A mock S3 that takes 2.2 s for each request. | All published, except on the slow S3, where the cluster had published before the fix and now never did. [Fixed](bugs/l4-unchecked-sink.md). |
| W17 | `report` and the console on a new cluster, before and after its first node starts, and on a sink that is swapped for an empty folder. | Right once a node has started. Before that, `console --config` exited. [Fixed](bugs/w17-damage-read-as-fact.md). |
| L8 | Four runs at once for one prefix on SeaweedFS, 22 times. | One run won each time, with all its records. Once, in the first write to a new server, `records` then exited 1. Its message was not kept, and three more new servers did not repeat it. |
| H6, H14, L4, W9 | Each fix was taken out under the tests that had never been seen to fail. | All six tests failed. |
| W9, W10 | Six reports on sinks of `analyze` and of a cluster, both written by 0209a84. | The same values as 0209a84 gives. |
| L7, H16, H12, S4 | Their reproductions. | Right. The one of H13 needs a `nodes` folder now, and is right with it. |
| L14 | Links to a sibling, to the folder itself, to its parent, and in a circle. | Each file is read once, and a circle is an error. A link from one named tap's folder to another's is now an error that names it. |
| W6, W8, W13 | 28 complete captures of bursty traffic (whole, rotated, joined, piped, with ARP), and early ends and late starts, against the program before the fixes. | No sound capture has more partial records than before. Three early ends that were missed are marked. |
| a host's own frames | VLAN tags, and a ping. | Tagged frames ended the gap, and no longer do. A ping [still does](bugs/hosts-own-frames.md). |
| W18, W14, H13 | Chromium with a real clock: wrong filters and times, a paused and a dead console, a paused node. | Each is named on the page. A paused console shows its banner, also after a change of view, and recovers. |

## What stays as it was
- A complete rotation whose change of file falls in an unusually long pause has partial records. A file might be missing there.
- Captures that stop less than a second apart count as stopping together. With 0.95 s between them, 23 of 375 records were whole and `one_way`.

## The changed tests
- **T1.** The old test was wrong: it called the relay's own lateness a fault of the product. The new one lets a link with one transfer be
  slow, but only with extremes that some packet really had, and the exact demand lives on with written times. Its check of gaps is stricter.
- **T2.** As strict. The checker must find no late arrival in the honest evidence and one in the tampered, and the honest run is still
  judged as before.
- **The sink's six.** Each follows an intended change, and keeps its expectations or adds to them.

## A third look
The fixes for the slow sink and the console's start were read, their tests run, and a console started on a cluster without a sink. Nothing was found, and no test
was loosened. A sink that took over 30 s to read a mark was still never confirmed, by the code. That is [fixed](bugs/l4-unchecked-sink.md).
