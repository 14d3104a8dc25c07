# `backup init` lost its guard in the restart that upgrades

**Found by** the outside check of the operator's tools.

**How it showed.** With `repo` changed in that restart, it began a needless new repository.

**Cause.** A node without a note of its last repository named the configured one.

**Fix.** One that has archived says that it does not know, so the command asks for `--without-repository`.

**Test.** `test_a_node_that_never_noted_its_repository_vouches_for_no_new_one`.

**Cost.** None.
