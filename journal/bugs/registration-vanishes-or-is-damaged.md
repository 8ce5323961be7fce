# A shipper whose registration had vanished or was damaged lost files to retention

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** A lifecycle rule, which the manual suggests, removed a running shipper's `registered`. Retention then deleted 300 of 300 unshipped records. One flipped bit in that file moved the shipper's
start into the future: it skipped 1,991 of 2,015 records with status 0, and retention deleted 300.

**Cause.** No file meant no shipper. The file was written once, and had no checksum. Nor had receipts, in which one bit turns a file's name into its successor's.

**Fix** (`crates/sink/src/shippers/`). The folder is the shipper, so deleting it still retires one. Without a sound registration it awaits every file that has no receipt. Registrations and receipts begin with a
checksum, and a damaged one counts as none. The registration has a second copy, as an empty file's name. A running shipper looks at both every 5 s and renews them hourly. A bucket has no empty folders, so each sweep
of retention renews the second copy, for shippers that are stopped.

**Cost.** Two requests each 5 s, and one for each shipper and sweep. The files of 0.7.0 have no checksum, and are believed until the shipper writes them again. In a bucket, a rule by age
can still remove a whole cursor while neither its shipper nor retention runs.

**Tests.** `no_flipped_bit_cut_or_deletion_…` and `a_shipper_whose_registration_has_vanished_…` in that folder, and `a_running_shipper_writes_its_registration_again` in `crates/cli`.
