# `revoke` succeeded with a minority, and a hung write of revocations blocked renewals

**Found by** a tester, a model that wrote none of the code, by reading.

**How it showed.** With a file from when the cluster had one voter, `revoke` exited with 0 while two of three voters lacked the revocation. A node whose data disk hung in a write of its list took up no renewed certificate.

**Cause.** The command counted only the file's voters. One thread did both chores.

**Fix.** It needs most of the file's voters and most of those in the status. A node that lies about them can only make the command fail, after the others have stored the revocation. Each chore has a thread.

**Tests.** `a_revocation_needs_most_of_the_present_voters_although_the_file_names_fewer`, `a_renewal_is_taken_up_while_a_write_of_revocations_hangs`.
