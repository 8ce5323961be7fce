# The shared environment outranked a unit's own, and the package's user has no fixed number

**Found by** an outside check, by a model that read the package's files.

**How it showed.** Only by reading: the units have not run under systemd.

**Cause.** systemd reads a drop-in after its unit, and the shared file was named in the drop-in. `useradd --system` takes the next free number.

**Fix.** Each unit names the shared file before its own. A new user and group get 7400, as in the container. If that is taken, the package takes another and says so. An existing user keeps its number, since it owns files.

**Tests.** `a_units_own_variables_outrank_the_shared_ones`, `the_packages_user_has_one_number_on_all_hosts`.
