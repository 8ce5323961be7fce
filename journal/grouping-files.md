# Grouping files into taps

## Problem
At ea96e91 every file was a tap, named by its file name up to the first dot. Operators bring rotations, folders, and
pcapng files with several interfaces. A rotation became several taps, so that a connection which outlived one file seemed
to change its path. Two interfaces became one tap, so that asymmetry vanished. Neither left a mark.

## Options
Only the last was built (19cb2c9). The faults of the others are reasoned, not measured.

| option | fault |
|---|---|
| ask for `NAME=` on every file | The default stays wrong. |
| by name alone | `tap1.pcap tap2.pcap` and `part1 part2` look alike. A shell puts `cap10` before `cap2`, and a ring of files wraps. |
| by time alone | Two taps whose clocks are an hour apart follow each other. So do two taps across a route change. |
| **names that differ only in numbers, times that follow each other, and no shared traffic** | A file must be read to find its end. Names that differ in letters need a folder or `NAME=`. |

Files are ordered by their first frames. `analyze`, `replay` and `tap` share the code, and say how they grouped.

## Cost
Of `analyze --threads 1` on 6 M packets in six files, finding the ends took 16% of the `perf` samples. The counters of
`tcpdump -C` and `dumpcap -b` are now believed without that, as long as the files' starts do not overlap. If they overlap
later, the reader says so and the command fails. Other names still pay.

## Wrong guesses
Found by cutting the lab's captures into rotations:

- That an identical packet in two files proves that they are of the same time. A retried SYN without an IP ID or a
  timestamp is identical too. A lab capture in twelve files was refused under one set of names, and became several taps
  under another. A direction's first packet now counts only if it has one of the two.
- That comparing neighbours is enough. With one clock an hour behind, two taps' rotations lie end to end, and the files
  that meet share nothing. They became one tap with 457 partial records for 240 connections. The first files after each
  silence are now compared with each other.
- That a file of no bytes is a damaged capture. In a folder, a marker file named `DONE` made all 240 records partial.
- That a cluster heeded an early end. The reader reported it, and the agent dropped it: with one of two captures stopped
  after 20 s of 120, none of 1,768 records was partial. A feed's end now carries the time from which the tap is missing.
  Calling the feed broken would not do, since that marks open connections even when all captures stop together.
- That a gap from a truncated feed's end marks its open connections. If no feed goes on, records end where the gap
  begins: `analyze` marked all 230 records of a cut file, and a cluster none. The gap now begins at the last frame.
  Comparing every column of the two on each small case showed it.

## Overlaps and letters (1417166)
An overlap of 30 frames gave one false retransmission. Skipping to the predecessor's last time would lose the frames of other queues, so the frames that
the next file may repeat are hashed with their timestamps, and each is dropped once. Months and weekdays in a name count as numbers. Any other letters could
as well name two taps across a route change, so those stay apart, with a warning.

## Left open
With more than a second of overlap they are two taps, or the command fails if they have one name.

## The rules for rotations and missing time, at 2a82eec

Files that are grouped without `NAME=` are read twice, first to find where each ends, unless they have the counters of
`tcpdump -C` or `dumpcap -b`. Names that differ in letters, such as a month's, need a folder or `NAME=`.

| what | how it is known | the gap |
|---|---|---|
| a missing file in a rotation | A `tcpdump -C` or `dumpcap -b` counter skips, connections skip bytes, or steady traffic falls unusually silent | between its neighbours |
| a late start | The tap begins over a second after another, and it joins steady traffic, or another tap has shown answers to packets that none showed | until its first frame |
| an early end | Five directions or more are in full flow at its last frame, or another tap goes on to show such answers | from then on. With the first sign alone, after a second or four times its longest silence |
| a packet's drop count | `epb_dropcount`, or ERF's loss counter | since the frame before |
| drops in interface statistics | `isb_ifdrop`, `isb_osdrop` | since the statistics before, which for `dumpcap` is the whole capture |
| a truncated or damaged file, or a tail of zeros | The command fails and names it | until the tap's next file |
| captures of the same time that were joined end to end | Time goes back at a file header, or to the capture's start | all of it. If that happens after the first 2,048 frames: from there on, and the command fails |

| limit | effect |
|---|---|
| All of a tap's traffic moves to another tap for good, and the tap is over 6 MiB or has an agent of its own | It counts as an early end. |
| A pipe of over 8 MiB that is busy at its start ends before the others | It counts as an early end. |
| A tap of over 6 MiB with fewer than five directions in flow ends early | It goes unnoticed. |
| A capture that is played with `--live` ends early | It goes unnoticed. |
| A separate `tap --read` starts late | It goes unnoticed, unless the cluster is already past its first packets. |
| Compressed pcapng of over 8 MiB, or a long pipe, reports drops in its statistics | A warning, too late to mark records. The missing bytes show in `gaps`. |
