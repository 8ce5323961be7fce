# W2: reported drops marked nothing

## How it showed
`dumpcap` 4.0.17 was paused while it captured a loopback interface, and reported 48,962 dropped frames of 55,081. `analyze` warned of
them, and gave 340 whole records of 340. They are now all partial.

| part | cause | fix |
|---|---|---|
| `dumpcap` | It stamps frames in nanoseconds and statistics in microseconds, so the gap lay in January 1970. | The times of statistics are believed only if they enclose the interface's frames since the statistics before, and reach less than a day beyond them. Otherwise, and after a clock has stepped back, the gap is the whole file, up to its neighbours in a rotation. |
| in mid-file | Only a plain file's two ends were searched for statistics. | Every file is searched whole. That removed the search from the end, and the rules for when to search. A long recorded pipe has a gap where its statistics stand, besides failing. |
| on a live pipe | Statistics were read and thrown away, and nothing was counted. A frame's own drop count had become a gap already. | The reader tells the agent of each report at once, even if no frame follows. It is counted and logged. For statistics, the batches that the agent still has are a gap. |
| tagged spanning-tree frames | Each was taken to explain one rise of `rx_dropped`. | It was fixed already: a protocol explains rises only until the agent has [bound a handler](../live-capture.md#ingress-hooks) for it. |

## Considered
- **Reading `dumpcap`'s times as microseconds.** It would mend one writer, and give the same gap, since it writes statistics only at its end.
- **A gap since the last commit, on a live pipe.** Nodes have those batches already, and a batch cannot be changed once it is sent. So the agent
  holds a pcapng pipe's batches until they are 2 s old, which is longer than a commit takes. A quiet pipe trailed by that much before.

## Cost
Every file is read once more, and a compressed one is decompressed once more. A busy live pcapng pipe trails by 2 s. Records that closed
before a live pipe's statistics came cannot be marked; the log says so.

## A second look
Another paused `dumpcap` reported 3,636 drops. Its stream went to a live pipe, and then to `analyze`, as a file and as a pipe, and to a
file tap. All four gave 224 partial records of 224.

## Tests
`gaps::drops_whose_time_is_absurd_…`, `gaps::drops_that_a_section_in_mid_file_…` and `gaps::drops_that_a_long_pipe_tells_on_its_way_…` in
`crates/analyze`, and `live::drops_in_a_live_pipes_statistics_…` in `crates/cli`. The reproduction with two joined files had come to pass
for another reason: its traffic is busy enough for the hole to count as a dark mirror.
