# Rotations of light links were split, or had the wrong gaps

**Found by** an independent tester of the clients and connectors. All six were in 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| A sound rotation became a tap for each file, and files were moved by whole minutes. Up to 300 whole records had a wrong time. | Keep-alives without IP ID or timestamp all look the same. The second in one file passed for a copy of the second in the next. | Such a packet shows no delay unless it sends or acknowledges something new. |
| A clock's step back within one file split the rotation too. Whole records were seen at `several` taps. | The times after the step are shifted, and so reached into the next file's. | Files are grouped by their own timestamps. |
| A missing file left no gap among polls or sparse connections. 200 of 1,200 records were whole and `one_way`. | Only a silence four times the longest counted, and names with times show no hole. | If at least half of the files last equally long, a silence that could hold one more is a gap. |
| A complete rotation was said to lack a file: 398 of 721 records were partial. | A keep-alive without payload stands one before the next byte, so the next data seemed to skip one. | That byte is allowed for after a file in which the direction did not advance. |
| A file that overlapped its predecessor was left out, and 810 of 900 records were whole and `one_way`. The command did fail. | Its gap began only when its turn came. | All its time is a gap, planned beforehand. |
| A tap whose folder held only empty files vanished, and all records were whole and `one_way`. | Its files were left out one by one. | That is refused. |

**Failed attempt.** Taking the shift out of a file's end was not enough for the step. Its last packets still seemed to follow their answers in the next file.

**Faults of the fixes.** An independent tester of the fixes found three, which no release had. A file that was read passed for left out after a step back at the end of the one before.
Empty `.pcap.gz` files were not refused. And a tap was refused for one day's folder with a file that had just been opened. Tests: `rotations::a_file_is_not_left_out_…` and `grouping::an_empty_compressed_file_…`.
The mending then refused a folder of `.pcap.sha256` files, as that tester found. Only a compression's ending is passed over now. `grouping::a_folder_of_checksums_…` was seen to fail first.

**Cost.** A link that is idle for a whole period, in which `tcpdump -G` writes no file, has a needless gap. Those are the bytes of a missing file, so `rotations::a_link_that_is_idle_for_a_whole_period_…` is expected to fail.
Of the lab captures in files of 1 s, two that were whole have such gaps. In files of 2 to 10 s none has more marks.
A hole still passes among fewer than four files, or files of uneven length, unless the traffic shows it. So does an unnamed folder of empty files that is named like a date.

**Tests.** In `crates/analyze`: `rotations::…` and `grouping::a_tap_whose_folder_…`, one for each row, each seen to fail without its fix.
