# `verify --gaps` failed sound records

**How it showed.** After an upgrade with live taps, `verify --gaps` named 19 connections with the wrong sightings. Each had a whole
first piece, then a silence of over 18 s, and its last packets in the upgrade's gap.

**Cause.** A connection could fall short only if one of its records was partial. A piece that closed before the gap is rightly whole.

**Fix.** The generator's truth now has each silence, with the sightings before it. With `--gaps`, whole pieces may fall short if they
hold exactly the sightings before a silence of an idle timeout or more.

**What was turned down.** Excusing any connection that went on for an idle timeout after its last record would also excuse a busy one
that a gap cut without a mark, which is what the check is there to find.

**Test.** `a_gap_may_hide_later_pieces_but_no_part_of_a_whole_one` in `tools/verify`.
