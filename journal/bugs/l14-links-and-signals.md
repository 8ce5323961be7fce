# L14: a linked folder was skipped, and a signal on a quiet pipe lost everything

| how it showed | cause | fix |
|---|---|---|
| A tap's folder was a link to another disk. All 20 records were `one_way`, with no message. | Links to folders were left out, for fear of circles. So were links that lead nowhere, as to a disk that is not mounted. | Links are followed, after the real folders, and each folder is listed once. A link to nowhere is an error. A link to a folder above the argument, and a named pipe in a folder, are left out with a warning. |
| On a quiet pipe the first signal did nothing, and the second ended the process with 0 of 300 records written. | The flag was looked at between rounds, and a round waited in `read`. | A thread reads each pipe, and waiting for it ends at the signal, with a fault after the bytes that were taken. If all inputs are pipes, that also holds while their starts are being looked at. |

## An empty spool (part of L12)
One empty file made `analyze DIR` say that none of the files is a capture: the check ran after the spools had been taken from the list.
Named by a pattern, it made the tap one with both spools and captures. The check now counts spools, and an empty `*.spool` is left
out with a warning. Time that no spool covers was a gap already.

## Cost
A pipe's bytes are copied once more. A folder with a broken link, which used to be read, is refused.

## Tests
In `crates/analyze`: `grouping::a_linked_folder_…`, `pipes::a_stop_ends_a_quiet_pipe_…` and `spools::an_empty_file_beside_spools_…`.
