# Tables of autonomous systems were misread

**Found by** outside checks, by models that wrote none of the code.

**How it showed.** Of a table with CR line ends only the first line counted. `"64,500"` was read as 64. An MMDB file with a number in `asn` was called unsound.

**Cause.** What follows the number on a line is ignored, and only prefix lists had their line ends unified. Each MMDB field had one type.

**Fix.** Both kinds of list share that step. A number with separators of thousands is refused with its line, since it could also be two origins. Both fields take text or a number.

**Tests.** `every_form_gives_the_same_numbers`, `a_table_that_makes_no_sense_is_refused_with_its_cause`.
