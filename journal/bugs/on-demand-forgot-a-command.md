# A restore on demand made a folder that could fetch nothing

**Found by** the outside check of the operator's tools.

**How it showed.** The restore was given `s3_credentials_command`, which the new node did not have. It succeeded, and the shard never served.

**Cause.** The folder remembers the files of credentials, but no command.

**Fix.** Given the node's file, the restore first tries the node's own way in, and refuses if that fails. Without the file it cannot know, and says what the nodes need.

Remembering the command was not chosen. It may hold a secret, and standbys would run what another node sent them.

**Test.** `test_a_command_for_credentials_must_be_the_nodes_own`.

**Cost.** One request.
