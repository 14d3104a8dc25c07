# `node add` of a member that was down dropped that one's own settings

**Found by** a tester, as a lead, and then reproduced.

**How it showed.** The member's folder on the operator's machine lost its `data_dir` and its own secrets, even if the command was then refused for another zone. Installed again, that node would have started empty elsewhere.

**Cause.** Naming a member again carries on an interrupted command, and that wrote the folder as for a new node.

**Fix.** A member inherits from its own folder, as a successor does from its predecessor's, and keeps its zone. Another zone is refused before anything is written.

**Test.** `test_adding_a_member_again_keeps_its_own_settings`.

**Cost.** None.
