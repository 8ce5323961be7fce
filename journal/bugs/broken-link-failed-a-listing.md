# One link that led nowhere failed its folder's listing, and so stopped all shipping

**Found by** an outside check by a model that wrote none of the code.

**How it showed.** One record file was a link to an archive that was away. `ship` delivered no file of any other day.

**Cause.** A listing followed each link to learn whether it was a folder, and failed if it could not.

**Fix.** Such a link is listed: as a file if its name has a dot, as all of crosstap's files have, and else as a folder. Opening it, or anything behind it, is an error that
names the link. It is never "not found", which would pass for expired.

**Cost.** A `readlink` for each part of a path that is not found.

**Test.** `a_link_that_leads_nowhere_fails_only_those_who_follow_it_and_never_passes_for_deleted`.
