# `--site` gave a site what its tap had seen at another

**Found by** an independent tester of the fixes.

**How it showed.** After a tap had changed site, `report handshakes --site NEW` showed 2,321 connections by tap, and 1,820 by site. The old site had
no rows.

**Cause.** A tap has one row for the range, and `--site` chose it by the tap's latest site.

**Fix.** Such a question is refused if a tap joined or left that site in the range or since the minute before it. The message names the tap, the
minute and the questions that work. Splitting the row is not possible within the minute of the change.

**Cost.** One more minute is read for `--site` by tap, pair or link.

**Tests.** `a_site_is_not_given_what_its_tap_saw_at_another` failed before the fix.
