# H6: an object that marks a folder aborted every reader

**Seen.** S3 consoles, s3fs and copy tools keep a folder as an empty object whose key ends in `/`. One in a minute of `summaries/`
aborted `report`, `records`, and each node in turn as it became leader and rolled up.

**Cause.** `object_store` drops the final `/`, so the listing of a folder held the folder's own path. `Listing::of` cut the folder and
a slash off each path, one byte past its end.

**Fix.** `Sink::list` and `Sink::entries` return only paths that go on after the folder. That also covers the like slice in
`MinuteWalk`. Looking for siblings found that a FIFO in a directory would block its reader for ever, so files are opened with `O_NONBLOCK`.

**Cost.** None.

**Test.** `objects_that_only_mark_folders_are_no_files` in `crates/sink/tests/sink/s3_faults.rs`.
