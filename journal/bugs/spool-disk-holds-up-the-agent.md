# A read-only or hung spool disk held up takeovers and stops

**Found by.** Testers of 0.8.0's fixes, which are models.

**How it showed.** With a read-only disk, `--take-over` exited with an error. With a hung one, an agent ignored SIGTERM, called no new node, and never took over.

**Cause.** The successor's note was required. One thread both supervised the tap and wrote its files.

**Fix.** A note that cannot be written is a warning. The files have a thread of their own.

**Tests.** `a_successor_that_cannot_write_its_note_takes_the_tap_all_the_same`, `an_agent_whose_spool_disk_hangs_still_obeys_and_delivers_its_last_packets`.

**Cost.** One thread for each tap.
