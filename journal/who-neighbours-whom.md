# Who neighbours whom

Among three or more taps, seven known wrong figures had two causes. A direction's loss was the sum of its links' losses, so what no link could claim counted after the last tap.
And each direction chose its links alone, so one that had its taps in the wrong order, or never showed at a sampled mirror, made a row of its own.

## The outermost taps give the total

Two taps that were on the route from the start and have skipped no byte count all that is lost between them, whatever happens to the taps in between (`vantages/balance.rs`).
What the links lack of that count stays in the total. It goes to the link if there is only one, and otherwise each may have lost it.
So a tap in between can be distrusted at no cost to the total: once it has missed a fifth, or has come late beside another with its TTL, its links' loss is taken back.

Scripted uploads of `crates/tcp/tests/tcp/branches.rs`, with exact clocks and 5% loss. Each cell has the wrong totals, the nulls, and the uploads that blame a sound link, of 100:

| Input | Before | After |
|---|---|---|
| The middle tap is replaced | 92, 0, 0 | 0, 0, 0 |
| 100 segments are sprayed | 0, 100, 0 | 0, 0, 0 |
| 3 segments are sprayed | 9, 13, 1 | 0, 0, 0 |
| The first tap shows one packet in four | 0, 4, 0 | 0, 0, 0 |
| The middle one does | 77, 23, 0 | 0, 0, 0 |

It takes three bytes in a tally that had room for them. A count for each pair of taps would also place the loss around a move, but needs state for each pair. It was not built.

The first version dropped a distrusted tap's loss even where no two whole taps spanned it, and the accuracy gate lost 4 segments of one connection.
With leaky mirrors, two of the gate's connections in four seeds are now off by one where two errors had cancelled, and two are mended.

## The report decides the links

Each passage says whether only unsteady stamps keep a third tap out of it, and whether one of its taps skipped much. A link's row sums the packets of both kinds (`report/neighbours.rs`).

| Option | Verdict |
|---|---|
| Drop every row that two others lead round | Real routes form such triangles |
| Take the order that most directions show | A tap that jitters by ten hops is seldom stamped in the middle, so the majority is wrong |
| Book no link unless stamps are steady within 10 µs | Taps with one TTL and ordinary noise would lose all their rows |
| Take a tap that joins and leaves for a sampled one | So does a route that flaps, and its true link would be hidden. Only a skip between two sightings counts |
| **Drop a row that few sure packets have crossed, if both other sides of a triangle are sure or rival it** | Chosen. Its loss may belong to either side, and makes theirs null if it is over a tenth |

Only the last was built. In `crates/analyze/tests/files/links.rs`, 400 downloads pass taps 300 µs apart, and each loses one segment. With routers, or jitter of 150 µs, every row and record is whole.
With one TTL and 0.5 ms, the lossy link has 394 to 400. With 1 ms it has 400 or null, and with 4 ms no row is listed.

Jitter also reversed taps against their repeats, and 84 of the 400 losses then left the total. Among three taps with one TTL, an unsteady round trip under 10 ms no longer outvotes repeats.

## A mirror that drops a little

A tester (a model) found that a middle mirror which keeps 80 to 99% put up to a fifth of the next link's loss on the sound link before it. It need only miss one of a lost segment's two transmissions.
Most short connections show no other miss, so the report decides: twice the tap's missed share, times the loss behind it, is in doubt on both links. A record names the taps around a mirror that has skipped enough to explain its loss.
Its misses in the other direction count too, and so does a retransmission that only the next tap shows. On Linux TCP that took the records which name the sound link from 12 to 3 of 1,780.
Another tester (a model) showed that some of the rest could be decided: the middle tap had shown a last segment's original, and missed only the retry. That leaves no hole behind it, and the counts are those of a loss before it.
A retry is now *due* at each middle tap that has shown its bytes earlier while the last tap lacks them, and counts there until that tap shows it. That left 2 of 1,780, and none of 188 in flaps.
At first it counted twice after a timeout, where a held flight makes up for the same retry. The test's sound case found another fault: an early clock at the last tap credited the middle one with a repeat, although that one then showed only the retry.
Distrusting a mirror at its first miss was not built, since one dropped frame would then cost a long connection all its links' loss.

## A route that flaps

A mirror that pauses changes neither the TTL nor the delay between the taps around it, and no clock's offset is in their sum. So the report lists the direct row if its routers or its delay differ from those of the two links that pass the tap.
A direction that is booked on those two also tells the direct row of its latest packets that went past the tap, so no connection need stay on the bypass. Its packets are not counted by way, so the three rows have none.
A longer delay must rise by more than it scatters, since a mirror may pause just while a queue stands. Only scripted downloads were tried: one router fewer or two more, 250 µs less or 2 ms more.

## What is left

A record cannot ask the others. It names no link if a packet went against the order of the round trip, but with jitter of 4 ms up to 34 of those 400 name the outer two taps. The loss does lie between those.
A short connection whose only loss a sampled mirror has hidden can name the link before that mirror, as 3 to 24 of 400 do. That is the limit of any mirror that drops packets.
A route that flaps round the middle tap with the same TTL and delay passes for a sampled mirror, so its bypass is not listed. A mirror that pauses gives the same headers.
Naming the outer taps for every single loss would end the false names, but sound mirrors would lose most of their answers.
