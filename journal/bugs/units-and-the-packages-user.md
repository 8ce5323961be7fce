# The shared environment outranked a unit's own, and the package's user has no fixed number

**Found by** an outside check, by a model that read the package's files.

**How it showed.** Only by reading: the units have not run under systemd.

**Cause.** systemd reads a drop-in after its unit, and the shared file was named in the drop-in. `useradd --system` takes the next free number.

**Fix.** Each unit names the shared file before its own. The number is still open: a package may not simply claim one, so the guide says to create the user first.

**Tests.** `a_units_own_variables_outrank_the_shared_ones`. `the_packages_user_has_one_number_on_all_hosts` is expected to fail.
