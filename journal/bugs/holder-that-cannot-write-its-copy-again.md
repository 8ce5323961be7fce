# A holder that had lost its copy, and could not write it again, still counted

**Found by** an independent tester of the core, from the code.

**How it showed.** A node lacks a piece that it is listed for, as after damage or with an emptied disk, and its disk refuses writes. The piece stayed on one disk although other nodes had room.
`status` did count it as short.

**Cause.** New copies are planned from the listed holders. Only the holder knows for sure that it lacks one, and it tried only its own disk.

**Fix** (`Copies::pass_on`). When that write fails, the holder has the piece in memory. If the others' copies are too few, it stores it on another node, and proposes that one as a holder.
It takes the candidates in turn. Pieces that are short are fetched before those that it has passed on, or those would use up its budget every second.

**Not chosen.** Planning from what holders report as lacking. In a busy cluster only voters get reports.

**Cost.** A write that fails once can give a piece one copy more than it needs. Two listed holders that have both lost a piece and both refuse writes count each other, until either disk is mended.

**Measured.** One of four nodes lost its pieces and had a full disk. 0.5.0 still had 20 pieces short after 27 s, and the fix none after 12 s.

**Tests.** `a_holder_that_cannot_write_its_copy_again_…` in `crates/cluster` was seen to fail first. `a_copy_that_was_passed_on_…` tests the order.

**Since 0.6.0.** Two such holders [no longer count each other](../abandon-needs-retirement.md).
