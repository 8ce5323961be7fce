# A frame's drop count marked too little when several interfaces were one tap

This describes 0.6.0. [One rule](../fresh-frames.md) has replaced its fix and its tests.

**Found by** an independent tester of the clients and connectors.

**How it showed.** One interface dropped 60 s of frames and said so in `epb_dropcount`. 84 of 600 records were whole and wrong.

**Cause.** The gap began at the tap's last frame, which was the other interface's.

**Fix.** The first reading notes such drops, from their own interface's last frame, also in an earlier file. A long pipe tells them too late, as it does statistics, and the command fails.

**Still open.** With `--live` the gap begins at the last frame of any interface. Dating it back would not help the records that have been exported by then.
Until the count comes, the pipe of an interface that drops everything is byte for byte that of an idle one. The records are due before it comes, so they are either whole in both cases or
partial in both. The second would make all records partial for good beside any unused interface.
`live::a_live_frames_drop_count_…` in `crates/cli` is expected to fail.

**Tried.** The tap had a gap while an interface that had shown a frame was 2 s behind another. The open test then passed. But when sound traffic moved from one
interface to the other, as on a standby link, 22 of 22 records had a gap, against none before. It would never have ended, so the change was dropped.

**Tests.** `gaps::a_frames_drop_count_…` and `gaps::such_a_drop_count_…` in `crates/analyze`.
