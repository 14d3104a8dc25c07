# The expiry of 0.4.0 removed a kept backup

**Found by** the outside check of backups.

**How it showed.** `backup expire --repo` from a machine that was never upgraded exited with 0, and the kept backup was gone.

**Cause.** Nothing that this command reads had changed its form.

**Fix.** Once the upgrade is finished, pulses are written in frames. Every expiry since 0.3.0 begins by reading them, 0.5.0 can, and 0.4.0 refuses them as too new. A new version of the identity would have shut 0.5.0 out too.

**Test.** `test_the_expiry_of_a_release_that_knows_no_kept_backups_is_shut_out`.

**Cost.** 0.2.1 reads no pulses, and is not shut out.
