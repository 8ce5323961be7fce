# A capture covers only its frames' span

**Problem.** Up to 0.6.0, `inputs` judged from the traffic whether a capture had started late or stopped early, or its link was merely quiet. It took a census of the connections,
looked for moved routes and watched each capture's tail. Every threshold had a pair of tests with the same bytes and opposite answers. Four known bugs gave wrong whole records, and
a dozen tests showed needless gaps. See [stopping apart](bugs/captures-that-stop-apart.md), [short connections](bugs/ends-among-short-connections.md) and
[route changes](bugs/late-start-at-a-route-change.md).

**Decision.** Stop judging. Outside its first and last frame a tap is unwatched, and a record that reaches there says so. Only a pcapng file's statistics, or the user with `--complete`, can say more.

| Option | Why, or why not |
|---|---|
| An ordinary gap outside the span | Reports would leave out most of any short capture. Not built |
| A reason of its own, which reports use unless acknowledged bytes are missing | Chosen |
| The whole `idle-timeout` at every edge | One command starts and stops captures milliseconds apart, so none under 36 s would have a whole record. Within twice `max-skew`, only records with a packet that near are marked, and `one_way` ones |
| Sparing connections that had closed | It left more wrong whole records in the prototype |

## Results

120 random cuts of the 11 lab scenarios that have several taps and true clocks. One tap starts later or ends sooner than the rest: in half of the cuts by under a second. A whole record is wrong
if, apart from `ending`, it is neither in the uncut run nor in one with all captures cut together, at either time.

| of 20,163 records | whole | wrong among them | partial and used | left out |
|---|--:|--:|--:|--:|
| 0.6.0 | 3,658 | 104 | 3,368 | 13,137 |
| spans | 3,918 | 0 | 15,319 | 926 |

**Cost.** Complete captures get marks. All 240 records of `asymmetric-clean` are `unwatched`, and its 23 unanswered SYNs become `maybe_unanswered`. Reports leave out 4 of the 240 records of
`capture-gaps`, whose missed bytes could have been sent outside a span. With the lab's routes moved to new taps halfway, 296 records are left out, where 0.6.0's false gaps left out 1,058.
With 140 taps and 20 s of generated traffic, 29% of the records are marked. The output grows from 3 to 5 MB, for their `missing_taps`. CPU time was 8.3 and 8.5 s, against 8.3 and 8.0 s with `--complete`, in a debug build on a busy machine.

The change removed 1,278 lines of product and tool code, and added 626.

## Details that took a decision

- **A span's end counts only once the analysis has passed it.** `analyze` reads ahead, and a cluster learns the end from a commit. Heeding it sooner would make a record that is displaced
  just before the end depend on timing.
- **The span travels in a command of its own,** `Cover`, beside `Join` and `Finish`, so the stored commands keep their layout. A feed of an earlier release gets its span as it finishes.
- **A run begins with its first frame, not with the earliest stated start.** Otherwise pcapng captures that were started one after another, all before any traffic, would be late for each other.
- **Statistics are believed only if the file holds all the frames that they count.** The last file of a rotation may state the start of the whole capture.
- **Beside a gap, a record's own unwatched taps are not named,** unless it lacks bytes. The scope follows from the columns, so naming them would have had reports leave out every record near an edge whenever any other tap dropped a frame.
- **An empty capture covers nothing.** The prototype ignored it, but it is the plainest case of a capture that may not have run.

## The checks

`verify` excuses partial records, so on 140 generated files it passed while comparing none of the inferred columns. Without `--gaps`, `unwatched` now excuses nothing.

The accuracy gate first scored just the usable records. It then failed on moved routes, with 104 wrong retransmissions for 86, only because more connections were scored than before.
It now scores the same connections on both sides, and counts those that are left out in columns of their own.
