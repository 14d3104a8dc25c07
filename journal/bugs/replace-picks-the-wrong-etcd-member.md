# `node replace` tried to take a living member out of etcd

**Found by** the outside check of elections, on 0.3.0.

**It showed** after a node had been removed with its etcd left running, as the command advises, and another machine of etcd had died.
Replacing the dead node failed after 30 s, each time. Only etcd's own check kept the command from ending its quorum.

**Cause.** The new node took the first vacant place by name.

**Fix.** It takes the place of the node that it replaces. Failing that, as in `node add`, it takes a vacant place whose member is
silent before one whose member answers.

**Test.** `test_a_new_node_takes_the_dead_place_in_etcd_and_not_a_living_one`, for both commands.

**Cost.** `node add` asks each vacant member once.
