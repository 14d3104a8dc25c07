# Sessions' stacks could take the last mapping

**Found by** reading, in the outside check of limits. With `max_connections` above about 16,000, stacks and their buffers can reach `vm.max_map_count`, and the next buffer ends the node. That loses nothing, like any crash.

**Fix.** A stack is refused once there is one for each five mappings that the process may have.

**Test.** `LightTask.IsRefusedBeforeItsStackTakesTheLastMapping`. It was not shown with real connections.

**Cost.** With Linux's default a node takes about 13,000 connections.
