# `backup create` gave up on the first node that it chose

**Found by** the soak run, once.

**How it showed.** During a switchover, the command failed with "n3 is catching_up; use another node", although no node was named.

**Cause.** The node stopped serving between the command's survey and its request. The command looked for another node only once a backup had begun.

**Fix.** Without `--from`, it does so for the first request too. If the survey finds no primary, the command still says that and fails.

**Test.** `test_a_backup_begins_though_its_chosen_node_has_just_stopped_serving`, by a fault point. Eighty commands around eight real switchovers did not meet that moment.

**Cost.** If no node takes the backup, the failure comes 30 s later.
